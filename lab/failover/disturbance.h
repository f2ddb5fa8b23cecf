#pragma once

#include "lab/failover/tapless_cluster.h"

namespace cw::lab {

inline constexpr const char* kFirstVerifier = "verifier-1";

// What befalls the first verifier's chains.
struct Disturbance {
  enum class Harm : uint8_t {
    kNone,
    kKill,   // It stays down.
    kCrash,  // It is killed, and starts again at once.
    kPause,  // For 3 s.
  };

  std::string_view name;
  bool drain = false;  // The harm then comes once the drain is accepted,
  Harm harm = Harm::kNone;
  bool to_heir = false;    // or to the second verifier, just after it has got chains,
  bool to_leader = false;  // or to the ledger node that leads the most chains.
};

inline constexpr auto kDisturbances = std::to_array<Disturbance>({
    {"none"},
    {"kill", false, Disturbance::Harm::kKill},
    {.name = "kill_leader", .harm = Disturbance::Harm::kKill, .to_leader = true},
    {"move", true},
    {"move_kill_old", true, Disturbance::Harm::kKill},
    {"move_kill_new", true, Disturbance::Harm::kCrash, true},
    {"move_pause_old", true, Disturbance::Harm::kPause},
    {"move_pause_new", true, Disturbance::Harm::kPause, true},
});

// Returns once it is over.
Status disturb(TaplessCluster& cluster, const Disturbance& disturbance);

}  // namespace cw::lab
