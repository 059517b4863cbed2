# The changelog's upgrade failed once the old cluster was gone

**Found by** a tester of upgrades, and one who followed up the others' leads.

**How it showed.** After the Debian package was installed, the units and `init` still ran the program of 45e9a01. And an old cluster that was over 99.6% full did not fit into a new one of its size. The error then advised `--merge`, though the new cluster had been stopped again.

**Causes.** The old documents put the program in `/usr/local/bin`, which comes before `/usr/bin`, and no step removed it. The newer layout has 0.4% fewer slots, which no step said.

**Fixes.** The package refuses to be installed behind such a program, or behind a unit that names it. An absolute path in the units would not have helped the operator's own commands.
The changelog's steps check the room first, and remove the old program. `--restore` no longer advises `--merge`.

**Cost.** Whoever keeps a program of their own in `/usr/local/bin` must rename it to install the package.

**Test.** `test_the_package_is_not_installed_behind_an_older_program`.
