#include "net/metrics.h"

#include <prometheus/text_serializer.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>

namespace cw::io {

prometheus::ClientMetric& Metrics::add(const std::string& name, const std::string& help,
                                       prometheus::MetricType type, Labels labels) {
  auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
  if (family == families_.end()) family = families_.insert(family, {name, help, type, {}});
  prometheus::ClientMetric& metric = family->metric.emplace_back();
  metric.label = std::move(labels);
  return metric;
}

void Metrics::counter(const std::string& name, const std::string& help, double value, Labels labels) {
  add(name, help, prometheus::MetricType::Counter, std::move(labels)).counter.value = value;
}

void Metrics::gauge(const std::string& name, const std::string& help, double value, Labels labels) {
  add(name, help, prometheus::MetricType::Gauge, std::move(labels)).gauge.value = value;
}

void Metrics::histogram(const std::string& name, const std::string& help, const DelayCounts& delays,
                        Labels labels) {
  auto& histogram = add(name, help, prometheus::MetricType::Histogram, std::move(labels)).histogram;
  histogram.sample_sum = delays.seconds;
  for (size_t bucket = 0; bucket < delays.counts.size(); ++bucket) {
    histogram.sample_count += delays.counts[bucket];
    const bool is_last = bucket == DelayCounts::kBoundsMs.size();
    histogram.bucket.push_back({histogram.sample_count, is_last ? std::numeric_limits<double>::infinity()
                                                                : DelayCounts::kBoundsMs[bucket] / 1e3});
  }
}

void Metrics::add_process(Nanos started) {
  gauge("process_start_time_seconds", "When it started, since 1970.", static_cast<double>(started) / kSecond);
  counter("process_cpu_seconds_total", "User and kernel CPU time.",
          static_cast<double>(std::clock()) / CLOCKS_PER_SEC);

  double mapped_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  gauge("process_resident_memory_bytes", "Resident memory.", resident_pages * sysconf(_SC_PAGESIZE));

  std::error_code ignored;
  const std::filesystem::directory_iterator descriptors("/proc/self/fd", ignored);
  gauge("process_open_fds", "Open file descriptors.", std::distance(begin(descriptors), end(descriptors)));
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  gauge("process_max_fds", "The limit on open file descriptors.", limit.rlim_cur);
}

std::string Metrics::text() const { return prometheus::TextSerializer().Serialize(families_); }

}  // namespace cw::io
