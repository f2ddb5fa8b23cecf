#include "lab/channel/judge.h"

namespace cw::lab::channel {
namespace {

constexpr Nanos kCallGap = 20 * kMillisecond;

}  // namespace

Judge::Judge(const pb::Chain& chain, LogId log, bool evidence, Nanos count_until, Figures& figures)
    : macs_(chain), evidence_(evidence), count_until_(count_until), figures_(figures) {
  macs_.begin_log(log);
  figures_.duration = count_until;
}

void Judge::add(const tap::Run& run, std::span<const Fate> packets) {
  for (const tap::Opened& opened : run.manifest.opened)
    open_[opened.tag] = {.flow = opened.flow, .number = opened.block};
  traces_.clear();
  for (const Fate& packet : packets) {
    const auto own = open_.find(packet.tag);
    Block& block = own == open_.end() ? pool_ : own->second;
    ++block.sent;
    block.sent_sum += packet.sent;
    block.received += packet.received != 0;
    block.received_sum += packet.received;
    block.touched |= packet.received != packet.sent;
    if (!evidence_ && packet.received == 0) continue;
    recover::Trace& trace = traces_.emplace_back();
    trace.exit_time = packet.exit_time.value_or(0);
    trace.tag = packet.tag;
    if (!packet.exit_time) trace.flags = recover::Trace::kMissing;
  }
  macs_.read(run.manifest, run.count, run.first, run.last, traces_);
  if (run.manifest.round) close_part(*run.manifest.round);
}

void Judge::close_part(const tap::Round& round) {
  const auto close = [&](Block block, const tap::Closed& closed) {
    block.closed = closed;
    macs_.add_block(block.flow, block.number, evidence_ ? block.sent : block.received,
                    evidence_ ? block.sent_sum : block.received_sum);
    closing_.push_back(std::move(block));
  };
  for (const tap::Closed& closed : round.blocks) {
    close(open_.at(closed.tag), closed);
    open_.erase(closed.tag);
  }
  if (round.unfinished) return;
  pool_.number = round.pool_block;
  if (round.pool) close(std::exchange(pool_, {}), *round.pool);

  const std::shared_ptr<verify::Carry> carry = macs_.end_round(round);
  std::ranges::sort(closing_, {}, [](const Block& block) { return block.closed.last; });
  for (Block& block : std::exchange(closing_, {})) undecided_.emplace_back(std::move(block)).carry = carry;
}

void Judge::decide(Nanos read, Nanos now) {
  for (; !undecided_.empty(); undecided_.pop_front()) {
    const Block& block = undecided_.front();
    const Nanos deadline = block.closed.last + timing::kCarryLimit;
    const bool confirmed = block.carry->confirmed_at(block.flow) <= deadline;
    if (!confirmed && read <= deadline && block.carry->may_confirm(block.flow)) return;
    if (block.closed.last <= count_until_) count(block, confirmed, now);
  }
}

void Judge::count(const Block& block, bool confirmed, Nanos now) {
  const tap::Closed& closed = block.closed;
  const auto count_in = [&](Figures::Count& count) {
    ++count.blocks;
    count.packets += closed.packets;
  };
  figures_.verdict_delay.add(now - closed.last);
  if (block.flow != kPoolFlow && closed.packets > 1 &&
      closed.last - closed.first <= (closed.packets - 1) * kCallGap * 21 / 20)
    figures_.call_verdict_delay.add(now - closed.last);

  const bool adds_up = closed.packets == block.received && block.sent_sum == block.received_sum;
  const bool clean = confirmed && (adds_up || !evidence_);
  if ((clean || block.touched) && now - closed.last <= 2 * kSecond) count_in(figures_.timely);
  if (block.touched) {
    count_in(figures_.touched);
    figures_.false_clean += clean;
    return;
  }
  count_in(figures_.untouched);
  if (block.flow != kPoolFlow) count_in(figures_.own);
  figures_.false_tampered += !adds_up;
  if (clean) count_in(figures_.clean);
}

}  // namespace cw::lab::channel
