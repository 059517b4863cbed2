# `./run test` failed in a chroot

**How it showed.** In a root made by `debootstrap`, two tests of `test_identity.py` and three of `test_twins.py` failed, and 33 tests were skipped. Two more failed over the name `localhost`.

**Causes.**

- A chroot's `/` is a plain folder. `unshare --mount` makes `/` private, which Linux allows only for a mount. So no node got mounts of its own, or pids, which need a `/proc`.
  Clients could then see that a killed node had ended, and rightly never called its address, where `test_identity.py` had put a newcomer.
- `debootstrap` writes no `/etc/hosts`. Without it, a test of `test_containers.py` also let its node try an address that is reserved for examples, until the test timed out.
- `/proc` shows the open files of a process with other mounts by their paths from outside the chroot.

**Fix.** `./run` runs the tests in a bind mount of the root, where that is no mount, and installs `netbase`, which writes `/etc/hosts`. `lock_of` allows for the root.
The test of `test_containers.py` has a network of its own. Where there are no namespaces at all, the five tests are skipped like their neighbours. In CI they fail there.

**Test.** As in [tests-lack-packages](tests-lack-packages.md), with only `/proc`, `/sys`, `/dev` and `/dev/shm` mounted.

Two whole runs followed the fix. In both, the demo and all of ctest passed, and no system test was skipped. Neither was clean:

- In the first, one test of `test_retirement.py` found its frozen nodes running. They had woken 5 ms after the shell that started the run had ended. Linux continues the stopped processes of an orphaned group.
- In the second, at 90a118e, the disk ran full. Two tests failed with that error, and the etcd of a third never answered. Those three then passed alone.

Two later runs were clean. Each was started with `setsid`, from a fresh clone, on seven cores. The first had a new root, into which only `./run` had installed anything.
The second used that root again, with `FARLIST_WERROR=ON`.

| commit | `./run demo` | ctest | system tests | `./run test` took |
| --- | --- | --- | --- | --- |
| bbd3558 | no error or wrong answer | 81 of 81 passed | 488 passed, none skipped | 14 min 56 s |
| a065c09 | no error or wrong answer | 84 of 84 passed | 488 passed, none skipped | 14 min 43 s |

Both ran the tests with `FARLIST_JOBS=16`, and so four system tests at a time. On seven cores the default is one, which was not run for lack of time.

**The demo's build** was to fall from 12 minutes of processor time to six, and has not quite. `./run build` took 7 min 34 s at bbd3558, beside some other compilers.
At f4ec01a it took 10 min 35 s, with the installing of its packages and with every core of the machine busy. At a065c09 the whole demo took 9 min 27 s. Without its build it had taken 51 s.
