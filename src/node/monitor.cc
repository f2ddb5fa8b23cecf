#include "node/monitor.h"

#include <unistd.h>

#include <numeric>

namespace cw::node {
namespace {

struct TrafficKind {
  const char* name;
  int first_method;
  int last_method;
};

constexpr std::array<TrafficKind, 6> kTrafficKinds{{{"ping", 0, 0},
                                                    {"pull", 1, 9},
                                                    {"verifier", 10, 19},
                                                    {"raft", 20, 39},
                                                    {"ledger", 40, 59},
                                                    {"control", 60, 255}}};

void report_scope(const io::Traffic::Scope& sent, const std::string& scope, io::Metrics& metrics) {
  for (const TrafficKind& kind : kTrafficKinds) {
    const auto* methods = sent.method_bytes.data();
    metrics.counter("chainwitness_sent_bytes_total", "Requests and answers sent to other nodes, before TLS.",
                    std::accumulate(methods + kind.first_method, methods + kind.last_method + 1, 0.0),
                    {{"kind", kind.name}, {"scope", scope}});
  }
  metrics.counter("chainwitness_wire_bytes_total", "All bytes written to other nodes' connections, with TLS.",
                  sent.wire_bytes, {{"scope", scope}});
}

std::string scrape(const NodeSettings& node, Nanos started, const io::Traffic& traffic, Service& service) {
  io::Metrics metrics;
  metrics.gauge("chainwitness_healthy", "1 if /healthz would answer 200.",
                static_cast<bool>(service.health()),
                {{"node", node.name}, {"role", std::string(role_name(node.role))}});
  metrics.add_process(started);
  report_scope(traffic.local, "local", metrics);
  report_scope(traffic.remote, "remote", metrics);
  metrics.gauge("chainwitness_connections", "Connections to and from other nodes.", traffic.connections);
  metrics.counter("chainwitness_refused_connections_total",
                  "Connections refused for their certificate, their protocol or a limit.", traffic.refused);
  service.report(metrics);
  return metrics.text();
}

}  // namespace

http::Router monitor_routes(const NodeSettings& node, const io::NetRuntime& runtime, Service& service) {
  http::Router router;
  router.add(
      "GET", "/metrics",
      [&, started = runtime.wall()](const http::Request&, const std::shared_ptr<http::Responder>& out) {
        out->respond({200, "text/plain; version=0.0.4", scrape(node, started, runtime.traffic(), service)});
      });
  router.add("GET", "/healthz", [&](const http::Request&, const std::shared_ptr<http::Responder>& out) {
    http::Response response = health_response(service.health());
    response.headers["X-Process"] = std::to_string(getpid());
    out->respond(std::move(response));
  });
  return router;
}

}  // namespace cw::node
