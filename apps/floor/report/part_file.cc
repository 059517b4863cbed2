#include "floor/report/part_file.h"

#include <lzma.h>

#include <algorithm>
#include <functional>
#include <map>
#include <tuple>

#include "base/files.h"
#include "floor/check/crew.h"
#include "floor/report/archive.h"

namespace farlist::floor {
namespace {

// | magic | the archive's size 8 | the archive as an xz stream, which carries a checksum |
constexpr std::string_view kMagic = "farlist part 8\n";
constexpr uint32_t kXzPreset = 4;
constexpr uint64_t kMaxArchiveBytes = uint64_t{16} << 30;

// `field` gives a reference to one field of a row.
template <typename Archive, typename Rows, typename Field>
void column(Archive& archive, Rows& rows, Field field) {
  archive.column(
      rows, [&](const auto& row) { return std::invoke(field, row); },
      [&](auto& row, uint64_t value) {
        auto& place = std::invoke(field, row);
        place = static_cast<std::remove_reference_t<decltype(place)>>(value);
      });
}

// Stores an ID's gateway and serial number as two columns. In sorted IDs the first seldom changes
// and the second changes little, so both compress well.
template <typename Archive, typename Rows, typename Field>
void id_columns(Archive& archive, Rows& rows, Field id) {
  constexpr OrderId kSerialMask = (OrderId{1} << kSerialBits) - 1;
  archive.column(
      rows, [&](const auto& row) { return std::invoke(id, row) >> kSerialBits; },
      [&](auto& row, uint64_t gateway) { std::invoke(id, row) = gateway << kSerialBits; });
  archive.column(
      rows, [&](const auto& row) { return std::invoke(id, row) & kSerialMask; },
      [&](auto& row, uint64_t serial) { std::invoke(id, row) |= serial; });
}

template <typename Archive, typename Rows>
void span_columns(Archive& archive, Rows& rows) {
  // Times are stored in steps of 1.024 µs. A shift rounds down, also below zero.
  constexpr int kShift = 10;
  archive.column(
      rows, [](const auto& row) { return row.began >> kShift; },
      [](auto& row, Nanos steps) { row.began = steps << kShift; });
  archive.column(
      rows,
      [](const auto& row) {
        return row.ended == kNever ? 0 : (row.ended >> kShift) + 1 - (row.began >> kShift);
      },
      [](auto& row, Nanos steps) {
        row.ended = steps == 0 ? kNever : row.began + (steps << kShift);
      });
}

template <typename Archive>
void describe_history(Archive& archive, History& history) {
  std::vector<Operation>& operations = history.operations;
  archive.plain(history.complete_until);
  archive.size(operations);
  id_columns(archive, operations, [](auto& row) -> auto& { return row.key.id; });
  column(archive, operations, [](auto& row) -> auto& { return row.key.price; });
  column(archive, operations, [](auto& row) -> auto& { return row.key.time; });
  column(archive, operations, &Operation::book);
  column(archive, operations, &Operation::kind);
  column(archive, operations, &Operation::outcome);
  column(archive, operations, &Operation::revision);
  span_columns(archive, operations);

  archive.size(history.walks);
  for (const auto field :
       {&WalkRecord::book, &WalkRecord::walker, &WalkRecord::added, &WalkRecord::removed}) {
    column(archive, history.walks, field);
  }
  column(archive, history.walks, &WalkRecord::whole);
  span_columns(archive, history.walks);
  archive.size(history.changes);
  id_columns(archive, history.changes, std::identity());
}

template <typename Archive>
void describe_results(Archive& archive, Results& results) {
  RunInfo& info = results.info;
  archive.text(info.workload);
  archive.text(info.transport);
  archive.plain(info.seed, info.nodes, info.memory_mib, info.gateways, info.checkers,
                info.walks_in_flight, info.lists, info.sampled_lists, info.parts, info.run,
                info.warmup, info.measured, info.row_width);
  archive.plain(results.hosts.front(), results.updates, results.walks, results.memory, results.book,
                results.check_result.by_kind, results.check_result.spot_checks);
  archive.size(results.check_result.examples);
  for (std::string& example : results.check_result.examples) archive.text(example);
  archive.size(results.check_result.last_words);
  for (Testimony& testimony : results.check_result.last_words) {
    archive.text(testimony.process);
    archive.text(testimony.words);
  }
  archive.size(results.acked_by_gateway);
  column(archive, results.acked_by_gateway, std::identity());
  archive.size(results.nodes);
  for (NodeLoad& node : results.nodes) {
    archive.text(node.machine);
    archive.plain(node.id, node.messages, node.verbs);
  }
  archive.size(results.fault_records);
  for (FaultRecord& fault_record : results.fault_records) {
    archive.text(fault_record.kind);
    archive.text(fault_record.target);
    archive.plain(fault_record.of_machine, fault_record.from, fault_record.until);
  }
  archive.size(results.ledger);
  column(archive, results.ledger, &LedgerLine::kind);
  column(archive, results.ledger, &LedgerLine::book);
  column(archive, results.ledger, &LedgerLine::revision);
  id_columns(archive, results.ledger, &LedgerLine::order);
  describe_history(archive, results.history);
}

// Sorts what the check accepts in any order, because sorted rows compress better.
void sort_for_compression(Results& results) {
  History& history = results.history;
  std::ranges::sort(results.ledger, {}, [](const LedgerLine& line) {
    return std::tuple(line.kind, line.book, line.order);
  });
  std::ranges::sort(history.operations, {}, [](const Operation& operation) {
    return std::tuple(operation.book, operation.key.id, operation.began);
  });
  auto next = history.changes.begin();
  for (const WalkRecord& walk : history.walks) {
    for (const uint32_t count : {walk.added, walk.removed}) {
      std::sort(next, next + count);
      next += count;
    }
  }
}

const uint8_t* octets(std::string_view bytes) {
  return reinterpret_cast<const uint8_t*>(bytes.data());
}

Answer<std::string> decompress(std::string_view bytes) {
  uint64_t size = 0;
  size_t read = kMagic.size() + sizeof(size);
  if (!bytes.starts_with(kMagic) || bytes.size() < read) return failure("is not a part's file");
  ArchiveReader(bytes.substr(kMagic.size())).plain(size);
  if (size > kMaxArchiveBytes) return failure("is damaged");
  std::string archive(size, '\0');
  uint64_t memory_limit = kMaxArchiveBytes;
  size_t written = 0;
  const lzma_ret outcome =
      lzma_stream_buffer_decode(&memory_limit, 0, nullptr, octets(bytes), &read, bytes.size(),
                                reinterpret_cast<uint8_t*>(archive.data()), &written, size);
  if (outcome != LZMA_OK || written != size) return failure("is damaged");
  return archive;
}

Answer<Results> read_part(const std::string& path) {
  const Answer<std::string> bytes = read_file(path);
  FARLIST_TRY(bytes);
  return decode_part(*bytes).map_error([&](const std::string& why) { return path + " " + why; });
}

}  // namespace

Answer<std::string> encode_part(Results results) {
  sort_for_compression(results);
  ArchiveWriter archive;
  describe_results(archive, results);
  const uint64_t size = archive.bytes().size();
  ArchiveWriter header;
  header.plain(size);
  std::string bytes = std::string(kMagic) + header.bytes();
  size_t written = bytes.size();
  bytes.resize(written + lzma_stream_buffer_bound(size));
  if (lzma_easy_buffer_encode(kXzPreset, LZMA_CHECK_CRC64, nullptr, octets(archive.bytes()), size,
                              reinterpret_cast<uint8_t*>(bytes.data()), &written,
                              bytes.size()) != LZMA_OK) {
    return failure("cannot compress the part's results");
  }
  bytes.resize(written);
  return bytes;
}

Answer<Results> decode_part(std::string_view bytes) {
  const Answer<std::string> plain = decompress(bytes);
  FARLIST_TRY(plain);
  Results results;
  results.hosts.resize(1);
  ArchiveReader archive(*plain);
  try {
    describe_results(archive, results);
  } catch (const std::out_of_range&) {
    return failure("is from another version of farlist");
  }
  if (!archive.at_end()) return failure("is from another version of farlist");
  return results;
}

Answer<Results> merge_part_files(const std::vector<std::string>& paths) {
  std::vector<Answer<Results>> decoded(paths.size());
  Crew().for_each(paths.size(),
                  [&](size_t i, size_t /*hand*/) { decoded[i] = read_part(paths[i]); });
  std::map<uint32_t, Results> parts;
  size_t operations = 0;
  size_t changes = 0;
  for (size_t i = 0; i < paths.size(); ++i) {
    Answer<Results>& part = decoded[i];
    FARLIST_TRY(part);
    operations += part->history.operations.size();
    changes += part->history.changes.size();
    if (!parts.empty() && part->info != parts.begin()->second.info) {
      return failure("{} and {} are from different runs", paths.front(), paths[i]);
    }
    const uint32_t index = part->hosts.front().part;
    if (!parts.emplace(index, std::move(*part)).second) {
      return failure("part {} is there twice", index);
    }
  }
  for (uint32_t index = 0; index < parts.begin()->second.info.parts; ++index) {
    if (!parts.contains(index)) return failure("part {} is missing", index);
  }
  Results all = std::move(parts.extract(0).mapped());
  // These take gigabytes, so each part is copied once, and is then freed.
  all.history.operations.reserve(operations);
  all.history.changes.reserve(changes);
  while (!parts.empty()) all.merge(std::move(parts.extract(parts.begin()).mapped()));
  return all;
}

Nanos measured_clock_error(const Results& results) {
  std::vector<Nanos> errors = {0, 0};
  for (const HostInfo& host : results.hosts) errors.push_back(host.clock_error);
  std::ranges::sort(errors, std::greater());
  return errors[0] + errors[1];
}

}  // namespace farlist::floor
