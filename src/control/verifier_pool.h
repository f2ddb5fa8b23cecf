#pragma once

#include <algorithm>
#include <functional>
#include <set>
#include <span>
#include <vector>

#include "control/cluster_state.h"
#include "control/roster.h"

namespace cw::control {

using Moves = std::vector<pb::ControlCommand::Move>;

// As shares of a verifier's capacity. The gaps between them keep chains from flapping.
inline constexpr double kRoom = 0.7;  // A verifier is given chains if that leaves it under this.
inline constexpr double kFull = 0.9;  // Above this it sheds chains, its own host's too, down to kRoom.
inline constexpr double kUneven =
    0.1;  // Verifiers that may equally well hold a chain even out a greater gap.

// The verifiers and their loads at one moment, for trying out moves. It must not outlive its arguments.
//
// A verifier gets its chains' keys, so a chain goes only to a spare, or to a server that has its key already.
// A stolen one can claim any load. So heirs stand in a fixed order, in which a claim can only decline a
// chain.
class VerifierPool {
 public:
  struct Verifier {
    const std::string* name = nullptr;
    const ClusterState::Work* work = nullptr;
    double capacity = 0;
    double load = 0;
    size_t chains = 0;
    bool open = false;   // It is heard from, and not draining.
    bool spare = false;  // Its server has no taps, or has a ledger node and so every key.
    bool avoided = false;

    double share(double extra = 0) const { return (load + extra) / capacity; }
    bool available() const { return open && !avoided; }
  };

  // Chains of one pair of tagger and exit that move together.
  struct Bundle {
    std::vector<ChainId> chains;  // Heaviest first, and never none.
    double load = 0;
  };

  using Fits = std::function<bool(const Verifier&)>;

  // Only the verifiers that hold these chains, or may. It can move no other chains.
  VerifierPool(const ClusterState& state, const Roster& roster, Nanos now,
               const std::vector<ChainId>& chains);

  const std::vector<Verifier>& verifiers() const { return verifiers_; }
  const Verifier& find(const std::string& name) const;

  // One for each pair, heaviest first.
  std::vector<Bundle> bundles(std::vector<ChainId> chains) const;

  // For a bundle that is too much at once. A quiet chain's MAC needs a busier chain of its pair to carry it,
  // so the last part has all the quiet ones and the slowest of the rest. Each other chain is a part by
  // itself.
  std::vector<Bundle> parts(const Bundle& bundle) const;

  // The least loaded verifier on the host of the bundle's exit that is not draining or dead. May be null.
  const Verifier* home_of(const Bundle& bundle) const;
  bool is_home(const Verifier& verifier, const Bundle& bundle) const {
    return verifier.work->host == placing(bundle).host;
  }

  bool may_hold(const Verifier& verifier, const ClusterState::Placing& placing) const {
    return verifier.spare || verifier.work->host == placing.host ||
           verifier.work->host == placing.tagger_host;
  }
  bool may_hold(const Verifier& verifier, const Bundle& bundle) const {
    return may_hold(verifier, placing(bundle));
  }

  // Of the open verifiers that hold chains of the bundle's pair, and may, the one that has the lightest. May
  // be null.
  const Verifier* partner_of(const Bundle& bundle) const;

  // The first of the bundle's heirs that is available and fits, or null. `owner` is null if it has no
  // verifier. The spares come first, in a circle that names alone order, so that they share the servers.
  // Then come the verifiers of its exit's server, and of its tagger's.
  const Verifier* heir_of(const Bundle& bundle, const Verifier* owner, const Fits& fits) const;

  // The least loaded spare, of those available that hold less than twice their part of the spares' chains.
  const Verifier* lightest_spare() const;

  // Counts the bundle as moved. `from` is null if it is on no open verifier.
  void shift(const Bundle& bundle, const Verifier* from, const Verifier& to);
  void avoid(const Verifier& verifier);

 private:
  struct Partner {
    double cost = 0;
    size_t verifier = 0;
  };

  void fill(const std::vector<const std::string*>& names, Nanos now);  // They are sorted.

  // In packets a second. An idle chain counts as a few, so that idle chains are spread too.
  double cost(ChainId chain) const;
  const ClusterState::Placing& placing(const Bundle& bundle) const {
    return state_.placing(bundle.chains.front());
  }
  std::span<const std::pair<ClusterState::HostId, size_t>> verifiers_on(ClusterState::HostId host) const {
    return std::ranges::equal_range(by_host_, host, {}, [](const auto& entry) { return entry.first; });
  }
  size_t index_of(const Verifier& verifier) const { return &verifier - verifiers_.data(); }
  void count(const Verifier& verifier, double load, ptrdiff_t chains);

  const ClusterState& state_;
  const Roster& roster_;
  std::vector<Verifier> verifiers_;                               // By name.
  std::vector<std::pair<ClusterState::HostId, size_t>> by_host_;  // Sorted.
  std::vector<std::pair<uint64_t, size_t>> circle_;               // The open spares, by angle.
  std::unordered_map<ClusterState::PairId, Partner> partners_;
  std::set<std::pair<double, size_t>> spares_by_share_;  // The available ones.
  double spare_capacity_ = 0;                            // These two are of the open spares.
  size_t spare_chains_ = 0;
};

// Adds a move for each of the bundle's chains. Those that have a group keep it.
void add_moves(Moves& moves, const VerifierPool::Bundle& bundle, const VerifierPool::Verifier& to,
               uint32_t group = 0);

}  // namespace cw::control
