#include "lab/faults/cluster.h"

#include <regex>

#include "lab/faults/tenant_client.h"
#include "lab/live/station_runner.h"
#include "setup/setup.h"

namespace cw::lab {
namespace {

constexpr Nanos kStartLimit = 60 * kSecond;
constexpr Nanos kRetryAfter = 200 * kMillisecond;

std::string metrics_text(const node::NodeSettings& node) {
  auto client =
      http::Client::open({.urls = {"http://" + node.listen_address(node.metrics_port)}, .timeout = kSecond});
  const auto answer = client ? (*client)->request("GET", "/metrics") : client.error();
  return answer ? answer->body : "";
}

}  // namespace

Status FaultCluster::found() {
  for (node::NodeSettings& node : settings_.nodes) {
    if (node.role == node::Role::kGateway) continue;  // No node calls one.
    if (node.is_tap()) node.packet_host = Relay::kBack;
    node.host = Relay::kFront;
  }
  settings_.tenants.emplace_back(Probe::kTenant);
  settings_.tenants.emplace_back(Provoker::kTenant);
  for (const ChainPlan& chain : plan_.chains) settings_.chains.push_back(plan_.spec(chain));
  for (size_t server = 0; server < plan_.servers.size(); ++server) {
    auto probe = Probe::open(plan_, *network_, server);
    if (!probe) return probe.error();
    settings_.chains.push_back((*probe)->spec());
    auto provoker = Provoker::open(plan_, server, (*probe)->spec());
    if (!provoker) return provoker.error();
    settings_.chains.push_back((*provoker)->spec());
    probes_.push_back(std::move(*probe));
    provokers_.push_back(std::move(*provoker));
  }
  if (plan_.shape.attach == Attach::kKernel) {
    for (const pb::ChainSpec& chain : settings_.chains) outages_.add_chain(chain);
  }
  return node::set_up(settings_);
}

Result<std::unique_ptr<FaultCluster>> FaultCluster::start(Plan plan) {
  std::unique_ptr<FaultCluster> cluster(new FaultCluster(std::move(plan)));
  auto network = Network::lay(cluster->plan_, cluster->plan_.shape.hosts[0]);
  if (!network) return network.error();
  cluster->network_ = std::move(*network);
  if (Status made = cluster->found(); !made) return made.error();
  auto supervisor = node::Supervisor::start(cluster->settings_, {});
  if (!supervisor) return supervisor.error();
  cluster->supervisor_ = std::move(*supervisor);

  Relay::Options options{.pid = std::bind_front(&node::Supervisor::pid, cluster->supervisor_.get())};
  for (const node::NodeSettings& node : cluster->settings_.nodes)
    options.ports.emplace_back(node.name, node.port);
  auto relay = Relay::open(std::move(options));
  if (!relay) return relay.error();
  cluster->relay_ = std::move(*relay);
  if (Status ready = cluster->supervisor_->wait_ready(kStartLimit); !ready) return ready.error();
  return cluster;
}

FaultCluster::Nodes FaultCluster::all() const {
  Nodes nodes;
  for (const node::NodeSettings& node : settings_.nodes) nodes.insert(node.name);
  return nodes;
}

FaultCluster::Nodes FaultCluster::all(node::Role role) const {
  Nodes nodes = all();
  std::erase_if(nodes, [&](const std::string& name) { return settings_.find(name)->role != role; });
  return nodes;
}

std::vector<FaultCluster::Replica> FaultCluster::replicas() const {
  static const std::regex kLeading(R"re(chainwitness_replica_leading\{group="(\d+)"\} (\d))re");
  std::vector<Replica> replicas;
  for (const std::string& node : all(node::Role::kLedger)) {
    const std::string text = metrics_text(*settings_.find(node));
    for (std::sregex_iterator match(text.begin(), text.end(), kLeading), end; match != end; ++match) {
      const std::string recovered =
          fmt::format("chainwitness_replica_recovering{{group=\"{}\"}} 0", match->str(1));
      replicas.push_back({.node = node,
                          .group = static_cast<uint32_t>(std::stoul(match->str(1))),
                          .leading = match->str(2) == "1",
                          .recovering = text.find(recovered) == std::string::npos});
    }
  }
  return replicas;
}

bool FaultCluster::ledgers_whole() const {
  const std::vector<Replica> found = replicas();
  const auto groups = static_cast<ptrdiff_t>(settings_.groups) + 1;
  return std::ssize(found) == groups * settings_.replicas &&
         std::ranges::count(found, true, &Replica::leading) == groups &&
         std::ranges::none_of(found, &Replica::recovering);
}

template <typename Answer>
Result<Answer> FaultCluster::ask(std::string_view method, const std::string& path,
                                 const google::protobuf::Message* body, Nanos withheld) const {
  auto http = open_gateways(plan_, settings_.data.operator_token(), lab_now(), withheld);
  if (!http) return http.error();
  return cli::OperatorClient(std::move(*http), false).ask<Answer>(method, path, body);
}

Status FaultCluster::operate(std::string_view method, const std::string& path, Nanos deadline,
                             const google::protobuf::Message* body, Nanos withheld) const {
  for (;; sleep_until(lab_now() + kRetryAfter)) {
    const auto answer = ask<pb::ChangeAnswer>(method, path, body, withheld);
    if (answer) return {};
    if (lab_now() > deadline) return answer.error();
  }
}

Result<pb::ChainList> FaultCluster::chains() const { return ask<pb::ChainList>("GET", "chains"); }
Result<pb::ClusterStatus> FaultCluster::status() const { return ask<pb::ClusterStatus>("GET", "status"); }

}  // namespace cw::lab
