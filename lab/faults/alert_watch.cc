#include "lab/faults/alert_watch.h"

#include <nlohmann/json.hpp>

#include "lab/live/station_runner.h"
#include "net/http_client.h"
#include "os/files.h"
#include "os/free_ports.h"

namespace cw::lab {
namespace {

using nlohmann::json;

constexpr const char* kRules =
#include "alert_rules.inc"
    ;
constexpr const char* kNoAnswer = "(Prometheus did not answer)";
constexpr Nanos kPrometheusStartLimit = 30 * kSecond;

// JSON is YAML too.
json configuration(const node::Settings& settings) {
  std::vector<std::string> targets;
  targets.reserve(settings.nodes.size());
  for (const node::NodeSettings& node : settings.nodes)
    targets.push_back(node.listen_address(node.metrics_port));
  return {{"global", {{"scrape_interval", "1s"}, {"evaluation_interval", "1s"}}},
          {"rule_files", {"alerts.yml"}},
          {"scrape_configs", {{{"job_name", "chainwitness"}, {"static_configs", {{{"targets", targets}}}}}}}};
}

}  // namespace

Result<std::unique_ptr<AlertWatch>> AlertWatch::start(const node::Settings& settings) {
  const auto folder = absolute(settings.data.root) / "prometheus";
  const auto file = folder / "prometheus.yml";
  if (Status written = io::write_file(file, configuration(settings).dump(1)); !written)
    return written.error();
  if (Status written = io::write_file(folder / "alerts.yml", kRules); !written) return written.error();
  const auto port = io::find_free_ports(1);
  if (!port) return port.error();
  const std::string address = fmt::format("127.0.0.1:{}", *port);
  std::unique_ptr<AlertWatch> watch(
      new AlertWatch({"/usr/bin/env", "prometheus", "--config.file=" + file.string(),
                      "--web.listen-address=" + address, "--storage.tsdb.path=" + (folder / "data").string()},
                     folder / "log", "http://" + address));
  for (const Nanos deadline = lab_now() + kPrometheusStartLimit; !watch->get("/-/ready");
       sleep_until(lab_now() + kSecond / 10)) {
    if (Status sound = watch->prometheus_.trouble(); !sound)
      return fail(Code::kUnavailable, "Prometheus, which must be on the PATH, {}", sound.error().message);
    if (lab_now() > deadline) return fail(Code::kUnavailable, "Prometheus did not start");
  }
  return watch;
}

Result<std::string> AlertWatch::get(const std::string& target) const {
  const auto client = http::Client::open({.urls = {url_}});
  const auto answer = client ? (*client)->request("GET", target) : client.error();
  if (!answer) return answer.error();
  if (answer->status != 200) return fail(Code::kUnavailable, "HTTP {}", answer->status);
  return answer->body;
}

std::set<std::string> AlertWatch::rules() const {
  const auto body = get("/api/v1/rules");
  if (!body) return {kNoAnswer};
  std::set<std::string> names;
  const json answer = json::parse(*body);
  for (const json& group : answer.at("data").at("groups")) {
    for (const json& rule : group.at("rules")) names.emplace(rule.at("name"));
  }
  return names;
}

std::set<std::string> AlertWatch::fired_since(Nanos time) const {
  const Nanos seconds = (lab_now() - time) / kSecond + 2;
  const auto body =
      get("/api/v1/query?query=" +
          http::escape(fmt::format("max_over_time(ALERTS{{alertstate=\"firing\"}}[{}s])", seconds)));
  if (!body) return {kNoAnswer};
  std::set<std::string> names;
  const json answer = json::parse(*body);
  for (const json& series : answer.at("data").at("result"))
    names.emplace(series.at("metric").at("alertname"));
  return names;
}

}  // namespace cw::lab
