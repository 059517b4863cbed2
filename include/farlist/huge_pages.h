// An optional setting for the whole process, which makes a busy client faster.
#pragma once

namespace farlist {

// Asks the kernel to back the C library's heap with transparent huge pages. Much of a client's time
// goes to cache misses, and with small pages each may also miss the TLB, which costs most under a
// hypervisor.
//
// Call it once, early, from the main thread. It changes malloc for the whole process: the heap
// grows by 256 MiB of addresses at a time, and serves blocks of up to 32 MiB. Resident memory grows
// by a few megabytes. Only the first 256 MiB of the main thread's heap get huge pages, so a program
// with clients on other threads should instead be started with
// GLIBC_TUNABLES=glibc.malloc.hugetlb=1. It has no effect with another allocator than glibc's, or
// if transparent huge pages are off.
//
// Gateways that shared their cores did 3 to 8% more updates with it, in four pairs of four runs
// (journal/cache-misses.md). Two other trials showed no gain beyond the noise (journal/hints.md,
// journal/crowded-cores.md). It is off because malloc belongs to the program, and not to a library.
// Call it in a process whose main job is a busy client.
void prefer_huge_pages();

}  // namespace farlist
