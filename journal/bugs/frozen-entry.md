# A new client took 2 s to connect beside a frozen node

**How it showed.** The check against the promises timed new clients beside one frozen node of four, with relays. 13 of 48 took 2 s to connect, and the others 0.1 to 0.3 s.

**Cause.** A new client greets all nodes through its entry, which spares it a handshake with each. If the entry was the frozen node, it waited a whole second before it went directly. It then
waited for that node as for any straggler, which is for as long again as the others had taken, and that included the first second.

**Fix.** In `fabric/ping.cc`. After 100 ms without any answer the client asks two nodes directly, the *scouts*. If one answers, the relays are stragglers, and get only as long again.
The wait for the second try is measured from its own start. A shorter timeout alone would have sent every client of a crowded start into handshakes with every node. Scouts are slow then too.

**Cost.** Two more connections for a client whose first answer takes over 100 ms. The slow clients now take 0.33 s. If both scouts are silent too, it is 1.1 s.

**Tests.** `Ping.*`, on a clock of their own. The two with a frozen entry failed without the fix.
