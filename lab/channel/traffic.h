#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/result.h"
#include "lab/traffic/mix.h"
#include "packet/digester.h"

// Packets for simulations of the timing channel. They have digests and connections, but no bytes.
namespace cw::lab::channel {

struct Arrival {
  Nanos time = 0;
  packet::Digested packet;
  bool blocked = false;  // By the firewall, whatever its share.
};

// Gives one chain's packets in order from time 0 on, then nothing.
using Traffic = std::function<std::optional<Arrival>()>;

// A packet with a random digest on the connection with this number.
packet::Digested made_up_packet(uint64_t connection, uint64_t random_bits);

// Evenly spaced packets on each of `connections` connections, at `rate` packets a second in all.
Traffic steady_traffic(double rate, size_t connections, uint64_t seed);

// Packets at random times, each on a new connection, as DNS queries are.
Traffic query_traffic(double rate, uint64_t seed);

// The reference mix of DNS, calls and transfers, or another.
Traffic mixed_traffic(double rate, uint64_t seed, const Shares& shares = {});

// Adds queries that are all blocked: `rate` a second, in every other spell of `every`, or always if that is
// 0.
Traffic with_flood(Traffic traffic, double rate, Nanos every, uint64_t seed);

// A capture's packets, with digests and tags that differ by seed.
using Recorded = std::shared_ptr<const std::vector<Arrival>>;
Result<Recorded> read_recorded(const std::string& path);
Traffic recorded_traffic(Recorded packets, uint64_t seed);

}  // namespace cw::lab::channel
