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

std::map<std::string, double> read_metrics(const node::NodeSettings& node) {
  const std::string host = node.listen == "0.0.0.0" ? "127.0.0.1" : node.listen;
  auto client = http::Client::open(
      {.urls = {"http://" + format_host_port({host, node.metrics_port})}, .timeout = kSecond});
  if (!client) return {};
  const auto answer = (*client)->request("GET", "/metrics");
  if (!answer) return {};
  std::map<std::string, double> metrics;
  std::istringstream lines(answer->body);
  for (std::string line; std::getline(lines, line);) {
    const size_t gap = line.rfind(' ');
    if (gap == std::string::npos || line.starts_with('#')) continue;
    metrics[line.substr(0, gap)] = std::strtod(&line[gap], nullptr);
  }
  return metrics;
}

double CostMeter::rise(pid_t pid, const std::string& counter, double value) {
  return value - std::exchange(counters_[{pid, counter}], value);
}

CostMeter::NodeUse& CostMeter::use_of(const node::NodeSettings& node) {
  return nodes_.try_emplace(node.name, NodeUse{std::string(role_name(node.role))}).first->second;
}

void CostMeter::sample_cpu(const node::NodeSettings& node, pid_t pid) {
  const auto used = pid != 0 ? cpu_seconds_of(pid) : std::nullopt;
  if (!used) return;
  const double seconds = rise(pid, "cpu", *used);
  costs_.cpu_seconds[std::string(role_name(node.role))] += seconds;
  use_of(node).cpu_seconds += seconds;
}

void CostMeter::sample_bytes(const node::NodeSettings& node, pid_t pid) {
  if (pid == 0) return;
  for (const auto& [name, value] : read_metrics(node)) {
    if (name.starts_with("chainwitness_sent_bytes_total")) {
      costs_.sent_bytes[fmt::format("{}/{}", role_name(node.role), label(name, "kind"))] +=
          rise(pid, name, value);
    }
    if (name.starts_with("chainwitness_wire_bytes_total"))
      costs_.wire_bytes[label(name, "scope")] += rise(pid, name, value);
    if (name.starts_with("chainwitness_tap_feed_bytes_total")) costs_.feed_bytes += rise(pid, name, value);
    if (name == R"(chainwitness_replica_leading{group="0"})") use_of(node).role = "controller";
  }
}

void CostMeter::sample_files(const node::NodeSettings& node, pid_t pid) {
  std::error_code error;
  uint64_t files = 0;
  for (std::filesystem::directory_iterator file(fmt::format("/proc/{}/fd", pid), error), end;
       !error && file != end; file.increment(error))
    ++files;
  use_of(node).most_files = std::max(use_of(node).most_files, files);
}

void CostMeter::begin() {
  costs_ = {.lab_cpu_seconds = -cpu_seconds_of(0).value_or(0)};
  for (auto& [name, use] : nodes_) use.cpu_seconds = 0;
}

Costs CostMeter::end() const {
  Costs costs = costs_;
  costs.lab_cpu_seconds += cpu_seconds_of(0).value_or(0);
  for (const auto& [name, use] : nodes_) {
    costs.most_cpu_seconds[use.role] = std::max(costs.most_cpu_seconds[use.role], use.cpu_seconds);
    costs.most_files[use.role] = std::max(costs.most_files[use.role], use.most_files);
  }
  return costs;
}

}  // namespace cw::lab
