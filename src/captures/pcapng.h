#pragma once

#include <cstdio>
#include <vector>

#include "captures/captured_frame.h"

// The pcapng format. libpcap refuses a file whose interfaces differ, and hides its interfaces and loss
// counts.
namespace cw::io {

// For one of libpcap's DLT_ values.
uint32_t link_type_in_files(int link_type);

// Leaves each frame's `link` unset. Its errors do not name the file.
class PcapngReader : public packet::FrameReader {
 public:
  static constexpr int kFirstByte = 0x0a;

  explicit PcapngReader(FILE* file) : file_(file) {}

  // Reads as far as the first interface, and returns its link type. Call it first.
  Result<int> start();

  Result<std::optional<packet::CapturedFrame>> next() override;
  packet::CaptureGaps gaps() const override;

 private:
  struct Interface {
    int link_type = 0;
    uint32_t snap_size = 0;
    uint64_t ticks_a_second = 1'000'000;
    int64_t offset_seconds = 0;
    uint64_t lost = 0;         // By its latest statistics.
    uint64_t lost_placed = 0;  // By the counts on its frames.
  };

  Result<bool> read_block();
  Status note_block();
  Result<packet::CapturedFrame> frame();
  Interface* interface(uint64_t id);
  uint64_t number(size_t at, size_t size) const;
  uint64_t option(size_t first, uint16_t code, uint64_t otherwise) const;

  FILE* file_;
  bool big_endian_ = false;
  bool cut_off_ = false;
  uint32_t type_ = 0;
  std::vector<uint8_t> block_;  // With its type and its first length, and without its last.
  std::vector<Interface> interfaces_;
  size_t section_start_ = 0;  // In `interfaces_`.
  Nanos last_time_ = 0;
};

// Writes nanosecond pcapng, with an interface for each link type. The caller checks `file` for errors.
class PcapngWriter {
 public:
  explicit PcapngWriter(FILE* file);

  void write(const packet::CapturedFrame& frame);

 private:
  void write_block(uint32_t type, std::initializer_list<uint32_t> words, Bytes data = {});

  FILE* file_;
  std::vector<int> link_types_;
};

}  // namespace cw::io
