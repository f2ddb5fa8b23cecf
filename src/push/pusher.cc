#include "push/pusher.h"

#include "control/protocol.h"
#include "control/pushing.h"
#include "control/token.h"

namespace cw::push {
namespace {

using control::kControlGroup;
using control::kPushLease;

constexpr Nanos kOfferEvery = 300 * kMillisecond;
constexpr Nanos kSaveEvery = 500 * kMillisecond;
constexpr Nanos kHandover = kOfferEvery + kSaveEvery;
constexpr Nanos kProbeEvery = kSecond;
constexpr Nanos kGiveWayEvery = 30 * kSecond;  // At most, since each move writes to group 0.

uint64_t place_in(const pb::PushOffer& offer, uint64_t destination) {
  const auto found =
      std::ranges::equal_range(offer.failures(), destination, {}, &pb::PushOffer::Failure::destination);
  return found.empty() ? 0 : found.front().place();
}

}  // namespace

std::vector<std::string> allowed_for(const control::Directory& directory, const std::string& tenant) {
  if (tenant.empty()) return {"*", "0.0.0.0/0", "::/0"};
  const auto& allowed = directory.push_of(tenant).allowed();
  return {allowed.begin(), allowed.end()};
}

Pusher::Pusher(Runtime& runtime, const control::Agent& agent, ReadNews read, Deliver deliver)
    : read_(std::move(read)),
      world_{runtime, std::bind_front(&Pusher::read, this), std::move(deliver),
             [this] { return world_.runtime.now() < leased_until_; }},
      agent_(agent),
      groups_(runtime),
      client_(runtime, groups_) {
  offer();
  save_progress();
}

void Pusher::offer() {
  const auto go_on = [this] {
    take_share();
    world_.runtime.after(kOfferEvery, [this] { offer(); });
  };
  if (!any_destination_) return go_on();
  pb::PushOffer own;
  own.set_gateway(agent_.self().name());
  own.mutable_unreadable()->Add(unreadable_.begin(), unreadable_.end());
  give_way();
  for (const auto& [destination, setback] : setbacks_) {
    pb::PushOffer::Failure& failure = *own.add_failures();
    failure.set_destination(destination);
    failure.set_place(setback.place);
  }
  groups_.set_members(kControlGroup, agent_.directory().group_addresses(kControlGroup));
  raft::call<pb::PushOffers>(groups_, kControlGroup, control::kOfferToPush, own,
                             [this, go_on, asked_at = world_.runtime.now()](Result<pb::PushOffers> offers) {
                               if (!world_.is_leased()) take_share();  // Others may have served meanwhile.
                               if (offers) offers_ = std::move(*offers);
                               if (offers) leased_until_ = asked_at + kPushLease;
                               go_on();
                             });
}

void Pusher::read(const std::string& tenant, const std::optional<std::string>& cursor,
                  const std::function<void(Result<News>)>& done) {
  read_(tenant, cursor, [this, tenant, done](Result<News> news) {
    if ((!news || news->partial) && unreadable_.insert(tenant).second) probe(tenant);
    done(std::move(news));
  });
}

void Pusher::probe(const std::string& tenant) {
  world_.runtime.after(kProbeEvery, [this, tenant] {
    read_(tenant, std::nullopt, [this, tenant](const Result<News>& news) {
      if (!news) return probe(tenant);
      unreadable_.erase(tenant);
    });
  });
}

// Rendezvous hashing, so that a gateway's coming or going moves only its own destinations. If none can read
// the incidents, one still has the destination, and says why it fails.
bool Pusher::is_own(const std::string& tenant, uint64_t destination) const {
  const auto first = std::ranges::min_element(offers_.offers(), {}, [&](const pb::PushOffer& offer) {
    return std::tuple(std::ranges::binary_search(offer.unreadable(), tenant), place_in(offer, destination),
                      control::hash_token(fmt::format("{} {}", destination, offer.gateway())));
  });
  return first != offers_.offers().end() && first->gateway() == agent_.self().name();
}

void Pusher::give_way() {
  const Nanos now = world_.runtime.now();
  for (const auto& [destination, lease] : leases_) {
    if (lease.subscription == nullptr || !lease.subscription->is_stuck()) continue;
    Setback& setback = setbacks_[destination];
    if (now < setback.at + kGiveWayEvery) continue;
    setback.at = now;
    for (const pb::PushOffer& offer : offers_.offers())
      setback.place = std::max(setback.place, place_in(offer, destination) + 1);
  }
}

void Pusher::take_share() {
  if (!world_.is_leased()) offers_.Clear();
  const std::pair basis(agent_.directory().revision(), offers_.SerializeAsString());
  if (std::exchange(shared_by_, basis) == basis) return;
  auto former = std::exchange(leases_, {});
  auto setbacks = std::exchange(setbacks_, {});
  any_destination_ = false;
  const auto take_share_of = [&](const std::string& tenant) {
    for (const pb::Destination& destination : agent_.directory().push_of(tenant).destinations()) {
      any_destination_ = true;
      setbacks_.insert(setbacks.extract(destination.id()));
      if (!is_own(tenant, destination.id())) continue;
      leases_.insert(former.extract(destination.id()));
      const Lease fresh{world_.runtime.now() + kHandover};
      serve(leases_.try_emplace(destination.id(), fresh).first->second, tenant, destination);
    }
  };
  take_share_of("");
  for (const auto& [name, tenant] : agent_.directory().tenants()) take_share_of(name);
  for (const auto& [id, ended] : former) {
    if (ended.subscription != nullptr && ended.subscription->is_stuck()) ended.subscription->owe_report();
    collect_progress(ended);
  }
}

void Pusher::serve(Lease& lease, const std::string& tenant, const pb::Destination& destination) {
  if (lease.subscription == nullptr &&
      (agent_.synced_at() < lease.begins_at || unsaved_.contains(destination.id()))) {
    shared_by_ = {};
    return;
  }
  if (lease.subscription == nullptr || !lease.subscription->follows(destination.progress())) {
    lease.subscription = std::make_shared<Subscription>(world_, tenant, destination);
    lease.subscription->start();
  }
  lease.subscription->allow(allowed_for(agent_.directory(), tenant));
}

void Pusher::collect_progress(const Lease& lease) {
  if (const auto entry = lease.subscription ? lease.subscription->report() : std::nullopt)
    unsaved_[entry->destination()] = *entry;
}

void Pusher::save_progress() {
  const auto go_on = [this] { world_.runtime.after(kSaveEvery, [this] { save_progress(); }); };
  for (const auto& [id, lease] : leases_) collect_progress(lease);
  if (unsaved_.empty()) return go_on();
  pb::ControlCommand command;
  for (const auto& [id, entry] : unsaved_) *command.mutable_pushed()->add_entries() = entry;
  client_.submit(command, [this, go_on, report = command.pushed()](const Result<pb::ControlResult>& saved) {
    if (!saved) return go_on();
    for (const pb::PushReport::Entry& entry : report.entries()) {
      const uint64_t id = entry.destination();
      if (unsaved_.at(id).progress().serial() == entry.progress().serial()) unsaved_.erase(id);
      if (const auto lease = leases_.find(id); lease != leases_.end())
        lease->second.begins_at = std::max(lease->second.begins_at, world_.runtime.now());
    }
    go_on();
  });
}

}  // namespace cw::push
