#include "verify/checkpoint.h"

#include <algorithm>
#include <utility>

#include "base/wire.h"

namespace cw::verify {
namespace {

constexpr uint8_t kMarkFormat = 2;
constexpr uint8_t kCheckpointFormat = 4;

constexpr Nanos kLongestOpen = 1600 * kMillisecond;

// Earlier releases cut `but_for` short at this length, and did not say so.
constexpr size_t kFullListOnce = 256;

enum CursorFlag : uint16_t {
  kUnsure = 1,
  kForgotten = 2,
  kHasLosses = 4,
  kSameLog = 8,
  kHasTold = 16,
  kHadGap = 32,
  kHasDebts = 64,
  kRecorded = 128,
  kInStep = 256,
};

constexpr int flag_bits(uint8_t format) { return format < 4 ? 5 : 9; }

template <typename State>
Result<State> decode(std::string_view bytes, std::string_view what, uint8_t newest,
                     void (*read)(Reader&, uint8_t format, State&)) {
  State state;
  if (bytes.empty()) return state;
  Reader in(bytes);
  const auto format = static_cast<uint8_t>(in.fixed(1));
  if (format > newest) {
    return fail(Code::kLimit, "the saved {} has format {}, and this release reads up to {}", what, format,
                newest);
  }
  read(in, format, state);
  if (format == 0 || !in.ok() || !in.done()) return fail(Code::kInvalid, "the saved {} is malformed", what);
  return state;
}

void write_time(Writer& out, Nanos time) { out.zigzag(time / kMillisecond); }
Nanos read_time(Reader& in) { return static_cast<Nanos>(static_cast<uint64_t>(in.zigzag()) * kMillisecond); }

void write_blocks(Writer& out, const std::vector<BlockName>& blocks) {
  out.varint(blocks.size());
  for (const BlockName& block : blocks) {
    out.varint(block.flow);
    out.varint(block.number);
  }
}

std::vector<BlockName> read_blocks(Reader& in) {
  std::vector<BlockName> blocks(in.count());
  for (BlockName& block : blocks) block = {in.varint(), in.varint()};
  return blocks;
}

void write_debt(Writer& out, const Debt& debt) {
  out.fixed(static_cast<uint8_t>(debt.kind) << 1 | (debt.lacks_flows ? 1 : 0), 1);
  out.zigzag(debt.first);
  out.zigzag(debt.last);
  out.varint(debt.packets);
  write_blocks(out, debt.first_blocks);
  out.varint(debt.tags.size());
  for (const Tag tag : debt.tags) out.fixed(tag, sizeof(Tag));
}

void write_forgotten(Writer& out, const Cursor& cursor) {
  write_time(out, *cursor.forgotten_at);
  out.varint(cursor.forgotten_drops.size());
  for (const Cursor::Drops& drops : cursor.forgotten_drops) {
    write_time(out, drops.sent_by);
    out.varint(drops.packets);
  }
}

void write_old_below(Writer& out, const Cursor& cursor) {
  const size_t listed = cursor.but_for.size() + (cursor.but_for_more ? 1 : 0);
  out.varint(cursor.old_below << 1 | (listed > 0 ? 1 : 0));
  if (listed > 0) out.varint(listed);
  if (cursor.but_for_more) out.varint(0);
  for (uint16_t back = 0; const uint16_t each : cursor.but_for) out.varint(each - std::exchange(back, each));
}

Debt read_debt(Reader& in) {
  const uint64_t kind = in.fixed(1);
  Debt debt{static_cast<tap::Lapse::Kind>(kind >> 1), in.zigzag(), in.zigzag(), in.varint(), read_blocks(in)};
  debt.lacks_flows = (kind & 1) != 0;
  debt.tags.resize(in.count());
  for (Tag& tag : debt.tags) tag = in.fixed(sizeof(Tag));
  return debt;
}

void write_clocks(Writer& out, const ClockNote& note) {
  out.varint(note.taps.size());
  if (note.taps.empty()) return;
  out.zigzag(note.wall);
  out.zigzag(note.error);
  out.zigzag(note.trusted_for);
  out.zigzag(note.taker_behind);
  for (const ClockNote::Reading& reading : note.taps) {
    out.fixed(reading.boot, sizeof(reading.boot));
    out.zigzag(reading.behind);
  }
}

ClockNote read_clocks(Reader& in) {
  const auto number = [&] { return std::clamp(in.zigzag(), -ClockNote::kLargest, ClockNote::kLargest); };
  ClockNote note;
  note.taps.resize(in.count());
  if (note.taps.empty()) return note;
  note.wall = number();
  note.error = number();
  note.trusted_for = number();
  note.taker_behind = number();
  for (ClockNote::Reading& reading : note.taps)
    reading = {static_cast<uint32_t>(in.fixed(sizeof(reading.boot))), number()};
  return note;
}

// Of these formats only the cursors' places still mean anything.
void read_vague(Reader& in, uint8_t format, Checkpoint& checkpoint) {
  checkpoint.vague = true;
  checkpoint.past_old_packets = format == 2 && in.fixed(1) != 0;
  checkpoint.settings_version = in.varint();
  in.varint();
  checkpoint.cursors.resize(in.count());
  LogId previous = 0;
  for (Cursor& cursor : checkpoint.cursors) {
    const uint64_t flags = in.varint();
    previous = cursor.log = (flags & kSameLog) != 0 ? previous : in.fixed(8);
    cursor.untold_run = cursor.new_run = cursor.run = in.varint();
    if ((flags & kUnsure) != 0 && format == 2) in.varint();
    for (size_t losses = (flags & kHasLosses) != 0 ? in.count() : 0; losses > 0; --losses) in.fixed(4);
  }
  while (in.ok() && !in.done()) in.fixed(4);
}

void read_checkpoint(Reader& in, uint8_t format, Checkpoint& checkpoint) {
  if (format < 3) return read_vague(in, format, checkpoint);
  checkpoint.past_old_packets = in.fixed(1) != 0;
  checkpoint.settings_version = in.varint();
  if (format > 3) checkpoint.clocks = read_clocks(in);
  checkpoint.cursors.resize(in.count());
  LogId previous = 0;
  for (Cursor& cursor : checkpoint.cursors) {
    const uint64_t head = in.varint();
    const uint64_t flags = head & ((1U << flag_bits(format)) - 1);
    previous = cursor.log = (flags & kSameLog) != 0 ? previous : in.fixed(8);
    cursor.run = in.varint();
    cursor.new_run = cursor.run + (head >> flag_bits(format));
    cursor.had_gap = (flags & kHadGap) != 0;
    cursor.in_step = (flags & kInStep) != 0;
    cursor.untold_run = cursor.new_run + in.varint();
    const uint64_t old_below = in.varint();
    cursor.old_below = old_below >> 1;
    cursor.but_for.resize((old_below & 1) != 0 ? in.count() : 0);
    for (uint16_t back = 0; uint16_t& each : cursor.but_for) each = back += in.varint();
    cursor.but_for_more = std::erase(cursor.but_for, 0) > 0 || cursor.but_for.size() == kFullListOnce;
    if ((flags & kUnsure) != 0) cursor.unsure_until = read_time(in);
    if ((flags & kForgotten) != 0) cursor.forgotten_at = read_time(in);
    cursor.forgotten_drops.resize(cursor.forgotten_at && format > 3 ? in.count() : 0);
    for (Cursor::Drops& drops : cursor.forgotten_drops) drops = {read_time(in), in.varint()};
    cursor.losses.resize((flags & kHasLosses) != 0 ? in.count() : 0);
    uint64_t time = 0;
    for (Cursor::Loss& loss : cursor.losses) {
      loss.digest = in.fixed(kDigestBytes);
      loss.sent_by = static_cast<Nanos>(time += read_time(in));
      const uint64_t kind = in.fixed(1);
      loss.seen_below = (kind & 1) != 0;
      loss.excused = (kind & 2) != 0;
      loss.due = (kind & 4) != 0;
    }
    cursor.told.resize((flags & kHasTold) != 0 ? in.count() : 0);
    for (Half& half : cursor.told) {
      const Digest digest = in.fixed(kDigestBytes);
      const uint64_t kind = in.fixed(1);
      const auto point = static_cast<uint8_t>(&cursor - checkpoint.cursors.data());
      half = {digest, point, (kind & 1) != 0, (kind & 2) != 0, read_time(in), read_time(in)};
    }
    cursor.debts.resize((flags & kHasDebts) != 0 ? in.count() : 0);
    for (Debt& debt : cursor.debts) debt = read_debt(in);
    if ((flags & kRecorded) != 0) cursor.recorded_until = in.zigzag();
  }
  if (in.fixed(1) != 0) checkpoint.told_more_until = read_time(in);
  checkpoint.doubted = read_blocks(in);
  if (!in.done()) checkpoint.copies_in_step = in.varint();
  while (in.ok() && !in.done()) checkpoint.copies.push_back(in.fixed(kDigestBytes));
}

}  // namespace

std::string encode(const Mark& mark) {
  std::string bytes;
  Writer out(bytes);
  out.fixed(kMarkFormat, 1);
  out.fixed(mark.log, 8);
  out.varint(mark.settings_version);
  out.varint(mark.next_block);
  out.varint(mark.next_pool_block);
  out.varint(mark.next_stray_block);
  out.varint(mark.last_time / kMillisecond);
  out.varint(mark.wasted_seconds);
  if (mark.age_ms != 0) out.varint(mark.age_ms);
  return bytes;
}

Result<Mark> decode_mark(std::string_view bytes) {
  return decode<Mark>(bytes, "mark", kMarkFormat, [](Reader& in, uint8_t format, Mark& mark) {
    mark.log = in.fixed(8);
    mark.settings_version = in.varint();
    mark.next_block = in.varint();
    mark.next_pool_block = in.varint();
    mark.next_stray_block = in.varint();
    if (format == 1) in.varint();
    mark.last_time = static_cast<Nanos>(in.varint() * kMillisecond);
    if (format > 1) mark.wasted_seconds = in.varint();
    if (format > 1 && mark.log == 0 && !in.done()) mark.age_ms = in.varint();
    // Format 1 has when the last block with a verdict ended, and a longer one may have begun before that.
    if (format == 1 && mark.next_block > 0 && mark.last_time > kLongestOpen) mark.last_time -= kLongestOpen;
  });
}

std::string encode(const Checkpoint& checkpoint) {
  std::string bytes;
  Writer out(bytes);
  out.fixed(kCheckpointFormat, 1);
  out.fixed(checkpoint.past_old_packets ? 1 : 0, 1);
  out.varint(checkpoint.settings_version);
  write_clocks(out, checkpoint.clocks);
  out.varint(checkpoint.cursors.size());
  LogId previous = 0;
  for (const Cursor& cursor : checkpoint.cursors) {
    out.varint((cursor.new_run - cursor.run) << flag_bits(kCheckpointFormat) |
               (cursor.had_gap ? kHadGap : 0) | (cursor.debts.empty() ? 0 : kHasDebts) |
               (cursor.unsure_until ? kUnsure : 0) | (cursor.forgotten_at ? kForgotten : 0) |
               (cursor.losses.empty() ? 0 : kHasLosses) | (cursor.log == previous ? kSameLog : 0) |
               (cursor.told.empty() ? 0 : kHasTold) | (cursor.recorded_until ? kRecorded : 0) |
               (cursor.in_step ? kInStep : 0));
    if (std::exchange(previous, cursor.log) != cursor.log) out.fixed(cursor.log, 8);
    out.varint(cursor.run);
    out.varint(cursor.untold_run - cursor.new_run);
    write_old_below(out, cursor);
    if (cursor.unsure_until) write_time(out, *cursor.unsure_until);
    if (cursor.forgotten_at) write_forgotten(out, cursor);
    if (!cursor.losses.empty()) out.varint(cursor.losses.size());
    Nanos time = 0;
    for (const Cursor::Loss& loss : cursor.losses) {
      out.fixed(loss.digest, kDigestBytes);
      write_time(out, loss.sent_by - std::exchange(time, loss.sent_by));
      out.fixed((loss.seen_below ? 1 : 0) | (loss.excused ? 2 : 0) | (loss.due ? 4 : 0), 1);
    }
    if (!cursor.told.empty()) out.varint(cursor.told.size());
    for (const Half& half : cursor.told) {
      out.fixed(half.digest, kDigestBytes);
      out.fixed((half.missing ? 1 : 0) | (half.paired ? 2 : 0), 1);
      write_time(out, half.since);
      write_time(out, half.until);
    }
    if (!cursor.debts.empty()) out.varint(cursor.debts.size());
    for (const Debt& debt : cursor.debts) write_debt(out, debt);
    if (cursor.recorded_until) out.zigzag(*cursor.recorded_until);
  }
  out.fixed(checkpoint.told_more_until ? 1 : 0, 1);
  if (checkpoint.told_more_until) write_time(out, *checkpoint.told_more_until);
  write_blocks(out, checkpoint.doubted);
  if (!checkpoint.copies.empty()) out.varint(checkpoint.copies_in_step);
  for (const Digest digest : checkpoint.copies) out.fixed(digest, kDigestBytes);
  return bytes;
}

Result<Checkpoint> decode_checkpoint(std::string_view bytes) {
  return decode<Checkpoint>(bytes, "checkpoint", kCheckpointFormat, read_checkpoint);
}

}  // namespace cw::verify
