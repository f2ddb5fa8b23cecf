#include "control/pushing.h"

#include "control/machine.h"
#include "control/protocol.h"

namespace cw::control {
namespace {

Status add_destination(const pb::Destination& destination, pb::TenantPush& push) {
  if (std::ranges::count(push.destinations(), destination.name(), &pb::Destination::name) > 0)
    return fail(Code::kConflict, "there is a destination '{}' already", destination.name());
  if (push.destinations_size() >= kMaxDestinations)
    return fail(Code::kConflict, "a tenant may have {} destinations; remove one first", kMaxDestinations);
  *push.add_destinations() = destination;
  return {};
}

Status remove_destination(const std::string& name, pb::TenantPush& push) {
  const auto found = std::ranges::find(push.destinations(), name, &pb::Destination::name);
  if (found == push.destinations().end()) return fail(Code::kNotFound, "there is no destination '{}'", name);
  push.mutable_destinations()->erase(found);
  return {};
}

bool follows(const pb::PushReport::Entry& entry, const pb::PushProgress& saved) {
  if (entry.progress().author() != saved.author()) return entry.began_from() == saved.author();
  return entry.progress().serial() >= saved.serial();
}

// Saves the push settings of a tenant, or with no name the provider's, if `change` succeeds.
Status edit_push(ClusterState& state, const std::string& tenant,
                 const std::function<Status(pb::TenantPush&)>& change) {
  const auto edit_in = [&](auto record) {
    Status changed = change(*record.mutable_push());
    if (changed) state.put(std::move(record));
    return changed;
  };
  if (tenant.empty()) return edit_in(state.settings());
  auto record = find_tenant(state, tenant);
  return record ? edit_in(std::move(*record)) : record.error();
}

}  // namespace

Status change_push(Edit edit, const pb::PushChange& change) {
  if (change.tenant().empty() && (change.has_allow() || !edit.is_under(kEditionOfProvidersPush)))
    return fail(Code::kNotFound, "there is no tenant ''");
  Status changed = edit_push(edit.state, change.tenant(), [&](pb::TenantPush& push) {
    if (change.has_allow()) *push.mutable_allowed() = change.allow().allowed();
    if (change.has_add()) return add_destination(change.add(), push);
    return change.has_remove() ? remove_destination(change.remove(), push) : Status();
  });
  if (changed && !change.has_add()) edit.result.mutable_audience()->set_gateways(true);
  return changed;
}

Status note_pushed(ClusterState& state, const pb::PushReport& report) {
  for (const pb::PushReport::Entry& entry : report.entries()) {
    std::ignore = edit_push(state, entry.tenant(), [&](pb::TenantPush& push) -> Status {
      auto& destinations = *push.mutable_destinations();
      const auto found = std::ranges::find(destinations, entry.destination(), &pb::Destination::id);
      if (found == destinations.end() || !follows(entry, found->progress()))
        return fail(Code::kConflict, "the report is out of date");
      *found->mutable_progress() = entry.progress();
      return {};
    });
  }
  return {};
}

void serve_push_offers(Runtime& runtime, raft::Host& host) {
  const auto latest = std::make_shared<std::map<std::string, std::pair<Nanos, pb::PushOffer>>>();
  raft::serve<pb::PushOffer, pb::PushOffers>(
      host, kOfferToPush, [&runtime, latest](raft::GroupId, const pb::PushOffer& offer, const auto& answer) {
        (*latest)[offer.gateway()] = {runtime.now(), offer};
        std::erase_if(*latest,
                      [&](const auto& each) { return each.second.first < runtime.now() - kPushLease; });
        pb::PushOffers holding;
        for (const auto& [gateway, made] : *latest) *holding.add_offers() = made.second;
        answer(std::move(holding));
      });
}

}  // namespace cw::control
