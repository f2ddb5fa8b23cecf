#include "ledger/service.h"

#include "base/verdict_sink.h"
#include "ledger/acknowledgement.h"
#include "ledger/command.h"
#include "ledger/incident_writer.h"
#include "ledger/reads.h"
#include "ledger/tenancy.h"

namespace cw::ledger {
namespace {

constexpr Nanos kTickEvery = kLongestTick / 2;
constexpr Nanos kExpiryPause = 10 * kMillisecond;  // Between ticks, while more is due to expire.
constexpr Nanos kLongestSearch = 5 * kSecond;      // By then its asker has given up.
constexpr int kAgesPerTick = 2'000;

Error no_verdicts(raft::GroupId group) {
  return fail(Code::kUnavailable, "no verdicts of group {} are here", group);
}

void add_ages(const Machine& machine, Nanos now, pb::LedgerCommand::Tick& tick) {
  for (const auto& [id, chain] : machine.chains()) {
    const Age age = withholds_blackout(chain.head()) ? machine.age(chain, now) : kUnknownAge;
    if (age != kUnknownAge) (*tick.mutable_ages())[id] = age;
    if (tick.ages_size() == kAgesPerTick) return;
  }
}

Freshness& freshness_of(Machine& machine, Runtime& runtime) {
  std::optional<Freshness>& freshness = machine.leadership().freshness;
  return freshness ? *freshness : freshness.emplace(runtime.random() | 1);
}

// Adds what every answer tells its gateway.
template <typename Answer>
Result<Answer> completed(Result<Answer> answer, Machine& machine, const auto& query, Runtime& runtime,
                         Nanos now) {
  if (!answer) return answer;
  machine.withdrawals().list_after(query.revision(), *answer->mutable_withdrawn());
  if (query.has_watch())
    *answer->mutable_watch() = freshness_of(machine, runtime).read_clock(query.watch(), now);
  return answer;
}

bool needs_confirming(const google::protobuf::MessageLite& /*query*/) { return true; }
bool needs_confirming(const pb::PollQuery& query) { return !query.unconfirmed(); }

// Whether its chains are on time, and would still be far from behind.
bool can_wait(const pb::LedgerCommand& command, const pb::LedgerCommand::Stamp& stamp) {
  constexpr Nanos kUrgentAge = 1600 * kMillisecond;
  return !command.bulk() && std::ranges::none_of(command.writes(), &pb::LedgerCommand::Write::has_claim) &&
         std::ranges::all_of(stamp.lags(),
                             [](uint32_t lag) { return lag != 0 && lag * kLagUnit <= kUrgentAge; });
}

}  // namespace

template <typename Query, typename Answer>
void Service::serve_read(Method method, Result<Answer> (*read)(const Machine&, const Query&, Nanos)) {
  raft::serve<Query, Answer>(host_, method, [this, read](raft::GroupId group, Query query, auto reply) {
    if (Status allowed = hide_foreign(query, foreign_in(group)); !allowed) return reply(allowed.error());
    const bool confirm = needs_confirming(query) || !host_.seems_to_lead(group);
    Runtime::Task answer = [this, read, group, query = std::move(query), reply] {
      Machine* found = machine_on_time(group);
      const Nanos now = runtime_.now();
      reply(found == nullptr ? no_verdicts(group)
                             : completed(read(*found, query, now), *found, query, runtime_, now));
    };
    // After the reports that came with it, which a busy thread may not have read yet.
    if (!confirm) return runtime_.after(0, std::move(answer));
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
    const bool late = runtime_.now() - entry.second.state.asked_at() > kLongestSearch;
    if (late) entry.second.reply(fail(Code::kUnavailable, "the ledger is busy with shorter searches"));
    return late;
  });
  if (!reads_.empty() || !searches_.empty()) runtime_.after(0, [this] { take_a_turn(); });
}

void Service::go_on(Search search) {
  Machine* found = host_.leads(search.group) ? machine_on_time(search.group) : nullptr;
  if (found == nullptr) return search.reply(no_verdicts(search.group));
  search.state.step(*found);
  const int left = search.state.left();
  const Nanos now = runtime_.now();
  if (left == 0)
    return search.reply(
        completed(search.state.answer(*found, now), *found, search.state.query(), runtime_, now));
  searches_.emplace(left, std::move(search));
}

Service::Service(Runtime& runtime, raft::Host& host, Orders orders, TenantOf tenant_of)
    : runtime_(runtime),
      host_(host),
      orders_(std::move(orders)),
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
  host_.serve(kAcknowledge, [this](raft::GroupId group, const std::string& asked, Runtime::Reply reply) {
    pb::LedgerCommand command;
    command.set_format(kFormat);
    if (machine(group) == nullptr) return reply(no_verdicts(group));
    if (asked.size() > 2 * kMaxNoteBytes || !command.mutable_acknowledge()->ParseFromString(asked))
      return reply(fail(Code::kInvalid, "the acknowledgement is malformed"));
    host_.propose(group, command.SerializeAsString(), std::move(reply));
  });
  serve<pb::ClockQuery, pb::ClockReading>(runtime_, kReadClock, [this](const auto& query, const auto& reply) {
    Machine* found = machine_on_time(query.group());
    if (found == nullptr || !found->leadership().steady) return reply(no_verdicts(query.group()));
    pb::ClockReading reading;
    *reading.mutable_steady() = *found->leadership().steady;
    reading.set_clock(found->clock_at(runtime_.now()));
    reply(reading);
  });
  runtime_.serve(kReadMachineTime, [this](const std::string& /*request*/, const Runtime::Reply& reply) {
    pb::MachineTime time;
    time.set_machine(runtime_.machine());
    time.set_now(runtime_.now());
    reply(time.SerializeAsString());
  });
  serve_read(kReadVerdicts, read_verdicts);
  serve_read(kReadFlows, read_flows);
  serve_read(kReadHours, read_hours);
  serve_read(kPoll, read_news);
  serve_read(kReadSummaries, read_summaries);
  raft::serve<pb::IncidentQuery, pb::IncidentList>(
      host_, kReadIncidents, [this](raft::GroupId group, pb::IncidentQuery query, auto reply) {
        if (Status allowed = hide_foreign(query, foreign_in(group)); !allowed) return reply(allowed.error());
        Search search{group, IncidentSearch(std::move(query), runtime_.now()), std::move(reply)};
        host_.read(group, [this, search = std::move(search)](const Status& current) mutable {
          if (!current) return search.reply(current.error());
          queue_read([this, search = std::move(search)]() mutable { go_on(std::move(search)); });
        });
      });
  keep_ticking();
  keep_asking();
}

Machine* Service::machine(raft::GroupId group) const { return dynamic_cast<Machine*>(host_.machine(group)); }

Machine* Service::machine_on_time(raft::GroupId group) {
  Machine* found = machine(group);
  if (found != nullptr && found->leadership().begun)
    found->keep_time(runtime_.now(), runtime_.wall(), runtime_.machine());
  return found;
}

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
  if (!machine(group)->leadership().begun) {
    return host_.read(group,
                      [this, group, command = std::move(command), reply](const Status& current) mutable {
                        current ? write(group, std::move(command), reply) : reply(current.error());
                      });
  }
  if (!has_room(group))
    return reply(fail(Code::kUnavailable, "the disks of group {} have no room for verdicts", group));
  const auto parsed = parse_command(command);
  if (!parsed) return reply(parsed.error());
  if (parsed->format() == 0 || parsed->format() > kFormat || parsed->has_tick() || parsed->has_stamp() ||
      parsed->restored() != 0 || parsed->has_acknowledge()) {
    return reply(fail(Code::kInvalid, "the ledger takes only claims and appends, up to format {}", kFormat));
  }
  pb::LedgerCommand stamped;  // Protobuf merges messages that are joined.
  *stamped.mutable_stamp() = machine_on_time(group)->stamp(*parsed, runtime_.now());
  stamped.AppendToString(&command);
  Admission::Proposal proposal{group, std::move(command), std::move(reply)};
  if (can_wait(*parsed, stamped.stamp())) return admission_.add_unhurried(std::move(proposal));
  if (!parsed->bulk() || parsed->writes().empty()) return admission_.add(std::move(proposal));
  admission_.add_bulk(tenant_of_(paying_chain(*parsed)), std::move(proposal));
}

Result<pb::FreshnessReply> Service::take_report(raft::GroupId group, const pb::FreshnessReport& report) {
  Machine* found = machine_on_time(group);
  if (found == nullptr) return no_verdicts(group);
  Freshness& freshness = freshness_of(*found, runtime_);
  pb::FreshnessReply reply = freshness.take(report, found->meta().commands(), runtime_.now());
  const auto epoch_of = [&](ChainId chain) { return found->chain(chain).head().epoch(); };
  for (const ChainId chain : freshness.displaced(report.owner(), epoch_of, runtime_.now()))
    reply.add_displaced(chain);
  reply.set_least_gap_ms(pressure_.report_gap() / kMillisecond);
  return reply;
}

void Service::tick_now() {
  for (const raft::GroupId group : host_.groups()) {
    if (machine(group) != nullptr) machine(group)->leadership().tick_again = true;
    tick(group, false);
  }
}

void Service::keep_ticking() {
  for (const raft::GroupId group : host_.groups()) tick(group, true);
  runtime_.after(kTickEvery, [this] { keep_ticking(); });
}

// A replica may have to lead soon after it joins, or after an election.
void Service::keep_asking() {
  for (const raft::GroupId group : host_.groups()) ask_leaders_time(group);
  runtime_.after(LeadersClock::kLongestTrip, [this] { keep_asking(); });
}

void Service::ask_leaders_time(raft::GroupId group) {
  Machine* found = host_.leads(group) ? nullptr : machine(group);
  if (found == nullptr || !found->leaders_clock().is_due(found->meta(), runtime_.now())) return;
  const std::optional<raft::ReplicaStatus> status = host_.status(group);
  if (!status || status->leader.empty()) return;
  pb::ClockQuery query;
  query.set_group(group);
  call<pb::ClockReading>(runtime_, status->leader, kReadClock, query, LeadersClock::kLongestTrip,
                         [this, group, asked_at = runtime_.now()](const Result<pb::ClockReading>& reading) {
                           if (reading && machine(group) != nullptr)
                             machine(group)->leaders_clock().take(*reading, asked_at, runtime_.now());
                         });
}

void Service::tick(raft::GroupId group, bool routine) {
  if (machine(group) == nullptr || !machine(group)->leadership().begun) return;
  Machine::Leadership& leadership = machine(group)->leadership();
  if (std::exchange(leadership.ticking, true)) return;
  leadership.tick_again = false;
  const Nanos now = runtime_.now();
  if (leadership.freshness) leadership.freshness->forget_silent_owners(now);
  machine(group)->polls().forget_unused(now);

  pb::LedgerCommand command;
  command.set_format(kFormat);
  orders_(*machine(group), *command.mutable_tick());
  command.mutable_tick()->set_seals_cursors(true);
  *command.mutable_stamp() = machine_on_time(group)->stamp(command, now);
  if (routine) {
    const Machine& led = *machine(group);
    add_ages(led, now, *command.mutable_tick());
    leadership.stalls.look(
        led.chains(), chains_given(group), [&](const ChainList& chain) { return led.age(chain, now); },
        led.clock_at(now), *command.mutable_tick());
  }
  host_.propose(group, command.SerializeAsString(), [this, group](const Result<std::string>& bytes) {
    if (machine(group) == nullptr) return;
    machine(group)->leadership().ticking = false;
    const auto result = bytes ? parse_message<pb::LedgerResult>(*bytes) : bytes.error();
    if (result && (result->more_to_expire() || machine(group)->leadership().tick_again))
      runtime_.after(kExpiryPause, [this, group] { tick(group, false); });
  });
}

}  // namespace cw::ledger
