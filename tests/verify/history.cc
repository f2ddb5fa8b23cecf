#include "tests/verify/history.h"

#include <fmt/format.h>

#include <array>
#include <cmath>

namespace cw::verify::histories {
namespace {

// In the order of their enums.
constexpr auto kDeeds = std::to_array<std::string_view>({"drop",
                                                         "modify",
                                                         "kill",
                                                         "change header of",
                                                         "lower TTL of",
                                                         "inject beside",
                                                         "forge beside",
                                                         "replay",
                                                         "replay late",
                                                         "send to the return port",
                                                         "skip one function with",
                                                         "skip two functions with",
                                                         "drop and bypass",
                                                         "pause",
                                                         "hold",
                                                         "strand",
                                                         "swap with the next",
                                                         "overflow on",
                                                         "fail to send",
                                                         "leave unlogged",
                                                         "stall on",
                                                         "idle overflow near",
                                                         "idle send failure near",
                                                         "idle unlogged lapse near",
                                                         "a neighbour's lapses near",
                                                         "old lapses before",
                                                         "blink on",
                                                         "outage from",
                                                         "crash from"});
constexpr auto kPolicies = std::to_array<std::string_view>({"plain", "may_drop", "may_send"});
constexpr auto kCuts = std::to_array<std::string_view>({"long runs", "runs of one", "staggered runs"});

// Packets that are sent at 0 are halfway along the chain at a poll.
Nanos at(double milliseconds) {
  return kStart + kPoll - 2400 * kMicrosecond + std::llround(milliseconds * 1000) * kMicrosecond;
}

bool has_close_follower(const Script& script, size_t packet) {
  return packet + 1 < script.packets.size() &&
         script.packets[packet + 1].time < script.packets[packet].time + kHopTime;
}

bool can_happen(const Event& event, const Script& script, const Layout& layout) {
  const size_t place = event.place;
  if (place >= (is_of_hop(event.deed) ? layout.hops() : layout.points())) return false;
  switch (event.deed) {
    case Deed::kToReturnPort:
    case Deed::kSkipOne:
      return place % 2 == 0 && place + 2 < layout.hops();
    case Deed::kSkipTwo:
      return place % 2 == 0 && place + 4 < layout.hops();
    case Deed::kBypass:
      return place % 2 == 1;
    case Deed::kSwap:
      return has_close_follower(script, event.packet);
    case Deed::kOverflow:
      return place > 0;
    case Deed::kSendFailure:
      return place < layout.hops();
    case Deed::kStall:
    case Deed::kBlink:
    case Deed::kOutage:
    case Deed::kCrash:
      return place == 0 || place % 2 == 1;  // These strike a whole tap.
    default:
      return true;
  }
}

}  // namespace

std::string Layout::tap_name(size_t point) const {
  return point == 0 ? "tagger" : point == hops() ? "exit" : point <= 2 ? "firewall" : "ids";
}

std::string Layout::hop_name(size_t hop) const {
  return hop % 2 == 1 ? tap_name(hop) : tap_name(hop) + ">" + tap_name(hop + 1);
}

std::string Layout::skipped_names(size_t from_hop, size_t to_hop) const {
  std::string names;
  for (size_t hop = from_hop | 1; hop <= to_hop; hop += 2)
    names += (names.empty() ? "" : ",") + tap_name(hop);
  return names;
}

const std::vector<Script>& all_scripts() {
  static const std::vector<Script> scripts{
      {"distinct packets",
       {{at(0), 'a', 1}, {at(0.3), 'p', 2}, {at(0.6), 'a', 3}, {at(600), 'a', 4}},
       {at(0.7), at(601)}},
      {"twins across a block's end",
       {{at(0), 'a', 1}, {at(0.3), 'a', 1}, {at(0.6), 'a', 2}, {at(600), 'p', 3}},
       {at(0.1), at(0.7), at(601)}},
      {"twins in two flows",
       {{at(0), 'a', 1}, {at(0.3), 'a', 1}, {at(0.6), 'p', 2}, {at(600), 'a', 3}},
       {at(0.1), at(601)},
       1},
      {"a burst of copies in one block",
       {{at(0), 'p', 1}, {at(0.3), 'p', 1}, {at(0.6), 'p', 1}, {at(600), 'p', 2}},
       {at(0.7), at(601)}},
      {"a lone keepalive",
       {{at(0), 'p', 1}, {at(1000), 'p', 1}, {at(2000), 'p', 1}},
       {at(1), at(1001), at(2001)}},
      {"a retry among other packets",
       {{at(0), 'a', 1}, {at(0.3), 'p', 2}, {at(2000), 'a', 1}, {at(2000.3), 'p', 3}},
       {at(1), at(2001)}},
      {"copies far apart",
       {{at(0), 'a', 1}, {at(6000), 'a', 1}, {at(12000), 'a', 2}},
       {at(1), at(6001), at(12001)}},
  };
  return scripts;
}

const std::vector<Layout>& all_layouts() {
  static const std::vector<Layout> layouts = [] {
    constexpr std::array kAll{Policy::kNone, Policy::kMayDrop, Policy::kMaySend};
    std::vector<Layout> all;
    all.reserve(kAll.size() * (kAll.size() + 1));
    for (const Policy only : kAll) all.push_back({{only}});
    for (const Policy first : kAll) {
      for (const Policy second : kAll) all.push_back({{first, second}});
    }
    return all;
  }();
  return layouts;
}

std::vector<Event> all_events(const Script& script, const Layout& layout) {
  std::vector<Event> events;
  for (size_t deed = 0; deed < kDeeds.size(); ++deed) {
    for (size_t packet = 0; packet < script.packets.size(); ++packet) {
      for (size_t place = 0; place < layout.points(); ++place) {
        const Event event{static_cast<Deed>(deed), packet, place};
        if (can_happen(event, script, layout)) events.push_back(event);
      }
    }
  }
  return events;
}

std::string describe(const History& history) {
  const Layout& layout = history.layout;
  std::string text = fmt::format("{} (", history.script->name);
  for (const Sent& sent : history.script->packets) {
    text +=
        fmt::format(" {}{}@{:.4f}", sent.connection, sent.contents, static_cast<double>(sent.time) / kSecond);
  }
  text += " ),";
  for (const Policy policy : layout.functions)
    text += fmt::format(" {}", kPolicies.at(static_cast<size_t>(policy)));
  text += fmt::format(", {}", kCuts.at(static_cast<size_t>(history.cut)));
  for (const auto& [deed, packet, place] : history.events) {
    const std::string_view side = !layout.is_witness(place) ? "" : place % 2 == 1 ? " in" : " out";
    text +=
        fmt::format("; {} packet {} at {}", kDeeds.at(static_cast<size_t>(deed)), packet,
                    is_of_hop(deed) ? layout.hop_name(place) : layout.tap_name(place) + std::string(side));
  }
  return text;
}

}  // namespace cw::verify::histories
