// Reads one HTTP answer from whoever is at an address, in bounded memory.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "base/answer.h"

namespace farlist {

struct HttpAnswer {
  unsigned status = 0;
  std::string body;
  bool keep_alive = false;  // The connection may carry another request.
};

class HttpReader {
 public:
  // `most_bytes` counts all that arrives, and not only the body.
  explicit HttpReader(size_t most_bytes) : bytes_allowed_(most_bytes) {}

  // Takes what has arrived, in pieces of any size. An empty piece is the end of the connection.
  // Returns whether the answer is complete.
  Answer<bool> feed(std::string_view arrived);
  // Requires a complete answer.
  HttpAnswer take() { return std::move(answer_); }

 private:
  enum class Part : uint8_t {
    kHeader,
    kBody,            // Of a length that the header gave.
    kBodyUpToTheEnd,  // Of the connection.
    kChunkSize,
    kChunk,
    kChunkEnd,
    kTrailer,
    kNone,
  };

  // These two return whether the text was sound.
  bool take_header(std::string_view header);
  bool take_line(std::string_view line);
  // Returns how many of the bytes belong to the body or the chunk.
  size_t take_data(std::string_view bytes);

  size_t bytes_allowed_;
  std::string unparsed_;
  Part next_ = Part::kHeader;
  uint64_t data_left_ = 0;  // Of the body or the chunk.
  HttpAnswer answer_;
};

}  // namespace farlist
