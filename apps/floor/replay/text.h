// UTF-8 text of any length, in pieces of bounded size.
#pragma once

#include <istream>
#include <string>

#include "base/answer.h"

namespace farlist::floor {

constexpr size_t kLongestLine = 1 << 20;

class TextPieces {
 public:
  explicit TextPieces(std::istream& text) : text_(text) {}

  // Whole lines without byte order marks, or nothing at the end. An error is about the line that
  // would come next.
  Answer<std::string> next();

 private:
  std::istream& text_;
  std::string rest_;  // Read, and not yet given.
  bool is_first_ = true;
};

}  // namespace farlist::floor
