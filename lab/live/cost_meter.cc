#include "lab/live/cost_meter.h"

#include <ctime>
#include <sstream>

#include "base/text.h"
#include "io/http_client.h"

namespace cw::lab {
namespace {

// All the threads of a process, in user and kernel mode. 0 is this process.
std::optional<double> cpu_seconds_of(pid_t pid) {
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &used) != 0) return std::nullopt;
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / kSecond;
}

std::string label(const std::string& line, const std::string& name) {
  const size_t start = line.find(name + "=\"") + name.size() + 2;
  return line.substr(start, line.find('"', start) - start);
}

}  // namespace

void CostMeter::advance(pid_t pid, const std::string& counter, double value, double& total) {
  total += value - std::exchange(counters_[{pid, counter}], value);
}

void CostMeter::sample_cpu(const node::NodeSettings& node, pid_t pid) {
  if (const auto used = pid != 0 ? cpu_seconds_of(pid) : std::nullopt) {
    advance(pid, "cpu", *used, costs_.cpu_seconds[std::string(role_name(node.role))]);
  }
}

void CostMeter::sample_bytes(const node::NodeSettings& node, pid_t pid) {
  const std::string host = node.listen == "0.0.0.0" ? "127.0.0.1" : node.listen;
  auto client = http::Client::open(
      {.urls = {"http://" + format_host_port({host, node.metrics_port})}, .timeout = kSecond});
  if (pid == 0 || !client) return;
  const auto metrics = (*client)->request("GET", "/metrics");
  if (!metrics) return;
  std::istringstream lines(metrics->body);
  for (std::string line; std::getline(lines, line);) {
    double* total = nullptr;
    if (line.starts_with("chainwitness_sent_bytes_total")) {
      total = &costs_.sent_bytes[fmt::format("{}/{}", role_name(node.role), label(line, "kind"))];
    }
    if (line.starts_with("chainwitness_wire_bytes_total")) total = &costs_.wire_bytes[label(line, "scope")];
    if (line.starts_with("chainwitness_tap_feed_bytes_total")) total = &costs_.feed_bytes;
    const size_t gap = line.rfind(' ');
    if (total != nullptr) advance(pid, line.substr(0, gap), std::strtod(&line[gap], nullptr), *total);
  }
}

void CostMeter::begin() { costs_ = {.lab_cpu_seconds = -cpu_seconds_of(0).value_or(0)}; }

Costs CostMeter::end() const {
  Costs costs = costs_;
  costs.lab_cpu_seconds += cpu_seconds_of(0).value_or(0);
  return costs;
}

}  // namespace cw::lab
