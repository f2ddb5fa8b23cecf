#include "tap/entry_tap.h"

#include <algorithm>

namespace cw::tap {
namespace {

// When packets have waited this long to be read, the tagger adds no delay of its own.
constexpr Nanos kOverloadWait = 2 * kMillisecond;

constexpr size_t kPrefetchLead = 16;  // Packets.

constexpr Nanos kTickSteps = 512;
constexpr Nanos kPromptPerLate = 9;  // Turns that are within the measured tick, for each that is not.

// Packets between two addresses keep their order. That holds fragments, which have no ports, in place too.
uint64_t order_of(ChainId chain, const Connection& connection) {
  uint64_t order = chain;
  for (const auto* address : {connection.src.data(), connection.dest.data()}) {
    order =
        (order ^ packet::load<uint64_t>(address) ^ packet::load<uint64_t>(address + 8)) * 0x9e3779b97f4a7c15;
    order ^= order >> 32;
  }
  return order;
}

}  // namespace

struct EntryTap::EntryChain : Chain {
  EntryChain(const pb::Chain& settings, const Key& key, Logs& logs, Nanos now)
      : Chain(settings, key), logs(logs), log(logs.begin({.chain = id}, version, now, had_a_log(settings))) {}
  ~EntryChain() override { logs.end(log.key()); }

  void prefetch_state(Side /*side*/) const { tagged->prefetch_state(); }
  void prefetch_end(Side /*side*/) const { tagged->prefetch_end(); }

  Logs& logs;
  Log& log;
  TaggedChain* tagged = nullptr;  // Null once it has wound down.
};

EntryTap::EntryTap(const TapOptions& options, Outlet& outlet)
    : Tap(options, outlet),
      tagger_(*this, {.tick = options.tick, .noise_is_guess = true}),
      planned_tick_(options.tick),
      tick_(options.tick),
      regroups_(outlet.sends_trains()) {}

std::unique_ptr<Tap::Chain> EntryTap::begin(const pb::Chain& settings, const Key& key, const Place& /*place*/,
                                            Nanos now) {
  auto chain = std::make_unique<EntryChain>(settings, key, logs(), now);
  chain->tagged = &tagger_.open(settings, chain->log.id());
  chain->log.on_pull([this, chain = chain.get()](Nanos /*through*/) {
    if (chain->tagged != nullptr) tagger_.close_run(*chain->tagged);
    return kForever;
  });
  return chain;
}

bool EntryTap::wind_down(Chain& chain, Nanos now) {
  TaggedChain*& tagged = static_cast<EntryChain&>(chain).tagged;
  if (tagged == nullptr) return false;
  tagger_.release_chain(*tagged, due_);
  add_due();
  send_batch(now);
  tagger_.close(*std::exchange(tagged, nullptr), now);
  return false;
}

void EntryTap::hear_noise(Chain& chain, uint32_t noise_us) {
  if (TaggedChain* tagged = static_cast<EntryChain&>(chain).tagged) tagger_.set_noise(*tagged, noise_us);
}

void EntryTap::run_began(ChainId chain) { logs().find({.chain = chain})->touch(); }

void EntryTap::append(ChainId chain, Run run, const PackedPackets& packets) {
  logs().find({.chain = chain})->append(std::move(run), packets);
}

void EntryTap::handle(Side side, std::span<const Arrival> arrivals, Nanos now) {
  now = loggable(now);
  tagger_.set_overloaded(!arrivals.empty() && now - arrivals.front().time > kOverloadWait);
  const Nanos deadline = tagger_.next_deadline();
  tagger_.release(now, due_);
  if (!due_.empty()) measure_tick(now - deadline);
  const Nanos earliest = std::exchange(last_handled_, now);
  add_due();
  for_each_packet<EntryChain>(
      side, arrivals, [&](EntryChain& chain, const Arrival& arrival, const auto& packet) {
        take(chain, packet, arrival.datagram, std::clamp(arrival.time, earliest, now));
      });
  // A hold counts from the packet's arrival, so the wait for this turn may already have ended it.
  tagger_.release(now, due_);
  add_due();
  send_batch(now);
  keep_held();
  tagger_.tick(now);
}

// Under load, turns outlast the tick and carriers leave later than planned. The verifier cannot report that
// as noise, since it measures from departure. This follows a high quantile, which one stall hardly moves.
void EntryTap::measure_tick(Nanos lateness) {
  const Nanos step = std::max<Nanos>(tick_ / kTickSteps, 1);
  tick_ = std::max(planned_tick_, lateness > tick_ ? tick_ + kPromptPerLate * step : tick_ - step);
  tagger_.set_tick(tick_);
}

void EntryTap::take(EntryChain& chain, const packet::Digested& packet, Bytes datagram, Nanos now) {
  if (free_tickets_.empty()) {
    free_tickets_.push_back(held_.size());
    held_.emplace_back();
  }
  const Ticket ticket = free_tickets_.back();
  const auto [held, pinned] = tagger_.admit(*chain.tagged, packet, ticket, now);
  if (!held) return add_to_batch(chain, packet, datagram, pinned);
  free_tickets_.pop_back();
  held_[ticket].chain = &chain;
  held_[ticket].packet = packet;
  held_[ticket].pinned = pinned;
  held_[ticket].datagram = datagram;
  borrowing_.push_back(ticket);
}

// Many holds end within the turn that began them, so only the packets that outlast it are copied.
void EntryTap::keep_held() {
  for (const Ticket ticket : borrowing_) {
    Held& held = held_[ticket];
    if (held.chain == nullptr) continue;
    held.copy.assign(held.datagram.begin(), held.datagram.end());
    held.datagram = held.copy;
  }
  borrowing_.clear();
}

// Which packets share a batch depends on the holds. So a carrier is pinned to its place in its chain, or that
// place would show its hold.
void EntryTap::add_to_batch(EntryChain& chain, const packet::Digested& packet, Bytes datagram, bool pinned) {
  batch_.emplace_back(chain.tagged, chain.next, datagram, packet);
  if (regroups_)
    planner_.add({chain.next, static_cast<uint32_t>(datagram.size()), chain.id,
                  order_of(chain.id, packet.connection), pinned});
}

void EntryTap::add_due() {
  for (const Ticket ticket : due_) prefetch<sizeof(Held)>(&held_[ticket]);
  for (const Ticket ticket : due_) {
    Held& held = held_[ticket];
    prefetch<2 * kCacheLine>(held.datagram.data());
    add_to_batch(*std::exchange(held.chain, nullptr), held.packet, held.datagram, held.pinned);
  }
  spent_tickets_.insert(spent_tickets_.end(), due_.begin(), due_.end());
  due_.clear();
}

void EntryTap::send_batch(Nanos now) {
  const std::span<const uint32_t> plan = planner_.plan();
  const auto at = [&](size_t place) -> const Leaving& { return batch_[regroups_ ? plan[place] : place]; };
  for (size_t place = 0; place < batch_.size(); ++place) {
    if (place + kPrefetchLead < batch_.size()) at(place + kPrefetchLead).chain->prefetch_end();
    const Leaving& leaving = at(place);
    outlet().send(leaving.route, /*order=*/leaving.route, leaving.datagram);
    tagger_.depart(*leaving.chain, leaving.packet, now);
  }
  batch_.clear();
  free_tickets_.insert(free_tickets_.end(), spent_tickets_.begin(), spent_tickets_.end());
  spent_tickets_.clear();
}

TapStats EntryTap::stats() const {
  TapStats stats = Tap::stats();
  stats.delayed = tagger_.stats().held_packets;
  stats.blocks = tagger_.stats().blocks;
  return stats;
}

}  // namespace cw::tap
