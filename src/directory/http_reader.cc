#include "directory/http_reader.h"

#include <charconv>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

namespace farlist {
namespace {

namespace http = boost::beast::http;

// For the header, and for each line between and after the chunks.
constexpr size_t kMostFramingBytes = size_t{16} << 10;

tl::unexpected<std::string> unsound() { return failure("its answer is not sound HTTP"); }

}  // namespace

Answer<bool> HttpReader::feed(std::string_view arrived) {
  if (arrived.empty()) {
    if (next_ != Part::kBodyUpToTheEnd) return failure("it closed the connection");
    return true;
  }
  if (arrived.size() > bytes_allowed_) return failure("its answer is too long");
  bytes_allowed_ -= arrived.size();
  unparsed_ += arrived;

  std::string_view rest = unparsed_;
  while (!rest.empty() && next_ != Part::kNone) {
    if (next_ == Part::kBody || next_ == Part::kBodyUpToTheEnd || next_ == Part::kChunk) {
      rest.remove_prefix(take_data(rest));
      continue;
    }
    const std::string_view ending = next_ == Part::kHeader ? "\r\n\r\n" : "\r\n";
    const size_t end = rest.substr(0, kMostFramingBytes).find(ending);
    if (end == std::string_view::npos) {
      if (rest.size() >= kMostFramingBytes) return unsound();
      break;
    }
    const size_t size = end + ending.size();
    if (!(next_ == Part::kHeader ? take_header(rest.substr(0, size))
                                 : take_line(rest.substr(0, end))))
      return unsound();
    rest.remove_prefix(size);
  }
  unparsed_.erase(0, unparsed_.size() - rest.size());
  if (next_ != Part::kNone) return false;
  answer_.keep_alive &= unparsed_.empty();
  return true;
}

// Beast is given only a whole header. It sets no limit on what arrives in pieces, and its parser of
// chunks fails an assertion on some.
bool HttpReader::take_header(std::string_view header) {
  http::response_parser<http::empty_body> parser;
  parser.header_limit(kMostFramingBytes);
  parser.body_limit(bytes_allowed_ + unparsed_.size());
  boost::system::error_code error;
  parser.put(boost::asio::buffer(header), error);
  if (error) return false;
  answer_.status = parser.get().result_int();
  answer_.keep_alive = parser.keep_alive();
  data_left_ = parser.content_length().value_or(UINT64_MAX);
  next_ = parser.content_length() ? Part::kBody : Part::kBodyUpToTheEnd;
  if (parser.chunked()) next_ = Part::kChunkSize;
  if (parser.is_done()) next_ = Part::kNone;
  return true;
}

bool HttpReader::take_line(std::string_view line) {
  if (next_ == Part::kTrailer) {
    if (line.empty()) next_ = Part::kNone;
    return true;
  }
  if (next_ == Part::kChunkEnd) {
    next_ = Part::kChunkSize;
    return line.empty();
  }
  const auto [end, error] = std::from_chars(line.begin(), line.end(), data_left_, 16);
  next_ = data_left_ != 0 ? Part::kChunk : Part::kTrailer;
  return error == std::errc() && (end == line.end() || *end == ';');
}

size_t HttpReader::take_data(std::string_view bytes) {
  bytes = bytes.substr(0, data_left_);
  answer_.body += bytes;
  data_left_ -= bytes.size();
  if (data_left_ == 0) next_ = next_ == Part::kChunk ? Part::kChunkEnd : Part::kNone;
  return bytes.size();
}

}  // namespace farlist
