#include "verify/checkpoint.h"

#include "base/wire.h"

namespace cw::verify {
namespace {

constexpr uint8_t kMarkFormat = 1;
constexpr uint8_t kCheckpointFormat = 2;

// A hop that lost more than fit is in doubt anyway, and may go on losing, so it saves few.
constexpr size_t kMostSavedLosses = 16'384;
constexpr size_t kSavedLossesInDoubt = 1024;

enum CursorFlag : uint8_t { kUnsure = 1, kIncomplete = 2, kHasLosses = 4, kSameLog = 8, kFlagBits = 4 };

template <typename State>
Result<State> decode(std::string_view bytes, std::string_view what, uint8_t newest,
                     void (*read)(Reader&, uint8_t format, State&)) {
  State state;
  if (bytes.empty()) return state;
  Reader in(bytes);
  const auto format = static_cast<uint8_t>(in.fixed(1));
  if (format == 0 || format > newest) {
    return fail(Code::kInvalid, "the saved {} has format {}, and this release reads up to {}", what, format,
                newest);
  }
  read(in, format, state);
  if (!in.ok() || !in.done()) return fail(Code::kInvalid, "the saved {} is malformed", what);
  return state;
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
  out.varint(mark.next_trace);
  out.varint(mark.last_time / kMillisecond);
  return bytes;
}

Result<Mark> decode_mark(std::string_view bytes) {
  return decode<Mark>(bytes, "mark", kMarkFormat, [](Reader& in, uint8_t /*format*/, Mark& mark) {
    mark.log = in.fixed(8);
    mark.settings_version = in.varint();
    mark.next_block = in.varint();
    mark.next_pool_block = in.varint();
    mark.next_stray_block = in.varint();
    mark.next_trace = in.varint();
    mark.last_time = static_cast<Nanos>(in.varint() * kMillisecond);
  });
}

std::string encode(const Checkpoint& checkpoint) {
  std::string bytes;
  Writer out(bytes);
  out.fixed(kCheckpointFormat, 1);
  out.fixed(checkpoint.past_old_packets ? 1 : 0, 1);
  out.varint(checkpoint.settings_version);
  out.varint(checkpoint.trace);
  out.varint(checkpoint.cursors.size());
  LogId previous = 0;
  for (const Cursor& cursor : checkpoint.cursors) {
    const std::vector<uint32_t>& lost = cursor.losses.digests;
    const size_t saved = lost.size() <= kMostSavedLosses ? lost.size() : kSavedLossesInDoubt;
    out.varint(cursor.skip << kFlagBits | (cursor.unsure_until ? kUnsure : 0) |
               (cursor.losses.incomplete || saved < lost.size() ? kIncomplete : 0) |
               (saved > 0 ? kHasLosses : 0) | (cursor.log == previous ? kSameLog : 0));
    if (cursor.log != previous) out.fixed(cursor.log, 8);
    out.varint(cursor.run);
    if (cursor.unsure_until) out.varint(*cursor.unsure_until / kMillisecond);
    if (saved > 0) out.varint(saved);
    for (size_t index = lost.size() - saved; index < lost.size(); ++index) out.fixed(lost[index], 4);
    previous = cursor.log;
  }
  for (const uint32_t digest : checkpoint.reported) out.fixed(digest, 4);
  return bytes;
}

Result<Checkpoint> decode_checkpoint(std::string_view bytes) {
  return decode<Checkpoint>(
      bytes, "checkpoint", kCheckpointFormat, [](Reader& in, uint8_t format, Checkpoint& checkpoint) {
        checkpoint.past_old_packets = format >= 2 && in.fixed(1) != 0;
        checkpoint.settings_version = in.varint();
        checkpoint.trace = in.varint();
        checkpoint.cursors.resize(in.count());
        LogId previous = 0;
        for (Cursor& cursor : checkpoint.cursors) {
          const uint64_t flags = in.varint();
          cursor.skip = flags >> kFlagBits;

          cursor.losses.incomplete = (flags & kIncomplete) != 0;
          previous = cursor.log = (flags & kSameLog) != 0 ? previous : in.fixed(8);
          cursor.run = in.varint();
          if ((flags & kUnsure) != 0)
            cursor.unsure_until = format >= 2 ? static_cast<Nanos>(in.varint() * kMillisecond) : 0;
          cursor.losses.digests.resize((flags & kHasLosses) != 0 ? in.count() : 0);
          for (uint32_t& digest : cursor.losses.digests) digest = in.fixed(4);
        }
        while (in.ok() && !in.done()) checkpoint.reported.push_back(in.fixed(4));
      });
}

}  // namespace cw::verify
