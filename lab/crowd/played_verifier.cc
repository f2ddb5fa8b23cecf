#include "lab/crowd/played_verifier.h"

#include "base/backoff.h"
#include "lab/live/station_runner.h"

namespace cw::crowd {
namespace {

constexpr Nanos kSweep = 240 * kMillisecond;
constexpr Nanos kPullLag = 50 * kMillisecond;
constexpr Nanos kUsualWait = 250 * kMillisecond;
constexpr Nanos kLongWait = 1720 * kMillisecond;  // For one slow chain in ten, which no neighbour carries.
constexpr Nanos kRound = 500 * kMillisecond;
constexpr Nanos kSlowRound = 850 * kMillisecond;
constexpr double kSlowRate = 20;
constexpr Nanos kClaimAgainAfter = 2 * kSecond;
constexpr size_t kLargestBatch = 6000;
constexpr double kPacketsToACheckpoint = 2000;

}  // namespace

PlayedVerifier::PlayedVerifier(Runtime& runtime, const pb::NodeSpec& self, const Stage& stage)
    : runtime_(runtime),
      stage_(stage),
      groups_(runtime),
      sink_(runtime, groups_,
            [this](ChainId id) { return agent_.directory().find_chain(id)->chain().tenant(); }),
      agent_(runtime, self, {stage.ledgers}, hooks()) {
  agent_.start();
  runtime_.after(spread_over(runtime_, kSweep), [this] { sweep(); });
}

control::AgentHooks PlayedVerifier::hooks() {
  control::AgentHooks hooks;
  hooks.on_chain = [this](const pb::ChainRecord& record) {
    score_move(record);
    claim(record);
  };
  hooks.on_chain_gone = [this](ChainId id) {
    sink_.release(id);
    chains_.erase(id);
  };
  hooks.on_group = [this](const pb::Group& group) {
    if (!std::exchange(joined_, true)) ++stage_.scores.joined();
    groups_.set_members(group.id(), agent_.directory().group_addresses(group.id()));
  };
  hooks.report = [this](pb::NodeReport& report) {
    for (const auto& [id, chain] : chains_) {
      if (chain.packets == 0) continue;
      pb::NodeReport::ChainLoad& load = *report.add_loads();
      load.set_chain(id);
      load.set_packets(static_cast<uint64_t>(chain.packets));
    }
  };
  return hooks;
}

// A move is needed only away from a failed verifier, or home.
void PlayedVerifier::score_move(const pb::ChainRecord& record) const {
  Scoreboard::Row& row = stage_.scores.row(record.chain().id());
  if (record.assignment() <= row.assignment) return;
  row.assignment = record.assignment();
  row.claimed_at = 0;
  const bool had_failed = stage_.scores.failed(row.part.exchange(stage_.part));
  if (!had_failed && record.verifier() != verifier_name(stage_.shape.home_of(record.chain().id())))
    ++row.needless_moves;
}

void PlayedVerifier::claim(const pb::ChainRecord& record) {
  const ChainId id = record.chain().id();
  const bool slow = stage_.rates[id] < kSlowRate;
  const bool alone = slow && lab::scramble(id, stage_.shape.seed) % 10 == 0;
  chains_.insert_or_assign(id, Chain{.assignment = record.assignment(),
                                     .maker = {stage_.shape.seed, id, calls_of(id, stage_.rates[id])},
                                     .wait = alone ? kLongWait : kUsualWait,
                                     .round = alone  ? kLongWait
                                              : slow ? kSlowRound
                                                     : kRound});
  Scoreboard::Row& row = stage_.scores.row(id);
  const auto claimed = [this, id, &row, acknowledged = row.acknowledged.load(),
                        sent_at = lab::lab_now()](const Result<SavedChain>& saved) {
    if (!saved) return claim_again_later(id);
    if (saved->next_sequence < acknowledged) row.lost += acknowledged - saved->next_sequence;
    row.claimed_at = sent_at;
    Chain& chain = chains_.at(id);
    while (chain.maker.made() < saved->next_sequence) chain.maker.next_round();
    chain.epoch = saved->epoch;
    chain.ready = true;
  };
  sink_.claim(
      id, record.group(), record.assignment(),
      [this, id] { return std::min(swept_at_, chains_.at(id).block_end); }, claimed);
}

void PlayedVerifier::claim_again_later(ChainId id) {
  chains_.at(id).ready = false;
  after(kClaimAgainAfter, id, [this, id] { claim(*agent_.directory().find_chain(id)); });
}

// Runs the task unless the chain has left, or been claimed again.
void PlayedVerifier::after(Nanos delay, ChainId id, std::function<void()> task) {
  const auto tenure = [](const Chain& chain) { return std::pair(chain.assignment, chain.epoch); };
  runtime_.after(delay, [this, id, tenure, was = tenure(chains_.at(id)), task = std::move(task)] {
    if (chains_.contains(id) && tenure(chains_.at(id)) == was) task();
  });
}

// Most chains are decided at sweeps. One that waits long is decided when its wait is over.
void PlayedVerifier::sweep() {
  runtime_.after(kSweep, [this] { sweep(); });
  const Nanos now = runtime_.now();
  swept_at_ = now - kPullLag;
  for (auto& [id, chain] : chains_) {
    chain.packets += stage_.rates[id] * kSweep / kSecond;
    if (!chain.ready || chain.packets == 0 || stage_.shape.agents_only) continue;
    if (chain.block_end == kForever) chain.block_end = now + spread_over(runtime_, chain.round);
    const Nanos due = chain.block_end + chain.wait;
    if (due > now + (chain.wait == kLongWait ? kSweep : 0)) continue;
    chain.ready = false;
    after(std::max<Nanos>(0, due - now), id, [this, id = id] { write(id); });
  }
}

void PlayedVerifier::write(ChainId id) {
  Chain& chain = chains_.at(id);
  const Nanos now = runtime_.now();
  VerdictBatch batch{id, chain.epoch, chain.maker.made()};
  Nanos end = chain.block_end;
  // A chain that has fallen behind sends its backlog at once.
  for (; batch.verdicts.empty() || (end + chain.wait <= now && batch.verdicts.size() < kLargestBatch);
       end += chain.round) {
    const Nanos wall_end = (runtime_.wall() - runtime_.now() + end) / kMicrosecond * kMicrosecond;
    for (Verdict& verdict : chain.maker.next_round()) {
      const Nanos shift = wall_end - (verdict.first_time / kRound + 1) * kRound;
      verdict.first_time += shift;
      verdict.last_time += shift;
      batch.verdicts.push_back(std::move(verdict));
    }
  }
  batch.mark = changing_text(28, 7);
  const auto checkpoint_every = static_cast<Nanos>(kPacketsToACheckpoint / stage_.rates[id] * kSecond);
  if (now >= chain.checkpoint_at + std::clamp(checkpoint_every, kSecond, 10 * kSecond)) {
    batch.checkpoint = changing_text(180, 6);
    chain.checkpoint_at = now;
  }
  sink_.append(std::move(batch), [this, id, end](const Status& status) {
    if (!status) return claim_again_later(id);
    Chain& written = chains_.at(id);
    std::atomic<uint64_t>& acknowledged = stage_.scores.row(id).acknowledged;
    acknowledged = std::max(acknowledged.load(), written.maker.made());
    written.block_end = end;
    written.ready = true;
  });
}

// Marks and checkpoints are saved as patches, so what they cost follows how much of them changes.
std::string PlayedVerifier::changing_text(size_t bytes, size_t one_in) {
  std::string text(bytes, 'm');
  for (size_t at = 0; at < bytes; at += one_in) text[at] = static_cast<char>(runtime_.random());
  return text;
}

}  // namespace cw::crowd
