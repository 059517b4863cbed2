#pragma once

#include <array>
#include <cstdint>
#include <numeric>
#include <string>
#include <string_view>
#include <vector>

namespace farlist::floor {

// The ways in which an answer can be wrong.
enum class Violation : uint8_t {
  kLost,      // An acknowledged order was missing, or an acknowledged replace undone.
  kSkipped,   // A walk left out an order that was there throughout.
  kDisorder,  // A walk was not strictly ascending.
  kGarbage,   // An entry that nobody inserted, or a torn one.
  kGhost,     // An order was there after its cancel, or before its insert, or was cancelled twice.
  kWrongAnswer,  // An error that cannot be true.
  kCrash,        // A process died although no fault was injected into it.
};
constexpr std::array<std::string_view, 7> kViolationNames = {
    "lost", "skipped", "disorder", "garbage", "ghost", "wrong_answer", "crash"};

struct CheckResult {
  static constexpr size_t kMaxExamples = 20;

  void report(Violation violation, std::string_view why) {
    ++by_kind.at(static_cast<size_t>(violation));
    if (examples.size() < kMaxExamples) examples.emplace_back(why);
  }

  void merge(const CheckResult& other) {
    operations += other.operations;
    walks += other.walks;
    lists += other.lists;
    for (size_t i = 0; i < by_kind.size(); ++i) by_kind.at(i) += other.by_kind.at(i);
    for (const std::string& why : other.examples) {
      if (examples.size() < kMaxExamples) examples.push_back(why);
    }
  }

  uint64_t count(Violation violation) const { return by_kind.at(static_cast<size_t>(violation)); }
  uint64_t violations() const { return std::accumulate(by_kind.begin(), by_kind.end(), 0ULL); }

  uint64_t operations = 0;  // Checked against the full history.
  uint64_t walks = 0;       // Checked against the full history.
  uint64_t lists = 0;       // Lists whose final contents were checked.
  std::array<uint64_t, kViolationNames.size()> by_kind{};
  std::vector<std::string> examples;
};

}  // namespace farlist::floor
