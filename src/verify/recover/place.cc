#include "verify/recover/place.h"

#include "base/stages.h"
#include "decide/chain.h"
#include "tap/records.h"

namespace cw::recover {
namespace {

constexpr size_t kMostPoints = decide::kMostHops * kMostInstances;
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

void write_source(Writer& out, decide::Source source) { out.fixed(source.point << 8 | source.instance, 2); }

decide::Source read_source(Reader& in) {
  const uint64_t both = in.fixed(2);
  if ((both & 0xff) > kInstanceNumbers) in.fail();
  return {static_cast<uint8_t>(both >> 8), static_cast<uint8_t>(both)};
}

void write_instances(Writer& out, const Place& place) {
  out.varint(place.instances_version);
  for (size_t index = 0; index < place.points.size(); ++index) {
    write_source(out, place.source(index));
    out.fixed(place.points[index].written_off ? 1 : 0, 1);
  }
  out.varint(place.leaving.size());
  for (const auto& [source, left] : place.leaving) {
    write_source(out, source);
    out.zigzag(left / kMillisecond);
  }
}

void read_instances(Reader& in, Place& place) {
  place.instances_version = in.varint();
  for (Place::Point& point : place.points) {
    place.sources.push_back(read_source(in));
    point.written_off = in.fixed(1) != 0;
  }
  if (std::ranges::adjacent_find(place.sources, std::greater_equal()) != place.sources.end()) in.fail();
  for (size_t count = in.count(); count > 0 && in.ok(); --count) {
    const decide::Source source = read_source(in);
    place.leaving[source] = read_time(in);
    if (place.sources.empty() || source.point > place.sources.back().point) in.fail();
  }
}

// Few points have either, so each that does is named.
void write_since_format_6(Writer& out, const Place& place) {
  for (size_t number = 1; number <= place.points.size(); ++number) {
    const Place::Point& point = place.points[number - 1];
    if (point.later_log == 0 && point.congested.empty()) continue;
    out.varint(number);
    out.varint(point.later_log);
    out.varint(point.congested.size());
    for (const auto& [end, packets] : point.congested) {
      out.zigzag(end);
      out.varint(packets);
    }
  }
  out.varint(0);
  out.varint(place.granting.passed);
  out.varint(place.granting.heard_ago.size());
  for (const auto& [version, ago] : place.granting.heard_ago) {
    out.varint(version);
    out.zigzag(ago / kMillisecond);
  }
  const Place::Renaming& renaming = place.renaming;
  out.varint(renaming.key);
  out.varint(renaming.next_key);
  if (renaming.next_key == 0) return;
  out.zigzag(renaming.next_key_age / kMillisecond);
  out.zigzag(renaming.unnamed_for / kMillisecond);
  for (const Place::Point& point : place.points) out.zigzag(point.unnamed_for / kMillisecond);
  for (const auto& names : renaming.names) {
    out.varint(names.size());
    for (const auto& [former, own] : names) {
      out.varint(former);
      out.varint(own);
    }
  }
}

void read_since_format_6(Reader& in, Place& place) {
  for (uint64_t number = in.varint(); number != 0 && in.ok(); number = in.varint()) {
    if (number > place.points.size()) return in.fail();
    Place::Point& point = place.points[number - 1];
    if (point.later_log != 0) return in.fail();
    point.later_log = in.varint();
    if (point.later_log != 0) point.next_run -= point.run;
    for (size_t left = in.count(); left > 0; --left) {
      const Nanos end = in.zigzag();
      point.congested[end] = in.varint();
    }
  }
  place.granting.passed = in.varint();
  for (size_t left = in.count(); left > 0; --left) {
    const uint32_t version = in.varint();
    place.granting.heard_ago[version] = read_time(in);
  }
  Place::Renaming& renaming = place.renaming;
  renaming.key = in.varint();
  renaming.next_key = in.varint();
  if (renaming.next_key == 0) return;
  renaming.next_key_age = read_time(in);
  renaming.unnamed_for = read_time(in);
  for (Place::Point& point : place.points) point.unnamed_for = read_time(in);
  for (auto& names : renaming.names) {
    for (size_t left = in.count(); left > 0; --left) {
      const uint64_t former = in.varint();
      names[former] = in.varint();
    }
  }
}

}  // namespace

const Place::Point* Place::find(decide::Source wanted) const {
  if (sources.empty())
    return wanted.instance == 0 && wanted.point < points.size() ? &points[wanted.point] : nullptr;
  const auto found = std::ranges::lower_bound(sources, wanted);
  return found != sources.end() && *found == wanted ? &points[found - sources.begin()] : nullptr;
}

// A log that is read from its start would show no gap.
void Place::move_on(decide::Source source, LogId log, uint64_t run) {
  const Point* found = find(source);
  if (found == nullptr || found->last_log() == log || run == 0) return;
  Point& point = points[found - points.data()];
  point.log = log;
  point.run = point.next_run = point.next_sighting = point.later_log = point.run_up_log = point.run_up = 0;
}

// A witness's two points share a clock, so times are coded against those of the point before.
void Place::write(Writer& out) const {
  out.varint(points.size() * 4 + (sources.empty() ? 0 : 2) + (cursors_only ? 1 : 0));
  if (!sources.empty()) write_instances(out, *this);
  Nanos before = 0;
  for (const Point& point : points) {
    out.fixed(point.log, sizeof(LogId));
    out.varint(point.run);
    if (cursors_only) continue;
    out.varint(point.next_run - (point.later_log != 0 ? 0 : point.run));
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
  for (size_t index = 0; index < points.size() && source(index).point == 0; ++index) {
    out.varint(points[index].first_sent);
    const auto [log, run] = points[index].counted_from();
    const bool is_earlier_log = log != points[index].log;
    out.varint(is_earlier_log ? 2 * run + 1 : 2 * (points[index].run - run));
    if (is_earlier_log) out.fixed(log, sizeof(LogId));
  }
  write_since_format_6(out, *this);
}

Place Place::read(Reader& in, uint8_t format) {
  const uint64_t head = in.varint();
  if (head / 4 > kMostPoints) in.fail();
  Place place{.points = std::vector<Point>(in.ok() ? head / 4 : 0), .cursors_only = head % 2 == 1};
  if ((head & 2) != 0) read_instances(in, place);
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
  for (size_t index = 0; index < place.points.size() && place.source(index).point == 0; ++index) {
    Point& point = place.points[index];
    point.first_sent = static_cast<int64_t>(read_number(in));
    const uint64_t run_up = format >= 7 ? in.varint() : 0;
    if (run_up == 0) continue;
    point.run_up_log = run_up % 2 == 1 ? in.fixed(sizeof(LogId)) : point.log;
    point.run_up = run_up % 2 == 1 ? run_up / 2 : point.run - run_up / 2;
    if (point.run_up_log == 0 ||
        (point.run_up_log == point.log && (run_up % 2 == 1 || run_up / 2 > point.run)))
      in.fail();
  }
  if (format >= 6) {
    read_since_format_6(in, place);
  } else if (read_time(in) != 0) {
    place.cursors_only = true;  // The core's names are by a key that no tap has kept through its upgrade.
  }
  return place;
}

}  // namespace cw::recover
