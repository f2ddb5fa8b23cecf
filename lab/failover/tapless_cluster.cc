#include "lab/failover/tapless_cluster.h"

#include <sstream>

#include "cli/operator_client.h"
#include "control/agent.h"
#include "lab/faults/tenant_client.h"
#include "lab/live/cost_meter.h"
#include "lab/live/station_runner.h"
#include "net/net_runtime.h"
#include "os/files.h"

namespace cw::lab {
namespace {

constexpr Nanos kStartLimit = 60 * kSecond;

}  // namespace

Result<std::unique_ptr<TaplessCluster>> TaplessCluster::start(const Plan& plan) {
  std::unique_ptr<TaplessCluster> cluster(new TaplessCluster(plan));
  node::Settings settings = plan.settings;
  settings.data.root = cluster->folder_.path();
  std::erase_if(settings.nodes, std::mem_fn(&node::NodeSettings::is_tap));
  std::error_code error;
  copy(plan.settings.data.root, settings.data.root, std::filesystem::copy_options::recursive, error);
  if (error) return fail(Code::kIo, "cannot copy the data folder: {}", error.message());

  auto supervisor = node::Supervisor::start(settings, {});
  if (!supervisor) return supervisor.error();
  cluster->supervisor_ = std::move(*supervisor);
  if (Status ready = cluster->supervisor_->wait_ready(kStartLimit); !ready) return ready.error();
  return cluster;
}

Result<std::map<std::string, pb::Chain>> TaplessCluster::chains() const {
  const node::DataFolder& data = plan_.settings.data;
  const Result<std::vector<std::string>> ledgers = io::read_words(data.control());
  if (!ledgers) return ledgers.error();

  std::map<std::string, pb::Chain> chains;
  io::EventLoop loop;
  std::vector<std::unique_ptr<io::NetRuntime>> runtimes;
  std::deque<control::Agent> agents;
  const auto on_chain = [&](const pb::ChainRecord& record) {
    chains[record.chain().name()] = record.chain();
    if (chains.size() == plan_.chains.size()) loop.stop();
  };
  for (const ServerPlan& server : plan_.servers) {
    const node::NodeSettings& tagger = plan_.settings.nodes[server.taps.front()];
    auto runtime = io::NetRuntime::open(loop, {.credentials = data.credentials(tagger.name)});
    if (!runtime) return runtime.error();
    runtimes.push_back(std::move(*runtime));
    agents
        .emplace_back(*runtimes.back(), tagger.spec(), control::Ways{*ledgers},
                      control::AgentHooks{.on_chain = on_chain})
        .start();
  }
  loop.after(kStartLimit, [&] { loop.stop(); });
  loop.run();
  if (chains.size() < plan_.chains.size())
    return fail(Code::kUnavailable, "the taggers never got their chains");
  return chains;
}

Status TaplessCluster::gather_chains(size_t verifiers) const {
  const auto name = [](size_t index) { return fmt::format("verifier-{}", index + 1); };
  const auto on_spares = [&](const std::string& action) {
    Status done;
    for (size_t index = verifiers; done && index < plan_.shape.pooled_verifiers; ++index)
      done = operate(name(index), action);
    return done;
  };
  if (Status draining = on_spares("drain"); !draining) return draining;
  for (const Nanos limit = lab_now() + kStartLimit; lab_now() < limit;
       sleep_until(lab_now() + kSecond / 10)) {
    size_t chains = 0;
    for (size_t index = 0; index < verifiers; ++index)
      chains += std::llround(metric(name(index), "chainwitness_chains").value_or(0));
    if (chains == plan_.chains.size()) return on_spares("undrain");
  }
  return fail(Code::kUnavailable, "the spare verifiers kept their chains");
}

template <typename Answer>
Result<Answer> TaplessCluster::ask(const char* method, const std::string& path) const {
  auto http = open_gateways(plan_, plan_.settings.data.operator_token(), 0);
  if (!http) return http.error();
  return cli::OperatorClient(std::move(*http), false).ask<Answer>(method, path);
}

Result<std::map<std::string, uint32_t>> TaplessCluster::groups() const {
  std::map<std::string, uint32_t> groups;
  for (ChainId after = 0;;) {
    const auto list = ask<pb::ChainList>("GET", fmt::format("chains?after={}", after));
    if (!list) return list.error();
    for (const pb::ChainInfo& chain : list->chains()) groups[chain.spec().name()] = chain.group();
    after = list->next();
    if (after == 0) return groups;
  }
}

Result<std::string> TaplessCluster::busiest_leader() const {
  const auto by_chain = groups();
  const auto status = by_chain ? ask<pb::ClusterStatus>("GET", "status") : by_chain.error();
  if (!status) return status.error();
  const auto busiest = std::ranges::max_element(status->groups(), {}, [&](const pb::GroupStatus& group) {
    return std::ranges::count_if(*by_chain, [&](const auto& chain) { return chain.second == group.id(); });
  });
  if (busiest->leader().empty()) return fail(Code::kUnavailable, "group {} has no leader", busiest->id());
  return busiest->leader();
}

Status TaplessCluster::operate(const std::string& node, const std::string& action) const {
  const auto answer = ask<pb::ChangeAnswer>("POST", "nodes/" + node + "/" + action);
  return answer ? Status() : answer.error();
}

std::map<std::string, double> TaplessCluster::cpu_seconds() const {
  CostMeter meter;
  for (const node::NodeSettings& node : plan_.settings.nodes) {
    if (!node.is_tap()) meter.sample_cpu(node, supervisor_->pid(node.name));
  }
  return meter.end().cpu_seconds;
}

std::map<std::string, double> TaplessCluster::metrics(const std::string& node) const {
  const node::NodeSettings& settings = *plan_.settings.find(node);
  auto client = http::Client::open({.urls = {"http://" + settings.listen_address(settings.metrics_port)}});
  const auto answer = client ? (*client)->request("GET", "/metrics") : client.error();
  std::map<std::string, double> all;
  std::istringstream lines(answer ? answer->body : "");
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("chainwitness_"))
      all[line.substr(0, line.find_first_of("{ "))] += std::strtod(&line[line.rfind(' ') + 1], nullptr);
  }
  return all;
}

std::optional<double> TaplessCluster::metric(const std::string& node, const std::string& name) const {
  const std::map<std::string, double> all = metrics(node);
  return all.contains(name) ? std::optional(all.at(name)) : std::nullopt;
}

}  // namespace cw::lab
