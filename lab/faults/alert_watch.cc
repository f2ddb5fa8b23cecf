#include "lab/faults/alert_watch.h"

#include <nlohmann/json.hpp>

#include "io/files.h"
#include "io/free_ports.h"
#include "io/http_client.h"
#include "lab/live/station_runner.h"

namespace cw::lab {
namespace {

using nlohmann::json;

constexpr const char* kPrometheus = "/usr/bin/prometheus";
constexpr Nanos kStartLimit = 30 * kSecond;

// JSON is YAML too.
json configuration(const node::Settings& settings) {
  std::vector<std::string> targets;
  targets.reserve(settings.nodes.size());
  for (const node::NodeSettings& node : settings.nodes)
    targets.push_back(node.listen_address(node.metrics_port));
  return {{"global", {{"scrape_interval", "1s"}, {"evaluation_interval", "1s"}}},
          {"rule_files", {CW_ALERT_RULES}},
          {"scrape_configs", {{{"job_name", "chainwitness"}, {"static_configs", {{{"targets", targets}}}}}}}};
}

}  // namespace

Result<std::unique_ptr<AlertWatch>> AlertWatch::start(const node::Settings& settings) {
  if (!std::filesystem::exists(kPrometheus))
    return fail(Code::kNotFound, "{} is missing; install the package prometheus", kPrometheus);
  const auto folder = absolute(settings.data.root) / "prometheus";
  const auto file = folder / "prometheus.yml";
  if (Status written = io::write_file(file, configuration(settings).dump(1)); !written)
    return written.error();
  const auto port = io::find_free_ports(1);
  if (!port) return port.error();
  const std::string address = fmt::format("127.0.0.1:{}", *port);
  std::unique_ptr<AlertWatch> watch(
      new AlertWatch({kPrometheus, "--config.file=" + file.string(), "--web.listen-address=" + address,
                      "--storage.tsdb.path=" + (folder / "data").string()},
                     folder / "log", "http://" + address));
  for (const Nanos deadline = lab_now() + kStartLimit; !watch->get("/-/ready");
       sleep_until(lab_now() + kSecond / 10)) {
    if (Status sound = watch->prometheus_.trouble(); !sound) return sound.error();
    if (lab_now() > deadline) return fail(Code::kUnavailable, "Prometheus did not start");
  }
  watch->last_asked_ = lab_now();
  return watch;
}

Result<std::string> AlertWatch::get(const std::string& target) const {
  const auto client = http::Client::open({.urls = {url_}});
  const auto answer = client ? (*client)->request("GET", target) : client.error();
  if (!answer) return answer.error();
  if (answer->status != 200) return fail(Code::kUnavailable, "HTTP {}", answer->status);
  return answer->body;
}

std::set<std::string> AlertWatch::firing() {
  const Nanos now = lab_now();
  const Nanos seconds = (now - last_asked_.exchange(now)) / kSecond + 1;
  const auto body =
      get("/api/v1/query?query=" +
          http::escape(fmt::format("max_over_time(ALERTS{{alertstate=\"firing\"}}[{}s])", seconds)));
  if (!body) return {"(Prometheus did not answer)"};
  std::set<std::string> names;
  const json answer = json::parse(*body);
  for (const json& series : answer.at("data").at("result"))
    names.emplace(series.at("metric").at("alertname"));
  return names;
}

}  // namespace cw::lab
