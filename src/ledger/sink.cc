#include "ledger/sink.h"

#include <spdlog/spdlog.h>

#include "ledger/command.h"
#include "ledger/patch.h"

namespace cw::ledger {
namespace {

constexpr Nanos kGather = 20 * kMillisecond;
constexpr Nanos kRetrySpread = 250 * kMillisecond;  // A command fails only after seconds of waiting.

// Reports are seldom, unless one would keep a chain from reading as behind. A busy leader asks for fewer,
// and gets more only from those who must hurry.
constexpr Nanos kShortestReportGap = 100 * kMillisecond;
constexpr Nanos kLongestReportGap = 300 * kMillisecond;
constexpr Nanos kRenewAtAge = 1750 * kMillisecond;
constexpr Nanos kUrgentAge = kBehindAfter - kLongestReportGap - kShortestReportGap;

constexpr Nanos kReportTimeout = kSecond;
constexpr size_t kMaxWriteBytes = raft::kMaxCommandBytes - 1024;

// A write this large waits for no others, since its chain can save only one in each round trip.
constexpr size_t kAmpleWeight = 2 << 20;

constexpr size_t kManyVerdicts = 64;  // Fewer take less time to encode than to hand over.

Result<pb::LedgerResult::Write> outcome_of(const pb::LedgerResult::Write& result) {
  if (!result.refusal().empty()) return Error{Code::kConflict, result.refusal()};
  return result;
}

}  // namespace

Sink::Group::Group(Sink& sink, uint32_t id)
    : reporter(sink.owner_),
      send_alarm(sink.runtime_, [&sink, id] { sink.send_due(id); }),
      report_alarm(sink.runtime_, [&sink, id] { sink.plan_report(id); }) {}

Sink::Sink(Runtime& runtime, raft::GroupClient& groups, TenantOf tenant_of, Offload offload)
    : runtime_(runtime),
      client_(groups),
      tenant_of_(std::move(tenant_of)),
      offload_(std::move(offload)),
      owner_(runtime.random() | 1) {}

void Sink::claim(ChainId chain, uint32_t group, uint64_t assignment, Completeness completeness,
                 std::function<void(Result<SavedChain>)> done) {
  release(chain);
  groups_.try_emplace(group, *this, group);
  pb::LedgerCommand::Write write;
  write.mutable_claim()->set_chain(chain);
  write.mutable_claim()->set_assignment(assignment);
  enqueue(
      chains_[chain] = {group, tenant_of_(chain)}, std::move(write), 0,
      [this, chain, group, completeness = std::move(completeness), done = std::move(done)](auto saved) {
        if (!saved) {
          release(chain);
          return done(saved.error());
        }
        chains_.at(chain).saved = {.mark = saved->mark(), .checkpoint = saved->checkpoint()};
        chains_.at(chain).claimed = done;
        Group& its = groups_.at(group);
        its.reporter.hold(chain, saved->epoch(), completeness);
        its.reporting = true;
        its.report_alarm.ring_within(0);
        done(SavedChain{saved->epoch(),
                        saved->next_sequence(),
                        saved->mark(),
                        saved->checkpoint(),
                        saved->after_loss(),
                        saved->mark_age(),
                        saved->has_checkpoint_age() ? std::optional(saved->checkpoint_age()) : std::nullopt,
                        {saved->timed_by().begin(), saved->timed_by().end()}});
      });
}

void Sink::append(VerdictBatch batch, std::function<void(Status)> done) {
  const auto chain = chains_.find(batch.chain);
  if (chain == chains_.end() || chain->second.answer) {
    Error error = fail(Code::kConflict, "chain {} is not claimed, or has a write under way", batch.chain);
    return runtime_.after(0, [error = std::move(error), done = std::move(done)] { done(error); });
  }
  Chain& own = chain->second;
  const size_t count = batch.verdicts.size();
  const auto job = std::make_shared<Encoding>(std::move(batch), std::move(own.saved), std::move(own.named),
                                              runtime_.editions().cluster);
  job->write.set_serial(own.serial = ++serial_);
  own.answer = [this, &own, job, count, done = std::move(done)](const auto& result) {
    own.saved = std::move(result ? job->after : job->before);
    if (!result) return done(result.error());
    if (own.saved.checkpoint.empty()) own.saved.checkpoint = std::move(job->before.checkpoint);
    stats_.verdicts_saved += count;
    done({});
  };
  const auto send = [this, job] {
    Chain* waiting = chain_awaiting(job->write);
    if (waiting == nullptr) return;
    waiting->named = std::move(job->named);
    enqueue(*waiting, std::move(job->write), job->weight, std::move(waiting->answer));
  };
  if (offload_ && count >= kManyVerdicts) return offload_([job] { job->run(); }, send);
  job->run();
  send();
}

void Sink::Encoding::run() {
  pb::LedgerCommand::Append& append = *write.mutable_append();
  append.set_chain(batch.chain);
  append.set_epoch(batch.epoch);
  append.set_first_sequence(batch.first_sequence);
  append.set_relative(true);
  after = {before.context, std::move(batch.mark), std::move(batch.checkpoint)};
  std::vector<Verdict> verdicts = std::move(batch.verdicts);
  named.drop_repeats(verdicts);
  if (edition < 6) {
    std::ranges::for_each(verdicts, drop_preface);
    batch.counts.clear();
  }
  for (const EnteredCount& entered : batch.counts) {
    pb::LedgerCommand::Count& count = *append.add_counts();
    count.set_tagger(entered.tagger);
    count.set_first_time(entered.first_time);
    count.set_last_time(entered.last_time);
    count.set_packets(entered.packets);
  }
  weight = bytes_at_most(verdicts);
  append.set_page(encode_page(verdicts, after.context));
  append.set_mark(make_patch(before.mark, after.mark));
  if (!after.checkpoint.empty()) append.set_checkpoint(make_patch(before.checkpoint, after.checkpoint));
}

void Sink::release(ChainId chain) {
  const auto found = chains_.find(chain);
  if (found == chains_.end()) return;
  groups_.at(found->second.group).reporter.release(chain);
  chains_.erase(found);
}

Sink::Stats Sink::stats() const {
  Stats stats = stats_;
  for (const auto& [id, chain] : chains_) stats.writes_waiting += chain.answer ? 1 : 0;
  return stats;
}

Sink::Chain* Sink::chain_awaiting(const pb::LedgerCommand::Write& write) {
  const auto found = chains_.find(chain_of(write));
  return found != chains_.end() && found->second.serial == write.serial() ? &found->second : nullptr;
}

void Sink::enqueue(Chain& chain, pb::LedgerCommand::Write write, size_t weight, Answer answer) {
  chain.serial = ++serial_;
  chain.answer = std::move(answer);
  write.set_serial(chain.serial);
  if (const size_t size = write.ByteSizeLong(); size > kMaxWriteBytes) {
    return runtime_.after(0, [this, size, write = std::move(write)] {
      Chain* waiting = chain_awaiting(write);
      if (waiting == nullptr) return;
      std::exchange(waiting->answer, {})(
          fail(Code::kLimit, "a batch of {} bytes is over the limit of {}", size, kMaxWriteBytes));
    });
  }
  groups_.at(chain.group).queue.push(chain.tenant, std::move(write), weight);
  if (weight >= kAmpleWeight) groups_.at(chain.group).send_alarm.ring_within(0);
  gather(chain.group);
}

// A busy leader gets fewer and larger commands.
void Sink::gather(uint32_t id) {
  Group& group = groups_.at(id);
  if (!group.queue.empty()) group.send_alarm.ring_within(std::max(kGather, group.reporter.least_gap() / 4));
}

void Sink::send_due(uint32_t id) {
  Group& group = groups_.at(id);
  group.queue.erase_if([this](const auto& write) { return chain_awaiting(write) == nullptr; });
  while (send(id)) {
  }
  group.backlog = !group.queue.empty();
}

bool Sink::send(uint32_t id) {
  const auto parcel = std::make_shared<WriteQueue::Parcel>(groups_.at(id).queue.take());
  if (parcel->command.writes().empty()) return false;
  parcel->command.set_owner(owner_);
  client_.call(id, kWrite, pack_command(parcel->command),
               [this, id, parcel](const Result<std::string>& bytes) {
                 on_result(id, parcel, bytes ? parse_message<pb::LedgerResult>(*bytes) : bytes.error());
               });
  return true;
}

void Sink::on_result(uint32_t id, const std::shared_ptr<WriteQueue::Parcel>& parcel,
                     const Result<pb::LedgerResult>& result) {
  Group& group = groups_.at(id);
  const pb::LedgerCommand& command = parcel->command;
  if (!result || result->writes_size() != command.writes_size()) {
    if (!result) spdlog::warn("verdicts wait for group {}: {}", id, result.error().message);
    ++stats_.retries;
    // Until then the parcel uses up its tenants' shares, which holds back their other writes too.
    return runtime_.after(kGather + spread_over(runtime_, kRetrySpread), [this, id, &group, parcel] {
      group.queue.put_back(*parcel);
      send_due(id);
    });
  }
  group.queue.delivered(*parcel);
  group.reporter.acknowledged(result->commands());
  for (int i = 0; i < command.writes_size(); ++i) {
    Chain* chain = chain_awaiting(command.writes(i));
    if (chain == nullptr) continue;
    std::exchange(chain->answer, {})(outcome_of(result->writes(i)));
    // A quiet chain's verdict is due close to the moment when readers would be told that they are behind.
    group.report_due = group.report_due ||
                       group.reporter.could_renew(chain_of(command.writes(i)), kUrgentAge, runtime_.now());
  }
  if (group.report_due) plan_report(id);
  if (group.backlog) send_due(id);
  gather(id);
}

// Sends a report if one is due, and else sets the time to look again.
void Sink::plan_report(uint32_t id) {
  Group& group = groups_.at(id);
  if (group.report_out || !group.reporting) return;
  const Reporter& reporter = group.reporter;
  const Nanos now = runtime_.now();
  const Nanos allowed =
      group.reported_at + std::max(reporter.least_gap(), group.report_due ? 0 : kShortestReportGap);
  const Nanos routine = group.reported_at + kLongestReportGap;
  const Nanos look = std::min(routine - kRenewAtAge, reporter.oldest_late()) + kRenewAtAge;
  if (reporter.least_gap() > 0 || reporter.last_safe_age() < kRenewAtAge) {
    if (now >= group.reported_at + kShortestReportGap && reporter.must_hurry(now)) return report(id);
    const Nanos hurry_at =
        std::max(reporter.oldest_late() + reporter.last_safe_age(), group.reported_at + kShortestReportGap);
    if (hurry_at > now) group.report_alarm.ring_by(hurry_at);
  }
  if (now < allowed) return group.report_alarm.ring_by(group.report_due ? allowed : std::max(allowed, look));
  if (now >= routine || group.report_due || reporter.could_renew_any(kRenewAtAge, now)) return report(id);
  group.report_alarm.ring_by(look > now ? look : std::min(routine, now + kShortestReportGap / 2));
}

void Sink::report(uint32_t id) {
  Group& group = groups_.at(id);
  group.report_out = true;
  group.report_due = false;
  group.reported_at = runtime_.now();
  group.reporting = !group.reporter.empty();
  raft::call<pb::FreshnessReply>(client_, id, kReport, group.reporter.report(runtime_.now()),
                                 [this, id, &group](const auto& reply) {
                                   group.report_out = false;
                                   group.report_due |= reply && group.reporter.take(*reply, runtime_.now());
                                   if (reply) give_up_displaced(id, *reply);
                                   plan_report(id);
                                 },
                                 {.timeout = kReportTimeout});
}

// One that has a write under way hears of it from that.
void Sink::give_up_displaced(uint32_t id, const pb::FreshnessReply& reply) {
  if (!groups_.at(id).reporter.is_of_present_roster(reply)) return;
  for (const ChainId displaced : reply.displaced()) {
    const auto chain = chains_.find(displaced);
    if (chain == chains_.end() || chain->second.answer) continue;
    const auto claimed = std::move(chain->second.claimed);
    release(displaced);
    claimed(fail(Code::kConflict, "chain {} has been claimed since", displaced));
  }
}

}  // namespace cw::ledger
