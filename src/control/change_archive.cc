#include "control/change_archive.h"

#include <fmt/ranges.h>

#include "base/text.h"
#include "control/directory.h"
#include "control/limits.h"
#include "control/machine.h"
#include "control/protocol.h"

namespace cw::control {
namespace {

constexpr size_t kChangesScanned = 20'000;  // For one read, shared between its chains.
constexpr size_t kLeastChangesScanned = 16;

pb::SettingsChange place_of(const pb::SettingsChange& change) {
  pb::SettingsChange place;
  place.set_revision(change.revision());
  place.set_time(change.time());
  return place;
}

// As long as the tenant's incidents are kept.
Nanos time_to_keep(const ClusterState& state, const std::string& name) {
  const pb::ClusterSettings& settings = state.settings();
  const pb::TenantRecord* tenant = state.tenant(name);
  const bool has_own = tenant != nullptr && tenant->has_retention();
  const Nanos retention = has_own ? tenant->retention() : settings.retention();
  const Nanos history = settings.has_history() ? settings.history() : Directory::kDefaultHistory;
  const bool is_held =
      settings.history_held() || (has_own ? tenant->retention_held() : settings.retention_held());
  return retention == 0 || history == 0 || is_held ? kForever : std::max(retention, history);
}

// Erases what was in the archive a whole time ago, so a change stays for up to twice that. No wall clock's
// step can hurry the certificate clock.
void expire_changes(ClusterState& state, pb::ChainRecord& record) {
  const Nanos clock = state.trust().time();
  if (record.has_next_dropped()) {
    if (clock - record.next_dropped_since() < time_to_keep(state, record.chain().tenant())) return;
    state.erase_changes(record.chain().id(), record.next_dropped().revision());
    *record.mutable_last_dropped() = record.next_dropped();
  }
  if (clock == 0) return;
  *record.mutable_next_dropped() = record.last_archived();
  record.set_next_dropped_since(clock);
}

void make_room(Edit edit, pb::ChainRecord& record) {
  auto& history = *record.mutable_history();
  if (history.size() < kMaxHistory) return;
  if (edit.is_under(kEditionOfArchivedChanges)) {
    edit.state.archive_change(record.chain().id(), history[0]);
    const Nanos latest = std::max(record.last_archived().time(), history[0].time());
    *record.mutable_last_archived() = place_of(history[0]);
    record.mutable_last_archived()->set_time(latest);
    expire_changes(edit.state, record);
  } else {
    *record.mutable_last_dropped() = place_of(history[0]);
  }
  history.erase(history.begin());
}

void add_to_tenants_trail(ClusterState& state, const pb::Chain& chain, const pb::SettingsChange& change) {
  pb::AuditEntry entry;
  entry.set_time(format_time(change.time()));
  entry.set_by(change.by());
  entry.set_action("permissions");
  entry.set_details(fmt::format("chain '{}': {}", chain.name(), change.what()));
  state.add_to_trail(chain.tenant(), std::move(entry));
}

}  // namespace

void note_change(Edit edit, pb::ChainRecord& record, std::string what) {
  make_room(edit, record);
  const pb::Chain& chain = record.chain();
  pb::SettingsChange& change = *record.add_history();
  change.set_revision(edit.state.revision() + 1);
  change.set_version(chain.version());
  change.set_time(edit.command.time());
  change.set_what(std::move(what));
  change.set_by(edit.command.author().by());
  if (!edit.is_under(kEditionOfArchivedChanges)) return;
  const pb::ChainRecord* old = edit.state.chain(chain.id());
  *change.mutable_before() = permitted_by(old != nullptr ? old->chain() : chain);
  change.set_of_permissions(!std::ranges::equal(change.before().list(), permitted_by(chain).list()));
  if (change.of_permissions() && !chain.staged()) add_to_tenants_trail(edit.state, chain, change);
}

pb::Permitted permitted_by(const pb::Chain& chain) {
  pb::Permitted permitted;
  const auto add = [&](std::string_view holder, std::vector<std::string> words, const auto& selectors) {
    std::erase(words, "");
    for (const std::string& selector : selectors) words.push_back(fmt::format("select '{}'", selector));
    if (!words.empty()) permitted.add_list(fmt::format("{}: {}", holder, fmt::join(words, ", ")));
  };
  for (const pb::Function& function : chain.functions()) {
    std::vector<std::string> words{function.may_drop() ? "may_drop" : "",
                                   function.may_send() ? "may_send" : ""};
    words.insert(words.end(), function.allow().begin(), function.allow().end());
    words.insert(words.end(), {function.routed() ? "routed" : "", function.switched() ? "switched" : "",
                               function.mirror() ? "mirror" : ""});
    add(function.name(), std::move(words), function.select());
  }
  add("the links",
      {chain.new_dscp() ? "new_dscp" : "", chain.new_fragment_ids() ? "new_fragment_ids" : "",
       chain.new_padding() ? "new_padding" : "", chain.exit_routed() ? "exit_routed" : "",
       chain.exit_switched() ? "exit_switched" : ""},
      chain.select());
  return permitted;
}

Result<pb::ChangeList> read_changes(const raft::View& saved, const pb::ChangeQuery& query) {
  const auto precedes = [&](uint64_t one, uint64_t other) {
    return query.newest() ? one > other : one < other;
  };
  const size_t most_rows =
      std::max(kChangesScanned / std::max<size_t>(query.through().size(), 1), kLeastChangesScanned);
  pb::ChangeList list;
  const auto stop_after = [&](uint64_t revision) {
    if (!list.has_reached() || precedes(revision, list.reached())) list.set_reached(revision);
  };
  std::map<uint64_t, pb::ChangeList::Change, decltype(precedes)> found(precedes);
  bool is_whole = true;
  for (const auto& [chain, through] : query.through()) {
    if (through <= query.after()) continue;
    size_t rows = 0;
    const auto take = [&](std::string_view, std::string_view row) {
      pb::ChangeList::Change each;
      each.set_chain(chain);
      is_whole &= each.mutable_change()->ParseFromString(std::string(row));
      const uint64_t revision = each.change().revision();
      const Nanos time = each.change().time();
      if (time >= query.since() && time <= query.until()) found.emplace(revision, std::move(each));
      if (found.size() > std::max(query.limit(), 1U)) {
        found.erase(std::prev(found.end()));
        stop_after(found.rbegin()->first);
      }
      if (++rows == most_rows) stop_after(revision);
      return !list.has_reached() || precedes(revision, list.reached());
    };
    const std::string begin = archive_key(chain, query.after() + 1);
    const std::string end = archive_key(chain, through + 1);
    const Status read = query.newest() ? saved.scan_back(begin, end, take) : saved.scan(begin, end, take);
    if (!read) return read.error();
  }
  if (!is_whole) return saved.condemn("the archive of changes is damaged");
  for (auto& [revision, each] : found) {
    if (!list.has_reached() || !precedes(list.reached(), revision)) *list.add_changes() = std::move(each);
  }
  return list;
}

void serve_changes(raft::Host& host) {
  raft::serve<pb::ChangeQuery, pb::ChangeList>(
      host, kChanges, [&host](raft::GroupId, const pb::ChangeQuery& query, const auto& answer) {
        host.read(kControlGroup, [&host, query, answer](const Status& current) {
          if (!current) return answer(current.error());
          if (state_on(host) == nullptr) return answer(no_state());
          answer(read_changes(machine_on(host)->saved(), query));
        });
      });
}

}  // namespace cw::control
