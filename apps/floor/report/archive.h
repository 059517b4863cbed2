// A writer and a reader with the same calls, so that one function describes a file's layout for
// both. They use delta and variable-length encoding, and leave the rest to a compressor.
#pragma once

#include <cstdint>
#include <cstring>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>

namespace farlist::floor {

class ArchiveWriter {
 public:
  const std::string& bytes() const { return bytes_; }

  // Plain data, as it lies in memory.
  template <typename... T>
  void plain(const T&... values) {
    static_assert((std::is_trivially_copyable_v<T> && ...));
    (bytes_.append(reinterpret_cast<const char*>(&values), sizeof(T)), ...);
  }

  template <typename Items>
  void size(const Items& items) {
    number(items.size());
  }

  void text(const std::string& text) {
    size(text);
    bytes_ += text;
  }

  // One field of every row, each as its difference from the row before.
  template <typename Rows, typename Get, typename Set>
  void column(const Rows& rows, Get get, Set) {
    uint64_t previous = 0;
    for (const auto& row : rows) {
      const auto value = static_cast<uint64_t>(get(row));
      const uint64_t step = value - previous;
      number((step << 1) ^ -(step >> 63));  // Zigzag: the sign goes last.
      previous = value;
    }
  }

 private:
  void number(uint64_t value) {
    for (; value >= 0x80; value >>= 7) bytes_ += static_cast<char>(value | 0x80);
    bytes_ += static_cast<char>(value);
  }

  std::string bytes_;
};

// Throws std::out_of_range if the bytes end too soon.
class ArchiveReader {
 public:
  explicit ArchiveReader(std::string_view bytes) : left_(bytes) {}
  bool at_end() const { return left_.empty(); }

  template <typename... T>
  void plain(T&... values) {
    (std::memcpy(static_cast<void*>(&values), take(sizeof(T)).data(), sizeof(T)), ...);
  }

  template <typename Items>
  void size(Items& items) {
    const uint64_t count = number();
    require(count);  // No item takes less than a byte.
    items.resize(count);
  }

  void text(std::string& text) { text = take(number()); }

  template <typename Rows, typename Get, typename Set>
  void column(Rows& rows, Get, Set set) {
    uint64_t value = 0;
    for (auto& row : rows) {
      const uint64_t zigzag = number();
      value += (zigzag >> 1) ^ -(zigzag & 1);
      set(row, value);
    }
  }

 private:
  void require(size_t count) const {
    if (count > left_.size()) throw std::out_of_range("an archive ends too soon");
  }

  std::string_view take(size_t count) {
    require(count);
    const std::string_view taken = left_.substr(0, count);
    left_.remove_prefix(count);
    return taken;
  }

  uint64_t number() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = static_cast<uint8_t>(take(1).front());
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) break;
    }
    return value;
  }

  std::string_view left_;
};

}  // namespace farlist::floor
