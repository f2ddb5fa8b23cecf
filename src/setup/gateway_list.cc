#include "setup/gateway_list.h"

#include <fmt/ranges.h>

#include <set>

#include "os/files.h"

namespace cw::node {
namespace {

using Words = std::vector<std::string>;

constexpr size_t kGatewaysListed = 16;

std::string mark_of(const std::string& server, const std::string& name = {}) {
  return http::escape(server) + "/" + http::escape(name);
}

Result<Words> read_marks(const DataFolder& data) {
  Result<Words> marks = io::read_words(data.barred_gateways());
  return !marks && marks.error().code == Code::kNotFound ? Words() : marks;
}

bool is_barred(const Words& marks, const pb::NodeSpec& node) {
  return std::ranges::count(marks, mark_of(node.host())) > 0 ||
         std::ranges::count(marks, mark_of(node.host(), node.name())) > 0;
}

// It writes only a change, so that a full disk keeps no node from starting.
Status store(const std::filesystem::path& path, const Words& words) {
  const Result<Words> stored = io::read_words(path);
  if (stored && *stored == words) return {};
  return io::write_file(path, fmt::format("{}\n", fmt::join(words, "\n")));
}

}  // namespace

Result<Words> read_bars(const DataFolder& data) { return read_marks(data); }

Status write_bars(const DataFolder& data, const Words& bars) { return store(data.barred_gateways(), bars); }

void add_bar(Words& bars, const pb::NodeSpec& node) {
  if (!is_barred(bars, node)) bars.push_back(mark_of(node.host(), node.name()));
}

bool knows_gateway(const DataFolder& data, const std::string& url, const std::string& host) {
  const auto listed = io::read_words(data.gateways());
  const auto marks = read_marks(data);
  return (listed && std::ranges::count(*listed, url.substr(0, url.find_last_not_of('/') + 1)) > 0) ||
         (marks &&
          std::ranges::any_of(*marks, [&](const auto& mark) { return mark.starts_with(mark_of(host)); }));
}

Words leave_out_barred(const Words& bars, Settings& settings) {
  Words names;
  std::erase_if(settings.nodes, [&](const NodeSettings& node) {
    const bool barred = is_barred(bars, node.spec());
    if (barred) names.push_back(node.name);
    return barred;
  });
  return names;
}

std::optional<pb::Expulsion> bar_on(const Words& bars, const pb::NodeSpec& node) {
  if (!is_barred(bars, node)) return std::nullopt;
  pb::Expulsion expulsion;
  expulsion.set_whole_server(std::ranges::count(bars, mark_of(node.host())) > 0);
  expulsion.set_name(expulsion.whole_server() ? node.host() : node.name());
  return expulsion;
}

Status list_gateways(const Settings& settings) {
  const Result<Words> marks = read_marks(settings.data);
  if (!marks) return marks.error();
  Words urls;
  bool has_gateway = false;
  for (const NodeSettings& node : settings.nodes) {
    if (node.role != Role::kGateway) continue;
    has_gateway = true;
    if (urls.size() < kGatewaysListed && !is_barred(*marks, node.spec())) urls.push_back(node.api_url());
  }
  if (!has_gateway && io::read_file(settings.data.gateways())) return {};
  return store(settings.data.gateways(), urls);
}

Status bar_gateways(const DataFolder& data, const pb::ClusterStatus& cluster, const std::string& server,
                    const std::string& name) {
  Result<Words> urls = io::read_words(data.gateways());
  if (!urls) return {};
  Result<Words> marks = read_marks(data);
  if (!marks) return marks.error();
  if (std::ranges::count(*marks, mark_of(server, name)) == 0) marks->push_back(mark_of(server, name));
  if (Status marked = store(data.barred_gateways(), *marks); !marked) return marked;

  // A gateway that last ran under an earlier release has not told its port. So a barred one's host keeps only
  // the addresses that others are known to have.
  std::set<std::string> barred;
  std::set<std::string> trusted;
  for (const pb::NodeStatus& node : cluster.nodes()) {
    const pb::NodeSpec& spec = node.record().spec();
    if (spec.role() != pb::NodeSpec::GATEWAY) continue;
    const std::string host = spec.rpc_address().substr(0, spec.rpc_address().rfind(':') + 1);
    is_barred(*marks, spec) ? barred.insert(host) : trusted.insert(host + std::to_string(spec.api_port()));
  }
  std::erase_if(*urls, [&](const std::string& url) {
    const std::string address = url.substr(url.rfind('/') + 1);
    return barred.contains(address.substr(0, address.rfind(':') + 1)) && !trusted.contains(address);
  });
  return store(data.gateways(), *urls);
}

std::function<Status()> undo_for_bars(const DataFolder& data) {
  return [data, urls = io::read_words(data.gateways()), marks = read_marks(data)]() -> Status {
    if (!urls || !marks) return {};
    if (Status listed = store(data.gateways(), *urls); !listed) return listed;
    return store(data.barred_gateways(), *marks);
  };
}

Status unbar_gateways(const DataFolder& data, const std::string& server) {
  Result<Words> marks = read_marks(data);
  if (!marks) return marks.error();
  const auto is_its = [&](const std::string& mark) { return mark.starts_with(mark_of(server)); };
  return std::erase_if(*marks, is_its) == 0 ? Status() : store(data.barred_gateways(), *marks);
}

}  // namespace cw::node
