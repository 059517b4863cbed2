#pragma once

namespace farlist::floor {

// What GLIBC_TUNABLES=glibc.malloc.hugetlb=1 does for a program that starts by exec. A client's
// time goes to cache misses, and under a hypervisor each may add a long walk of the page tables.
void prefer_huge_pages_for_heap();

}  // namespace farlist::floor
