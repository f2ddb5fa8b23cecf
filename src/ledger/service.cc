#include "ledger/service.h"

#include "ledger/command.h"
#include "ledger/reads.h"
#include "ledger/tenancy.h"

namespace cw::ledger {
namespace {

constexpr Nanos kTickEvery = kLongestTick / 2;
constexpr Nanos kExpiryPause = 10 * kMillisecond;  // Between ticks, while more is due to expire.
constexpr Nanos kLongestSearch = 5 * kSecond;      // By then its asker has given up.
constexpr int kClocksPerTick = 2'000;

Error no_verdicts(raft::GroupId group) {
  return fail(Code::kUnavailable, "no verdicts of group {} are here", group);
}

Nanos fix_wall_offset(Machine::Leadership& leadership, const Runtime& runtime) {
  if (!leadership.wall_offset) leadership.wall_offset = runtime.wall() - runtime.now();
  return *leadership.wall_offset;
}

void add_clocks(Machine& machine, Nanos now, pb::LedgerCommand::Tick& tick) {
  for (const auto& [id, chain] : machine.chains()) {
    if (auto news = machine.unsaved_clock(chain, now)) {
      (*tick.mutable_clocks())[id] = std::move(*news);
    } else {
      machine.adopt_skew(chain, now);
      const pb::ChainHead& head = chain.head();
      if (machine.meta().looked_at() != 0 && head.has_clock() && head.clock().unseen_since() == 0 &&
          !machine.sees_clock(chain, now))
        tick.add_unseen(id);
    }
    if (tick.clocks_size() + tick.unseen_size() == kClocksPerTick) return;
  }
  tick.set_wall(now + *machine.leadership().wall_offset);
}

bool needs_confirming(const google::protobuf::MessageLite& /*query*/) { return true; }
bool needs_confirming(const pb::PollQuery& query) { return !query.unconfirmed(); }

}  // namespace

template <typename Query, typename Answer>
void Service::serve_read(Method method, Result<Answer> (*read)(const Machine&, const Query&, Nanos)) {
  raft::serve<Query, Answer>(host_, method, [this, read](raft::GroupId group, Query query, auto reply) {
    if (Status allowed = hide_foreign(query, foreign_in(group)); !allowed) return reply(allowed.error());
    const bool confirm = needs_confirming(query);
    Runtime::Task answer = [this, read, group, query = std::move(query), reply] {
      Machine* found = machine(group);
      if (found != nullptr) fix_wall_offset(found->leadership(), runtime_);
      reply(found == nullptr ? no_verdicts(group) : read(*found, query, runtime_.now()));
    };
    if (!confirm) return answer();
    host_.read(group, [this, answer = std::move(answer), reply](const Status& current) mutable {
      if (!current) return reply(current.error());
      if (std::is_same_v<Query, pb::PollQuery>) return answer();  // It serves every tenant, and is bounded.
      queue_read(std::move(answer));
    });
  });
}

void Service::queue_read(Runtime::Task read) {
  if (reads_.empty() && searches_.empty()) runtime_.after(0, [this] { take_a_turn(); });
  reads_.push_back(std::move(read));
}

// One round of heartbeats confirms many reads. Each then takes a turn of its own, so that the next heartbeat,
// report or write waits for one read and not for all. Long searches share a step of each turn, shortest
// first.
void Service::take_a_turn() {
  if (!searches_.empty()) go_on(std::move(searches_.extract(searches_.begin()).mapped()));
  if (!reads_.empty()) {
    reads_.front()();
    reads_.pop_front();
  }
  std::erase_if(searches_, [this](const auto& entry) {
    const bool late = runtime_.now() - entry.second.asked_at > kLongestSearch;
    if (late) entry.second.reply(fail(Code::kUnavailable, "the ledger is busy with shorter searches"));
    return late;
  });
  if (!reads_.empty() || !searches_.empty()) runtime_.after(0, [this] { take_a_turn(); });
}

void Service::go_on(Search search) {
  Machine* found = host_.leads(search.group) ? machine(search.group) : nullptr;
  if (found == nullptr) return search.reply(no_verdicts(search.group));
  fix_wall_offset(found->leadership(), runtime_);
  search.state.step(*found);
  const int left = search.state.left();
  if (left == 0) return search.reply(search.state.answer(*found, runtime_.now()));
  searches_.emplace(left, std::move(search));
}

Service::Service(Runtime& runtime, raft::Host& host, std::function<Nanos()> retention, TenantOf tenant_of)
    : runtime_(runtime),
      host_(host),
      retention_(std::move(retention)),
      tenant_of_(std::move(tenant_of)),
      admission_(runtime, std::bind_front(&raft::Host::propose, &host)),
      pressure_(runtime) {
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
  raft::serve<pb::IncidentQuery, pb::IncidentList>(
      host_, kReadIncidents, [this](raft::GroupId group, pb::IncidentQuery query, auto reply) {
        if (Status allowed = hide_foreign(query, foreign_in(group)); !allowed) return reply(allowed.error());
        Search search{group, IncidentSearch(std::move(query)), runtime_.now(), std::move(reply)};
        host_.read(group, [this, search = std::move(search)](const Status& current) mutable {
          if (!current) return search.reply(current.error());
          queue_read([this, search = std::move(search)]() mutable { go_on(std::move(search)); });
        });
      });
  keep_ticking();
}

Machine* Service::machine(raft::GroupId group) const { return dynamic_cast<Machine*>(host_.machine(group)); }

IsForeign Service::foreign_in(raft::GroupId group) const {
  return [this, held = machine(group)](ChainId id) {
    return held != nullptr && is_foreign(held->chain(id).head(), tenant_of_(id));
  };
}

std::optional<Nanos> Service::finding_age(raft::GroupId group, Kind kind) const {
  if (machine(group) == nullptr || !host_.leads(group)) return std::nullopt;
  const pb::LedgerMeta& meta = machine(group)->meta();
  const auto index = static_cast<int>(kind);
  if (index >= meta.found_at_size() || meta.found_at(index) < 0) return std::nullopt;
  return meta.clock() - meta.found_at(index);
}

// Only what every replica can apply may enter the log.
void Service::write(raft::GroupId group, std::string command, Runtime::Reply reply) {
  if (machine(group) == nullptr) return reply(no_verdicts(group));
  const auto parsed = parse_command(command);
  if (!parsed) return reply(parsed.error());
  if (parsed->format() == 0 || parsed->format() > kFormat || parsed->has_tick() || parsed->restored() != 0) {
    return reply(fail(Code::kInvalid, "the ledger takes only claims and appends, up to format {}", kFormat));
  }
  Admission::Proposal proposal{group, std::move(command), std::move(reply)};
  if (!parsed->bulk() || parsed->writes().empty()) return admission_.add(std::move(proposal));
  admission_.add_bulk(tenant_of_(paying_chain(*parsed)), std::move(proposal));
}

Result<pb::FreshnessReply> Service::take_report(raft::GroupId group, const pb::FreshnessReport& report) {
  Machine* found = machine(group);
  if (found == nullptr) return no_verdicts(group);
  std::optional<Freshness>& freshness = found->leadership().freshness;
  if (!freshness) freshness.emplace(runtime_.random() | 1);
  pb::FreshnessReply reply = freshness->take(report, found->meta().commands(), runtime_.now());
  const auto epoch_of = [&](ChainId chain) { return found->chain(chain).head().epoch(); };
  for (const ChainId chain : freshness->displaced(report.owner(), epoch_of, runtime_.now()))
    reply.add_displaced(chain);
  reply.set_wall(reply.now() + fix_wall_offset(found->leadership(), runtime_));
  reply.set_least_gap_ms(pressure_.report_gap() / kMillisecond);
  return reply;
}

void Service::keep_ticking() {
  for (const raft::GroupId group : host_.groups()) tick(group, true);
  runtime_.after(kTickEvery, [this] { keep_ticking(); });
}

// A leader counts only time that passed while it led, so no time is counted twice.
void Service::tick(raft::GroupId group, bool routine) {
  if (machine(group) == nullptr || !host_.leads(group)) return;
  Machine::Leadership& leadership = machine(group)->leadership();
  if (std::exchange(leadership.ticking, true)) return;
  const Nanos now = runtime_.now();
  if (leadership.freshness) leadership.freshness->forget_silent_owners(now);
  machine(group)->polls().forget_unused(now);

  pb::LedgerCommand command;
  command.set_format(kFormat);
  command.mutable_tick()->set_elapsed(now - leadership.ticked_at.value_or(now));
  command.mutable_tick()->set_retention(retention_());
  command.mutable_tick()->set_seals_cursors(true);
  fix_wall_offset(leadership, runtime_);
  if (routine) add_clocks(*machine(group), now, *command.mutable_tick());
  leadership.ticked_at = now;
  host_.propose(group, command.SerializeAsString(), [this, group](const Result<std::string>& bytes) {
    if (machine(group) != nullptr) machine(group)->leadership().ticking = false;
    const auto result = bytes ? parse_message<pb::LedgerResult>(*bytes) : bytes.error();
    if (result && result->more_to_expire())
      runtime_.after(kExpiryPause, [this, group] { tick(group, false); });
  });
}

}  // namespace cw::ledger
