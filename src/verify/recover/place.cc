#include "verify/recover/place.h"

#include "tap/records.h"

namespace cw::recover {
namespace {

constexpr size_t kMostPoints = 32;
constexpr int64_t kFarthestMs = int64_t{1} << 40;
constexpr uint64_t kHighestNumber = uint64_t{1} << 52;

uint64_t read_number(Reader& in) {
  const uint64_t number = in.varint();
  if (number >= kHighestNumber) in.fail();
  return in.ok() ? number : 0;
}

Nanos read_time(Reader& in) {
  const int64_t time = in.zigzag();
  if (time < -kFarthestMs || time > kFarthestMs) in.fail();
  return in.ok() ? time * kMillisecond : 0;
}

}  // namespace

// A witness's two points share a clock, so times are coded against those of the point before.
void Place::write(Writer& out) const {
  out.varint(points.size() * 2 + (cursors_only ? 1 : 0));
  Nanos before = 0;
  for (const Point& point : points) {
    out.fixed(point.log, sizeof(LogId));
    out.varint(point.run);
    if (cursors_only) continue;
    out.varint(point.next_run - point.run);
    out.varint(point.next_sighting);
    out.zigzag((point.now - before) / kMillisecond);
    before = point.now;
    out.zigzag(point.error / kMillisecond);
    out.varint(point.counted.size());
    for (const auto& [sort, end] : point.counted) {
      out.fixed(sort, 1);
      out.zigzag(end);
    }
  }
  if (cursors_only) return;
  out.varint(first_sent);
  out.zigzag(overlap_left / kMillisecond);
}

Place Place::read(Reader& in) {
  const uint64_t head = in.varint();
  if (head / 2 > kMostPoints) in.fail();
  Place place{.points = std::vector<Point>(in.ok() ? head / 2 : 0), .cursors_only = head % 2 == 1};
  Nanos before = 0;
  for (Point& point : place.points) {
    point.log = in.fixed(sizeof(LogId));
    point.run = read_number(in);
    if (place.cursors_only) continue;
    point.next_run = point.run + read_number(in);
    const uint64_t next_sighting = in.varint();
    point.next_sighting = next_sighting;
    point.now = before + read_time(in);
    point.error = read_time(in);
    for (size_t left = in.count(); left > 0; --left) {
      const auto sort = static_cast<uint8_t>(in.fixed(1));
      point.counted[sort] = in.zigzag();
    }
    if (next_sighting > tap::kMaxListed || point.error < 0 ||
        std::abs(point.now) > kFarthestMs * kMillisecond)
      in.fail();
    before = in.ok() ? point.now : 0;
  }
  if (place.cursors_only) return place;
  place.first_sent = static_cast<int64_t>(read_number(in));
  place.overlap_left = read_time(in);
  if (place.overlap_left < 0 || place.overlap_left > tap::kKeyOverlap) in.fail();
  return place;
}

}  // namespace cw::recover
