#pragma once

#include <set>

#include "control/agent.h"
#include "control/client.h"
#include "push/subscription.h"

namespace cw::push {

// The entries of a tenant's Allowance. The provider, whose name is empty throughout, is the one who allows,
// and so may name any receiver.
std::vector<std::string> allowed_for(const control::Directory& directory, const std::string& tenant);

// A gateway's share of the pushing. Each gateway keeps telling group 0's leader that it can push, and whose
// incidents it cannot read. A destination falls to one of those that can read it, and is served only while
// the leader keeps saying so. One that fails to deliver goes behind the others. It must last until the
// runtime has stopped.
class Pusher {
 public:
  Pusher(Runtime& runtime, const control::Agent& agent, ReadNews read, Deliver deliver);

  size_t served() const { return leases_.size(); }

 private:
  struct Lease {
    Nanos begins_at = 0;  // A directory that is current after this has the former owner's last progress.
    std::shared_ptr<Subscription> subscription;
  };

  struct Setback {
    uint64_t place = 0;  // As in an offer.
    Nanos at = kLongAgo;
  };

  void offer();
  void read(const std::string& tenant, const std::optional<std::string>& cursor,
            const std::function<void(Result<News>)>& done);
  void probe(const std::string& tenant);
  bool is_own(const std::string& tenant, uint64_t destination) const;
  void give_way();
  void take_share();
  void serve(Lease& lease, const std::string& tenant, const pb::Destination& destination);
  void collect_progress(const Lease& lease);
  void save_progress();

  const ReadNews read_;
  const Subscription::World world_;
  const control::Agent& agent_;
  raft::GroupClient groups_;
  control::Client client_;
  std::set<std::string> unreadable_;  // Tenants. Each is being probed.
  pb::PushOffers offers_;
  Nanos leased_until_ = kLongAgo;
  std::pair<uint64_t, std::string> shared_by_;  // The revision and the offers, if the share is settled.
  bool any_destination_ = false;

  // By the destination's id.
  std::map<uint64_t, Lease> leases_;
  std::map<uint64_t, Setback> setbacks_;
  std::map<uint64_t, pb::PushReport::Entry> unsaved_;
};

}  // namespace cw::push
