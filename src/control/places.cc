#include "control/places.h"

#include "base/point.h"
#include "control/path.h"

namespace cw::control {
namespace {

void for_each_point(const pb::Chain& chain, const auto& visit) {
  for (const pb::Tap* tap : taps_of(chain)) {
    for (const auto* texts : {&tap->points(), &tap->return_points()}) {
      for (const std::string& text : *texts) {
        if (const Result<Point> point = parse_point(text)) visit(tap->node(), *point);
      }
    }
  }
}

void add_places(const pb::Chain& chain, bool plain_only, Places& places) {
  const std::set<Slice> slices = slices_of(chain);
  const std::set whole{Slice()};
  for_each_point(chain, [&](const std::string& tap, const Point& point) {
    if (point.port != 0 && plain_only) return;
    for (const Slice& slice : point.port == 0 ? slices : whole)
      places.insert({tap, format_point({point.interface, point.direction}), slice});
  });
}

}  // namespace

Places tunnels_of(const pb::Chain& chain) {
  Places places;
  for_each_point(chain, [&](const std::string& tap, const Point& point) {
    const Ends ends{.vni = point.ends.vni.value_or(chain.vni())};
    if (point.port != 0)
      places.insert({tap, format_point({point.interface, point.direction, point.port, ends})});
  });
  return places;
}

Places places_of(const pb::Chain& chain) {
  Places places;
  add_places(chain, false, places);
  return places;
}

Places plain_places_of(const pb::Chain& chain) {
  Places places;
  add_places(chain, true, places);
  return places;
}

Places plain_places_of(const pb::ChainRecord& record) {
  return record.retired() ? Places() : plain_places_of(record.chain());
}

void hold_places(const pb::ChainRecord& before, pb::ChainRecord& record) {
  const Places held = held_places(record);
  for (const Place& place : plain_places_of(before)) {
    if (held.contains(place)) continue;
    pb::ChainRecord::GivenUp& given_up = *record.add_given_up();
    given_up.set_hook(place.hook + format_slice(place.slice));
    given_up.add_taps(place.tap);
  }
}

Places held_places(const pb::ChainRecord& record) {
  Places places = plain_places_of(record);
  for (const pb::ChainRecord::GivenUp& given_up : record.given_up()) {
    const std::string& text = given_up.hook();
    const size_t space = text.find(' ');
    const Slice slice = space == std::string::npos ? Slice() : slice_of(*parse_selector(text.substr(space)));
    if (!text.empty()) places.insert({given_up.taps(0), text.substr(0, space), slice});
  }
  return places;
}

}  // namespace cw::control
