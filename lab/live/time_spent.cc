#include "lab/live/time_spent.h"

#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <cmath>
#include <filesystem>
#include <fstream>

namespace cw::lab {
namespace {

constexpr double kSectorBytes = 512;

// The next so many.
template <size_t N>
std::array<double, N> numbers_in(std::istream& in) {
  std::array<double, N> numbers{};
  for (double& number : numbers) in >> number;
  return numbers;
}

// Leaves out those that only pass on to another, such as loop devices and bridges.
std::vector<std::filesystem::path> real_devices(const std::filesystem::path& kind) {
  std::vector<std::filesystem::path> devices;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(kind, error)) {
    if (exists(entry.path() / "device", error)) devices.push_back(entry.path());
  }
  return devices;
}

double seconds_of_ticks(double ticks) { return ticks / static_cast<double>(sysconf(_SC_CLK_TCK)); }

}  // namespace

Totals machine_accounts() {
  std::ifstream stat("/proc/stat");
  stat.ignore(4);
  const auto [user, nice, system, idle, disk_wait, irq, softirq, stolen] = numbers_in<8>(stat);
  Totals accounts{{"user", user + nice}, {"system", system},       {"softirq", irq + softirq},
                  {"stolen", stolen},    {"disk_wait", disk_wait}, {"idle", idle}};
  for (auto& [name, ticks] : accounts) ticks = seconds_of_ticks(ticks);
  for (const std::filesystem::path& disk : real_devices("/sys/block")) {
    std::ifstream file(disk / "stat");
    const auto fields = numbers_in<10>(file);
    accounts["disk_written"] += fields[6] * kSectorBytes;
    accounts["disk_busy"] += fields[9] / 1e3;
  }
  for (const std::filesystem::path& card : real_devices("/sys/class/net")) {
    std::ifstream file(card / "statistics/tx_bytes");
    accounts["sent"] += numbers_in<1>(file)[0];
  }
  return accounts;
}

Totals process_accounts(pid_t pid) {
  Totals accounts;
  std::ifstream stat(fmt::format("/proc/{}/stat", pid));
  stat.ignore(std::numeric_limits<std::streamsize>::max(), ')').ignore(2);
  const auto fields = numbers_in<12>(stat);
  if (!stat) return accounts;
  accounts["user"] = seconds_of_ticks(fields[10]);
  accounts["system"] = seconds_of_ticks(fields[11]);
  std::error_code error;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), error), end;
       !error && task != end; task.increment(error)) {
    std::ifstream file(task->path() / "schedstat");
    const auto [ran, queued, runs] = numbers_in<3>(file);
    accounts["queued"] += queued / 1e9;
    accounts["runs"] += runs;
  }
  return accounts;
}

nlohmann::ordered_json delay_figures(const Totals& delays) {
  std::map<double, double> up_to;
  for (const auto& [bound, count] : delays) {
    if (bound != "sum") up_to[std::strtod(bound.c_str(), nullptr)] = count;
  }
  const double all = up_to.empty() ? 0 : up_to.rbegin()->second;
  if (all == 0) return nullptr;
  const auto quantile = [&](double share) {
    double low = 0;
    double below = 0;
    for (const auto& [high, count] : up_to) {
      if (std::isinf(high)) break;
      if (count >= share * all) return low + (high - low) * (share * all - below) / (count - below);
      low = high;
      below = count;
    }
    return low;
  };
  const auto ms = [](double seconds) { return std::llround(seconds * 1e3); };
  return {{"mean", ms(delays.at("sum") / all)},
          {"p50", ms(quantile(0.5))},
          {"p90", ms(quantile(0.9))},
          {"p99", ms(quantile(0.99))}};
}

}  // namespace cw::lab
