#include "ledger/dating.h"

#include <set>

#include "ledger/clock_watch.h"
#include "ledger/incident_writer.h"
#include "ledger/period.h"

namespace cw::ledger {
namespace {

constexpr int kMostSetBacks = 16;

using Moment = pb::Dating::Moment;
using SetBack = pb::Dating::SetBack;

// A record of no packets may be of any time past.
bool dates_the_list(const Verdict& verdict) { return verdict.packets > 0 && !verdict.open_ended; }

bool is_seen(const pb::ChainHead& head) { return head.has_clock() && head.clock().unseen_since() == 0; }

bool is_open(const pb::Dating& dating) {
  return !dating.set_backs().empty() && dating.set_backs().rbegin()->open();
}

Moment moment(Nanos date, Nanos clock) {
  Moment moment;
  moment.set_date(bounded(date));
  moment.set_clock(clock);
  return moment;
}

// When a tick last saw the tagger's clock, with the leader's date. If none has, the list's beginning.
Moment last_sighting(const pb::ChainHead& head, const pb::LedgerMeta& meta) {
  if (is_seen(head)) return moment(meta.looked_at(), meta.clock());
  const Moment& anchor = head.dating().anchor();
  return head.has_clock() ? moment(head.clock().unseen_since(), anchor.clock()) : anchor;
}

// What it showed then.
std::optional<Nanos> last_seen(const pb::ChainHead& head, const pb::LedgerMeta& meta) {
  const Nanos wall = is_seen(head) ? meta.looked_at() : head.clock().unseen_since();
  return wall == 0 ? std::nullopt : std::optional(bounded(wall) + bounded(head.clock().skew()));
}

// All that come before the clock is next seen count as one. The two oldest are joined so that they exempt no
// less.
void add_set_back(uint64_t sequence, const pb::LedgerMeta& meta, pb::ChainHead& head) {
  auto& all = *head.mutable_dating()->mutable_set_backs();
  if (!is_open(head.dating())) {
    SetBack& added = *all.Add();
    added.set_first_sequence(sequence);
    added.set_incidents(meta.incidents());
    *added.mutable_after() = last_sighting(head, meta);
    added.set_open(true);
  }
  all.rbegin()->set_last_sequence(sequence);
  all.rbegin()->set_saved(meta.clock());
  if (all.size() <= kMostSetBacks) return;
  all[0].set_last_sequence(all[1].last_sequence());
  all[0].set_saved(all[1].saved());
  all.erase(all.begin() + 1);
}

// Returns whether the head has changed.
bool note_seen(Nanos seen, const pb::LedgerMeta& meta, ChainList& chain) {
  pb::ChainHead& head = chain.head();
  if (is_gap(seen, head.dating().reached(), kLeastStep)) {
    add_set_back(chain.next_sequence(), meta, head);
    head.mutable_dating()->set_reached(seen);
  }
  if (!is_open(head.dating())) return false;
  head.mutable_dating()->mutable_set_backs()->rbegin()->set_open(false);
  return true;
}

// At least as much time has passed since the saving as the ledger's clock has counted.
Nanos saved_by(const SetBack& set_back, const pb::LedgerMeta& meta) {
  return bounded(meta.looked_at()) - (meta.clock() - set_back.saved()) + kLongestTick;
}

}  // namespace

bool note_date(const Verdict& verdict, uint64_t sequence, const pb::LedgerMeta& meta, pb::ChainHead& head) {
  if (!dates_the_list(verdict)) return false;
  pb::Dating& dating = *head.mutable_dating();
  const Nanos date = verdict.last_time;
  const bool is_first = !dating.has_anchor();
  if (is_first) *dating.mutable_anchor() = moment(date, meta.clock());

  const bool open = is_open(dating);
  const bool saved_later = open && dating.set_backs().rbegin()->saved() != meta.clock();
  if (saved_later) dating.mutable_set_backs()->rbegin()->set_saved(meta.clock());

  const Nanos passed =
      open ? dating.reached() : std::max(dating.reached(), last_seen(head, meta).value_or(0));
  const bool goes_back = is_gap(date, passed, kMostLateness);
  if (goes_back) add_set_back(sequence, meta, head);
  dating.set_reached(goes_back ? date : std::max(dating.reached(), date));
  return is_first || saved_later || goes_back;
}

void note_date_again(const Verdict& verdict, pb::ChainHead& head) {
  if (dates_the_list(verdict))
    head.mutable_dating()->set_reached(std::max(head.dating().reached(), verdict.last_time));
}

void note_sightings(const pb::LedgerCommand::Tick& tick, Chains& chains, Transaction& transaction) {
  const pb::LedgerMeta& meta = transaction.meta;
  const std::set<ChainId> unseen(tick.unseen().begin(), tick.unseen().end());
  for (auto& [id, chain] : chains) {
    pb::ChainHead& head = chain.head();
    const auto news = tick.clocks().find(id);
    const bool has_news = news != tick.clocks().end();
    const pb::TaggersClock& clock = has_news ? news->second : head.clock();
    if (unseen.contains(id) || clock.unseen_since() != 0) {
      // The tick itself saves the head of a chain that it is the first to miss.
      const std::optional<Nanos> seen = is_seen(head) ? last_seen(head, meta) : std::nullopt;
      if (seen) *head.mutable_dating()->mutable_anchor() = moment(*seen, meta.clock());
    } else if (tick.wall() != 0 && (has_news || head.has_clock())) {
      const Nanos seen = bounded(tick.wall()) + bounded(clock.skew());
      const bool noted = note_seen(seen, meta, chain);
      IncidentWriter incidents(id, head, transaction.meta, transaction.changes, kPageVersion);
      if (incidents.settle_blackouts(seen - kLeastSkew - kBehindAfter) || noted)
        chain.save(transaction.changes);
    }
  }
}

// The ledger's clock was as old as its last tick when the anchor was set. Any chain may go unseen for a
// moment after an outage of the ledger, and all the time that was lost would widen its periods.
std::optional<Nanos> reckoned_clock(const pb::ChainHead& head, const pb::LedgerMeta& meta, Nanos ledger_now,
                                    bool retired) {
  if (is_seen(head)) return retired ? last_seen(head, meta) : std::nullopt;
  const Nanos passed = ledger_now - head.dating().anchor().clock();
  if (!head.dating().has_anchor() || (!retired && passed < kBehindAfter)) return std::nullopt;
  return head.dating().anchor().date() + passed - kLongestTick / 2;
}

bool is_set_back_over(const pb::Dating& dating, const pb::LedgerMeta& meta, Nanos time) {
  return std::ranges::any_of(dating.set_backs(), [&](const SetBack& set_back) {
    return set_back.after().date() <= time && time <= saved_by(set_back, meta);
  });
}

bool lies_within(const SetBack& set_back, const pb::LedgerMeta& meta, Nanos since, Nanos until) {
  return since < set_back.after().date() && saved_by(set_back, meta) < until;
}

void exempt_from_since(const pb::Dating& dating, Nanos ledger_time, pb::Exempt& exempt) {
  for (const SetBack& set_back : dating.set_backs()) {
    if (set_back.saved() + kLongestTick < ledger_time) continue;
    exempt.set_from_sequence(set_back.first_sequence());
    return exempt.set_after_incident(set_back.incidents());
  }
}

// A leader's clock may be wrong, and the ledger's loses time in an outage. So either one's word will do.
void exempt_from_until(const ChainList& chain, const pb::LedgerMeta& meta, Nanos present, Nanos until,
                       Nanos ledger_time, pb::Exempt& exempt) {
  const pb::ChainHead& head = chain.head();
  const auto may_precede = [&](const Moment& after) {
    return after.date() - kLongestTick <= until || after.clock() - kLongestTick <= ledger_time;
  };
  for (const SetBack& set_back : head.dating().set_backs()) {
    if (may_precede(set_back.after())) exempt.set_before_sequence(set_back.last_sequence());
  }
  if (is_gap(present, head.dating().reached(), kLeastStep) && may_precede(last_sighting(head, meta)))
    exempt.set_before_sequence(chain.next_sequence());
}

}  // namespace cw::ledger
