#include "tap/tagger_flows.h"

#include <algorithm>
#include <cassert>

#include "tap/service_print.h"

namespace cw::tap {
namespace {

// A block has stopped if it has had no packet for this long. Closing it at once leaves its MAC the most time.
constexpr Nanos kStoppedAfter = 100 * kMillisecond;

// Under the auto policy a trickle goes back to the pool, since a verdict for a packet or two costs too much.
constexpr uint32_t kThinPackets = 4;
constexpr uint8_t kMostThinBlocks = 4;

constexpr size_t kPrefetchLead = 48;  // Packets whose flows are being fetched.

}  // namespace

Flows::Flows(TaggerShared& shared, const pb::Chain& settings, LogId log)
    : shared_(shared), policy_(settings.flows()), log_(log), keys_(settings) {}

void Flows::continue_log(LogId log, const Numbering& from) {
  assert(next_number_ == 0 && pool_.packets == 0 && size() == 0);
  log_ = log;
  next_flow_ = from.flow;
  next_number_ = from.block;
  pool_.number = from.pool_block;
}

void Flows::Block::add(const Sighting& packet) {
  if (packets == 0) first = packet.time;
  last = packet.time;
  sum += mac_term(packet);
  ++packets;
}

Flows::Flow* Flows::admit(Tag tag) {
  if (shared_.stats.flows >= shared_.options.max_flows) return nullptr;
  if (flows_.size() >= (policy_ == pb::FLOWS_AUTO ? kMostAutoFlows : kMostConnectionFlows)) return nullptr;
  ++shared_.stats.flows;
  return &flows_.add(tag, {.number = next_flow_++});
}

void Flows::remove(size_t place) {
  flows_.remove_at(place);
  --shared_.stats.flows;
}

Flows::Flow* Flows::find_or_admit(Tag tag) {
  if (Flow* flow = flows_.find(tag)) return flow;
  return admit(tag);
}

Opened Flows::open_block(Flow& flow, const PackedPackets& run, size_t index) {
  const Sighting packet = run.sighting(index);
  // Every block names its connection, since the flow's earlier ones may never reach a verifier.
  Opened opened{.tag = packet.tag, .flow = flow.number, .block = flow.block.number};
  opened.connection = run.connection(index);
  if (sweep_) sweep_->oldest_kept = std::min(sweep_->oldest_kept, packet.time);
  return opened;
}

// Finds most of the flows, and fetches what the other packets will touch. The cache misses all overlap.
std::array<Flows::Flow*, kMaxRunPackets> Flows::find_most(const PackedPackets& run) {
  for (size_t i = 0; i < std::min(kPrefetchLead, run.size()); ++i) flows_.prefetch_entry(run.sighting(i).tag);
  std::array<Flow*, kMaxRunPackets> found;
  for (size_t i = 0; i < run.size(); ++i) {
    if (i + kPrefetchLead < run.size()) flows_.prefetch_entry(run.sighting(i + kPrefetchLead).tag);
    found[i] = flows_.find_first(run.sighting(i).tag);
    if (found[i] != nullptr || policy_ != pb::FLOWS_AUTO) continue;
    probation_.prefetch(run.sighting(i).tag);
    repeats_.prefetch(run.sighting(i).digest);
  }
  return found;
}

// Before any of the run's packets is in a block, so that even a lone retry stays out of the pool. A trickle
// that repeats packets does not go back there.
void Flows::admit_repeaters(const PackedPackets& run, std::span<Flow* const> known) {
  for (size_t i = 0; i < run.size(); ++i) {
    if (known[i] != nullptr && known[i]->block.thin_blocks == 0 && !known[i]->for_repeats) continue;
    const Sighting packet = run.sighting(i);
    if (!repeats_.is_repeat(packet.digest, packet.time)) continue;
    if (Flow* flow = flows_.find(packet.tag)) {
      flow->block.thin_blocks = 0;
    } else if (Flow* added = admit(packet.tag)) {
      added->for_repeats = true;
    }
  }
}

void Flows::add_to_pool(const PackedPackets& run, size_t index, const Sighting& sighting) {
  if (pool_.packets == 0) [[unlikely]]
    pool_service_ = service_print(run.connection(index));
  pool_.add(sighting);
}

[[gnu::flatten]] std::vector<Opened> Flows::account(const PackedPackets& run) {
  std::vector<Opened> opened;
  if (policy_ == pb::FLOWS_CHAIN) {
    for (size_t i = 0; i < run.size(); ++i) add_to_pool(run, i, run.sighting(i));
    return opened;
  }

  const bool on_probation = policy_ == pb::FLOWS_AUTO;
  if (on_probation) {
    probation_.fit(pool_.packets);
    repeats_.fit(pool_.packets);
  }

  const std::array<Flow*, kMaxRunPackets> known = find_most(run);
  if (on_probation) admit_repeaters(run, known);
  std::vector<Sighting> sustained;
  for (size_t i = 0; i < run.size(); ++i) {
    const Sighting sighting = run.sighting(i);
    Flow* flow = known[i];
    if (flow == nullptr) flow = on_probation ? flows_.find(sighting.tag) : find_or_admit(sighting.tag);
    if (flow != nullptr) {
      if (flow->block.packets == 0) opened.push_back(open_block(*flow, run, i));
      flow->block.add(sighting);
      const uint32_t connection = run.connection_print(i);
      if (flow->connection == 0) flow->connection = connection;
      flow->block.mixed |= connection != flow->connection;
      continue;
    }
    add_to_pool(run, i, sighting);
    if (on_probation && probation_.sustained(sighting.tag, sighting.time)) sustained.push_back(sighting);
  }

  // Only now, since all of a run's packets of one connection belong to one block.
  for (const Sighting& sighting : sustained) {
    if (Flow* flow = find_or_admit(sighting.tag)) flow->block.last = sighting.time;
  }
  return opened;
}

void Flows::note_wait(Nanos time, Nanos waited) {
  const auto microseconds = static_cast<uint64_t>(waited / kMicrosecond);
  if (waits_.empty() || waits_.back().first < time) waits_.emplace_back(time, Waits{0, microseconds});
  Waits& waits = waits_.back().second;
  waits = {std::max(waits.first, microseconds), std::min(waits.last, microseconds)};
}

Waits Flows::waits_at(Nanos time) const {
  const auto found = std::ranges::lower_bound(waits_, time, {}, &std::pair<Nanos, Waits>::first);
  return found != waits_.end() && found->first == time ? found->second : Waits();
}

void Flows::close_block(uint64_t flow, Block& block, Tag tag, Closed& record) {
  record = {tag, block.packets, block.first, block.last, block.mixed};
  if (!waits_.empty()) {
    // Packets of different connections may leave out of order, but no block ends before it begins.
    const uint64_t first = waits_at(block.first).first;
    record.waits = {first,
                    std::min(waits_at(block.last).last, first + (block.last - block.first) / kMicrosecond)};
  }
  sweep_->mac.add(timing::block_mac(keys_, log_, flow, block.number, block.packets, block.sum));
  const bool thin = block.packets < kThinPackets;
  block = {.last = block.last,
           .number = block.number + 1,
           .thin_blocks = static_cast<uint8_t>(thin ? block.thin_blocks + 1 : 0)};
}

void Flows::visit(size_t place, Nanos now, Round& round) {
  Flow& flow = flows_.value_at(place);
  const Block& block = flow.block;
  if (block.packets == 0) {
    if (now - block.last >= (flow.for_repeats ? Repeats::kWindow : kFlowExpiry)) remove(place);
  } else if (block.first >= sweep_->keep_from && now - block.last <= kStoppedAfter) {
    sweep_->oldest_kept = std::min(sweep_->oldest_kept, block.first);
  } else {
    close_block(flow.number, flow.block, flows_.tag_at(place), round.blocks.emplace_back());
    // A flow is named once, so one that has had another connection's packets ends.
    if (round.blocks.back().mixed || (policy_ == pb::FLOWS_AUTO && block.thin_blocks >= kMostThinBlocks))
      remove(place);
  }
}

void Flows::begin_round(Nanos keep_from) {
  sweep_ = {.keep_from = keep_from, .unvisited = flows_.size(), .first_number = next_number_};
}

std::optional<Flows::Closing> Flows::close_part(Nanos now) {
  const size_t left = (std::max<size_t>(sweep_->unvisited, 1) - 1) / kFlowsPerPart * kFlowsPerPart;
  Closing closing{.round = {.first_number = next_number_, .unfinished = left > 0}};
  Round& round = closing.round;
  while (sweep_->unvisited > left) visit(--sweep_->unvisited, now, round);
  if (!round.unfinished) {
    round.pool_block = pool_.number;
    if (pool_.packets > 0) close_block(kPoolFlow, pool_, 0, round.pool.emplace());
    round.pool_service = std::exchange(pool_service_, 0);
  }

  const size_t closed = round.blocks.size() + round.pool.has_value();
  next_number_ += closed;
  shared_.stats.blocks += closed;
  if (round.unfinished) return closed == 0 ? std::nullopt : std::optional(std::move(closing));

  const Sweep sweep = *std::exchange(sweep_, std::nullopt);
  oldest_kept_ = sweep.oldest_kept;
  std::erase_if(waits_, [&](const auto& entry) { return entry.first < oldest_kept_; });
  if (next_number_ == sweep.first_number) return std::nullopt;
  closing.mac = sweep.mac.finish(keys_);
  return closing;
}

bool Flows::forget_part() {
  for (size_t i = 0; i < kFlowsPerPart && !flows_.empty(); ++i) remove(flows_.size() - 1);
  if (!flows_.empty()) return false;
  flows_ = {};
  probation_ = {};
  repeats_ = {};
  return true;
}

}  // namespace cw::tap
