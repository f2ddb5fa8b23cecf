#include "lab/live/cost_meter.h"

#include <bpf/bpf.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <sstream>

#include "base/text.h"
#include "net/http_client.h"
#include "os/clock.h"

namespace cw::lab {
namespace {

// All the threads of a process, in user and kernel mode. 0 is this process.
std::optional<double> cpu_seconds_of(pid_t pid) {
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &used) != 0) return std::nullopt;
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / kSecond;
}

// The kernel measures idle time exactly, but only samples the rest.
double machine_cpu_seconds() {
  std::string name;
  std::array<double, 5> ticks{};  // User, nice, system, idle, and idle while waiting for a disk.
  std::ifstream stat("/proc/stat");
  stat >> name;
  for (double& count : ticks) stat >> count;
  return static_cast<double>(io::monotonic_now()) / kSecond * sysconf(_SC_NPROCESSORS_ONLN) -
         (ticks[3] + ticks[4]) / sysconf(_SC_CLK_TCK);
}

std::vector<std::filesystem::path> open_files_of(pid_t pid) {
  std::vector<std::filesystem::path> files;
  std::error_code error;
  for (std::filesystem::directory_iterator file(fmt::format("/proc/{}/fd", pid), error), end;
       !error && file != end; file.increment(error))
    files.push_back(file->path());
  return files;
}

std::string label(const std::string& line, const std::string& name) {
  const size_t start = line.find(name + "=\"") + name.size() + 2;
  return line.substr(start, line.find('"', start) - start);
}

// They share a process.
std::string kind_of(const node::NodeSettings& node) {
  return node.is_tap() ? "taps" : std::string(role_name(node.role));
}

}  // namespace

io::Descriptor time_kernel_programs() { return io::Descriptor(bpf_enable_stats(BPF_STATS_RUN_TIME)); }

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
  return nodes_.try_emplace(node.name, NodeUse{kind_of(node)}).first->second;
}

void CostMeter::sample_machine() {
  costs_.machine_cpu_seconds += rise(0, "machine", machine_cpu_seconds());
  costs_.lab_cpu_seconds += rise(0, "lab", cpu_seconds_of(0).value_or(0));
  costs_.station_cpu_seconds += rise(0, "stations", station_cpu_());
  for (const auto& [name, value] : machine_accounts())
    costs_.accounts["machine"][name] += rise(0, name, value);
}

// A thread that has ended takes its own with it.
void CostMeter::sample_accounts(const node::NodeSettings& node, pid_t pid) {
  if (pid == 0) return;
  for (const auto& [name, value] : process_accounts(pid))
    costs_.accounts[kind_of(node)][name] += std::max(0.0, rise(pid, name, value));
}

void CostMeter::sample_cpu(const node::NodeSettings& node, pid_t pid) {
  const auto used = pid != 0 ? cpu_seconds_of(pid) : std::nullopt;
  if (!used) return;
  const double seconds = rise(pid, "cpu", *used);
  costs_.cpu_seconds[kind_of(node)] += seconds;
  use_of(node).cpu_seconds += seconds;
  std::vector<double>& by_second = costs_.cpu_by_second[kind_of(node)];
  by_second.resize(second_ + 1);
  by_second.back() += seconds;
}

void CostMeter::sample_programs(const node::NodeSettings& node, pid_t pid) {
  if (!node.is_tap()) return;
  for (const std::filesystem::path& file : open_files_of(pid)) {
    if (std::error_code error; read_symlink(file, error) != "anon_inode:bpf-prog") continue;
    std::map<std::string, std::string> info;
    std::ifstream lines(fmt::format("/proc/{}/fdinfo/{}", pid, file.filename().string()));
    for (std::string name; lines >> name;) lines >> info[name];
    costs_.cpu_seconds["tap_programs"] +=
        rise(pid, "program " + info["prog_id:"], std::strtod(info["run_time_ns:"].c_str(), nullptr)) /
        kSecond;
  }
}

void CostMeter::sample_counters(const node::NodeSettings& node, pid_t pid) {
  if (pid == 0) return;
  for (const auto& [name, value] : read_metrics(node)) {
    if (name.starts_with("chainwitness_sent_bytes_total")) {
      costs_.sent_bytes[fmt::format("{}/{}", role_name(node.role), label(name, "kind"))] +=
          rise(pid, node.name + name, value);
    }
    if (name.starts_with("chainwitness_wire_bytes_total"))
      costs_.wire_bytes[label(name, "scope")] += rise(pid, node.name + name, value);
    if (name.starts_with("chainwitness_tap_feed_bytes_total"))
      costs_.feed_bytes += rise(pid, node.name + name, value);
    if (name.starts_with("chainwitness_verdict_delay_seconds_bucket"))
      costs_.delays[label(name, "phase")][label(name, "le")] += rise(pid, name, value);
    if (name.starts_with("chainwitness_verdict_delay_seconds_sum"))
      costs_.delays[label(name, "phase")]["sum"] += rise(pid, name, value);
    if (name == "chainwitness_tap_delayed_total") costs_.held_packets += rise(pid, node.name + name, value);
    if (name == R"(chainwitness_replica_leading{group="0"})") use_of(node).role = "controller";
  }
}

void CostMeter::sample_files(const node::NodeSettings& node, pid_t pid) {
  use_of(node).most_files = std::max<uint64_t>(use_of(node).most_files, open_files_of(pid).size());
}

void CostMeter::begin() {
  costs_ = {};
  second_ = 0;
  for (auto& [name, use] : nodes_) use.cpu_seconds = 0;
}

Costs CostMeter::end() const {
  Costs costs = costs_;
  for (const auto& [name, use] : nodes_) {
    costs.most_cpu_seconds[use.role] = std::max(costs.most_cpu_seconds[use.role], use.cpu_seconds);
    costs.most_files[use.role] = std::max(costs.most_files[use.role], use.most_files);
  }
  return costs;
}

}  // namespace cw::lab
