#include "tap/tagger_flows.h"

#include <algorithm>

#include "tap/tagger_meter.h"

namespace cw::tap {
namespace {

// A block has stopped if it has had no packet for this long. Closing it at once leaves its MAC the most time.
constexpr Nanos kStoppedAfter = 100 * kMillisecond;

// A flow is steady if its block lasted this long without a pause, and has not stopped.
constexpr Nanos kSteadyFor = 400 * kMillisecond;

// Under the auto policy a trickle goes back to the pool, since a verdict for a packet or two costs too much.
constexpr uint32_t kThinPackets = 4;
constexpr uint8_t kMostThinBlocks = 4;

}  // namespace

Flows::Flows(TaggerShared& shared, const pb::Chain& settings, LogId log)
    : shared_(shared),
      policy_(settings.flows()),
      most_steady_(size_t{settings.own_lanes()} * 2),
      log_(log),
      keys_(settings) {}

void Flows::Block::add(const Sighting& packet) {
  if (packets == 0) first = packet.time;
  spaced += packets == 0 || packet.time >> Meter::kSpacingShift != last >> Meter::kSpacingShift;
  paused |= packets > 0 && packet.time > last + kPause;
  last = packet.time;
  sum += packet.digest;
  ++packets;
}

Flows::Flow* Flows::admit(Tag tag) {
  if (shared_.stats.flows >= shared_.options.max_flows) return nullptr;
  if (flows_.size() >= (policy_ == pb::FLOWS_AUTO ? kMostAutoFlows : kMostConnectionFlows)) return nullptr;
  const auto [entry, added] = flows_.try_emplace(tag, Flow{.number = next_flow_});
  next_flow_ += added;
  shared_.stats.flows += added;
  return &entry->second;
}

Flows::Flow* Flows::find_or_admit(Tag tag) {
  if (const auto found = flows_.find(tag); found != flows_.end()) return &found->second;
  return policy_ == pb::FLOWS_CONNECTION ? admit(tag) : nullptr;
}

Opened Flows::open_block(Flow& flow, const Detail& packet, Lanes& lanes) {
  Opened opened{.tag = packet.sighting.tag, .flow = flow.number, .block = flow.block.number};
  if (opened.block == 0) opened.connection = packet.connection;
  if (Lanes::Own* lane = lanes.find(opened.tag)) {
    lane->opened = true;
    opened.own_lane = lane->modulator.plan();
    flow.block.own_lane = true;
  }
  return opened;
}

std::vector<Opened> Flows::account(std::span<const Detail> run, Lanes& lanes) {
  std::vector<Opened> opened;
  if (policy_ == pb::FLOWS_CHAIN) {
    for (const Detail& packet : run) pool_.add(packet.sighting);
    return opened;
  }

  const bool on_probation = policy_ == pb::FLOWS_AUTO;
  if (on_probation) probation_.fit(pool_.packets);

  // These look-ups do not depend on each other, so their cache misses overlap.
  for (const Detail& packet : run) {
    if (const auto found = flows_.find(packet.sighting.tag); found != flows_.end()) {
      __builtin_prefetch(&found->second.number);
    } else if (on_probation) {
      probation_.prefetch(packet.sighting.tag);
    }
  }

  std::vector<Sighting> sustained;
  for (const Detail& packet : run) {
    const Sighting& sighting = packet.sighting;
    if (Flow* flow = find_or_admit(sighting.tag)) {
      if (flow->block.packets == 0) opened.push_back(open_block(*flow, packet, lanes));
      flow->block.add(sighting);
      continue;
    }
    pool_.add(sighting);
    if (on_probation && probation_.sustained(sighting.tag, sighting.time)) sustained.push_back(sighting);
  }

  // Only now, since all of a run's packets of one connection belong to one block.
  for (const Sighting& sighting : sustained) {
    if (Flow* flow = admit(sighting.tag)) flow->block.last = sighting.time;
  }
  return opened;
}

timing::Mac Flows::close_block(uint64_t flow, Block& block, Tag tag, Closed& record) const {
  record = {tag, block.packets, block.first, block.last};
  const timing::Mac mac = timing::block_mac(keys_, log_, flow, block.number, block.packets, block.sum);
  const bool thin = block.packets < kThinPackets;
  block = {.last = block.last,
           .number = block.number + 1,
           .thin_blocks = static_cast<uint8_t>(thin ? block.thin_blocks + 1 : 0)};
  return mac;
}

void Flows::close_own_block(Tag tag, Flow& flow, Nanos now, Lanes& lanes, Closing& closing,
                            timing::RoundMac& mac) {
  const Block block = flow.block;
  if (block.own_lane) lanes.end(tag);
  const timing::Mac own = close_block(flow.number, flow.block, tag, closing.round.blocks.emplace_back());
  mac.add(own);

  const Nanos lasted = block.last - block.first;
  const bool steady = lasted >= kSteadyFor && !block.paused && now - block.last <= kStoppedAfter;
  if (!steady || closing.steady.size() >= most_steady_) return;
  const double seconds = static_cast<double>(lasted) / kSecond;
  timing::Rate rate{.packets = (block.packets - 1) / seconds, .spaced = (block.spaced - 1) / seconds};
  rate.crowded = std::min(rate.spaced, rate.packets - rate.spaced);  // At most.
  closing.steady.push_back({tag, own, rate, block.last});
}

std::optional<Flows::Closing> Flows::close_round(Nanos now, Nanos keep_from, Lanes& lanes) {
  Closing closing{.round = {.first_number = next_number_, .pool_block = pool_.number}};
  timing::RoundMac mac;
  if (pool_.packets > 0) mac.add(close_block(kPoolFlow, pool_, 0, closing.round.pool.emplace()));

  oldest_kept_ = kForever;
  shared_.stats.flows -= erase_if(flows_, [&](auto& entry) {
    Flow& flow = entry.second;
    const Block& block = flow.block;
    if (block.packets == 0) return now - block.last >= kFlowExpiry;
    if (block.first >= keep_from && now - block.last <= kStoppedAfter) {
      oldest_kept_ = std::min(oldest_kept_, block.first);
      return false;
    }
    close_own_block(entry.first, flow, now, lanes, closing, mac);
    return policy_ == pb::FLOWS_AUTO && block.thin_blocks >= kMostThinBlocks;
  });

  const size_t closed = closing.round.blocks.size() + closing.round.pool.has_value();
  if (closed == 0) return std::nullopt;
  next_number_ += closed;
  shared_.stats.blocks += closed;
  closing.mac = mac.finish(keys_);
  return closing;
}

void Flows::forget() {
  shared_.stats.flows -= flows_.size();
  flows_ = decltype(flows_)();
  probation_ = {};
}

}  // namespace cw::tap
