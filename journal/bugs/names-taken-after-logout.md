# After a logout another user could cut the owner off

**How it showed.** A tester of stress deleted the files in /dev/shm, as systemd does, and let another user take their names. The owner could neither connect nor dump.

**Cause.** A deleted file was looked for in the running processes only if its name was free.

**Fix.** It is also looked for if the name is another user's.

**Cost.** None.

**Test.** `test_the_owner_is_served_though_another_user_*`.
