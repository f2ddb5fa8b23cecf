#include "setup/supervisor.h"

#include <unistd.h>

#include <map>
#include <ranges>

#include "base/text.h"
#include "net/http_client.h"
#include "os/archive.h"
#include "os/clock.h"
#include "os/files.h"
#include "setup/child.h"
#include "setup/node_keys.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kReloadPatience = 10 * kSecond;

// A tap gives its handover up by itself before this (tapd/handover.cc), so only one that hangs is killed.
constexpr std::chrono::seconds kLongestHandover(70);

fs::path log_of(const DataFolder& data, std::span<const NodeSettings> nodes) {
  return data.log(nodes.size() == 1 ? nodes.front().name
                                    : "taps-" + http::escape(nodes.front().spec().host()));
}

std::vector<std::string> command_for(const fs::path& program, const Settings& settings,
                                     std::span<const NodeSettings> nodes) {
  std::vector<std::string> words{program};
  const auto add = [&](std::string_view flag, const auto& value) {
    words.push_back(fmt::format("{}={}", flag, value));
  };
  const auto add_node = [&](const char* verb, const NodeSettings& node) {
    words.insert(words.end(), {verb, node.name});
    add("--role", role_name(node.role));
    add("--host", node.host);
    add("--port", node.port);
    for_each_changed_key(node, [&](const auto& key, const auto& value) { add(key.flag(), value); });
  };
  add_node("run", nodes.front());
  for (const std::string& address : settings.control) add("--control", address);
  add("--data-dir", fs::absolute(settings.data.root).string());
  add("--log", fs::absolute(log_of(settings.data, nodes)).string());
  add("--parent", getpid());
  for (const NodeSettings& node : nodes.subspan(1)) add_node("and", node);
  return words;
}

// Asks the process `pid`, and not another cluster's that has the same port.
Status ask_health(const NodeSettings& node, pid_t pid) {
  const std::string host = node.listen == "0.0.0.0" ? "127.0.0.1" : node.listen == "::" ? "::1" : node.listen;
  auto client = http::Client::open(
      {.urls = {"http://" + format_host_port({host, node.metrics_port})}, .timeout = 2 * kSecond});
  if (!client) return client.error();
  auto health = (*client)->request("GET", "/healthz");
  if (!health) return health.error();
  if (health->headers["x-process"] != std::to_string(pid)) {
    return fail(Code::kUnavailable, "another process has port {}", node.metrics_port);
  }
  return health->status == 200 ? Status() : Error{Code::kUnavailable, std::string(trim(health->body))};
}

// A tap that shares a process does not exit if it cannot start, so only the log says why.
std::optional<std::string> start_failure(const NodeSettings& node, const fs::path& log) {
  const auto text = io::read_file(log);
  const size_t at = text ? text->rfind(fmt::format("] {} cannot start: ", node.name)) : std::string::npos;
  if (at == std::string::npos ||
      text->find(fmt::format(" {} is running", node.name), at) != std::string::npos)
    return std::nullopt;
  const size_t cause = text->find(": ", at) + 2;
  return text->substr(cause, text->find('\n', cause) - cause);
}

class ProcessSupervisor final : public Supervisor {
 public:
  ~ProcessSupervisor() override {
    for (Member& member : members_) member.child->stop();
  }

  void add(const fs::path& program, const Settings& settings, const std::vector<NodeSettings>& nodes) {
    program_ = program;
    data_ = settings.data;
    for (const NodeSettings& node : nodes) places_[node.name] = members_.size();
    spawn(members_.emplace_back(Member{nodes, command_for(program, settings, nodes)}));
  }

  Status reload() override {
    const std::vector<std::string> check{program_, "upgrade", "check", "--data-dir",
                                         fs::absolute(data_.root)};
    if (Status able = run_once(check, data_.log("reload")); !able) return able;
    for (const bool taps : {false, true}) {
      if (taps) std::ignore = wait_ready(kReloadPatience);
      auto chosen = members_ | std::views::filter([&](const Member& member) {
                      return member.nodes.front().is_tap() == taps;
                    });
      for (Member& member : chosen) member.child->stop(taps ? SIGUSR2 : SIGTERM);
      std::vector<std::unique_ptr<Child>> leaving;
      for (Member& member : chosen) {
        if (std::ranges::all_of(member.nodes, std::bind_front(&ProcessSupervisor::lets_go, this)))
          leaving.push_back(std::move(member.child));
        member.child.reset();
        spawn(member);
      }
      if (!taps) continue;
      const auto deadline = std::chrono::steady_clock::now() + kLongestHandover;
      for (const auto& child : leaving) child->await_end(deadline);
    }
    return {};
  }

  Status wait_ready(Nanos timeout) override {
    const Nanos deadline = io::monotonic_now() + timeout;
    for (const auto& [name, place] : places_) {
      const NodeSettings& node = *std::ranges::find(members_[place].nodes, name, &NodeSettings::name);
      for (Status health; !(health = ask_health(node, pid(name)));) {
        if (Status running = check_running(); !running) return running;
        if (io::monotonic_now() > deadline) {
          const auto failure = start_failure(node, log_of(data_, members_[place].nodes));
          return fail(Code::kUnavailable, "{} is not ready: {}", name,
                      failure.value_or(health.error().message));
        }
        std::this_thread::sleep_for(std::chrono::milliseconds(20));
      }
    }
    return {};
  }

  bool all_failing() const override {
    return std::ranges::none_of(members_, [](const Member& member) { return bool(member.child->trouble()); });
  }

  void kill(const std::string& node) override { child(node).kill(); }
  void restart(const std::string& node) override { child(node).restart(); }
  void signal(const std::string& node, int number) override { child(node).signal(number); }
  pid_t pid(const std::string& node) const override { return child(node).pid(); }

  double cpu_seconds() const override {
    double total = 0;
    for (const Member& member : members_) total += member.child->cpu_seconds();
    return total;
  }

 private:
  struct Member {
    std::vector<NodeSettings> nodes;
    std::vector<std::string> command;
    std::unique_ptr<Child> child;
  };

  void spawn(Member& member) const {
    member.child = std::make_unique<Child>(member.command, log_of(data_, member.nodes));
  }

  // Waits until another process can be that node.
  bool lets_go(const NodeSettings& node) const {
    const Nanos deadline = io::monotonic_now() + kReloadPatience;
    while (!io::lock_file(data_.lock(node.name))) {
      if (io::monotonic_now() > deadline) return false;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    return true;
  }

  Child& child(const std::string& node) const { return *members_[places_.at(node)].child; }

  Status check_running() const {
    for (const auto& [name, place] : places_) {
      const Status running = members_[place].child->trouble();
      if (!running) return fail(Code::kIo, "{} cannot start. It {}", name, running.error().message);
    }
    return {};
  }

  fs::path program_;
  DataFolder data_;
  std::vector<Member> members_;
  std::map<std::string, size_t> places_;  // Of each node among those.
};

}  // namespace

Result<std::unique_ptr<Supervisor>> Supervisor::start(const Settings& settings, const Options& options) {
  for (const std::string& host : options.hosts) {
    if (std::ranges::find(settings.nodes, host, &NodeSettings::host) != settings.nodes.end()) continue;
    return fail(Code::kNotFound, "no node in the settings has the host \"{}\"", host);
  }
  if (Status made = io::make_folders(settings.data.log("any").parent_path()); !made) return made.error();
  const fs::path program = options.program.empty() ? io::program_to_start() : options.program;
  auto supervisor = std::make_unique<ProcessSupervisor>();
  std::map<std::string, std::vector<NodeSettings>> taps;  // By server.
  for (const NodeSettings& node : settings.nodes) {
    if (!options.hosts.empty() && std::ranges::count(options.hosts, node.host) == 0) continue;
    if (options.joins_taps && node.is_tap()) {
      taps[node.spec().host()].push_back(node);
    } else {
      supervisor->add(program, settings, {node});
    }
  }
  for (const auto& [server, nodes] : taps) supervisor->add(program, settings, nodes);
  return {std::move(supervisor)};
}

}  // namespace cw::node
