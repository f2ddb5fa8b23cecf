#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>

namespace cw {

using Bytes = std::span<const uint8_t>;

// Appends little-endian fields, for the formats in which protobuf's tags would cost too many bytes.
class Writer {
 public:
  explicit Writer(std::string& out) : out_(out) {}

  void fixed(uint64_t value, size_t size) { out_.append(reinterpret_cast<const char*>(&value), size); }
  void varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) out_.push_back(static_cast<char>(value | 0x80));
    out_.push_back(static_cast<char>(value));
  }
  void zigzag(int64_t value) { varint((static_cast<uint64_t>(value) << 1) ^ (value >> 63)); }
  void raw(const void* data, size_t size) { out_.append(static_cast<const char*>(data), size); }
  void text(std::string_view value) {
    varint(value.size());
    out_.append(value);
  }

 private:
  std::string& out_;
};

// Reads what Writer wrote. Past the end it yields zeros and stays failed, so check ok() once, last.
class Reader {
 public:
  explicit Reader(std::string_view in) : in_(in) {}

  bool ok() const { return ok_; }
  bool done() const { return in_.empty(); }
  size_t left() const { return in_.size(); }
  void fail() {
    ok_ = false;
    in_ = {};
  }

  std::string_view take(size_t size) {
    if (size > in_.size()) fail();
    const std::string_view taken = in_.substr(0, size);
    in_.remove_prefix(taken.size());
    return taken;
  }
  void raw(void* data, size_t size) {
    if (size > in_.size()) return fail();
    if (size > 0) std::memcpy(data, in_.data(), size);
    in_.remove_prefix(size);
  }
  uint64_t fixed(size_t size) {
    uint64_t value = 0;
    raw(&value, size);
    return value;
  }
  uint64_t varint() {
    uint64_t value = 0;
    for (size_t size = 0; size < in_.size() && size < kLongestVarint; ++size) {
      const uint64_t byte = static_cast<uint8_t>(in_[size]);
      value |= (byte & 0x7f) << (7 * size);
      if (byte >= 0x80) continue;
      in_.remove_prefix(size + 1);
      return value;
    }
    fail();
    return 0;
  }
  int64_t zigzag() {
    const uint64_t value = varint();
    return static_cast<int64_t>((value >> 1) ^ -(value & 1));
  }
  std::string_view text() { return take(varint()); }

  // The length of a list whose members each take a byte or more, so that it is safe to allocate.
  size_t count() {
    const uint64_t value = varint();
    if (value > in_.size()) fail();
    return ok_ ? value : 0;
  }

 private:
  static constexpr size_t kLongestVarint = 10;

  std::string_view in_;
  bool ok_ = true;
};

}  // namespace cw
