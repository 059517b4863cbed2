// How a listing of thousands of records is made cheap for etcd, whose work goes by the number of
// keys, and hardly by their bytes (journal/digests.md). For the prefix of the homes or the nodes:
//
//   history/digest/PREFIX      the *digest*: a generation, and all records as they once were
//   history/digest/PREFIX/ID   an *amendment*: one record as it is now
//
// N1: Wherever the digest's key exists, the step that puts a record also puts its amendment.
// N2: A janitor reads the digest and its amendments, then lists the records, and replaces that very
//     digest by a CAS. The first is blank, and only starts the amendments.
// N3: Only if it has won does it remove amendments: those that are still as it read them.
// N4: So in every state of etcd the two give exactly the records. They are read in one transaction,
//     under the same rules of history and of the council as the records themselves.
// N5: A digest that is blank, damaged, or of another generation (J5) is passed over.
#pragma once

#include <optional>

#include "directory/etcd_answers.h"
#include "directory/records.h"

namespace farlist::etcd {

constexpr std::string_view kDigestPrefix = "history/digest/";
// By default etcd takes no request of more than 1.5 MiB.
constexpr size_t kMostDigestBytes = size_t{1400} << 10;
// Now and then a janitor compares a digest with the records, since etcdctl does not keep N1.
constexpr uint64_t kLooksBetweenAudits = 30;

// The key of a prefix's digest, or of a record's amendment.
inline std::string digest_key(std::string_view key) {
  return std::string(kDigestPrefix).append(key);
}

// From how many records on a digest pays, for a key or a prefix that may have one.
constexpr std::optional<size_t> least_for_a_digest(std::string_view key) {
  if (key.starts_with(records::kHomePrefix)) return 512;
  if (key.starts_with(records::kNodePrefix)) return 32;  // All clients keep listing these.
  return std::nullopt;
}

std::string encode_amendment(const Record& record);
std::string encode_digest(uint64_t generation, std::span<const Stored> records);
// The records under `prefix`, from a sorted listing of its `digest_key`. Nothing in the case of N5.
std::optional<std::vector<Record>> decode_digest(std::string_view prefix, uint64_t generation,
                                                 std::span<const Stored> listed);

}  // namespace farlist::etcd
