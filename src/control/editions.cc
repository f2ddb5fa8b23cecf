#include "control/editions.h"

#include <fmt/ranges.h>

#include "base/rehearsal.h"
#include "control/earlier.h"
#include "control/protocol.h"

namespace cw::control {
namespace {

using google::protobuf::FieldDescriptor;

constexpr size_t kMostLaggardsNamed = 10;

// Twice a second. For 36 s their taps digest each packet twice.
constexpr int kMostOutdatedAtOnce = 500;

// Every field or enum's value that came after kFirstRollingEdition, and the edition that brought it. A name
// that ends in a dot stands for all of a new message.
constexpr auto kLaterFields = std::to_array<std::pair<std::string_view, Edition>>({
    {"cw.pb.Acknowledge.changes_none", 6},
    {"cw.pb.Chain.removal_made", 6},
    {"cw.pb.Chain.removed_at", 6},
    {"cw.pb.ChainHead.outages", 6},
    {"cw.pb.ChainHead.unknown_times", 6},
    {"cw.pb.ChainRecord.may_reuse_name", 6},
    {"cw.pb.ControlCommand.rehearsal", rehearsal::kNext},
    {"cw.pb.Coverage.elapsed_ms", 6},
    {"cw.pb.Coverage.missed", 6},
    {"cw.pb.Coverage.only_counted", 6},
    {"cw.pb.Coverage.outage_ms", 6},
    {"cw.pb.Coverage.spanned_ms", 6},
    {"cw.pb.Coverage.timed_packets", 6},
    {"cw.pb.Coverage.unknown_ms", 6},
    {"cw.pb.HourList.between", 6},
    {"cw.pb.Incident.Acknowledgement.length", 6},
    {"cw.pb.Incident.suspect", 6},
    {"cw.pb.Incident.unknown_for", 6},
    {"cw.pb.InviteRequest.capacity_pps", 6},
    {"cw.pb.LedgerCommand.Append.counts", 6},
    {"cw.pb.LedgerCommand.Count.", 6},
    {"cw.pb.Outage.", 6},
    {"cw.pb.Outages.", 6},
    {"cw.pb.StatusRequest.server", 6},
    {"cw.pb.SyncUpdate.more_expulsions", 6},
    {"cw.pb.TenantRecord.freed_a_trial", 6},
    {"cw.pb.TrustNews.can_lead", 6},
    {"cw.pb.UnknownTime.", 6},
});

// A removed chain ends under the settings that it has.
bool is_outdated(const ClusterState& state, const pb::ChainRecord& record) {
  return !record.retired() && !record.chain().removed() && edition_of(record.chain()) < edition_of(state);
}

Error not_of_edition(std::string_view field, Edition edition) {
  return fail(Code::kInvalid, "{} is not part of edition {}; is an upgrade yet to be finished?", field,
              edition);
}

}  // namespace

Edition edition_of(const ClusterState& state, const pb::NodeRecord& node) {
  return std::max(node.edition(), edition_of(state));
}

void note_edition(ClusterState& state, const std::string& name, Edition edition) {
  if (state.node(name) == nullptr) return;
  pb::NodeRecord node = *state.node(name);
  edition > edition_of(state) ? node.set_edition(edition) : node.clear_edition();
  state.put(std::move(node));
}

Status finish_upgrade(Edit edit) {
  ClusterState& state = edit.state;
  std::map<Edition, std::vector<std::string_view>> speakers;
  for (const auto& [name, node] : state.nodes()) {
    if (state.trust().admits(node.spec())) speakers[edition_of(state, node)].push_back(name);
  }
  if (speakers.size() > 1) {
    std::vector<std::string_view>& behind = speakers.begin()->second;
    const size_t count = behind.size();
    behind.resize(std::min(count, kMostLaggardsNamed));
    return fail(Code::kConflict, "{} node(s) cannot speak edition {}: {}{}; upgrade each, or remove it",
                count, std::next(speakers.begin())->first, fmt::join(behind, ", "),
                count > behind.size() ? ", ..." : "");
  }
  if (!speakers.empty() && speakers.begin()->first > edition_of(state)) {
    pb::ClusterSettings settings = state.settings();
    settings.set_edition(speakers.begin()->first);
    settings.set_edition_raised_at(state.revision() + 1);
    state.put(std::move(settings));
    edit.result.set_changed(count_outdated(state));
  }
  edit.result.set_edition(edition_of(state));
  // A repeat waits as the first did.
  if (state.settings().edition_raised_at() != 0) edit.result.mutable_audience()->set_everyone(true);
  return {};
}

size_t count_outdated(const ClusterState& state) {
  return std::ranges::count_if(state.chains(), std::bind_front(is_outdated, std::cref(state)));
}

void plan_outdated(const ClusterState& state, Nanos wall, pb::ControlCommand::Decisions& decisions) {
  for (const pb::ChainRecord& record : state.chains()) {
    if (!is_outdated(state, record) || !admit_change(record, wall)) continue;
    decisions.add_outdated(record.chain().id());
    if (decisions.outdated_size() == kMostOutdatedAtOnce) return;
  }
}

void bring_up_to_date(Edit edit, ChainId id) {
  const pb::ChainRecord* old = edit.state.chain(id);
  if (old == nullptr || !is_outdated(edit.state, *old)) return;
  pb::ChainRecord record = *old;
  record.mutable_chain()->set_edition(edition_of(edit.state));
  give_new_key(edit, std::move(record), "key rotated, for the cluster's upgrade");
}

bool is_in_edition(std::string_view full_name, Edition edition) {
  return std::ranges::none_of(kLaterFields, [&](const auto& later) {
    const auto& [name, since] = later;
    return since > edition && (name.ends_with('.') ? full_name.starts_with(name) : full_name == name);
  });
}

// What earlier releases stored may still have fields that are now reserved.
Status check_fields(const google::protobuf::Message& message, Edition edition) {
  const auto& reflection = *message.GetReflection();
  const google::protobuf::UnknownFieldSet& unknown = reflection.GetUnknownFields(message);
  for (int i = 0; i < unknown.field_count(); ++i) {
    const int number = unknown.field(i).number();
    if (!message.GetDescriptor()->IsReservedNumber(number))
      return not_of_edition(fmt::format("field {} of {}", number, message.GetTypeName()), edition);
  }
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (!is_in_edition(field->full_name(), edition)) return not_of_edition(field->full_name(), edition);
    if (field->type() != FieldDescriptor::TYPE_MESSAGE) continue;
    for (int i = 0; i < (field->is_repeated() ? reflection.FieldSize(message, field) : 1); ++i) {
      const Status known =
          check_fields(field->is_repeated() ? reflection.GetRepeatedMessage(message, field, i)
                                            : reflection.GetMessage(message, field),
                       edition);
      if (!known) return known;
    }
  }
  return {};
}

// Only taps and verifiers act on a chain's settings. The others hold every chain, retired ones too.
Status check_update(const pb::SyncUpdate& update, const Editions& editions, pb::NodeSpec::Role role) {
  if (Status spoken = editions.check(stated_edition(update.edition()), "the cluster"); !spoken) return spoken;
  if (syncs_with_leader(role)) return {};
  for (const pb::ChainRecord& record : update.chains()) {
    const pb::Chain& chain = record.chain();
    Status usable = editions.check(edition_of(chain), "it");
    if (usable) usable = check_fields(chain, editions.own);
    if (!usable) return fail(usable.error().code, "chain {}: {}", chain.id(), usable.error().message);
  }
  return {};
}

}  // namespace cw::control
