#include "gateway/tenant/chain_metrics.h"

namespace cw::node::tenant {
namespace {

struct ChainMetric {
  const char* name;
  const char* type;
  const char* member;  // A JSON pointer into a chain.
};

constexpr auto kChainMetrics = std::to_array<ChainMetric>({
    {"behind", "gauge", "/freshness/behind"},
    {"recent_coverage", "gauge", "/recent/coverage"},
    {"recent_watched", "gauge", "/recent/watched"},
    {"clean_packets_total", "counter", "/total/clean"},
    {"tampered_packets_total", "counter", "/total/tampered"},
    {"unverifiable_packets_total", "counter", "/total/unverifiable"},
    {"dropped_packets_total", "counter", "/total/dropped"},
    {"gaps_total", "counter", "/total/gaps"},
});

std::string label_value(const Json& text) {
  std::string escaped;
  for (const char c : text.get_ref<const std::string&>()) {
    if (c == '\\' || c == '"' || c == '\n') escaped += '\\';
    escaped += c == '\n' ? 'n' : c;
  }
  return escaped;
}

std::string sample_value(const Json& value) {
  return value.is_boolean() ? fmt::format("{:d}", value.get<bool>()) : value.dump();
}

}  // namespace

std::string chain_metrics(const Json& answer) {
  std::string text = fmt::format("# TYPE chainwitness_more_chains gauge\nchainwitness_more_chains {}\n",
                                 sample_value(answer.at("more")));
  for (const ChainMetric& metric : kChainMetrics) {
    text += fmt::format("# TYPE chainwitness_chain_{} {}\n", metric.name, metric.type);
    const Json::json_pointer member(metric.member);
    for (const Json& chain : answer.at("chains")) {
      if (!chain.contains(member) || chain.at(member).is_null()) continue;
      text += fmt::format("chainwitness_chain_{}{{tenant=\"{}\",chain=\"{}\",chain_id=\"{}\"}} {}\n",
                          metric.name, label_value(chain.at("tenant")), label_value(chain.at("name")),
                          chain.at("id").dump(), sample_value(chain.at(member)));
    }
  }
  return text;
}

}  // namespace cw::node::tenant
