#include "tap/tagger_trains.h"

#include <algorithm>

#include "packet/bytes.h"

namespace cw::tap {
namespace {

uint32_t hash_hosts(const Connection& connection) {
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  uint64_t hash = 0;
  for (const uint8_t* word :
       {&connection.src[0], &connection.src[8], &connection.dest[0], &connection.dest[8]}) {
    hash = (hash ^ hash >> 32 ^ packet::load<uint64_t>(word)) * kOddMultiplier;
  }
  return hash >> 32;
}

}  // namespace

Nanos Trains::ahead_between_hosts(const packet::Digested& packet) const {
  const uint32_t hosts = hash_hosts(packet.connection);
  const bool portless = is_portless(packet.connection);
  Nanos until = kLongAgo;
  for (const Train& train : trains_) {
    if (train.tag == packet.tag || (train.hosts == hosts && (portless || train.portless))) {
      until = std::max(until, train.until);
    }
  }
  return until;
}

void Trains::hold(const packet::Digested& packet, Nanos until) {
  const auto train = std::ranges::find(trains_, packet.tag, &Train::tag);
  if (train != trains_.end()) {
    ++train->packets;
    train->until = until;
    return;
  }
  trains_.push_back({packet.tag, 1, until, hash_hosts(packet.connection), is_portless(packet.connection)});
  portless_ += trains_.back().portless;
  tag_bits_ |= bit_of(packet.tag);
}

void Trains::released(Tag tag) {
  const auto train = std::ranges::find(trains_, tag, &Train::tag);
  if (--train->packets > 0) return;
  portless_ -= train->portless;
  *train = trains_.back();
  trains_.pop_back();
  tag_bits_ = 0;
  for (const Train& left : trains_) tag_bits_ |= bit_of(left.tag);
}

}  // namespace cw::tap
