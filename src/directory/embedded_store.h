// A store for the processes of one machine: a mapped file with no lock in it.
//
//   | magic | end | latest | cell | cell | ... | record | record | ...        (the rest is a hole)
//   record   | version | key bytes | value bytes | key | value |
//
// The cells are a hash table with linear probing. Each is empty, or has a key's latest record.
//
// S1: A record is written in full before a cell points at it, and is never changed or reused.
// S2: A cell changes only by CAS, from empty or from an older record of the same key.
// S3: A put takes effect by a CAS of `latest`, and so only if no other has since its guards were
//     read. Every call begins by giving the latest record its cell, so all earlier ones have had
//     theirs.
// S4: A store may have a *mark* in a second file, which is the highest `end` that it has had. While
//     its own is lower, an old copy has taken its place, and every call fails.
// S5: A long value is appended behind the mapped part, and its record holds only its place. Whoever
//     replaces it frees its pages. So a reader believes it only if its record is still the key's
//     latest afterwards.
//
// So a put takes effect in one instruction, and a process that stops or dies anywhere costs at most
// the space of one record. The price is that the records only grow, by 56 bytes or so for each
// repair of a home. There is room for about twenty million.
#pragma once

#include <filesystem>
#include <memory>

#include "directory/store.h"

namespace farlist {

// The store is kept in memory, so that no repair waits for a disk. It need not survive a reboot,
// since the nodes of this machine do not either.
inline std::string embedded_store_path(const std::string& shm_name) {
  return "/dev/shm/" + shm_name + ".directory";
}

// Makes an empty store, in place of any file at `path`.
Answer<void> create_embedded_store(const std::filesystem::path& path);
// The same, with a mark.
Answer<void> create_marked_store(const std::filesystem::path& path);
void remove_embedded_store(const std::filesystem::path& path);
Answer<std::unique_ptr<Store>> open_embedded_store(const std::filesystem::path& path);

}  // namespace farlist
