#include "ledger/machine.h"

#include <spdlog/spdlog.h>

#include "ledger/acknowledgement.h"
#include "ledger/command.h"
#include "ledger/incident_writer.h"
#include "ledger/patch.h"
#include "ledger/released_ticks.h"
#include "ledger/restore.h"
#include "ledger/tenancy.h"

namespace cw::ledger {
namespace {

constexpr int kFormerOwners = 4;

// For so long after a group's upgrade, gateways may still be giving out plain cursors. A new group has had
// none.
constexpr Nanos kTimeToUpgrade = kSecond * 3600 * 24 * 7;

// Earlier releases let any command into the log. These are far above what their verifiers sent, so that no
// replica refuses what another has applied.
constexpr int kMostSavedWrites = 1 << 16;
constexpr int kMostSavedWritesForAChain = 8;

// Of the marks and checkpoints in one answer. The claims after that take effect, but must be made again.
constexpr size_t kMostAnswerBytes = 8 << 20;

constexpr uint64_t kStampLimit = uint64_t{1} << 53;  // base/restore_stamp.h
constexpr uint64_t kLatestClockMs = kForever / 4 / kMillisecond;

void must_know_format(uint32_t format, uint32_t newest) {
  if (format >= 1 && format <= newest) return;
  spdlog::critical("the ledger holds data of format {}, and this program reads format {}", format, newest);
  std::abort();
}

Age age_at_arrival(const pb::LedgerCommand::Stamp& stamp, int write) {
  return write < stamp.lags_size() ? stamp.lags(write) * Age{kLagUnit / kMillisecond} : kUnknownAge;
}

// A chain is written too seldom to stay in the cache. So its lines are asked for together, not one by one.
void prefetch(const ChainList& chain) {
  constexpr size_t kLine = 64;
  for (size_t at = 0; at < sizeof chain; at += kLine)
    __builtin_prefetch(reinterpret_cast<const char*>(&chain) + at);
}

bool well_formed(std::string_view page) {
  PageReader reader(page);
  for (Verdict verdict; reader.next(verdict);) {
  }
  return reader.ok();
}

Error malformed_batch(ChainId chain) {
  return fail(Code::kInvalid, "a batch for chain {} is malformed", chain);
}

// Its page must be well formed.
pb::LedgerCommand::Append made_relative(pb::LedgerCommand::Append append, const pb::ChainHead& head,
                                        std::string_view checkpoint) {
  PageWriter page(unpack_context(head.context()));
  PageReader reader(append.page());
  for (Verdict verdict; reader.next(verdict);) page.add(verdict);
  append.set_page(page.bytes());
  if (page.count() > 0)
    append.mutable_page()->front() = static_cast<char>(reader.version());  // For its incidents.
  append.set_mark(make_patch(head.mark(), append.mark()));
  if (!append.checkpoint().empty()) append.set_checkpoint(make_patch(checkpoint, append.checkpoint()));
  return append;
}

Status take_append(ChainList& chain, uint64_t serial, Age age, const pb::LedgerCommand::Append& append,
                   std::string_view old_checkpoint, Transaction& transaction) {
  std::optional<std::string> checkpoint = apply_patch(old_checkpoint, append.checkpoint());
  if (!apply_patch(chain.head().mark(), append.mark()) || (!checkpoint && !append.checkpoint().empty()))
    return malformed_batch(chain.id());
  const bool dates_checkpoint = checkpoint && transaction.rules >= 2;
  chain.append(
      {serial, append.page(), append.mark(), transaction.arrival(age), dates_checkpoint, &append.counts()},
      transaction);
  if (checkpoint) transaction.put_checkpoint(chain.id(), std::move(*checkpoint));
  return {};
}

Status answer_claim(const ChainList& chain, Transaction& transaction, size_t& answered,
                    pb::LedgerResult::Write& answer) {
  if (answered >= kMostAnswerBytes)
    return fail(Code::kLimit, "the answer has no room for the checkpoint of chain {}", chain.id());
  answer.set_epoch(chain.head().epoch());
  answer.set_next_sequence(chain.next_sequence());
  answer.set_after_loss(chain.next_sequence() != 0 && chain.next_sequence() == chain.head().loss_end());
  answer.set_mark(chain.head().mark());
  if (chain.head().has_marked_at()) answer.set_mark_age(transaction.meta.clock() - chain.head().marked_at());
  date_checkpoint(transaction.meta, chain.head().checkpointed_at(), answer);
  answer.set_checkpoint(transaction.checkpoint(chain.id()));
  answered += answer.mark().size() + answer.checkpoint().size();
  return {};
}

// Within one assignment a restarted verifier is a new owner, and a late claim of its earlier life must lose.
bool is_superseded(const pb::ChainHead& head, uint64_t owner, uint64_t serial, uint64_t assignment) {
  if (assignment != head.assignment()) return assignment < head.assignment();
  if (owner == head.owner()) return serial < head.claim_serial();
  return std::ranges::find(head.former_owners(), owner) != head.former_owners().end();
}

void take_next_epoch(pb::ChainHead& head, uint64_t owner, uint64_t serial, uint64_t assignment) {
  auto& former = *head.mutable_former_owners();
  if (assignment != head.assignment()) {
    former.Clear();
  } else if (owner != head.owner()) {
    if (former.size() == kFormerOwners) former.erase(former.begin());
    former.Add(head.owner());
  }
  head.set_epoch(head.epoch() + 1);
  head.set_assignment(assignment);
  head.set_owner(owner);
  head.set_claim_serial(serial);
  head.set_serial(serial);
  head.clear_context();
}

}  // namespace

Machine::Machine(const raft::View& state, const Layout& layout, std::function<Nanos()> steady_clock,
                 const Editions& editions)
    : state_(state),
      layout_(layout),
      unclaimed_(0, {}, layout),
      steady_clock_(std::move(steady_clock)),
      editions_(editions) {
  Machine::reload();
}

void Machine::reload() {
  Rows rows(state_);
  seen_origin_.reset();
  meta_.Clear();
  meta_.set_format(kRowFormat);
  if (const auto saved = rows.get(RowKey(Table::kMeta))) rows.expect(meta_.ParseFromString(*saved), "header");
  if (!rows.status()) meta_.set_format(kRowFormat);
  must_know_format(meta_.format(), kRowFormat);
  meta_.set_format(kRowFormat);
  pb::Calendar calendar;
  rows.expect(calendar.ParseFromString(rows.get(RowKey(Table::kCalendar)).value_or("")), "calendar");
  calendar_ = Calendar(std::move(calendar));
  withdrawals_.load(rows);
  chains_.clear();
  appended_to_.clear();
  const RowKey heads(Table::kHead);
  rows.scan(heads, heads.end(), [&](std::string_view key, std::string_view value) {
    const ChainId id = last_number(key);
    pb::ChainHead head;
    rows.expect(head.ParseFromArray(value.data(), static_cast<int>(value.size())), "head");
    chains_.try_emplace(id, id, std::move(head), layout_);
    return true;
  });
  std::map<ChainId, std::vector<std::string>> steps;
  const RowKey step_rows(Table::kStep);
  rows.scan(step_rows, step_rows.end(), [&](std::string_view key, std::string_view value) {
    steps[raft::read_ordered(key.substr(1, sizeof(ChainId)))].emplace_back(value);
    return true;
  });
  for (const auto& [id, of_chain] : steps)
    rows.expect(chains_.contains(id) && chains_.at(id).catch_up(of_chain), "step");
  if (!rows.status()) (void)state_.condemn(rows.status().error().message);
}

void Machine::set_leading(bool leading) {
  leadership_ = {.begun = leading};
  connections_ = ConnectionCache();
  polls_ = {};
}

const ChainList& Machine::chain(ChainId id) const {
  const auto found = chains_.find(id);
  return found == chains_.end() ? unclaimed_ : found->second;
}

Age Machine::age(const ChainList& chain, Nanos now, Nanos since) const {
  if (!leadership_.freshness) return kUnknownAge;
  const pb::ChainHead& head = chain.head();
  return age_of(leadership_.freshness->complete_at(chain.id(), head.owner(), head.epoch(), since), now);
}

void Machine::keep_time(Nanos now, Nanos wall, uint64_t boot) {
  Nanos clock = clock_at(now);
  if (!leadership_.steady) {
    const bool led_before = boot != 0 && boot == meta_.steady().boot();
    const std::optional<Nanos> origin = led_before ? meta_.steady().origin() : seen_origin_;
    leadership_.steady.emplace().set_boot(boot);
    if (!calendar_.empty()) {
      const Nanos by_wall = bounded(wall) - calendar_.date_of_present(0);
      // Machines that were cloned while running share a name, so the wall clock must bear it out.
      if (origin && led_before) clock = std::max(clock, std::min(now - *origin, by_wall));
      leadership_.steady->set_after_break(!origin ||
                                          std::abs(now - *origin - by_wall) > 2 * Calendar::kTolerance);
    }
    const std::optional<Nanos> unbroken = led_before && !leadership_.steady->after_break()
                                              ? now - *origin
                                              : leaders_clock_.would_show(meta_, now);
    if (unbroken && *unbroken >= clock) {
      // So that no stamp from after a gap equals one from before it.
      clock = std::min(*unbroken, std::max(clock, meta_.clock() + kMillisecond));
      leadership_.steady->set_gap(*unbroken - clock);
      leadership_.steady->set_former_origin(meta_.steady().origin());
    }
  }
  leadership_.steady->set_origin(now - clock);
  leadership_.offset = bounded(wall) - clock_at(now);
}

Nanos Machine::clock_at(Nanos now) const {
  return std::max(meta_.clock(), leadership_.steady ? now - leadership_.steady->origin() : 0);
}

Nanos Machine::wall_at(Nanos now) const {
  return leadership_.steady ? clock_at(now) + leadership_.offset : 0;
}

Calendar Machine::present_calendar() const {
  Calendar calendar = calendar_;
  if (const auto& steady = leadership_.steady)
    calendar.note(meta_.clock(), leadership_.offset, steady->after_break() && is_new(*steady),
                  !is_new(*steady));
  return calendar;
}

bool Machine::is_new(const pb::SteadyClock& steady) const {
  return steady.boot() != meta_.steady().boot() || steady.origin() != meta_.steady().origin();
}

pb::LedgerCommand::Stamp Machine::stamp(const pb::LedgerCommand& command, Nanos now) const {
  pb::LedgerCommand::Stamp stamp;
  // A new leader may have applied the later edition's commands before its agent has heard of that.
  stamp.set_edition(edition_to_state(std::max(meta_.edition(), editions_.cluster)));
  stamp.set_rules(rules_of(stamp.edition()));
  stamp.set_clock_ms(clock_at(now) / kMillisecond);
  const pb::SteadyClock steady = leadership_.steady.value_or(pb::SteadyClock());
  if (is_new(steady)) *stamp.mutable_steady() = steady;
  if (stamp.steady().after_break() || !calendar_.fits(leadership_.offset))
    stamp.set_offset(leadership_.offset);
  for (const Write& write : command.writes())
    stamp.add_lags(lag_of(age(chain_of(write), now) * kMillisecond));
  return stamp;
}

void Machine::take_stamp(const pb::LedgerCommand::Stamp& stamp, raft::Batch& changes) {
  if (stamp.has_offset() && meta_.clock() == 0) meta_.set_plain_until(0);
  const bool of_new_leader = stamp.has_steady() && is_new(stamp.steady());
  if (stamp.has_offset() &&
      calendar_.note(meta_.clock(), bounded(stamp.offset()), of_new_leader && stamp.steady().after_break(),
                     !of_new_leader && stamp.rules() > 0))
    changes.put(RowKey(Table::kCalendar), calendar_.saved().SerializeAsString());
  if (of_new_leader && stamp.rules() >= 2) note_change_of_clock(meta_, stamp.steady());
  if (stamp.has_steady()) *meta_.mutable_steady() = stamp.steady();
  const auto milliseconds = static_cast<Nanos>(std::min<uint64_t>(stamp.clock_ms(), kLatestClockMs));
  meta_.set_clock(std::max(meta_.clock(), milliseconds * kMillisecond));
  if (!steady_clock_) return;
  const Nanos origin = steady_clock_() - meta_.clock();
  seen_origin_ = of_new_leader ? origin : std::min(origin, seen_origin_.value_or(origin));
}

Status Machine::failure() const {
  return meta_.edition() > editions_.own ? editions_.check(meta_.edition(), "a group of verdicts") : Status();
}

Result<std::string> Machine::apply(std::string_view bytes, raft::Batch& changes) {
  const Result<pb::LedgerCommand> parsed = parse_command(bytes, kMostSavedWrites);
  if (!parsed) return parsed.error();
  const pb::LedgerCommand& command = *parsed;
  meta_.set_edition(std::max(meta_.edition(), command.stamp().edition()));
  if (const Status failed = failure(); !failed) return failed.error();
  must_know_format(command.format(), kFormat);
  take_stamp(command.stamp(), changes);
  Transaction transaction{Rows(state_), changes, meta_, calendar_, command.stamp().rules()};
  pb::LedgerResult result;
  std::map<ChainId, int> writes_for;
  size_t answered = 0;
  for (const Write& write : command.writes()) prefetch(chain(chain_of(write)));
  for (const Write& write : command.writes()) {
    const Age age = age_at_arrival(command.stamp(), result.writes_size());
    pb::LedgerResult::Write& answer = *result.add_writes();
    const ChainId id = chain_of(write);
    Status done = ++writes_for[id] > kMostSavedWritesForAChain
                      ? fail(Code::kLimit, "a command has too many writes for chain {}", id)
                  : write.has_claim() ? claim(command, write, transaction)
                                      : append(write, age, transaction);
    if (done && write.has_claim()) done = answer_claim(chain(id), transaction, answered, answer);
    if (!done) answer.set_refusal(done.error().message);
  }
  if (command.has_acknowledge() && chains_.contains(command.acknowledge().chain())) {
    const Status done = acknowledge(command.acknowledge(), withdrawals_,
                                    chains_.at(command.acknowledge().chain()), transaction);
    if (!done) result.add_writes()->set_refusal(done.error().message);
  }
  if (command.restored() != 0) disown_chains(chains_, command.restored(), transaction);
  if (command.has_tick()) result.set_more_to_expire(tick(command.tick(), transaction));
  meta_.set_commands(meta_.commands() + 1);
  result.set_commands(meta_.commands());
  return result.SerializeAsString();
}

void Machine::add_rows_left_out(raft::Batch& changes) {
  for (const ChainId id : std::exchange(appended_to_, {})) {
    const auto chain = chains_.find(id);
    if (chain != chains_.end() && chain->second.has_unsaved_appends()) chain->second.save(changes);
  }
  if (meta_.commands() > 0) changes.put(RowKey(Table::kMeta), meta_.SerializeAsString());
}

bool Machine::tick(const pb::LedgerCommand::Tick& tick, Transaction& transaction) {
  if (tick.seals_cursors() && (!meta_.has_plain_until() || meta_.clock() < meta_.plain_until())) {
    if (!meta_.has_plain_until())
      meta_.set_plain_until(meta_.clock() == 0 ? 0 : meta_.clock() + kTimeToUpgrade);
    meta_.set_plain_through(meta_.incidents());
  }
  if (calendar_.empty()) apply_released_tick(tick, chains_, transaction);
  meta_.set_clock(meta_.clock() + std::clamp<Nanos>(tick.elapsed(), 0, kLongestTick));
  // In the order of their ids, since each may take a position.
  for (const auto& [id, age] : std::map<ChainId, Age>(tick.ages().begin(), tick.ages().end())) {
    const auto chain = chains_.find(id);
    if (chain == chains_.end()) continue;
    IncidentWriter incidents(id, chain->second.head(), meta_, transaction.changes, kPageVersion,
                             transaction.arrival(age));
    if (incidents.settle_blackouts()) chain->second.save(transaction.changes);
  }
  tell_stalls(chains_, layout_, tick, transaction);
  withdrawals_.add(tick.withdrawn(), transaction.changes);
  meta_.set_orders(std::max(meta_.orders(), tick.orders()));
  const bool ended = end_lists(chains_, tick, transaction);
  const bool more = expire(chains_, tick, transaction);
  erase_freed_steps(chains_, tick, transaction);
  return more || ended;
}

Status Machine::claim(const pb::LedgerCommand& command, const Write& write, Transaction& transaction) {
  const ChainId id = write.claim().chain();
  const uint64_t owner = command.owner();
  const uint64_t assignment = write.claim().assignment();
  if (assignment >= kStampLimit) return fail(Code::kInvalid, "no chain has had assignment {}", assignment);
  ChainList& chain = chains_.try_emplace(id, id, pb::ChainHead(), layout_).first->second;
  pb::ChainHead& head = chain.head();
  if (is_superseded(head, owner, write.serial(), assignment)) {
    // The claim that displaced it may itself have been a late one, of a life that is over. So one that goes
    // on asking wins.
    auto& former = *head.mutable_former_owners();
    if (const auto found = std::ranges::find(former, owner); found != former.end()) {
      former.erase(found);
      chain.save(transaction.changes);
    }
    return fail(Code::kConflict, "chain {} has been claimed since, under assignment {}", id,
                head.assignment());
  }
  if (owner != head.owner() || write.serial() != head.claim_serial()) {
    if (Status own = bind_to_tenant(chain, command); !own) return own;
    const Nanos added_at = command.added_at().contains(id) ? bounded(command.added_at().at(id)) : 0;
    if (follows_restore(head, assignment)) record_loss(chain, assignment, added_at, transaction);
    if (transaction.rules >= 3 && !calendar_.empty()) chain.begin_timing(meta_.clock());
    take_next_epoch(head, owner, write.serial(), assignment);
    chain.save(transaction.changes);
  }
  return {};
}

Status Machine::append(const Write& write, Age age, Transaction& transaction) {
  const pb::LedgerCommand::Append& batch = write.append();
  const auto found = chains_.find(batch.chain());
  if (found == chains_.end() || batch.epoch() != found->second.head().epoch()) {
    return fail(Code::kConflict, "epoch {} is not the newest of chain {}", batch.epoch(), batch.chain());
  }
  ChainList& chain = found->second;
  if (write.serial() == chain.head().serial()) return {};
  if (write.serial() < chain.head().serial() || batch.first_sequence() != chain.next_sequence()) {
    return fail(Code::kConflict, "a batch begins at {}, but the list of chain {} ends at {}",
                batch.first_sequence(), batch.chain(), chain.next_sequence());
  }
  if (!well_formed(batch.page())) return malformed_batch(chain.id());

  if (!chain.has_unsaved_appends()) appended_to_.push_back(chain.id());
  const std::string checkpoint = batch.checkpoint().empty() ? "" : transaction.checkpoint(chain.id());
  if (batch.relative()) return take_append(chain, write.serial(), age, batch, checkpoint, transaction);
  return take_append(chain, write.serial(), age, made_relative(batch, chain.head(), checkpoint), checkpoint,
                     transaction);
}

}  // namespace cw::ledger
