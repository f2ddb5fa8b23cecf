#include "control/earlier.h"

#include "base/permissions.h"
#include "base/same_path.h"

namespace cw::control {
namespace {

// A verifier knows packets by the former key for 36 s (verify/recover/renamer.h), and needs to for 30. If
// another key comes in that time, the former one must stay. This lies halfway.
constexpr Nanos kFormerKeyStays = 33 * kSecond;

constexpr int kMostAtOnce = 500;

// Taps keep an ended log for 10 minutes (tap/logs.h).
constexpr Nanos kLogsGone = 660 * kSecond;

// Large settings get fewer places, since each change sends them all to the verifier.
bool is_full(const pb::ChainRecord& record, int times = 1) {
  constexpr int kLeast = 32;
  constexpr size_t kMostBytes = 256 << 10;
  const int count = record.earlier_size();
  return count >= times * kMostEarlier ||
         (count >= times * kLeast && count * record.chain().ByteSizeLong() >= times * kMostBytes);
}

bool can_spare_oldest(const pb::ChainRecord& record, Nanos time) {
  return record.earlier(1).changed_at() + kLogsGone <= time;
}

}  // namespace

Status admit_change(const pb::ChainRecord& old, Nanos time) {
  if (!is_full(old) || can_spare_oldest(old, time)) return {};
  return fail(Code::kLimit,
              "chain '{}' has {} changes that its verifier has yet to pass; wait for that, which takes 40 s "
              "after a new key",
              old.chain().name(), old.earlier_size());
}

void keep_earlier(const pb::ChainRecord& old, pb::ChainRecord& record, Nanos time) {
  const pb::Chain& before = old.chain();
  pb::Chain& chain = *record.mutable_chain();
  if (before.version() == chain.version() && before.instances_version() == chain.instances_version()) return;
  chain.set_changed_at(time);
  // Both change at once only if verdicts were lost. No log from before that may be judged again.
  if (old.assignment() != record.assignment()) return forget_earlier(record);
  if (is_full(record, 2) || (is_full(record) && can_spare_oldest(record, time)))
    record.mutable_earlier()->DeleteSubrange(0, 1);
  *record.add_earlier() = before;
  chain.set_former_key(before.former_key());
  chain.set_former_edition(before.former_edition());
  bool former_rewrites = rewrites_fields(before) != before.former_naming_differs();
  if (before.key() != chain.key()) {
    if (before.former_key().empty() || time >= old.key_changed_at() + kFormerKeyStays) {
      chain.set_former_key(before.key());
      chain.set_former_edition(before.edition());
      former_rewrites = rewrites_fields(before);
    }
    record.set_key_changed_at(time);
  }
  // A new path has a new core, which knows packets by the key of now. So that is the next key's former one.
  if (chain.edition() >= kEditionOfDatedChanges && !goes_on_under(before, chain))
    record.clear_key_changed_at();
  chain.set_former_naming_differs(!chain.former_key().empty() && former_rewrites != rewrites_fields(chain));
}

void forget_earlier(pb::ChainRecord& record) {
  record.clear_earlier();
  record.clear_key_changed_at();
  record.mutable_chain()->clear_former_key();
  record.mutable_chain()->clear_former_edition();
  record.mutable_chain()->clear_former_naming_differs();
}

NodeNames former_taps(const pb::ChainRecord& record) {
  NodeNames taps;
  if (record.earlier().empty()) return taps;
  for (const pb::Chain& chain : record.earlier()) taps.merge(tap_names(chain));
  for (const std::string& tap : tap_names(record.chain())) taps.erase(tap);
  return taps;
}

// A report counts only if its verifier had the chain's present record.
void plan_caught_up(const ClusterState& state, const Roster& roster,
                    pb::ControlCommand::Decisions& decisions) {
  for (const std::string& verifier : roster.naming_chains()) {
    const Roster::Entry* entry = roster.find(verifier);
    if (entry == nullptr || entry->revision > state.revision()) continue;
    for (const ChainId id : entry->caught_up) {
      const pb::ChainRecord* record = state.chain(id);
      if (record == nullptr || record->earlier().empty() || record->verifier() != verifier ||
          record->revision() > entry->revision)
        continue;
      if (decisions.caught_up_size() == kMostAtOnce) return;
      pb::ControlCommand::Confirmed& caught_up = *decisions.add_caught_up();
      caught_up.set_chain(id);
      caught_up.set_changed_at(record->changed_at());
    }
  }
}

void note_caught_up(ClusterState& state, const pb::ControlCommand::Confirmed& caught_up) {
  const pb::ChainRecord* old = state.chain(caught_up.chain());
  if (old == nullptr || old->earlier().empty() || old->changed_at() != caught_up.changed_at()) return;
  pb::ChainRecord record = *old;
  forget_earlier(record);
  state.put(std::move(record));
}

}  // namespace cw::control
