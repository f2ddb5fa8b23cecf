#include "ledger/machine.h"

#include <spdlog/spdlog.h>

#include "ledger/command.h"
#include "ledger/dating.h"
#include "ledger/patch.h"
#include "ledger/restore.h"
#include "ledger/tenancy.h"

namespace cw::ledger {
namespace {

constexpr int kFormerOwners = 4;

// With right clocks the ledger's own lags by up to this after an election or two. More widens a period.
constexpr Nanos kMostLag = 30 * kSecond;

// For so long after a group's upgrade, gateways may still be giving out plain cursors. A new group has had
// none.
constexpr Nanos kTimeToUpgrade = kSecond * 3600 * 24 * 7;

// Earlier releases let any command into the log. These are far above what their verifiers sent, so that no
// replica refuses what another has applied.
constexpr int kMostSavedWrites = 1 << 16;
constexpr int kMostSavedWritesForAChain = 8;

// Of the marks and checkpoints in one answer. The claims after that take effect, but must be made again.
constexpr size_t kMostAnswerBytes = 8 << 20;

void must_know_format(uint32_t format, uint32_t newest) {
  if (format >= 1 && format <= newest) return;
  spdlog::critical("the ledger holds data of format {}, and this program reads format {}", format, newest);
  std::abort();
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

Status take_append(ChainList& chain, uint64_t serial, const pb::LedgerCommand::Append& append,
                   std::string_view old_checkpoint, Transaction& transaction) {
  std::optional<std::string> checkpoint = apply_patch(old_checkpoint, append.checkpoint());
  if (!apply_patch(chain.head().mark(), append.mark()) || (!checkpoint && !append.checkpoint().empty()))
    return malformed_batch(chain.id());
  chain.append({serial, append.page(), append.mark()}, transaction);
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

Machine::Machine(const raft::View& state, const Layout& layout)
    : state_(state), layout_(layout), unclaimed_(0, {}, layout) {
  Machine::reload();
}

void Machine::reload() {
  Rows rows(state_);
  meta_.Clear();
  meta_.set_format(kRowFormat);
  if (const auto saved = rows.get(RowKey(Table::kMeta))) rows.expect(meta_.ParseFromString(*saved), "header");
  if (!rows.status()) meta_.set_format(kRowFormat);
  must_know_format(meta_.format(), kRowFormat);
  meta_.set_format(kRowFormat);
  chains_.clear();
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

void Machine::set_leading(bool /*leading*/) {
  leadership_ = {};
  connections_ = ConnectionCache();
  polls_ = {};
}

const ChainList& Machine::chain(ChainId id) const {
  const auto found = chains_.find(id);
  return found == chains_.end() ? unclaimed_ : found->second;
}

Age Machine::age(const ChainList& chain, Nanos now) const {
  if (!leadership_.freshness) return kUnknownAge;
  const pb::ChainHead& head = chain.head();
  return age_of(leadership_.freshness->complete_at(chain.id(), head.owner(), head.epoch()), now);
}

Nanos Machine::taggers_clock(const ChainList& chain, Nanos now, Nanos wall) const {
  const Nanos reported = reported_clock(chain, now);
  if (reported != 0 || !chain.head().has_clock() || wall <= 0) return reported;
  return wall + present_skew(chain, now, wall).since;
}

// With no word of the tagger, the saved skews stand in. They are against the clocks of a past leader and
// verifier, for which this leader's and the asker's stand in. Any of the four may be wrong.
Skew Machine::present_skew(const ChainList& chain, Nanos now, Nanos wall) const {
  const Nanos reported = reported_clock(chain, now);
  if (reported != 0 || !chain.head().has_clock() || wall <= 0)
    return {skew_of(reported, wall), skew_of(reported, wall)};
  const pb::TaggersClock& saved = chain.head().clock();
  const Nanos leaders = leadership_.wall_offset ? now + *leadership_.wall_offset : wall;
  const Nanos second = saved.has_verifiers_skew() ? saved.verifiers_skew() : saved.skew();
  const auto reckon = [&](Nanos clock, Nanos skew) {
    return skew_of(std::max<Nanos>(clock + skew, 1), wall);
  };
  return {reckon(std::min(leaders, wall), std::min(saved.skew(), second)),
          reckon(std::max(leaders, wall), std::max(saved.skew(), second))};
}

Skew Machine::skew_for(const pb::Durations& durations, Nanos since, Nanos until, const ChainList& chain,
                       Nanos now, Nanos wall) const {
  Skew skew = present_skew(chain, now, wall);
  if (!durations.since() && !durations.until()) return skew;
  const pb::ChainHead& head = chain.head();
  const Nanos ledger_now = meta_.clock() + std::min(now - leadership_.ticked_at.value_or(now), kLongestTick);
  const std::optional<Nanos> reckoned =
      reckoned_clock(head, meta_, ledger_now, std::ranges::binary_search(durations.retired(), chain.id()));
  if (reckoned && reported_clock(chain, now) == 0 && wall > 0) {
    if (*reckoned - wall < skew.since - kMostLag) skew.since = *reckoned - wall;
    if (*reckoned - wall > skew.until + kLeastStep) skew.until = *reckoned - wall + kMostLag;
  }
  const Nanos present = wall + skew.until;
  const std::optional<pb::TaggersClock> unsaved = unsaved_clock(chain, now);
  const pb::TaggersClock& clock = unsaved ? *unsaved : head.clock();
  if (durations.since()) {
    skew.since = shown_at(clock, since + skew.since).first - since;
    exempt_from_since(head.dating(), ledger_now - (wall - since), skew.exempt);
  }
  if (durations.until()) {
    skew.until = shown_at(clock, until + skew.until).second - until;
    exempt_from_until(chain, meta_, present, until, ledger_now - (wall - until), skew.exempt);
  }
  return skew;
}

bool Machine::can_compare(const ChainList& chain, Nanos now) const {
  return reported_clock(chain, now) != 0 && leadership_.wall_offset;
}

bool Machine::sees_clock(const ChainList& chain, Nanos now) const {
  return can_compare(chain, now) && !is_behind(moment_of(age(chain, now), now), now);
}

void Machine::adopt_skew(const ChainList& chain, Nanos now) {
  if (can_compare(chain, now)) leadership_.own_skews.insert(chain.id());
}

std::optional<pb::TaggersClock> Machine::unsaved_clock(const ChainList& chain, Nanos now) const {
  if (!can_compare(chain, now)) return std::nullopt;
  const pb::ChainHead& head = chain.head();
  const Nanos reported = reported_clock(chain, now);
  const Nanos wall = now + *leadership_.wall_offset;
  const Nanos booted = leadership_.freshness->booted(chain.id(), head.owner());
  Nanos shift = 0;
  if (!leadership_.own_skews.contains(chain.id())) {
    // If the tagger's clock has run on, then all of the change is between the leaders' clocks.
    shift = has_run_on(head.clock(), booted) ? head.clock().skew() - (reported - wall)
                                             : leadership_.freshness->leader_shift(head.owner());
  }
  return clock_news(head, reported, wall, shift, booted,
                    {meta_.looked_at(), sees_clock(chain, now),
                     leadership_.freshness->verifiers_skew(chain.id(), head.owner())});
}

// An owner that has yet to hear the tagger reports its own clock.
Nanos Machine::reported_clock(const ChainList& chain, Nanos now) const {
  if (!leadership_.freshness) return 0;
  const pb::ChainHead& head = chain.head();
  if (head.clock().booted() != 0 && leadership_.freshness->booted(chain.id(), head.owner()) == 0) return 0;
  return leadership_.freshness->taggers_clock(chain.id(), head.owner(), now);
}

Result<std::string> Machine::apply(std::string_view bytes, raft::Batch& changes) {
  const Result<pb::LedgerCommand> parsed = parse_command(bytes, kMostSavedWrites);
  if (!parsed) return parsed.error();
  const pb::LedgerCommand& command = *parsed;
  must_know_format(command.format(), kFormat);
  Transaction transaction{Rows(state_), changes, meta_};
  pb::LedgerResult result;
  std::map<ChainId, int> writes_for;
  size_t answered = 0;
  for (const Write& write : command.writes()) {
    pb::LedgerResult::Write& answer = *result.add_writes();
    const ChainId id = chain_of(write);
    Status done = ++writes_for[id] > kMostSavedWritesForAChain
                      ? fail(Code::kLimit, "a command has too many writes for chain {}", id)
                  : write.has_claim() ? claim(command, write, transaction)
                                      : append(write, transaction);
    if (done && write.has_claim()) done = answer_claim(chain(id), transaction, answered, answer);
    if (!done) answer.set_refusal(done.error().message);
  }
  if (command.restored() != 0) disown_chains(chains_, command.restored(), transaction);
  if (command.has_tick()) result.set_more_to_expire(tick(command.tick(), transaction));
  meta_.set_commands(meta_.commands() + 1);
  changes.put(RowKey(Table::kMeta), meta_.SerializeAsString());
  result.set_commands(meta_.commands());
  return result.SerializeAsString();
}

bool Machine::tick(const pb::LedgerCommand::Tick& tick, Transaction& transaction) {
  if (tick.seals_cursors() && (!meta_.has_plain_until() || meta_.clock() < meta_.plain_until())) {
    if (!meta_.has_plain_until())
      meta_.set_plain_until(meta_.clock() == 0 ? 0 : meta_.clock() + kTimeToUpgrade);
    meta_.set_plain_through(meta_.incidents());
  }
  note_sightings(tick, chains_, transaction);
  meta_.set_clock(meta_.clock() + std::clamp<Nanos>(tick.elapsed(), 0, kLongestTick));
  for (const auto& [id, clock] : tick.clocks()) {
    const auto chain = chains_.find(id);
    if (chain == chains_.end()) continue;
    *chain->second.head().mutable_clock() = clock;
    if (leadership_.ticked_at) leadership_.own_skews.insert(id);
    chain->second.save(transaction.changes);
  }
  for (const ChainId id : tick.unseen()) {
    const auto chain = chains_.find(id);
    if (chain == chains_.end()) continue;
    chain->second.head().mutable_clock()->set_unseen_since(meta_.looked_at());
    chain->second.save(transaction.changes);
  }
  if (tick.wall() != 0) meta_.set_looked_at(tick.wall());
  return tick.retention() > 0 && expire(chains_, tick.retention(), transaction);
}

Status Machine::claim(const pb::LedgerCommand& command, const Write& write, Transaction& transaction) {
  const ChainId id = write.claim().chain();
  const uint64_t owner = command.owner();
  const uint64_t assignment = write.claim().assignment();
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
    if (follows_restore(head, assignment)) record_loss(chain, assignment, transaction);
    take_next_epoch(head, owner, write.serial(), assignment);
    chain.save(transaction.changes);
  }
  return {};
}

Status Machine::append(const Write& write, Transaction& transaction) {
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

  const std::string checkpoint = batch.checkpoint().empty() ? "" : transaction.checkpoint(chain.id());
  if (batch.relative()) return take_append(chain, write.serial(), batch, checkpoint, transaction);
  return take_append(chain, write.serial(), made_relative(batch, chain.head(), checkpoint), checkpoint,
                     transaction);
}

}  // namespace cw::ledger
