#pragma once

#include "base/runtime.h"
#include "control/roster.h"

namespace cw::control {

// Decides which verifiers are dead, by their silence, and by calling those that are overdue and their verdict
// groups' leaders. It must last until the runtime has stopped.
class DeathWatch {
 public:
  DeathWatch(Runtime& runtime, const Roster& roster) : runtime_(runtime), roster_(roster) {}

  // Those that have chains. Call it several times a second, while this node leads.
  std::set<std::string> find_dead(const ClusterState& state, Nanos now);

  // So many verifiers are being given their first chains, and will connect to their verdict groups.
  void expect_connections(size_t verifiers, Nanos now);

  // Whether many verifiers are connecting, so that an absent one is most likely on its way.
  bool still_arriving(Nanos now) const;

 private:
  struct Probe {
    Nanos sent_at = kLongAgo;
    Nanos answered_at = kLongAgo;
    Nanos limit = 0;  // Of its silence.
    bool out = false;
    bool refused = false;           // The last one was.
    Nanos reporting_at = kLongAgo;  // When its verdict group's leader last said that it hears it,
    Nanos missed_at = kLongAgo;     // or that it does not.
  };

  std::map<std::string, Nanos> find_overdue(const ClusterState& state, Nanos now);  // With their silences.
  Nanos silence_limit(const ClusterState& state, Nanos now) const;
  void ask_leaders(const ClusterState& state, Nanos now);
  void send_probe(const pb::NodeSpec& verifier, Nanos now);

  Runtime& runtime_;
  const Roster& roster_;
  Nanos next_question_ = 0;
  Nanos connecting_until_ = kLongAgo;
  std::vector<std::pair<Nanos, std::string>> due_;  // Every verifier, and when it could first be overdue.
  uint64_t listed_at_ = 0;                          // A revision.
  std::map<std::string, Probe> probes_;             // Of the verifiers that are overdue.
};

}  // namespace cw::control
