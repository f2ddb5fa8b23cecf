#pragma once

#include "control/complaints.h"
#include "control/verifier_pool.h"

namespace cw::control {

// Moves chains between running verifiers: off those that cannot reach their taps, home, off full ones, and
// in a pool toward equal loads. Each move costs claims, handshakes and a replay, so they have a budget.
class Balancer {
 public:
  // Call it several times a second. It mostly does nothing.
  Moves plan(const ClusterState& state, const Roster& roster, Nanos now);

 private:
  using Bundle = VerifierPool::Bundle;
  using Verifier = VerifierPool::Verifier;

  // A verifier that lost chains for not reaching their taps is given none for a time, which doubles.
  struct Doubt {
    Nanos until = kLongAgo;
    Nanos length = 0;
  };

  // What one call of plan() works on.
  struct Round {
    const ClusterState& state;
    const Roster& roster;
    Nanos now;
    VerifierPool pool;
    Moves moves;
  };

  void begin_pass(const ClusterState& state, const Roster& roster, Nanos now);
  std::vector<std::string> next_owners(const ClusterState& state);
  Round begin_round(const ClusterState& state, const Roster& roster, Nanos now,
                    const std::vector<std::string>& owners) const;
  Moves send_stranded_home(const ClusterState& state, const Roster& roster, Nanos now);
  void rescue(Round& round, const Verifier& owner, const std::vector<ChainId>& chains);
  std::vector<Bundle> movable(const Round& round, const Verifier& owner) const;
  void gather(Round& round, const Verifier& owner, bool even_out);
  void shed(Round& round, const Verifier& owner);
  bool move(Round& round, const Bundle& bundle, const Verifier& from, const Verifier* to);

  Complaints complaints_;
  std::map<std::string, std::vector<ChainId>> upheld_;  // At the last review.
  std::unordered_map<std::string, Doubt> doubts_;
  std::unordered_map<ChainId, Nanos> rescued_at_;  // Those whose last move was a rescue.
  std::unordered_map<ChainId, Nanos> moved_at_;    // Those still at rest.
  std::map<ChainId, Nanos>
      stranded_at_;    // When each was last away from home, and out of its verifier's reach.
  double budget_ = 0;  // In chains. A large bundle may overdraw it.
  Nanos next_review_ = 0;
  Nanos next_balance_ = 0;
  // A pass over the verifiers takes some at each call, so that no call takes long.
  std::optional<std::string> passed_;  // The last that it has taken, while one is under way.
  bool all_up_ = false;                // As it began.
};

}  // namespace cw::control
