#include "lab/live/cost_meter.h"

#include <ctime>
#include <regex>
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
  static const std::regex kLine(
      R"re(chainwitness_sent_bytes_total\{.*kind="(\w+)".*scope="(\w+)".*\} (\S+))re");
  std::istringstream lines(metrics->body);
  std::smatch match;
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with("chainwitness_sent_bytes") || !std::regex_match(line, match, kLine)) continue;
    const std::string name = fmt::format("{}/{}/{}", role_name(node.role), match.str(1), match.str(2));
    advance(pid, name, std::stod(match[3]), costs_.sent_bytes[name]);
  }
}

void CostMeter::begin() { costs_ = {.lab_cpu_seconds = -cpu_seconds_of(0).value_or(0)}; }

Costs CostMeter::end() const {
  Costs costs = costs_;
  costs.lab_cpu_seconds += cpu_seconds_of(0).value_or(0);
  return costs;
}

}  // namespace cw::lab
