#include "verify/checkpoint.h"

#include <algorithm>
#include <utility>

#include "base/stages.h"
#include "base/wire.h"

namespace cw::verify {
namespace {

constexpr uint8_t kMarkFormat = 2;
constexpr uint8_t kSeveralMarksFormat = 3;  // Its taggers have the numbers 0, 1 and so on.
constexpr uint8_t kNumberedMarksFormat = 4;
constexpr uint8_t kSendsMarksFormat = 5;  // Each tagger's numbers end with its `sends`.
constexpr uint8_t kCheckpointFormat = 8;
constexpr uint8_t kFormatOfEdition5 = 7;  // It is written wherever it can hold all.

constexpr Nanos kLongestOpen = 1600 * kMillisecond;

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

// No time that a verifier saves is this far from 0, so the sums that it makes cannot overflow.
constexpr Nanos kFarthest = kForever / 3 * 2;
constexpr Nanos kFarthestFromNow = kForever / 8;

// A checkpoint's lists are mostly empty, so a byte says which follow.
enum Part : uint8_t {
  kBlocks = 1,
  kFindings = 2,
  kStrays = 4,
  kRecorded = 8,
  kLeftovers = 16,
  kCounted = 32,
  kToldDrops = 64,
  kOthers = 128
};

Nanos read_time(Reader& in, Nanos farthest = kFarthest) {
  const Nanos time = in.zigzag();
  if (time < -farthest || time > farthest) in.fail();
  return in.ok() ? time : 0;
}

template <typename Item>
void write_list(Writer& out, const std::vector<Item>& items, const auto& write) {
  if (!items.empty()) out.varint(items.size());
  for (const Item& item : items) write(item);
}

template <typename Item>
void read_list(Reader& in, bool present, std::vector<Item>& items, const auto& read) {
  for (size_t left = present ? in.count() : 0; left > 0 && in.ok(); --left) items.push_back(read());
}

void write_loose(Writer& out, const LooseFinding& loose) {
  write_finding(out, loose.finding);
  out.fixed((loose.packet ? 1 : 0) | (loose.lone ? 2 : 0) | (loose.needs_name ? 4 : 0) |
                (loose.is_unserved ? 8 : 0),
            1);
  if (loose.packet) {
    out.varint(loose.packet->place);
    out.fixed(loose.packet->label, sizeof(Tag));
  }
  out.fixed(loose.seen.source.point, 1);
  out.fixed(loose.seen.source.instance, 1);
  out.fixed(loose.seen.connection, sizeof(Tag));
  for (const Nanos time : {loose.seen.lo, loose.seen.hi, loose.from, loose.to}) out.zigzag(time);
}

LooseFinding read_loose(Reader& in, size_t points) {
  LooseFinding loose{read_finding(in)};
  const uint64_t flags = in.fixed(1);
  if ((flags & 1) != 0)
    loose.packet = {{}, static_cast<decide::Place>(in.varint()), static_cast<Tag>(in.fixed(sizeof(Tag)))};
  loose.lone = (flags & 2) != 0;
  loose.needs_name = (flags & 4) != 0;
  loose.is_unserved = (flags & 8) != 0;  // Edition 5 ignores it.
  loose.seen.source.point = in.fixed(1);
  loose.seen.source.instance = in.fixed(1);
  if (points > 0 && loose.seen.source.point >= points) in.fail();  // With none it is told as it is.
  loose.seen.connection = in.fixed(sizeof(Tag));
  for (Nanos* time : {&loose.seen.lo, &loose.seen.hi, &loose.from, &loose.to})
    *time = read_time(in, kFarthestFromNow);
  return loose;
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

// Of a point in formats 1 to 4, only the log and the run still mean anything.
void read_old_cursor(Reader& in, uint8_t format, LogId previous, recover::Place::Point& cursor) {
  enum : uint16_t {
    kUnsure = 1,
    kForgotten = 2,
    kHasLosses = 4,
    kSameLog = 8,
    kHasTold = 16,
    kHasDebts = 64,
    kHasRecords = 128
  };
  const auto skip_numbers = [&](size_t count) {
    for (; count > 0 && in.ok(); --count) in.varint();
  };
  const uint64_t flags = in.varint() & (format < 4 ? 31 : 511);
  const auto skip_each = [&](uint64_t flag, const auto& skip) {
    for (size_t left = (flags & flag) != 0 ? in.count() : 0; left > 0 && in.ok(); --left) skip();
  };
  cursor.log = (flags & kSameLog) != 0 ? previous : in.fixed(8);
  cursor.run = in.varint();
  if (format > 2) {
    in.varint();
    if ((in.varint() & 1) != 0) skip_numbers(in.count());
  }
  if ((flags & kUnsure) != 0 && format > 1) in.varint();
  if (format < 3) return skip_each(kHasLosses, [&] { in.take(4); });
  if ((flags & kForgotten) != 0) in.varint();
  if (format > 3) skip_each(kForgotten, [&] { skip_numbers(2); });
  skip_each(kHasLosses, [&] {
    in.take(kDigestBytes);
    in.varint();
    in.take(1);
  });
  skip_each(kHasTold, [&] {
    in.take(kDigestBytes + 1);
    skip_numbers(2);
  });
  skip_each(kHasDebts, [&] {
    in.take(1);
    skip_numbers(3);
    skip_numbers(2 * in.count());
    in.take(sizeof(Tag) * in.count());
  });
  if ((flags & kHasRecords) != 0) in.varint();
}

void read_old_checkpoint(Reader& in, uint8_t format, Checkpoint& checkpoint) {
  if (format > 1) in.take(1);
  checkpoint.settings_version = in.varint();
  if (format < 3) in.varint();
  if (format > 3) checkpoint.clocks = read_clocks(in);
  checkpoint.place.points.resize(in.count());
  LogId previous = 0;
  for (recover::Place::Point& cursor : checkpoint.place.points) {
    read_old_cursor(in, format, previous, cursor);
    previous = cursor.log;
  }
  in.take(in.left());
}

// Before format 7 none is listed. A core tells no drop before the packet's limit.
constexpr Nanos kUnlistedDropsBefore = decide::kTick - decide::kOvertakenLimit;

void write_told_drops(Writer& out, const ToldDrops& told) {
  out.zigzag(tap::ceil_to(told.since, kMillisecond) / kMillisecond);
  for (const auto list : ToldDrops::kLists) {
    out.varint((told.*list).size());
    for (const auto& [key, count] : told.*list) {
      out.zigzag(tap::ceil_to(key.first, kMillisecond) / kMillisecond);
      out.fixed(key.second, 1);
      out.varint(std::min<int64_t>(count, UINT32_MAX));
    }
  }
}

ToldDrops read_told_drops(Reader& in) {
  const auto time = [&] { return read_time(in, kFarthestFromNow / kMillisecond) * kMillisecond; };
  ToldDrops told{time()};
  for (const auto list : ToldDrops::kLists) {
    for (size_t left = in.count(); left > 0; --left) {
      const std::pair<Nanos, size_t> key{time(), in.fixed(1)};
      (told.*list)[key] = static_cast<uint32_t>(in.varint());
    }
  }
  return told;
}

// Returns whether those of other taggers follow.
bool read_own_part(Reader& in, uint8_t format, size_t points, Checkpoint& checkpoint) {
  checkpoint.settings_version = in.varint();
  checkpoint.clocks = read_clocks(in);
  checkpoint.place = recover::Place::read(in, format);
  checkpoint.core = in.text();
  const uint64_t parts = in.fixed(1);
  if ((parts & (kBlocks | kFindings)) != 0) {
    checkpoint.now = read_time(in, kFarthest / kMillisecond) * kMillisecond;
    checkpoint.open_since = checkpoint.now - read_time(in, kFarthestFromNow / kMillisecond) * kMillisecond;
  }
  checkpoint.doubted_until = static_cast<decide::Place>(in.varint());
  if (const uint64_t sends = format >= 7 ? in.varint() : 0; sends > 0) checkpoint.sends = sends - 1;
  read_list(in, (parts & kBlocks) != 0, checkpoint.blocks, [&] {
    const uint64_t head = in.varint();
    const std::optional<Tag> tag = (head & 1) != 0 ? std::optional<Tag>(in.fixed(sizeof(Tag))) : std::nullopt;
    return BlockNotes{static_cast<decide::Place>(head >> 1), tag, Notes::read(in)};
  });
  read_list(in, (parts & kFindings) != 0, checkpoint.findings,
            [&] { return read_loose(in, std::max(points, checkpoint.place.points.size())); });
  read_list(in, (parts & kStrays) != 0, checkpoint.strays,
            [&] { return Stray{read_time(in), read_time(in), Notes::read(in)}; });
  read_list(in, (parts & kRecorded) != 0, checkpoint.recorded_until, [&] { return in.zigzag(); });
  if (format >= 6 && (parts & kLeftovers) != 0) checkpoint.leftovers = Leftovers::read(in, format);
  read_list(in, format >= 7 && (parts & kCounted) != 0, checkpoint.counted, [&] {
    return Counted{{static_cast<uint8_t>(in.fixed(1)), static_cast<uint8_t>(in.fixed(1))},
                   in.fixed(sizeof(LogId)),
                   in.varint(),
                   read_time(in, kFarthestFromNow)};
  });
  if (format < 7) checkpoint.told_drops.since = kUnlistedDropsBefore;
  if (format >= 7 && (parts & kToldDrops) != 0) checkpoint.told_drops = read_told_drops(in);
  if (format >= 7) checkpoint.lesson = in.text();
  if (format >= 8) checkpoint.answers = recover::Answers::Saved::read(in);
  return (parts & kOthers) != 0;
}

void read_checkpoint(Reader& in, uint8_t format, Checkpoint& checkpoint) {
  if (format < 5) return read_old_checkpoint(in, format, checkpoint);
  const uint64_t others = read_own_part(in, format, 0, checkpoint) ? in.varint() : 0;
  if (others >= kInstanceNumbers) in.fail();
  checkpoint.others.resize(in.ok() ? others : 0);
  for (Checkpoint& other : checkpoint.others) {
    const auto own_format = static_cast<uint8_t>(in.fixed(1));
    if (own_format > format || own_format < std::min(format, kFormatOfEdition5) ||
        read_own_part(in, own_format, checkpoint.place.points.size(), other))
      in.fail();
  }
}

void write_numbers(Writer& out, const Mark& mark) {
  out.fixed(mark.log, 8);
  out.varint(mark.settings_version);
  out.varint(mark.next_block);
  out.varint(mark.next_pool_block);
  out.varint(mark.next_stray_block);
  out.varint(mark.last_time / kMillisecond);
}

void read_numbers(Reader& in, uint8_t format, Mark& mark) {
  if (format >= kNumberedMarksFormat) mark.instance = in.fixed(1);
  mark.log = in.fixed(8);
  mark.settings_version = in.varint();
  mark.next_block = in.varint();
  mark.next_pool_block = in.varint();
  mark.next_stray_block = in.varint();
  if (format == 1) in.varint();
  mark.last_time = static_cast<Nanos>(in.varint() * kMillisecond);
  if (format >= kSendsMarksFormat) mark.sends = in.varint();
}

}  // namespace

const Mark* Mark::of_tagger(uint8_t number) const {
  const auto other = std::ranges::find(others, number, &Mark::instance);
  return number == instance ? this : other != others.end() ? &*other : nullptr;
}

std::optional<Nanos> Checkpoint::present_in(decide::Source source, LogId log) const {
  if (const Counted* count = counted_of(source))
    return count->log == log ? std::optional(count->time) : std::nullopt;
  const recover::Place::Point* point = place.cursors_only ? nullptr : place.find(source);
  return point != nullptr && point->log == log ? std::optional(point->now + point->error) : std::nullopt;
}

std::string encode(const Mark& mark) {
  std::string bytes;
  Writer out(bytes);
  const bool has_sends = mark.sends != 0 || std::ranges::any_of(mark.others, &Mark::sends);
  const bool is_numbered = has_sends || mark.instance != 0 || !mark.others.empty();
  out.fixed(has_sends ? kSendsMarksFormat : is_numbered ? kNumberedMarksFormat : kMarkFormat, 1);
  if (is_numbered) out.varint(mark.others.size());
  const auto write = [&](const Mark& each) {
    if (is_numbered) out.fixed(each.instance, 1);
    write_numbers(out, each);
    if (has_sends) out.varint(each.sends);
  };
  std::ranges::for_each(mark.others, write);
  write(mark);
  out.varint(mark.wasted_seconds);
  if (mark.age_ms != 0) out.varint(mark.age_ms);
  if (mark.log != 0 && mark.harm.hold_us != 0) {
    out.varint(mark.harm.hold_us);
    out.varint(mark.harm.max_delay_us);
  }
  return bytes;
}

Result<Mark> decode_mark(std::string_view bytes) {
  return decode<Mark>(bytes, "mark", kSendsMarksFormat, [](Reader& in, uint8_t format, Mark& mark) {
    const uint64_t others = format >= kSeveralMarksFormat ? in.varint() : 0;
    if (others >= kInstanceNumbers) in.fail();
    mark.others.resize(in.ok() ? others : 0);
    for (uint8_t place = 1; Mark & other : mark.others) {
      other.instance = place++;
      read_numbers(in, format, other);
    }
    read_numbers(in, format, mark);
    if (format > 1) mark.wasted_seconds = in.varint();
    if (format > 1 && mark.log == 0 && !in.done()) mark.age_ms = in.varint();
    if (format > 1 && mark.log != 0 && !in.done())
      mark.harm = {static_cast<uint32_t>(in.varint()), static_cast<uint32_t>(in.varint())};
    // Format 1 has when the last block with a verdict ended, and a longer one may have begun before that.
    if (format == 1 && mark.next_block > 0 && mark.last_time > kLongestOpen) mark.last_time -= kLongestOpen;
  });
}

std::string encode(const Checkpoint& checkpoint) {
  std::string bytes;
  Writer out(bytes);
  const bool has_answers = checkpoint.answers != recover::Answers::Saved();
  out.fixed(has_answers ? kCheckpointFormat : kFormatOfEdition5, 1);
  out.varint(checkpoint.settings_version);
  write_clocks(out, checkpoint.clocks);
  checkpoint.place.write(out);
  out.text(checkpoint.core);
  const uint8_t parts =
      (checkpoint.blocks.empty() ? 0 : kBlocks) | (checkpoint.findings.empty() ? 0 : kFindings) |
      (checkpoint.strays.empty() ? 0 : kStrays) | (checkpoint.recorded_until.empty() ? 0 : kRecorded) |
      (checkpoint.leftovers.parts.empty() ? 0 : kLeftovers) | (checkpoint.counted.empty() ? 0 : kCounted) |
      (checkpoint.others.empty() ? 0 : kOthers) | (checkpoint.told_drops == ToldDrops() ? 0 : kToldDrops);
  out.fixed(parts, 1);
  if ((parts & (kBlocks | kFindings)) != 0) {
    out.zigzag(checkpoint.now / kMillisecond);
    out.zigzag((checkpoint.now - checkpoint.open_since) / kMillisecond);
  }
  out.varint(checkpoint.doubted_until);
  out.varint(checkpoint.sends ? *checkpoint.sends + 1 : 0);
  write_list(out, checkpoint.blocks, [&](const BlockNotes& block) {
    out.varint(block.place << 1 | (block.tag ? 1 : 0));
    if (block.tag) out.fixed(*block.tag, sizeof(Tag));
    block.notes.write(out);
  });
  write_list(out, checkpoint.findings, [&](const LooseFinding& loose) { write_loose(out, loose); });
  write_list(out, checkpoint.strays, [&](const Stray& stray) {
    out.zigzag(stray.first);
    out.zigzag(stray.last);
    stray.notes.write(out);
  });
  write_list(out, checkpoint.recorded_until, [&](Nanos time) { out.zigzag(time); });
  if ((parts & kLeftovers) != 0) checkpoint.leftovers.write(out);
  write_list(out, checkpoint.counted, [&](const Counted& counted) {
    out.fixed(counted.source.point, 1);
    out.fixed(counted.source.instance, 1);
    out.fixed(counted.log, sizeof(LogId));
    out.varint(counted.run);
    out.zigzag(counted.time);
  });
  if ((parts & kToldDrops) != 0) write_told_drops(out, checkpoint.told_drops);
  out.text(checkpoint.lesson);
  if (has_answers) checkpoint.answers.write(out);
  write_list(out, checkpoint.others, [&](const Checkpoint& other) { bytes += encode(other); });
  return bytes;
}

Result<Checkpoint> decode_checkpoint(std::string_view bytes) {
  return decode<Checkpoint>(bytes, "checkpoint", kCheckpointFormat, read_checkpoint);
}

}  // namespace cw::verify
