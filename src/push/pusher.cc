#include "push/pusher.h"

#include "control/protocol.h"
#include "control/token.h"

namespace cw::push {
namespace {

using control::kControlGroup;

constexpr Nanos kAskEvery = 500 * kMillisecond;
constexpr Nanos kSaveEvery = 2 * kSecond;

}  // namespace

Pusher::Pusher(Runtime& runtime, const control::Agent& agent, ReadNews read, Deliver deliver)
    : world_{runtime, std::move(read), std::move(deliver)},
      agent_(agent),
      groups_(runtime),
      client_(runtime, groups_) {
  ask_who_is_up();
  save_progress();
}

void Pusher::ask_who_is_up() {
  const auto go_on = [this] {
    take_share();
    world_.runtime.after(kAskEvery, [this] { ask_who_is_up(); });
  };
  if (!any_destination_) return go_on();
  groups_.set_members(kControlGroup, agent_.directory().group_addresses(kControlGroup));
  raft::call<pb::GatewayNames>(groups_, kControlGroup, control::kGatewaysUp, pb::GatewayNames(),
                               [this, go_on](Result<pb::GatewayNames> up) {
                                 if (up) up_ = std::move(*up);
                                 go_on();
                               });
}

// Rendezvous hashing, so that a gateway's coming or going moves only its own destinations.
bool Pusher::is_own(uint64_t destination) const {
  const auto first = std::ranges::min_element(up_.names(), {}, [&](const std::string& gateway) {
    return control::hash_token(fmt::format("{} {}", destination, gateway));
  });
  return first != up_.names().end() && *first == agent_.self().name();
}

void Pusher::take_share() {
  const std::pair basis(agent_.directory().revision(), up_.SerializeAsString());
  if (std::exchange(shared_by_, basis) == basis) return;
  auto former = std::exchange(subscriptions_, {});
  any_destination_ = false;
  for (const auto& [name, tenant] : agent_.directory().tenants()) {
    for (const pb::Destination& destination : tenant.push().destinations()) {
      any_destination_ = true;
      if (!is_own(destination.id())) continue;
      std::shared_ptr<Subscription> subscription = std::move(former[destination.id()]);
      if (subscription == nullptr) {
        subscription = std::make_shared<Subscription>(world_, name, destination);
        subscription->start();
      }
      subscription->allow(tenant.push());
      subscriptions_[destination.id()] = std::move(subscription);
    }
  }
}

void Pusher::save_progress() {
  const auto go_on = [this] { world_.runtime.after(kSaveEvery, [this] { save_progress(); }); };
  pb::ControlCommand command;
  for (const auto& [id, subscription] : subscriptions_) subscription->report(*command.mutable_pushed());
  if (command.pushed().entries().empty()) return go_on();
  client_.submit(command, [this, go_on, report = command.pushed()](const Result<pb::ControlResult>& saved) {
    for (const pb::PushReport::Entry& entry : report.entries()) {
      if (!saved && subscriptions_.contains(entry.destination()))
        subscriptions_.at(entry.destination())->report_lost();
    }
    go_on();
  });
}

}  // namespace cw::push
