#include "lab/check/departures.h"

#include <algorithm>
#include <utility>

namespace cw::lab {

bool Departures::add(const PacketTruth& packet, Nanos unread, bool measured) {
  last_sent_ = std::max(last_sent_, packet.sent);
  most_overtaken_ = std::max(most_overtaken_, last_sent_ - packet.sent);
  latest_ = std::max(latest_, packet.departed + unread);
  const uint64_t place = first_place_ + list_.size();

  // Which of several copies a function blocked cannot be known.
  list_.push_back({.earliest = packet.sent,
                   .latest = latest_,
                   .connection = packet.connection,
                   .measured = measured,
                   .surely_blocked = packet.fate == Fate::kBlocked && !packet.has_copies,
                   .maybe_blocked = packet.fate == Fate::kBlocked || packet.has_copies});

  const auto [entry, fresh] =
      threads_.try_emplace(packet.connection & flow_mask_, Thread{place, place, packet.serial});
  if (fresh) return true;
  Thread& thread = entry->second;
  const bool same_connection = at(thread.last).connection == packet.connection;
  at(thread.last).to_next = place - thread.last;
  thread.last = place;
  return static_cast<int32_t>(packet.serial - std::exchange(thread.last_serial, packet.serial)) > 0 ||
         !same_connection;
}

void Departures::find(Nanos first, Nanos last, std::vector<Departure*>& found) {
  auto packet = std::ranges::lower_bound(list_, first - kClockSlack, {}, &Departure::latest);
  for (; packet != list_.end() && !ends_search(*packet, last); ++packet) {
    if (packet->may_be_in(first, last)) found.push_back(&*packet);
  }
}

void Departures::find(uint64_t connection, Nanos first, Nanos last, std::vector<Departure*>& found) {
  const auto entry = threads_.find(connection & flow_mask_);
  if (entry == threads_.end()) return;
  uint64_t& cursor = entry->second.cursor;
  while (at(cursor).latest + kClockSlack < first && at(cursor).to_next != 0) cursor += at(cursor).to_next;
  for (uint64_t place = cursor; !ends_search(at(place), last); place += at(place).to_next) {
    if (at(place).may_be_in(first, last)) found.push_back(&at(place));
    if (at(place).to_next == 0) break;
  }
}

Nanos Departures::first_unjudged() {
  const uint64_t end = first_place_ + list_.size();
  first_unjudged_ = std::max(first_unjudged_, first_place_);
  while (first_unjudged_ < end && (at(first_unjudged_).marks.judged || at(first_unjudged_).recorded))
    ++first_unjudged_;
  return first_unjudged_ < end ? at(first_unjudged_).earliest - most_overtaken_ : kForever;
}

Departures::Ended Departures::remove_oldest(bool timely) {
  const Departure& packet = list_.front();
  const auto entry = threads_.find(packet.connection & flow_mask_);
  Thread& thread = entry->second;
  if (packet.measured) thread.so_far = std::max(thread.so_far, timely ? Ended::kTimely : Ended::kUntimely);
  thread.cursor = std::max(thread.cursor, first_place_ + packet.to_next);
  const Ended ended = packet.to_next == 0 ? thread.so_far : Ended::kNotYet;
  if (packet.to_next == 0) threads_.erase(entry);
  list_.pop_front();
  ++first_place_;
  return ended;
}

}  // namespace cw::lab
