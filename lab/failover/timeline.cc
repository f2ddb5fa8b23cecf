#include "lab/failover/timeline.h"

#include "lab/live/station_runner.h"

namespace cw::lab {
namespace {

constexpr Nanos kSampleEvery = 100 * kMillisecond;

void add_heir(std::map<std::string, double> metrics, Timeline::Moment& moment) {
  moment.chains += metrics["chainwitness_chains"];
  moment.replays += metrics["chainwitness_replays_total"];
  moment.questions += metrics["chainwitness_evidence_questions_total"];
  moment.decided += metrics["chainwitness_verdicts_total"];
  moment.saved += metrics["chainwitness_verdicts_saved_total"];
  moment.chains_behind += metrics["chainwitness_chains_behind"];
  moment.lag = std::max(moment.lag, metrics["chainwitness_max_lag_seconds"]);
}

}  // namespace

Timeline::Timeline(const TaplessCluster& cluster, std::vector<std::string> heirs)
    : thread_([this, &cluster, heirs = std::move(heirs), began = lab_now()](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          const Nanos next = lab_now() + kSampleEvery;
          Moment& moment = moments_.emplace_back();
          for (const std::string& heir : heirs) add_heir(cluster.metrics(heir), moment);
          moment.time = lab_now() - began;
          sleep_until(next);
        }
      }) {}

std::vector<Timeline::Moment> Timeline::finish() {
  thread_.request_stop();
  thread_.join();
  return std::move(moments_);
}

}  // namespace cw::lab
