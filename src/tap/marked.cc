#include "tap/marked.h"

#include "tap/run_codec.h"

namespace cw::tap {

void write_marked(Writer& out, const std::vector<Marked>& frames, Nanos now) {
  const auto write_name = [&](const Marked::Name& name) {
    out.fixed(name.digest, kDigestBytes);
    out.varint(name.about);
  };
  out.varint(frames.size());
  for (int64_t before = now / kMicrosecond; const Marked& frame : frames) {
    const bool has_former = frame.former != Marked::Name();
    out.varint(uint64_t{frame.point} << 4 | (has_former ? 8 : 0) | static_cast<uint8_t>(frame.kind));
    out.zigzag(before - frame.time / kMicrosecond);
    before = frame.time / kMicrosecond;
    write_name(frame.own);
    if (has_former) write_name(frame.former);
  }
}

std::vector<Marked> read_marked(Reader& in, Nanos now) {
  const auto read_name = [&] { return Marked::Name{in.fixed(kDigestBytes), in.varint()}; };
  const size_t count = in.count();
  if (count > kMaxListed) in.fail();
  std::vector<Marked> frames;
  for (int64_t time = now / kMicrosecond; frames.size() < count && in.ok();) {
    const uint64_t head = in.varint();
    if ((head & 7) > static_cast<uint8_t>(Marked::Kind::kExpiry)) {
      in.fail();
      break;
    }
    time = wrapping_sub(time, in.zigzag());
    frames.push_back({static_cast<Marked::Kind>(head & 7), static_cast<uint16_t>(head >> 4),
                      static_cast<Nanos>(static_cast<uint64_t>(time) * kMicrosecond), read_name()});
    if ((head & 8) != 0) frames.back().former = read_name();
  }
  return frames;
}

}  // namespace cw::tap
