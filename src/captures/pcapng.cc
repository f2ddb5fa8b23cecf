#include "captures/pcapng.h"

#include <pcap/pcap.h>

#include <algorithm>
#include <cerrno>

namespace cw::io {
namespace {

constexpr uint32_t kSectionBlock = 0x0a0d0d0a;
constexpr uint32_t kInterfaceBlock = 1;
constexpr uint32_t kOldPacketBlock = 2;
constexpr uint32_t kSimplePacketBlock = 3;
constexpr uint32_t kStatisticsBlock = 5;
constexpr uint32_t kPacketBlock = 6;
constexpr uint32_t kByteOrderMagic = 0x1a2b3c4d;

constexpr uint16_t kResolutionOption = 9;
constexpr uint16_t kOffsetOption = 14;
constexpr uint16_t kFlagsOption = 2;
constexpr uint16_t kDropCountOption = 4;
constexpr uint16_t kInterfaceDropsOption = 5;
constexpr uint16_t kSystemDropsOption = 7;

constexpr size_t kWord = 4;
constexpr size_t kLeastBlock = 3 * kWord;
constexpr size_t kMaxBlock = 16 << 20;
constexpr uint64_t kMaxLost = uint64_t{1} << 32;  // So that counts can be added.

// The link types for which libpcap's own number differs from that in files.
struct LinkType {
  int own;
  int in_files;
};
constexpr LinkType kRenumbered[] = {
    {DLT_ATM_RFC1483, 100}, {DLT_RAW, 101}, {DLT_SLIP_BSDOS, 102}, {DLT_PPP_BSDOS, 103}, {DLT_ATM_CLIP, 106}};

int renumbered(int link_type, int LinkType::* from, int LinkType::* to) {
  const LinkType* found = std::ranges::find(kRenumbered, link_type, from);
  return found == std::end(kRenumbered) ? link_type : found->*to;
}

size_t padded(size_t size) { return (size + kWord - 1) / kWord * kWord; }

Error damaged(std::string_view why) { return {Code::kInvalid, std::string(why)}; }

}  // namespace

uint32_t link_type_in_files(int link_type) {
  return renumbered(link_type, &LinkType::own, &LinkType::in_files);
}

// Past the block's end it is 0.
uint64_t PcapngReader::number(size_t at, size_t size) const {
  uint64_t value = 0;
  if (size == 0 || size > sizeof value || at + size > block_.size()) return 0;
  std::memcpy(&value, &block_[at], size);
  return big_endian_ ? __builtin_bswap64(value) >> (64 - 8 * size) : value;
}

uint64_t PcapngReader::option(size_t first, uint16_t code, uint64_t otherwise) const {
  for (size_t at = first; number(at, 2) != 0; at += kWord + padded(number(at + 2, 2))) {
    if (number(at, 2) == code) return number(at + kWord, number(at + 2, 2));
  }
  return otherwise;
}

PcapngReader::Interface* PcapngReader::interface(uint64_t id) {
  return section_start_ + id < interfaces_.size() ? &interfaces_[section_start_ + id] : nullptr;
}

// False at the end of the file.
Result<bool> PcapngReader::read_block() {
  const auto ended = [&](bool inside_block) -> Result<bool> {
    if (std::ferror(file_) != 0) return damaged(std::strerror(errno));
    cut_off_ |= inside_block;
    return false;
  };
  block_.resize(kLeastBlock);
  if (const size_t got = std::fread(block_.data(), 1, kLeastBlock, file_); got != kLeastBlock)
    return ended(got != 0);
  type_ = number(0, kWord);
  if (type_ == kSectionBlock) {
    if (number(8, kWord) != kByteOrderMagic) big_endian_ = !big_endian_;
    if (number(8, kWord) != kByteOrderMagic) return damaged("unknown file format");
  }
  const size_t size = number(kWord, kWord);
  if (size < kLeastBlock || size > kMaxBlock || size % kWord != 0)
    return damaged("a block's length is wrong");
  block_.resize(size);
  if (std::fread(block_.data() + kLeastBlock, 1, size - kLeastBlock, file_) != size - kLeastBlock)
    return ended(true);
  if (number(size - kWord, kWord) != size) return damaged("a block's two lengths differ");
  block_.resize(size - kWord);
  return true;
}

Status PcapngReader::note_block() {
  if (type_ == kSectionBlock) {
    section_start_ = interfaces_.size();
  } else if (type_ == kInterfaceBlock) {
    const uint8_t resolution = option(16, kResolutionOption, 6);
    const bool binary = resolution >= 0x80;
    const int digits = resolution & 0x7f;
    if (digits > (binary ? 63 : 19)) return damaged("an interface's unit of time is too fine");
    uint64_t ticks = 1;
    for (int i = 0; i < digits; ++i) ticks *= binary ? 2 : 10;
    interfaces_.push_back({.link_type = renumbered(number(8, 2), &LinkType::in_files, &LinkType::own),
                           .snap_size = static_cast<uint32_t>(number(12, kWord)),
                           .ticks_a_second = ticks,
                           .offset_seconds = static_cast<int64_t>(option(16, kOffsetOption, 0))});
  } else if (Interface* counted = type_ == kStatisticsBlock ? interface(number(8, kWord)) : nullptr) {
    // Some writers put all ones for a count that they do not know.
    const auto count = [&](uint16_t code) {
      return option(20, code, 0) < kMaxLost ? option(20, code, 0) : 0;
    };
    counted->lost = std::max(counted->lost, count(kInterfaceDropsOption) + count(kSystemDropsOption));
  }
  return {};
}

Result<int> PcapngReader::start() {
  for (bool first = true; interfaces_.empty(); first = false) {
    const Result<bool> read = read_block();
    if (!read) return read.error();
    if (first && (!*read || type_ != kSectionBlock)) return damaged("unknown file format");
    if (!*read) return DLT_EN10MB;
    if (const Status noted = note_block(); !noted) return noted.error();
  }
  return interfaces_.front().link_type;
}

Result<packet::CapturedFrame> PcapngReader::frame() {
  const bool simple = type_ == kSimplePacketBlock;
  Interface* from = interface(simple ? 0 : number(8, type_ == kPacketBlock ? kWord : 2));
  if (from == nullptr) return damaged("it names no interface of the file");
  const size_t data = simple ? 12 : 28;
  const uint32_t wire_size = number(data - kWord, kWord);
  const size_t size = !simple                ? number(20, kWord)
                      : from->snap_size == 0 ? wire_size
                                             : std::min(wire_size, from->snap_size);
  if (data + size > block_.size()) return damaged("it is longer than its block");

  packet::CapturedFrame frame{.time = last_time_,
                              .bytes = Bytes(block_).subspan(data, size),
                              .wire_size = wire_size,
                              .fills_snap_length = size == from->snap_size,
                              .link_type = from->link_type,
                              .interface = static_cast<uint32_t>(from - interfaces_.data()) << 2};
  if (simple) return frame;
  const __int128 ticks = number(12, kWord) << 32 | number(16, kWord);
  const __int128 time = ticks * kSecond / from->ticks_a_second + __int128{from->offset_seconds} * kSecond;
  frame.time = last_time_ = std::clamp<__int128>(time, -1, kForever);
  frame.interface |= option(data + padded(size), kFlagsOption, 0) & 3;
  const bool old = type_ == kOldPacketBlock;
  const uint64_t lost = old ? number(10, 2) : option(data + padded(size), kDropCountOption, 0);
  frame.lost_before = lost < (old ? 0xffff : kMaxLost) ? lost : 0;
  from->lost_placed += frame.lost_before;
  return frame;
}

Result<std::optional<packet::CapturedFrame>> PcapngReader::next() {
  while (true) {
    const Result<bool> read = read_block();
    if (!read) return read.error();
    if (!*read) return std::optional<packet::CapturedFrame>();
    if (type_ == kPacketBlock || type_ == kOldPacketBlock || type_ == kSimplePacketBlock) {
      const Result<packet::CapturedFrame> found = frame();
      if (!found) return found.error();
      return std::optional(*found);
    }
    if (const Status noted = note_block(); !noted) return noted.error();
  }
}

packet::CaptureGaps PcapngReader::gaps() const {
  packet::CaptureGaps gaps{.cut_off = cut_off_};
  for (const Interface& each : interfaces_) gaps.lost += each.lost - std::min(each.lost, each.lost_placed);
  return gaps;
}

PcapngWriter::PcapngWriter(FILE* file) : file_(file) {
  write_block(kSectionBlock, {kByteOrderMagic, 1, UINT32_MAX, UINT32_MAX});  // Version 1.0, of any length.
}

void PcapngWriter::write_block(uint32_t type, std::initializer_list<uint32_t> words, Bytes data) {
  const uint32_t size = kLeastBlock + kWord * words.size() + padded(data.size());
  std::string block;
  Writer out(block);
  out.fixed(type, kWord);
  out.fixed(size, kWord);
  for (const uint32_t word : words) out.fixed(word, kWord);
  block.append(data.begin(), data.end());
  block.resize(size - kWord);
  out.fixed(size, kWord);
  std::fwrite(block.data(), 1, block.size(), file_);
}

void PcapngWriter::write(const packet::CapturedFrame& frame) {
  const uint32_t id = std::ranges::find(link_types_, frame.link_type) - link_types_.begin();
  if (id == link_types_.size()) {
    link_types_.push_back(frame.link_type);
    write_block(kInterfaceBlock, {link_type_in_files(frame.link_type), 0, 1 << 16 | kResolutionOption, 9, 0});
  }
  write_block(kPacketBlock,
              {id, static_cast<uint32_t>(frame.time >> 32), static_cast<uint32_t>(frame.time),
               static_cast<uint32_t>(frame.bytes.size()), frame.wire_size},
              frame.bytes);
}

}  // namespace cw::io
