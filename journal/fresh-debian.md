# A fresh Debian, and the upgrade from 0.2.0

CI's machine is not fresh, and no test starts the packaged units. So 0.3.0 was tried as a new user would, in roots made by `debootstrap --variant=minbase`, on four cores of a busy machine.
The code was that of 6a2686f0, a few small fixes before the release. The demo and `./run package` passed again at 4bc63508. A third build, of the release's own code, was ended by our limit of five minutes on overloaded cores.

## From a fresh clone

| command | result |
| --- | --- |
| `./run demo` | No error or wrong answer. It took 5 min 33 s, with its packages and its build. |
| `./run package` | The package and the wheel, 46 s later. |
| `./run test`, ctest | 123 of 123 passed in 202 s, after a build of about 9 minutes. |
| `./run test`, system tests | **One failed,** one was an expected failure, and the other 709 passed. None was skipped. |

**`./run test` was not run to its end.** With under eight cores it runs one system test at a time, which would have taken about 55 minutes. We confined it to two cores, and ended it after 523 tests.
A second runner on the other two cores took the files in reverse order, and passed 415. So each test ran at least once on two cores.

The failure was that of [the gate's test](changed-tests.md#the-gates-test-in-a-chroot), which wants a user namespace. With its guard mended it is skipped in a chroot, and passes outside one.

## Installed in a second root

That root had no compiler and none of the build's packages.

- The package's program traded `demo.toml` without an error, and its manual had no dead link.
- `pip install --no-index` of the wheel failed for lack of numpy, since there was no package index. It worked with `python3-numpy` and `--system-site-packages`, which the manual now says.
- The wheel's program traded `demo.toml` over TCP with no wrong answer, but with **6,227 errors** in its first four seconds. Four compilers shared its cores. That was not repeated on quiet ones.
- The tutorial and the Python of library.md ran, both 0.3.0's and 0.2.0's.
- With g++, CMake, make and pkgconf added, so did `examples/` and the C and C++ of library.md and the README, of both releases. 0.2.0's needed only the `find_package(farlist 0.3)` that the changelog names.

## The upgrade

Each cluster had 42 lists with about 34,000 entries, accounts, partly taken orders and the extreme keys. Every list was walked before and after, and the two texts were the same each time.

| cluster | tried |
| --- | --- |
| `up` | Shared memory; TCP with etcd; from that to `--durable`; and 0.3.0's dump back into 0.2.0. Each program refuses the other's cluster by its versions. |
| Three containers with systemd 252, an etcd member each, and the packages | To disks; back to 0.2.0; with `FARLIST_DATA_DIR=` and a secret of two lines that were joined; and then from there to two durable nodes and a witness. |

On disks, the containers also came through a restart of each node in turn, a `poweroff` of all three, and a SIGKILL of all their processes. They were healthy 8 and 6 s after the boot. The last is no power cut, since the host's cache survives it.
The package refuses to be removed while its node runs.

What this changed:

- The steps first built the new package over the old program, in the same clone. They now begin with a new clone.
- We had guessed that the spare slots cost up to 1% of the room. Three nodes of 4 MiB hold 38,106 entries in both releases, and a dump of the full old cluster fits the new one.
- `init --nodes 3` waited in vain for two nodes and a witness. It counts no witness, which the manual now says.

Not tried: an installation by hand, the steps from 0.1.0, and the rule for the vmclock, since the containers had no udev.

## Samples of stored formats

The tests keep dumps of formats 1 and 2, and the log and the chronicle of a data folder, which are all that a node keeps there. The log of votes has the same format, without regions, and no sample of its own.
Nor has the one line that `up --durable` keeps in its file `plan`.
