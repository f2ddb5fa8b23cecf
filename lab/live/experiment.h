#pragma once

#include <deque>

#include "lab/live/network.h"
#include "lab/live/referee.h"
#include "lab/live/station_runner.h"
#include "lab/live/summary.h"

namespace cw::lab {

// When the sources send, by lab_now(). The margins keep a run's first and last blocks out of the figures.
struct Schedule {
  Nanos start = 0;
  Nanos length = 0;  // Of the measured time.
  Nanos lead_in = 2 * kSecond;
  Nanos lead_out = 2 * kSecond;

  MeasuredTime measured() const { return {start + lead_in, start + lead_in + length}; }
  Nanos stop() const { return measured().to + lead_out; }
};

// Time enough to start the stations.
inline constexpr Nanos kStartIn = 200 * kMillisecond;

// How well a runner that has stopped kept up.
Summary lab_summary(const StationRunner& runner);

// One host's stations, readers and checkers, against a cluster that someone else runs. The cluster's nodes
// may fail meanwhile.
class Experiment {
 public:
  // Sees all that the readers hear, on their threads.
  using Listener = std::function<void(const std::string& chain, const Heard&)>;

  // Wraps a reader's client, so that a test can plant lies in what it reads.
  using ClientFilter = std::function<std::unique_ptr<http::Client>(std::unique_ptr<http::Client>)>;

  struct Reader {
    std::unique_ptr<http::Client> client;
    Follower::Chains chains;  // All the station's home routes.
  };

  explicit Experiment(Listener listener = {}) : listener_(std::move(listener)) {}
  ~Experiment() { stop_readers(); }

  // Call one of these, once. They start the readers.
  Status add_host(const Plan& plan, const Network& network, const ClientFilter& filter = {});
  void add_lone_station(StationSettings settings, std::vector<StageSockets> sockets,
                        const StationRunner::Options& options, Reader reader);

  // Waits until every reader is told that it is current. The error names one that is not.
  Status wait_current(Nanos deadline);

  // Before start(). See ChainChecker::doubt_lapses().
  void doubt_lapses(const Excuses& counted);

  // Before start(). It sees all the truth, on the stations' threads.
  void tell_truth(std::function<void(uint32_t vni, const Truth&)> confidant) {
    confidant_ = std::move(confidant);
  }

  // Returns without waiting for the traffic. It fails if the lab's own tagger has not saved a chain's key.
  Status start(const Schedule& schedule);

  // After start(), from one thread. Call it often if the chains' keys may change.
  void follow_keys() const;

  double station_cpu_seconds() { return runner_->cpu_seconds(); }  // Between start() and finish().

  // Waits for the sources to stop, then up to `patience` for the last verdicts. Leaves the costs unset.
  Summary finish(Nanos patience = 20 * kSecond);

 private:
  struct Part {
    StationSettings settings;
    std::unique_ptr<Referee> referee;
    std::filesystem::path tagger_cache;     // Empty if the cluster is not the lab's own.
    std::map<uint32_t, ConnectionIds> ids;  // By VNI.
  };

  void add_station(StationSettings settings, std::vector<StageSockets> sockets, std::span<Reader> readers);
  static Status learn_tags(Part& part);
  void stop_readers();

  Listener listener_;
  std::function<void(uint32_t, const Truth&)> confidant_ = [](uint32_t, const Truth&) {};
  Schedule schedule_;
  std::deque<Part> parts_;
  std::optional<StationRunner> runner_;
  std::deque<Follower> followers_;
};

}  // namespace cw::lab
