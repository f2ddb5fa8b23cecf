#pragma once

#include <map>

#include "base/sessions.h"
#include "ledger/protocol.h"

// A gateway polls each group twenty times a second for thousands of chains, of which few have news. So both
// ends remember what has been said in a session, and a poll costs bytes only for what has changed.
//
// A chain that is on time shares one age with the others. A late one keeps the moment that it was last given,
// on the leader's clock, and so grows older until it is listed again.
namespace cw::ledger {

class Machine;

// What a session has said of one chain.
struct Watch {
  static constexpr Nanos kOnTime = kForever;

  uint64_t next = 0;  // The end of its list.
  Nanos complete_at = kOnTime;

  // Takes in the answer's entry with this index.
  void hear(const pb::PollAnswer& answer, int index);
  Age age(const pb::PollAnswer& answer) const;
};

// A leader's sessions, during its time in office.
class PollSessions {
 public:
  Result<pb::PollAnswer> answer(const Machine& machine, const pb::PollQuery& query, Nanos now);
  void forget_unused(Nanos now) { sessions_.forget_unused(now); }

 private:
  static constexpr size_t kMostSessions = 1024;
  static constexpr Nanos kSessionLife = 10 * kSecond;

  Sessions<std::map<ChainId, Watch>> sessions_{kMostSessions, kSessionLife};
};

}  // namespace cw::ledger
