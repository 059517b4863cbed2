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
void prefer_huge_pages();

}  // namespace farlist
