#include "floor/replay/text.h"

#include <absl/strings/str_replace.h>

namespace farlist::floor {
namespace {

Answer<void> check_beginning(std::string_view text) {
  if (text.starts_with("\x1f\x8b")) return failure("the file is packed by gzip; unpack it first");
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff") ||
      (text.size() >= 2 && (text[0] == '\0') != (text[1] == '\0'))) {
    return failure("the file is UTF-16, and not UTF-8 text; save it as `CSV UTF-8`");
  }
  return {};
}

}  // namespace

Answer<std::string> TextPieces::next() {
  for (;;) {
    const size_t had = rest_.size();
    rest_.resize(kLongestLine);
    text_.read(&rest_[had], static_cast<std::streamsize>(kLongestLine - had));
    rest_.resize(had + text_.gcount());
    if (text_.bad()) return failure("cannot be read");
    if (std::exchange(is_first_, false)) FARLIST_TRY(check_beginning(rest_));

    const size_t zero = rest_.find('\0');
    size_t size = rest_.size();
    if (zero != std::string::npos || !text_.eof()) {
      std::string_view clean = std::string_view(rest_).substr(0, zero);
      if (zero == std::string::npos && clean.ends_with('\r')) clean.remove_suffix(1);  // Of \r\n.
      size = clean.find_last_of("\r\n") + 1;
      if (size == 0 && zero != std::string::npos) {
        return failure("has a zero byte, so the file is not UTF-8 text; save it as `CSV UTF-8`");
      }
      if (size == 0) return failure("is longer than {} MiB", kLongestLine >> 20);
    }
    // Files that were put end to end have a mark each.
    std::string piece = absl::StrReplaceAll({rest_.data(), size}, {{"\ufeff", ""}});
    rest_.erase(0, size);
    if (!piece.empty() || size == 0) return piece;
  }
}

}  // namespace farlist::floor
