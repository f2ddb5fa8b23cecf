#include "setup/settings_file.h"

#include <toml++/toml.h>

#include <set>
#include <sstream>

#include "control/limits.h"
#include "os/toml_reader.h"
#include "setup/chain_file.h"
#include "setup/node_keys.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxPort = 65535;

constexpr std::string_view kDefaultText = R"(# A whole ChainWitness cluster on one machine.
data_dir = "."
first_port = {first_port}
groups = 2
replicas = 5

[[node]]
role = "tagger"
count = 1

[[node]]
role = "witness"
count = 3

[[node]]
role = "exit"
count = 1

[[node]]
role = "verifier"
count = 2

[[node]]
role = "ledger"
count = 5

[[node]]
role = "gateway"
count = 1

# The tenants and chains that a new cluster starts with. Change them later with `chainwitness tenant` and
# `chainwitness chain`.
[[tenant]]
name = "default"

[[chain]]
tenant = "default"
name = "web"
vni = 100
tagger = "tagger-1"
exit = "exit-1"
egress = "127.0.0.1:{egress_port}"
)";

// One [[node]] table, which stands for several nodes if it has a count.
void read_nodes(io::TomlReader& table, int first_port, const fs::path& folder,
                std::vector<NodeSettings>& nodes) {
  const Result<Role> parsed = parse_role(table.required_text("role"));
  if (!parsed) table.reject("role", parsed.error().message);
  const Role role = parsed ? *parsed : Role::kTagger;
  const std::string name = table.text("name").value_or(std::string(role_name(role)));
  const std::string host = table.text("host").value_or("127.0.0.1");
  const int port = table.integer("port", 1, kMaxPort - 2).value_or(default_port(role, first_port));
  const std::optional<int64_t> count = table.integer("count", 1, (kMaxPort + 1 - port) / kPortsPerNode);

  for (int index = 0; index < count.value_or(1); ++index) {
    const int shift = index * kPortsPerNode;
    NodeSettings node =
        make_node(count ? fmt::format("{}-{}", name, index + 1) : name, role, host, port + shift);
    for (const auto& key : kTextKeys) node.*key.field = table.text(key.name).value_or(node.*key.field);
    for (const auto& key : kCountKeys) node.*key.field = table.integer(key.name, 1, UINT32_MAX).value_or(0);
    node.add_clsact = table.flag(kClsactKey.name).value_or(false);
    for (const auto& key : kPortKeys) {
      if (const auto given = table.integer(key.name, 1, kMaxPort - shift)) node.*key.field = *given + shift;
    }
    for (std::string* path : {&node.api_certificate, &node.api_key}) {
      if (!path->empty()) *path = folder / *path;
    }
    nodes.push_back(std::move(node));
  }
}

// A dead verifier's chains go only to a spare. So a cluster of several machines that has none gets one beside
// each ledger node, if their names and ports are free, and keeps those that it has had. One machine's bundle
// is left as it is.
void imply_spares(Settings& settings, int first_port) {
  std::set<std::string_view> hosts;
  std::map<std::string, std::set<Role>> servers;
  for (const NodeSettings& node : settings.nodes) {
    hosts.insert(node.host);
    servers[node.spec().host()].insert(node.is_tap() ? Role::kExit : node.role);
  }
  const auto has_spare = [](const auto& server) {
    const std::set<Role>& roles = server.second;
    return roles.contains(Role::kVerifier) && (roles.contains(Role::kLedger) || !roles.contains(Role::kExit));
  };
  const bool verifies = std::ranges::count(settings.nodes, Role::kVerifier, &NodeSettings::role) > 0;
  if (hosts.size() < 2 || !verifies) return;
  const bool lists_one = std::ranges::any_of(servers, has_spare);

  Settings with_spares = settings;
  for (const NodeSettings& ledger : settings.nodes) {
    if (ledger.role != Role::kLedger || hosts.erase(ledger.host) == 0) continue;
    if (settings.find(ledger.name + "-spare") != nullptr) continue;
    NodeSettings spare = make_node(ledger.name + "-spare", Role::kVerifier, ledger.host,
                                   default_port(Role::kVerifier, first_port));
    spare.listen = ledger.listen;
    spare.server = ledger.server;
    spare.zone = ledger.zone;
    spare.implied = true;
    if (std::ranges::any_of(settings.nodes, std::bind_front(share_a_port, std::cref(spare)))) continue;
    std::error_code unreadable;
    const bool is_wanted = !lists_one || fs::exists(settings.data.identity(spare.name), unreadable);
    (is_wanted ? with_spares.nodes : with_spares.possible_spares).push_back(std::move(spare));
  }
  if (with_spares.check()) settings = std::move(with_spares);
}

}  // namespace

Result<Settings> read_settings(const fs::path& path, const std::optional<DataFolder>& default_data,
                               bool overrides) {
  auto file = io::TomlReader::open(path);
  if (!file) return file.error();
  const fs::path folder = path.parent_path();
  Settings settings;
  const std::optional<std::string> data_dir = file->text("data_dir");
  if (data_dir && data_dir->starts_with('~'))
    file->reject("data_dir", "only a shell knows what ~ stands for; write the whole path");
  settings.data.root = (folder / data_dir.value_or(kDefaultDataFolder) / "").lexically_normal();
  if ((!data_dir || overrides) && default_data) settings.data = *default_data;
  settings.groups = file->integer("groups", 1, control::kMaxVerdictGroups).value_or(settings.groups);
  settings.replicas = file->integer("replicas", 1, 7).value_or(settings.replicas);
  settings.retention = file->duration("retention").value_or(settings.retention);
  settings.certificate_life = file->duration("certificate_life").value_or(settings.certificate_life);
  settings.control = file->texts("control");
  const int first_port = file->integer("first_port", 1, kMaxPort - 600).value_or(kDefaultFirstPort);
  for (io::TomlReader& table : file->tables("node")) read_nodes(table, first_port, folder, settings.nodes);
  settings.file = path;
  const pb::ApplySpecs specs = read_specs(*file);
  for (const pb::TenantSpec& tenant : specs.tenants()) settings.tenants.push_back(tenant.name());
  settings.chains.assign(specs.chains().begin(), specs.chains().end());

  if (Status read = file->finish(); !read) return read.error();
  if (settings.nodes.empty()) return fail(Code::kInvalid, "{} has no [[node]]", path.string());
  if (Status sound = settings.check(); !sound) {
    return fail(Code::kInvalid, "{}: {}", path.string(), sound.error().message);
  }
  imply_spares(settings, first_port);
  return settings;
}

std::string format_nodes(const std::vector<NodeSettings>& nodes, const std::vector<std::string>& control) {
  toml::array tables;
  for (const NodeSettings& node : nodes) {
    toml::table table{
        {"name", node.name}, {"role", role_name(node.role)}, {"host", node.host}, {"port", node.port}};
    for_each_changed_key(node, [&](const auto& key, const auto& value) { table.insert(key.name, value); });
    tables.push_back(std::move(table));
  }
  std::ostringstream text;
  toml::array addresses;
  addresses.insert(addresses.end(), control.begin(), control.end());
  text << toml::table{{"data_dir", "."}, {"control", std::move(addresses)}, {"node", std::move(tables)}}
       << '\n';
  return text.str();
}

std::string default_settings_text(uint16_t first_port) {
  return fmt::format(kDefaultText, fmt::arg("first_port", first_port),
                     fmt::arg("egress_port", default_port(Role::kExit, first_port) + 99));
}

}  // namespace cw::node
