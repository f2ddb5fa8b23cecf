#pragma once

#include <set>

#include "lab/cloud/fabric.h"
#include "lab/cloud/site.h"

namespace cw::cloud {

// One worker of a cloud's orchestrator. It has guests of its own, and keeps their rows as
// docs/reference/ports.md says. It never waits for a port to be watched, and uses interfaces' names again.
class Orchestrator {
 public:
  using Counts = std::map<std::string, uint64_t>;

  Orchestrator(const Site& site, Fabric& fabric, uint32_t number, uint64_t seed)
      : site_(site), fabric_(fabric), number_(number), random_(lab::scramble(seed, number + 1)) {}

  // Starts its first guests. Then each second until `end`, one comes, stops, starts again, migrates or goes.
  Status run(Nanos end);

  const Counts& changes() const { return changes_; }  // Without the first guests.

 private:
  struct Binding {
    size_t server = 0;
    std::string interface;
  };
  struct Guest {
    uint32_t number = 0;
    Binding binding;
    bool running = false;
    Nanos settled_at = 0;  // It is left alone until it has run for a moment.
  };

  Status change_one();
  Status come();
  Nanos time_to_bind();  // From a device's birth until the switch uses it.
  Status start(Guest& guest);
  void stop(Guest& guest);
  Status migrate(Guest& guest);
  Result<Binding> bind(uint32_t guest, size_t server);
  Status unbind(uint32_t guest, const Binding& binding);

  const Site& site_;
  Fabric& fabric_;
  const uint32_t number_;
  lab::Random random_;
  uint32_t made_ = 0;
  std::vector<Guest> guests_;
  std::set<std::string> interfaces_;  // Those that rows name.
  Counts changes_;
};

}  // namespace cw::cloud
