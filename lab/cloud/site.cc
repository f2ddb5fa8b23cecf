#include "lab/cloud/site.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "base/verdict_text.h"
#include "lab/cloud/fabric.h"
#include "lab/live/station_runner.h"
#include "os/files.h"
#include "setup/setup.h"

namespace cw::cloud {
namespace {

using node::Role;

constexpr const char* kControlServer = "127.0.0.1";
constexpr const char* kEdgeServer = "127.0.0.10";
constexpr const char* kTenant = "acme";
constexpr Nanos kPatience = 30 * kSecond;

Status keep_trying(const std::function<Status()>& attempt) {
  for (const Nanos deadline = lab::lab_now() + kPatience;;
       lab::sleep_until(lab::lab_now() + 100 * kMillisecond)) {
    if (Status done = attempt(); done || lab::lab_now() > deadline) return done;
  }
}

node::Settings settings_of_site(const std::filesystem::path& data_dir) {
  node::Settings settings{.data = {data_dir}, .groups = 1, .replicas = 3, .tenants = {kTenant}};
  const auto add_node = [&](Role role, std::string_view suffix, const char* host) {
    node::NodeSettings& node = settings.nodes.emplace_back(
        node::make_node(fmt::format("{}-{}", role_name(role), suffix), role, host,
                        node::kDefaultFirstPort + node::kPortsPerNode * settings.nodes.size()));
    node.add_clsact = node.is_tap();
    return node.name;
  };
  for (const char* number : {"1", "2", "3"}) add_node(Role::kLedger, number, kControlServer);
  for (const char* number : {"1", "2"}) add_node(Role::kVerifier, number, kControlServer);
  add_node(Role::kGateway, "1", kControlServer);

  pb::ChainSpec& chain = settings.chains.emplace_back();
  chain.set_tenant(kTenant);
  chain.set_name("web");
  chain.set_vni(100);
  const auto add_ends = [&](const char* name, const char* host, const std::string& in,
                            const std::string& out) {
    for (const Role role : {Role::kTagger, Role::kExit}) {
      pb::InstanceSpec& instance = role == Role::kTagger ? *chain.add_taggers() : *chain.add_exits();
      instance.set_name(name);
      instance.set_node(add_node(role, name, host));
      instance.add_at(role == Role::kTagger ? in : out);
    }
  };
  add_ends("edge", kEdgeServer, "uplink:rx back", "uplink:tx mac " + mac_text(kRouterMac));
  add_ends("a", kGuestServers[0], "ports/web:rx", "ports/web:tx back mac own");
  add_ends("b", kGuestServers[1], "ports/web:rx", "ports/web:tx back mac own");
  pb::FunctionSpec& firewall = *chain.add_functions();
  firewall.set_name("fw");
  firewall.set_witness(add_node(Role::kWitness, "edge", kEdgeServer));
  firewall.add_enters("fw-a:tx mac " + mac_text(kFirewallMacs[0]));
  firewall.add_enters("fw-b:tx back mac " + mac_text(kFirewallMacs[1]));
  for (const char* point : {"fw-b:rx", "fw-a:rx back"}) firewall.add_leaves(point);
  firewall.set_switched(true);
  return settings;
}

CriticalIncident incident_from(const nlohmann::json& json) {
  CriticalIncident incident{json.at("summary"), *parse_time(json.at("first_time").get<std::string>()),
                            *parse_time(json.at("last_time").get<std::string>())};
  for (const nlohmann::json& each : json.value("findings", nlohmann::json::array())) {
    Finding& finding = incident.findings.emplace_back();
    for (const Kind kind : {Kind::kDrop, Kind::kModify, Kind::kInject, Kind::kReroute}) {
      if (each.value("kind", "") == name_of(kind)) finding.kind = kind;
    }
    finding.where = each.at("where");
  }
  return incident;
}

}  // namespace

Result<std::unique_ptr<Site>> Site::start(const std::filesystem::path& data_dir) {
  std::unique_ptr<Site> site(new Site(settings_of_site(data_dir)));
  if (Status made = node::set_up(site->settings_); !made) return made.error();
  for (const char* host : {kControlServer, kEdgeServer, kGuestServers[0], kGuestServers[1]}) {
    auto supervisor = node::Supervisor::start(site->settings_, {.hosts = {host}, .joins_taps = true});
    if (!supervisor) return supervisor.error();
    site->servers_[host] = std::move(*supervisor);
  }
  for (const auto& [host, supervisor] : site->servers_) {
    if (Status ready = supervisor->wait_ready(kPatience); !ready) return ready.error();
  }
  if (Status healthy = keep_trying([&] { return site->health(); }); !healthy) return healthy.error();
  return site;
}

Result<std::unique_ptr<http::Client>> Site::open_with(const std::filesystem::path& token_file) const {
  const Result<std::string> token = io::read_trimmed(token_file);
  if (!token) return token.error();
  return http::Client::open({.urls = {settings_.find("gateway-1")->api_url()},
                             .token = *token,
                             .authority = settings_.data.authority()});
}

Result<std::unique_ptr<http::Client>> Site::open_as_tenant() const {
  return open_with(settings_.data.tenant_token(kTenant));
}

template <typename Answer>
Result<Answer> Site::ask(std::string_view method, const std::string& path,
                         const google::protobuf::Message* body) const {
  auto http = open_with(settings_.data.operator_token());
  if (!http) return http.error();
  return cli::OperatorClient(std::move(*http), false).ask<Answer>(method, path, body);
}

Status Site::change(std::string_view method, const std::string& path,
                    const google::protobuf::Message* body) const {
  return keep_trying([&]() -> Status {
    const auto answer = ask<pb::ChangeAnswer>(method, path, body);
    if (!answer) return fail(answer.error().code, "{} {}: {}", method, path, answer.error().message);
    if (answer->waiting_for().empty()) return {};
    return fail(Code::kUnavailable, "{} {} waits for {}", method, path,
                fmt::join(answer->waiting_for(), ", "));
  });
}

Status Site::health() const {
  const auto status = ask<pb::ClusterStatus>("GET", "status");
  if (!status) return status.error();
  if (status->health() == "healthy") return {};
  return fail(Code::kUnavailable, "{}: {}", status->health(), fmt::join(status->problems(), "; "));
}

Result<std::string> Site::verifier() const {
  const auto list = ask<pb::ChainList>("GET", "chains");
  if (!list) return list.error();
  return list->chains(0).verifier();
}

Status Site::move_verifier() const {
  const auto first = verifier();
  if (!first) return first.error();
  if (Status drained = change("POST", fmt::format("nodes/{}/drain", *first)); !drained) return drained;
  const Status moved = keep_trying([&]() -> Status {
    const auto now = verifier();
    return now && *now != *first ? Status() : fail(Code::kUnavailable, "the chain does not leave {}", *first);
  });
  return moved ? change("POST", fmt::format("nodes/{}/undrain", *first)) : moved;
}

Status Site::reload_taps() const {
  node::Supervisor& server = *servers_.at(kGuestServers[0]);
  if (Status reloaded = server.reload(); !reloaded) return reloaded;
  return server.wait_ready(kPatience);
}

Status Site::rotate_key() const { return change("POST", "chains/web/rotate-key"); }

Result<std::vector<CriticalIncident>> Site::critical_incidents() const {
  const auto http = open_as_tenant();
  if (!http) return http.error();
  std::map<std::string, CriticalIncident> by_id;  // One that grows is listed again.
  for (std::string after;;) {
    const auto answer = (*http)->request("GET", "/v1/incidents?severity=critical&limit=1000" + after);
    if (!answer) return answer.error();
    if (answer->status != 200) return cli::refusal_of(*answer);
    const auto page = nlohmann::json::parse(answer->body);
    for (const nlohmann::json& each : page.at("incidents")) by_id[each.at("id")] = incident_from(each);
    if (!page.at("more").get<bool>()) break;
    after = "&cursor=" + http::escape(page.at("cursor").get<std::string>());
  }
  std::vector<CriticalIncident> all;
  all.reserve(by_id.size());
  for (auto& [id, incident] : by_id) all.push_back(std::move(incident));
  return all;
}

}  // namespace cw::cloud
