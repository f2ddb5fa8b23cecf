#include "ledger/service.h"

#include "ledger/command.h"
#include "ledger/reads.h"

namespace cw::ledger {
namespace {

constexpr Nanos kTickEvery = kLongestTick / 2;
constexpr Nanos kExpiryPause = 100 * kMillisecond;  // Between ticks, while more is due to expire.

// Each batch of proposals costs every replica a sync and some messages. A quiet server's command is tiny, and
// a group may serve hundreds, so those that come this soon after a batch wait for each other.
constexpr Nanos kProposalGap = 12 * kMillisecond;
constexpr size_t kWorthABatch = 64 << 10;

Error no_verdicts(raft::GroupId group) {
  return fail(Code::kUnavailable, "no verdicts of group {} are here", group);
}

bool needs_confirming(const google::protobuf::MessageLite& /*query*/) { return true; }
bool needs_confirming(const pb::PollQuery& query) { return !query.unconfirmed(); }

}  // namespace

template <typename Query, typename Answer>
void Service::serve_read(Method method, Result<Answer> (*read)(const Machine&, const Query&, Nanos)) {
  raft::serve<Query, Answer>(host_, method, [this, read](raft::GroupId group, Query query, auto reply) {
    const bool confirm = needs_confirming(query);
    auto answer = [this, read, group, query = std::move(query),
                   reply = std::move(reply)](const Status& current) {
      if (!current) return reply(current.error());
      const Machine* found = machine(group);
      reply(found == nullptr ? no_verdicts(group) : read(*found, query, runtime_.now()));
    };
    confirm ? host_.read(group, std::move(answer)) : answer({});
  });
}

Service::Service(Runtime& runtime, raft::Host& host, std::function<Nanos()> retention)
    : runtime_(runtime), host_(host), retention_(std::move(retention)) {
  host_.serve(kWrite, [this](raft::GroupId group, std::string command, Runtime::Reply reply) {
    write(group, std::move(command), std::move(reply));
  });
  raft::serve<pb::FreshnessReport, pb::FreshnessReply>(
      host_, kReport, [this](raft::GroupId group, const auto& report, const auto& reply) {
        reply(take_report(group, report));
      });
  serve_read(kReadVerdicts, read_verdicts);
  serve_read(kReadFlows, read_flows);
  serve_read(kPoll, read_news);
  serve_read(kReadSummaries, read_summaries);
  serve_read(kReadIncidents, read_incidents);
  keep_ticking();
}

Machine* Service::machine(raft::GroupId group) const { return dynamic_cast<Machine*>(host_.machine(group)); }

// Only what every replica can apply may enter the log.
void Service::write(raft::GroupId group, std::string command, Runtime::Reply reply) {
  if (machine(group) == nullptr) return reply(no_verdicts(group));
  const auto parsed = parse_command(command);
  if (!parsed) return reply(parsed.error());
  if (parsed->format() == 0 || parsed->format() > kFormat || parsed->has_tick()) {
    return reply(fail(Code::kInvalid, "the ledger takes only claims and appends, up to format {}", kFormat));
  }
  gathered_bytes_ += command.size();
  gathered_.push_back({group, std::move(command), std::move(reply)});
  const Nanos wait = proposed_at_ + kProposalGap - runtime_.now();
  if (wait <= 0 || gathered_bytes_ >= kWorthABatch) return propose_gathered();
  if (gathered_.size() > 1) return;
  runtime_.after(wait, [this, last = proposed_at_] {
    if (proposed_at_ == last) propose_gathered();
  });
}

void Service::propose_gathered() {
  proposed_at_ = runtime_.now();
  gathered_bytes_ = 0;
  for (Proposal& proposal : std::exchange(gathered_, {}))
    host_.propose(proposal.group, std::move(proposal.command), std::move(proposal.reply));
}

Result<pb::FreshnessReply> Service::take_report(raft::GroupId group, const pb::FreshnessReport& report) {
  Machine* found = machine(group);
  if (found == nullptr) return no_verdicts(group);
  std::optional<Freshness>& freshness = found->leadership().freshness;
  if (!freshness) freshness.emplace(runtime_.random() | 1);
  return freshness->take(report, found->meta().commands(), runtime_.now());
}

void Service::keep_ticking() {
  for (const raft::GroupId group : host_.groups()) tick(group);
  runtime_.after(kTickEvery, [this] { keep_ticking(); });
}

// A leader counts only time that passed while it led, so no time is counted twice.
void Service::tick(raft::GroupId group) {
  if (machine(group) == nullptr || !host_.leads(group)) return;
  Machine::Leadership& leadership = machine(group)->leadership();
  if (std::exchange(leadership.ticking, true)) return;
  const Nanos now = runtime_.now();
  if (leadership.freshness) leadership.freshness->forget_silent_owners(now);
  machine(group)->polls().forget_unused(now);

  pb::LedgerCommand command;
  command.set_format(kTickFormat);
  command.mutable_tick()->set_elapsed(now - leadership.ticked_at.value_or(now));
  command.mutable_tick()->set_retention(retention_());
  leadership.ticked_at = now;
  host_.propose(group, command.SerializeAsString(), [this, group](const Result<std::string>& bytes) {
    if (machine(group) != nullptr) machine(group)->leadership().ticking = false;
    const auto result = bytes ? parse_message<pb::LedgerResult>(*bytes) : bytes.error();
    if (result && result->more_to_expire()) runtime_.after(kExpiryPause, [this, group] { tick(group); });
  });
}

}  // namespace cw::ledger
