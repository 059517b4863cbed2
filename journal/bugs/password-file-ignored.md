# A new password file that everybody could read was ignored in silence

**How it showed.** A tester noted that a running process takes no new password for etcd from a file that everybody can read, and that its log does not say so.

**Cause.** The file is read again for each login. If it is refused, the password that was read earlier is used, as is right. But the reason was dropped.

**Fix.** The reason is logged as a warning, at most once in five seconds. That also covers a file of another user, and one that lacks the colon. A file that is gone still brings no line.

**Cost.** None. **Test.** `EtcdLogin.WarnsOfAFileThatItNoLongerAcceptsAndKeepsItsPassword` fails without the fix.
