#include "control/recovery.h"

#include "base/key.h"
#include "base/restore_stamp.h"

namespace cw::control {
namespace {

constexpr ChainId kMostIds = 2'000'000;  // Twice what a cluster may give out.

void restore_chain(Edit edit, pb::ChainRecord record, uint64_t stamp) {
  record.set_assignment(stamp);
  if (record.chain().removed()) return edit.state.put(std::move(record));
  record.set_last_version(std::max<uint32_t>(record.last_version(), time_of_stamp(stamp) / kSecond));
  give_new_key(edit, std::move(record), "the cluster was restored from a backup");
}

// Settings and tenants come first, so that a gateway gets them in the first page of its news.
void restore(Edit edit, const pb::ControlCommand::Recovery& seen) {
  ClusterState& state = edit.state;
  const uint64_t highest =
      std::max({state.revision(), state.settings().pulse(), seen.revision(), seen.pulse()});
  const uint64_t stamp = std::max(stamp_at(edit.command.time()), highest + 4 * kLeastLeap);
  state.leap_to(stamp);
  pb::ClusterSettings settings = state.settings();
  settings.set_restored_at(time_of_stamp(stamp));
  settings.set_pulse(stamp);
  state.put(std::move(settings));
  for (const auto& [name, tenant] : state.tenants()) state.put(tenant);
  for (const auto& [id, group] : state.groups()) state.put(group);
  for (const pb::ChainRecord& record : state.chains()) {
    if (!record.retired()) restore_chain(edit, record, stamp);
  }
}

void reserve_ids(ClusterState& state, ChainId through) {
  while (state.chains().size() < through) {
    pb::ChainRecord record;
    record.mutable_chain()->set_id(state.chains().size() + 1);
    record.mutable_chain()->set_removed(true);
    record.set_retired(true);
    record.set_lost(true);
    state.put(std::move(record));
  }
}

}  // namespace

Status recover(Edit edit, const pb::ControlCommand::Recovery& seen) {
  ClusterState& state = edit.state;
  if (!state.seeded()) return fail(Code::kUnavailable, "the cluster has not been set up");
  if (seen.last_chain() > kMostIds) return fail(Code::kInvalid, "no chain has the id {}", seen.last_chain());
  if (seen.restored() || seen.pulse() > state.settings().pulse() || seen.revision() > state.revision())
    restore(edit, seen);
  reserve_ids(state, seen.last_chain());
  if (state.settings().export_key().empty()) {
    pb::ClusterSettings settings = state.settings();
    settings.set_export_key(Key::from_bytes(edit.command.entropy())->derive("exports").to_bytes());
    state.put(std::move(settings));
  }
  state.set_pulse(state.settings().pulse() + 1);
  edit.result.set_pulse(state.settings().pulse());
  return {};
}

}  // namespace cw::control
