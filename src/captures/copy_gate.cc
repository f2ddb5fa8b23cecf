#include "captures/copy_gate.h"

#include <algorithm>

namespace cw::verify {
namespace {

void make_unknown(Verdict& verdict) {
  verdict.outcome = Outcome::kUnverifiable;
  verdict.reason = Reason::kIdenticalCopies;
  verdict.intact = false;
  verdict.blocks_before = verdict.blocks_after = 0;
  verdict.where.clear();
}

}  // namespace

CopyGate::CopyGate(const pb::Chain& chain, bool has_entry)
    : layout_(chain),
      has_entry_(has_entry),
      census_(chain, has_entry, std::bind_front(&CopyGate::suspect, this)) {}

CopyGate::Block& CopyGate::open(BlockMap::Block name, uint64_t lane) {
  const auto [found, is_new] = blocks_.try_emplace(name);
  if (is_new) found->second = lanes_[lane].insert(lanes_[lane].end(), {.name = name, .lane = lane});
  return *found->second;
}

// Without an entry, a block is known only by the runs in which it began and ended.
void CopyGate::begin_run(const tap::Run& run) {
  map_.begin_run(run.manifest);
  if (has_entry_) return;
  for (const tap::Opened& opened : run.manifest.opened) {
    Block& block = open({opened.flow, opened.block}, opened.tag);
    block.from = run.first;
    block.to = kForever;
  }
  Block& pool = open(map_.pool(), kPoolLane);
  pool.from = std::min(pool.from, run.first);
  pool.to = kForever;
}

void CopyGate::sent(const packet::Digested& packet, Nanos time) {
  const BlockMap::Block name = map_.block_of(packet.tag);
  Block& block = open(name, name.first == kPoolFlow ? kPoolLane : packet.tag);
  block.from = std::min(block.from, time);
  block.to = time;
  const std::optional<BlockMap::Block> earlier = census_.sent(packet, time, name);
  if (!earlier) return;
  block.repeated.insert(packet.digest);
  if (const auto found = blocks_.find(*earlier); found != blocks_.end())
    found->second->repeated.insert(packet.digest);
}

void CopyGate::end_run(const tap::Run& run) {
  const std::optional<tap::Round>& round = run.manifest.round;
  if (round && !round->unfinished && round->wall_offset != wall_offsets_.rbegin()->second)
    wall_offsets_[run.first + round->wall_offset] = round->wall_offset;
  if (round && !has_entry_) {
    for (const tap::Closed& closed : round->blocks) {
      if (const auto found = blocks_.find(map_.block_of(closed.tag)); found != blocks_.end())
        found->second->to = run.last;
    }
    Block& pool = open(map_.pool(), kPoolLane);
    pool.to = run.last;
    if (!round->pool) pool.from = kForever;
  }
  map_.end_run(run.manifest);
}

void CopyGate::suspect(const Census::Harm& harm) {
  std::map<uint64_t, std::vector<Block*>> by_flow;
  for (const uint64_t key : {uint64_t{harm.tag}, kPoolLane}) {
    const auto lane = lanes_.find(key);
    if (lane == lanes_.end()) continue;
    for (Block& block : lane->second) {
      if (block.from > harm.to) break;
      if (block.to >= harm.from && (!has_entry_ || block.repeated.contains(harm.digest)))
        by_flow[block.name.first].push_back(&block);
    }
  }
  for (const auto& [flow, blocks] : by_flow) {
    const std::pair range(blocks.front()->name.second, blocks.back()->name.second);
    for (Block* block : blocks) {
      const auto [first, last] = block->suspects.value_or(range);
      block->suspects = {std::min(first, range.first), std::max(last, range.second)};
    }
  }
}

Spells::Spell CopyGate::span_of(const Verdict& verdict) const {
  if (const auto found = blocks_.find({verdict.flow, verdict.block}); found != blocks_.end())
    return {found->second->from, found->second->to};
  const Nanos offset = std::prev(wall_offsets_.upper_bound(verdict.last_time))->second;
  return {verdict.first_time - offset, verdict.last_time - offset};
}

// A reroute names no hop. It shows where the packet came back. The sum of many findings may be of any.
bool CopyGate::is_borne_out(const Finding& finding, Spells::Spell when) const {
  for (size_t hop = 0; hop < layout_.exit(); ++hop) {
    if (!census_.differing(hop).overlap(when.from, when.to)) continue;
    const auto fits = [&](const auto& reading) {
      if (reading.kind == Kind::kReroute) return hop > 0;
      return reading.where == layout_.hop_name(hop);
    };
    if (!finding.connection || fits(finding) || std::ranges::any_of(finding.others, fits)) return true;
  }
  return false;
}

// False if the census has yet to come so far.
bool CopyGate::amend(Verdict& verdict, Nanos final_until) {
  const Spells::Spell span = span_of(verdict);
  if (span.to > final_until) return false;
  const bool tampered = verdict.outcome == Outcome::kTampered;
  if (const auto guesses = census_.guessed().overlapping(span.from, span.to); tampered && !guesses.empty()) {
    const Nanos to = std::max(span.to, guesses.back().to);
    if (to > final_until) return false;
    const Spells::Spell around{std::min(span.from, guesses.front().from), to};
    std::erase_if(verdict.findings, [&](const Finding& finding) { return !is_borne_out(finding, around); });
    if (verdict.findings.empty()) {
      make_unknown(verdict);
      return true;
    }
  }
  const auto found = blocks_.find({verdict.flow, verdict.block});
  if (found == blocks_.end() || !found->second->suspects) return true;
  if (tampered) {
    const auto [first, last] = *found->second->suspects;
    verdict.blocks_before = std::max<uint32_t>(verdict.blocks_before, verdict.block - first);
    verdict.blocks_after = std::max<uint32_t>(verdict.blocks_after, last - verdict.block);
  } else if (verdict.outcome == Outcome::kClean || verdict.intact) {
    make_unknown(verdict);
  }
  return true;
}

void CopyGate::release(Nanos final_until, const Emit& emit) {
  for (; !held_.empty() && amend(held_.front(), final_until); held_.pop_front()) {
    emit(held_.front());
    const auto found = blocks_.find({held_.front().flow, held_.front().block});
    if (found == blocks_.end()) continue;
    const auto lane = lanes_.find(found->second->lane);
    lane->second.erase(found->second);
    if (lane->second.empty()) lanes_.erase(lane);
    blocks_.erase(found);
  }
}

void CopyGate::release(const Emit& emit) {
  const Nanos horizon = census_.horizon();
  release(horizon == kForever ? kForever : horizon - kStallLimit - kOvertakenLimit, emit);
}

void CopyGate::release_those_without_copies(const Emit& emit) {
  release(census_.first_uncounted_copy() - kOvertakenLimit, emit);
}

}  // namespace cw::verify
