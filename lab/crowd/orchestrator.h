#pragma once

#include <deque>
#include <mutex>
#include <thread>

#include "base/verdict.h"
#include "lab/check/histogram.h"
#include "lab/crowd/cluster.h"
#include "lab/crowd/scoreboard.h"

namespace cw::crowd {

// Puts and deletes guests' ports through the gateways' API, at a steady rate, until it is destroyed. A few
// chains get most of them. After each confirmed change it checks that the chain's taps have those rows.
class Orchestrator {
 public:
  struct Tally {
    lab::Histogram delays;  // From request to confirmation, of the changes confirmed in the measured time.
    uint64_t wrong = 0;     // Refused, or confirmed while a tap had other rows.
    std::string example;
  };

  static Result<std::unique_ptr<Orchestrator>> start(const Shape& shape, const Cluster& cluster,
                                                     const Scoreboard& scores, int changes_per_second);
  ~Orchestrator();

  void measure(Nanos from, Nanos to);  // By lab_now().
  Tally tally() const;

 private:
  struct Change {
    ChainId chain = 0;
    uint32_t guest = 0;
    bool puts = true;
  };

  Orchestrator(const Shape& shape, const Scoreboard& scores) : shape_(shape), scores_(scores) {}

  // Each worker has chains of its own, so that it knows their rows.
  void work(const std::stop_token& stop, cli::OperatorClient& client, int worker, int workers, Nanos period);
  bool make(const std::stop_token& stop, cli::OperatorClient& client, const Change& change);
  void count_wrong(std::string example);

  const Shape& shape_;
  const Scoreboard& scores_;
  mutable std::mutex mutex_;
  Tally tally_;
  Nanos from_ = kForever;
  Nanos to_ = kForever;
  std::deque<std::jthread> workers_;
};

// Equal for equal sets of ports' ids.
uint64_t sum_of_ports(const pb::Chain& chain);

}  // namespace cw::crowd
