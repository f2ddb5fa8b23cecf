#include "tap/tally.h"

#include "tap/run_codec.h"

namespace cw::tap {
namespace {

constexpr int64_t kMostInALane = int64_t{1} << 32;
constexpr Nanos kOldestTally = Nanos{1} << 57;
constexpr Nanos kNewestTally = 60 * kSecond;  // A tap goes on logging while it answers.

void write_total(Writer& out, const Total& total) {
  out.varint(total.count);
  out.fixed(total.sum, kSumBytes);
}

Total read_total(Reader& in) {
  const Total total{static_cast<int64_t>(in.varint()), in.fixed(kSumBytes)};
  if (total.count <= 0 || total.count > kMostInALane) in.fail();
  return total;
}

}  // namespace

void write_tally(Writer& out, const Tally& tally, Nanos now) {
  out.varint(tally.runs);
  for (const Nanos time : {tally.first, tally.last, tally.compared_since})
    out.zigzag(wrapping_sub(now, time));
  out.fixed(static_cast<uint8_t>(tally.quality), 1);
  out.varint(tally.lanes.size());
  for (const Lane& lane : tally.lanes) {
    out.varint(lane.number << 1 | (lane.repeats ? 1 : 0));
    write_total(out, lane.total);
    out.fixed(lane.marker, kDigestBytes);
    write_total(out, lane.to_marker);
  }
}

Tally read_tally(Reader& in, Nanos now) {
  Tally tally{.runs = static_cast<uint32_t>(in.varint())};
  for (Nanos* time : {&tally.first, &tally.last, &tally.compared_since}) {
    const Nanos age = in.zigzag();
    if (age > kOldestTally || age < -kNewestTally) in.fail();
    *time = wrapping_sub(now, age);
  }
  tally.quality = static_cast<Tally::Quality>(in.fixed(1));
  if (tally.runs == 0 || tally.first > tally.last || tally.quality > Tally::Quality::kAliased) in.fail();
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    const uint64_t head = in.varint();
    const Lane lane{static_cast<uint16_t>(head >> 1), read_total(in), in.fixed(kDigestBytes), read_total(in),
                    (head & 1) != 0};
    if (head >> 1 >> Lane::kBits >= 2 * kBackMark || lane.to_marker.count > lane.total.count ||
        (!tally.lanes.empty() && lane.number <= tally.lanes.back().number))
      in.fail();
    tally.lanes.push_back(lane);
  }
  return tally;
}

}  // namespace cw::tap
