#pragma once

#include <array>
#include <cstdint>
#include <numeric>
#include <string>
#include <string_view>
#include <vector>

namespace farlist::floor {

// The ways in which an answer can be wrong.
enum class Breach : uint8_t {
  kLost,      // An acknowledged order was missing.
  kSkipped,   // A walk left out an order that was there throughout.
  kDisorder,  // A walk was not strictly ascending.
  kGarbage,   // An entry that nobody inserted, or a torn one.
  kGhost,     // An order was there after its cancel, or before its insert, or was cancelled twice.
  kWrongAnswer,  // An error that cannot be true.
  kCrash,        // A process ended that no fault had ended.
};
constexpr std::array<std::string_view, 7> kBreachNames = {
    "lost", "skipped", "disorder", "garbage", "ghost", "wrong_answer", "crash"};

struct Verdict {
  static constexpr size_t kMostExamples = 20;

  void object(Breach breach, std::string_view why) {
    ++breaches.at(static_cast<size_t>(breach));
    if (examples.size() < kMostExamples) examples.emplace_back(why);
  }

  void merge(const Verdict& other) {
    operations += other.operations;
    walks += other.walks;
    lists += other.lists;
    for (size_t i = 0; i < breaches.size(); ++i) breaches.at(i) += other.breaches.at(i);
    for (const std::string& why : other.examples) {
      if (examples.size() < kMostExamples) examples.push_back(why);
    }
  }

  uint64_t count(Breach breach) const { return breaches.at(static_cast<size_t>(breach)); }
  uint64_t violations() const { return std::accumulate(breaches.begin(), breaches.end(), 0ULL); }

  uint64_t operations = 0;  // Checked against the full history.
  uint64_t walks = 0;       // Likewise.
  uint64_t lists = 0;       // Whose final contents were checked.
  std::array<uint64_t, kBreachNames.size()> breaches{};
  std::vector<std::string> examples;
};

}  // namespace farlist::floor
