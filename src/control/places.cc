#include "control/places.h"

#include "base/point.h"
#include "control/path.h"

namespace cw::control {
namespace {

void for_each_point(const pb::Chain& chain, const auto& visit) {
  for (const pb::Tap* tap : taps_of(chain)) {
    for (const auto* texts : {&tap->points(), &tap->return_points()}) {
      for (const std::string& text : *texts) {
        // A set's interfaces are told apart by their guests: ports.h.
        if (const Result<Point> point = parse_point(text); point && point->set().empty())
          visit(tap->node(), *point);
      }
    }
  }
}

Place place_of(const pb::ChainRecord::GivenUp& given_up) {
  const std::string& text = given_up.hook();
  const size_t space = text.find(' ');
  const Slice slice = space == std::string::npos ? Slice() : slice_of(*parse_selector(text.substr(space)));
  return {given_up.taps(0), text.substr(0, space), slice, given_up.tunnel()};
}

}  // namespace

Places places_of(const pb::Chain& chain) {
  const std::set<Slice> slices = slices_of(chain);
  Places places;
  for_each_point(chain, [&](const std::string& tap, const Point& point) {
    const std::string hook = format_point({point.interface, point.direction});
    if (point.port != 0) {
      places.insert(
          {tap, hook, {}, fmt::format(":{} vni {}", point.port, point.ends.vni.value_or(chain.vni()))});
      return;
    }
    for (const Slice& slice : slices) places.insert({tap, hook, slice});
  });
  return places;
}

Places plain_places_of(const pb::Chain& chain) {
  Places places = places_of(chain);
  std::erase_if(places, [](const Place& place) { return !place.tunnel.empty(); });
  return places;
}

Places plain_places_of(const pb::ChainRecord& record) {
  return record.retired() ? Places() : plain_places_of(record.chain());
}

void hold_places(const pb::Chain& before, pb::ChainRecord& record, uint64_t revision) {
  const Places had = places_of(before);
  const Places has = record.retired() ? Places() : places_of(record.chain());
  auto& list = *record.mutable_given_up();
  const auto was_taken_again = [&](const pb::ChainRecord::GivenUp& given_up) {
    return !given_up.hook().empty() && (has.contains(place_of(given_up)) || had.contains(place_of(given_up)));
  };
  list.erase(std::remove_if(list.begin(), list.end(), was_taken_again), list.end());
  for (const Place& place : had) {
    if (has.contains(place)) continue;
    pb::ChainRecord::GivenUp& given_up = *list.Add();
    given_up.set_hook(place.hook + format_slice(place.slice));
    given_up.set_tunnel(place.tunnel);
    given_up.add_taps(place.tap);
    given_up.set_revision(revision);
  }
}

std::vector<Place> reach_of(const Place& place) {
  if (place.tunnel.empty()) return {place};
  return {place, Place{place.tap, "*", {}, place.tunnel}};
}

Places former_places(const pb::ChainRecord& record) {
  Places places;
  const auto add = [&](const Place& place) {
    std::ranges::move(reach_of(place), std::inserter(places, places.end()));
  };
  if (record.chain().removed() && !record.retired()) std::ranges::for_each(places_of(record.chain()), add);
  for (const pb::ChainRecord::GivenUp& given_up : record.given_up()) {
    if (!given_up.hook().empty()) add(place_of(given_up));
  }
  return places;
}

}  // namespace cw::control
