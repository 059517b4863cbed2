# `./run test` failed on a fresh Debian

**How it showed.** In a minimal Debian 12 root, `./run demo` passed, and `Addresses.*` then failed with "ip: not found".

**Cause.** Only CI installed iproute2, nftables and libfaketime, though tests that `./run test` runs had come to use them.

**Fix.** `./run test` installs them. That costs three more packages.

**Test.** CI cannot show it, since its machine is not fresh. It takes a root made by `debootstrap --variant=minbase`. There `./run demo` and `./run test` passed at bab5a5c, on two cores, in about an hour.
