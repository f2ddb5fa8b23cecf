#include "lab/channel/judge.h"

namespace cw::lab::channel {

Judge::Judge(const pb::Chain& chain, LogId log, bool evidence, Nanos count_until, Figures& figures)
    : keys_(chain),
      log_(log),
      mac_bits_(chain.mac_bits()),
      evidence_(evidence),
      count_until_(count_until),
      figures_(figures) {
  figures_.duration = count_until;
}

void Judge::add(const tap::Manifest& manifest, std::span<const Fate> packets) {
  for (const Tag tag : manifest.recalled) end(open_.at(tag).own_lane);
  for (const tap::Opened& opened : manifest.opened) open(opened);
  for (const Fate& packet : packets) {
    const auto own = open_.find(packet.tag);
    Block& block = own == open_.end() ? pool_ : own->second.block;
    ++block.sent;
    block.sent_sum += packet.sent;
    block.received += packet.received != 0;
    block.received_sum += packet.received;
    block.touched |= packet.received != packet.sent;

    const bool own_lane = own != open_.end() && own->second.own_lane;
    if (Attempt* attempt = own_lane ? own->second.own_lane.get() : shared_lane_.get())
      offer(*attempt, packet);
  }
  if (!packets.empty() && packets.back().exit_time)
    path_.observe(packets.back().departure, *packets.back().exit_time);
  if (manifest.round) end_round(*manifest.round);
}

void Judge::open(const tap::Opened& opened) {
  Open& entry = open_[opened.tag];
  entry.block = {.flow = opened.flow, .number = opened.block};
  if (!opened.own_lane) return;
  const std::shared_ptr<Block>& previous = last_round_.at(opened.tag);
  ++previous->tries_left;
  entry.own_lane = begin(previous->mac, *opened.own_lane, timing::own_lane_bits(mac_bits_), {previous});
}

std::unique_ptr<Judge::Attempt> Judge::begin(const timing::Mac& mac, const timing::Plan& plan, double bits,
                                             std::vector<std::shared_ptr<Block>> blocks) const {
  auto attempt = std::make_unique<Attempt>(Attempt{{keys_, mac, plan, bits}, std::move(blocks)});
  if (const std::optional<Nanos> delay = path_.usual_delay()) attempt->decoder.expect_delay(*delay);
  return attempt;
}

void Judge::offer(Attempt& attempt, const Fate& packet) {
  if (!evidence_ && packet.received == 0) return;
  const Digest digest = evidence_ ? packet.sent : packet.received;
  if (!attempt.decoder.offer(digest, packet.tag, packet.exit_time) || !attempt.decoder.matched()) return;
  ++figures_.macs_matched;
  figures_.carriers_to_match += attempt.decoder.carriers_seen();
  for (const std::shared_ptr<Block>& block : attempt.blocks) {
    block->confirmed = std::min(block->confirmed, packet.departure);
  }
}

std::shared_ptr<Judge::Block> Judge::close(Block block, const tap::Closed& closed) const {
  block.first = closed.first;
  block.last = closed.last;
  block.mac =
      timing::block_mac(keys_, log_, block.flow, block.number, evidence_ ? block.sent : block.received,
                        evidence_ ? block.sent_sum : block.received_sum);
  block.sent = closed.packets;
  return std::make_shared<Block>(block);
}

void Judge::end_round(const tap::Round& round) {
  if (closing_.empty()) last_round_.clear();
  if (round.pool) {
    pool_.number = round.pool_block;
    closing_.push_back(close(std::exchange(pool_, {}), *round.pool));
  }
  for (const tap::Closed& closed : round.blocks) {
    Open& entry = open_.at(closed.tag);
    end(entry.own_lane);
    closing_.push_back(last_round_[closed.tag] = close(entry.block, closed));
    open_.erase(closed.tag);
  }
  if (round.unfinished) return;
  end(shared_lane_);
  timing::RoundMac mac;
  for (const std::shared_ptr<Block>& block : closing_) mac.add(block->mac);
  shared_lane_ =
      begin(mac.finish(keys_), round.plan, timing::round_bits(mac_bits_), std::exchange(closing_, {}));
}

void Judge::end(std::unique_ptr<Attempt>& attempt) {
  if (!attempt) return;
  for (const std::shared_ptr<Block>& block : attempt->blocks) {
    if (--block->tries_left == 0) count(*block);
  }
  attempt.reset();
}

void Judge::finish() { end(shared_lane_); }

void Judge::count(const Block& block) {
  if (block.last > count_until_) return;
  const auto count_in = [&](Figures::Count& count) {
    ++count.blocks;
    count.packets += block.sent;
  };
  const bool adds_up = block.sent == block.received && block.sent_sum == block.received_sum;
  const bool clean = block.confirmed <= block.last + timing::kCarryLimit && (adds_up || !evidence_);
  if (block.touched) {
    count_in(figures_.touched);
    figures_.false_clean += clean;
    return;
  }
  count_in(figures_.untouched);
  if (block.flow != kPoolFlow) count_in(figures_.own);
  figures_.false_tampered += !adds_up;
  if (!clean) return;
  count_in(figures_.clean);
  figures_.confirmed_after_last.add(block.confirmed - block.last);
  figures_.confirmed_after_first.add(block.confirmed - block.first);
}

}  // namespace cw::lab::channel
