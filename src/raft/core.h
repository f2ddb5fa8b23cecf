#pragma once

#include <set>

#include "raft/members.h"
#include "raft/saved_state.h"

namespace cw::raft {

struct Outgoing {
  Address to;
  pb::Message message;
};

// What every role of a replica works on.
struct Core {
  Core(Store& store, GroupId group_id, Address address, uint64_t boot_id, const Limits& sizes)
      : group(group_id),
        self(std::move(address)),
        boot(boot_id),
        limits(sizes),
        log(store, group_id, sizes),
        state(store, group_id) {}

  // Each returns a message to fill in. The second kind leaves only once all that was written before it is
  // on disk.
  pb::Message& send(const Address& to) { return add(outbox, to); }
  pb::Message& send_after_sync(const Address& to) { return add(awaiting_sync, to); }

  // quorum_value() of the present members. One that is written off answers as an empty disk that agrees to
  // all.
  uint64_t quorum(const std::function<Claim(const Address&)>& claim_of) const {
    return quorum_value(log.members(), [&](const Address& voter) {
      return written_off.contains(voter) ? Claim{.value = UINT64_MAX, .blank = true, .on_roll = true}
                                         : claim_of(voter);
    });
  }

  const GroupId group;
  const Address self;
  const uint64_t boot;  // Never 0.
  const Limits limits;

  Log log;
  SavedState state;
  Index commit = 0;
  Index trim = 0;  // No member needs the entries up to here.

  bool announce_commits = true;  // At once, in a message of their own.

  // The disk may be an old one, and nothing here can tell. Only a leader ends this; see Leader::admit.
  bool recovering = true;
  std::set<Address> written_off;  // See Host::write_off.
  Status failure;                 // Of a read. Nothing may be sent after one.

  std::vector<Outgoing> outbox;
  std::vector<Outgoing> awaiting_sync;

 private:
  pb::Message& add(std::vector<Outgoing>& queue, const Address& to) const {
    pb::Message& message = queue.emplace_back(Outgoing{to, {}}).message;
    message.set_group(group);
    message.set_term(log.term());
    message.set_boot(boot);
    message.set_recovering(recovering);
    return message;
  }
};

}  // namespace cw::raft
