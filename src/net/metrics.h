#pragma once

#include <prometheus/metric_family.h>

#include <string>
#include <vector>

#include "base/delay_counts.h"

namespace cw::io {

// The figures of one scrape. The parts of a node keep plain counts, and copy them here when asked.
class Metrics {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  void counter(const std::string& name, const std::string& help, double value, Labels labels = {});
  void gauge(const std::string& name, const std::string& help, double value, Labels labels = {});
  void histogram(const std::string& name, const std::string& help, const DelayCounts& delays, Labels labels);

  // CPU time, memory and descriptors, under their standard names. `started` is on the wall clock.
  void add_process(Nanos started);

  // In Prometheus's text format.
  std::string text() const;

 private:
  prometheus::ClientMetric& add(const std::string& name, const std::string& help, prometheus::MetricType type,
                                Labels labels);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace cw::io
