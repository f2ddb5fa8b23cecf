#include "setup/chain_file.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/selector.h"
#include "base/text.h"
#include "control/chain_settings.h"
#include "control/limits.h"
#include "control/spec_rules.h"

namespace cw::node {
namespace {

using Instances = google::protobuf::RepeatedPtrField<pb::InstanceSpec>;

// `instances` are those of that stage of `chain`.
void read_instances(io::TomlReader& table, std::string_view key, const pb::ChainSpec& chain, int stage,
                    Instances& instances) {
  const bool is_end = stage == 0 || stage > chain.functions_size();
  for (io::TomlReader& listed : table.tables(key)) {
    pb::InstanceSpec& instance = *instances.Add();
    instance.set_name(listed.required_text("name"));
    instance.set_node(listed.required_text("node"));
    if (is_end) {
      for (std::string& point : listed.texts("at")) instance.add_at(std::move(point));
    } else {
      for (std::string& point : listed.texts("enters")) instance.add_enters(std::move(point));
      for (std::string& point : listed.texts("leaves")) instance.add_leaves(std::move(point));
    }
    if (const Status checked = control::check_instance(chain, stage, instance); !checked)
      listed.reject("", checked.error().message);
  }
}

void read_selectors(io::TomlReader& table, google::protobuf::RepeatedPtrField<std::string>& selectors) {
  for (std::string& text : table.texts("select")) {
    if (const Result<Selector> selector = parse_selector(text); !selector)
      table.reject("select", selector.error().message);
    selectors.Add(std::move(text));
  }
}

std::string read_node(io::TomlReader& table, std::string_view key, const Instances& in_its_place) {
  return in_its_place.empty() ? table.required_text(key) : table.text(key).value_or("");
}

void read_function(io::TomlReader& table, pb::ChainSpec& chain) {
  pb::FunctionSpec& function = *chain.add_functions();
  function.set_name(table.required_text("name"));
  function.set_routed(table.flag("routed").value_or(false));
  function.set_switched(table.flag("switched").value_or(false));
  function.set_mirror(table.flag("mirror").value_or(false));
  read_selectors(table, *function.mutable_select());
  read_instances(table, "witnesses", chain, chain.functions_size(), *function.mutable_witnesses());
  function.set_witness(read_node(table, "witness", function.witnesses()));
  function.set_address(table.text("address").value_or(""));
  function.set_via(table.text("via").value_or(""));
  function.set_may_drop(table.flag("may_drop").value_or(false));
  function.set_may_send(table.flag("may_send").value_or(false));
  for (std::string& name : table.texts("allow")) function.add_allow(std::move(name));
  if (const Status allowed = control::check_allowances(function); !allowed)
    table.reject("allow", allowed.error().message);
  for (std::string& address : table.texts("instances")) function.add_instances(std::move(address));
  for (std::string& name : table.texts("queues")) function.add_queues(std::move(name));
  for (std::string& point : table.texts("enters")) function.add_enters(std::move(point));
  for (std::string& point : table.texts("leaves")) function.add_leaves(std::move(point));
}

void read_tuning(io::TomlReader& table, pb::ChainSpec& chain) {
  const auto flows = control::parse_policy(table.text("flows").value_or("auto"));
  flows ? chain.set_flows(*flows) : table.reject("flows", flows.error().message);
  const auto carries = control::parse_carries(table.text("carries").value_or("all"));
  carries ? chain.set_carries(*carries) : table.reject("carries", carries.error().message);
  if (const auto delay = table.duration("max_delay")) control::set_max_delay(chain, *delay);
  if (const auto allowed = table.flag("link_talk")) chain.set_link_talk(*allowed);
  if (const auto bits = table.integer("mac_bits", control::kMacBits.least, control::kMacBits.most)) {
    chain.set_mac_bits(*bits);
  }
}

pb::ChainSpec read_chain(io::TomlReader& table) {
  pb::ChainSpec chain;
  chain.set_tenant(table.required_text("tenant"));
  chain.set_name(table.required_text("name"));
  chain.set_vni(table.integer("vni", 1, control::kMaxVni).value_or(0));
  read_instances(table, "taggers", chain, 0, *chain.mutable_taggers());
  read_instances(table, "exits", chain, 1, *chain.mutable_exits());  // It has no functions yet.
  chain.set_tagger(read_node(table, "tagger", chain.taggers()));
  chain.set_exit(read_node(table, "exit", chain.exits()));
  chain.set_staged(table.flag("staged").value_or(false));
  chain.set_new_fragment_ids(table.flag("new_fragment_ids").value_or(false));
  chain.set_new_dscp(table.flag("new_dscp").value_or(false));
  chain.set_new_padding(table.flag("new_padding").value_or(false));
  chain.set_exit_routed(table.flag("exit_routed").value_or(false));
  chain.set_exit_switched(table.flag("exit_switched").value_or(false));
  chain.set_exit_via(table.text("exit_via").value_or(""));
  for (std::string& name : table.texts("queues")) chain.add_queues(std::move(name));
  for (std::string& point : table.texts("tagger_at")) chain.add_tagger_at(std::move(point));
  for (std::string& point : table.texts("exit_at")) chain.add_exit_at(std::move(point));
  chain.set_egress_address(chain.exit_at().empty() && chain.exits().empty()
                               ? table.required_text("egress")
                               : table.text("egress").value_or(""));
  read_selectors(table, *chain.mutable_select());
  read_tuning(table, chain);
  for (io::TomlReader& function : table.tables("function")) read_function(function, chain);
  if (const Status checked = control::check_chain(chain); !checked) table.reject("", checked.error().message);
  return chain;
}

// A JSON string is also a TOML string.
std::string quote(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void write_text(std::string& out, std::string_view key, std::string_view value) {
  if (!value.empty()) out += fmt::format("{} = {}\n", key, quote(value));
}

void write_texts(std::string& out, std::string_view key, const auto& values) {
  if (!values.empty()) out += fmt::format("{} = {}\n", key, quote(std::vector(values.begin(), values.end())));
}

void write_instances(std::string& out, std::string_view key, const Instances& instances) {
  if (instances.empty()) return;
  out += fmt::format("{} = [\n", key);
  for (const pb::InstanceSpec& instance : instances) {
    std::string keys;
    write_text(keys, "name", instance.name());
    write_text(keys, "node", instance.node());
    write_texts(keys, "at", instance.at());
    write_texts(keys, "enters", instance.enters());
    write_texts(keys, "leaves", instance.leaves());
    keys.pop_back();
    out += fmt::format("  {{ {} }},\n", fmt::join(split(keys, '\n'), ", "));
  }
  out += "]\n";
}

void write_chain(std::string& out, const pb::ChainSpec& chain) {
  out += "\n[[chain]]\n";
  write_text(out, "tenant", chain.tenant());
  write_text(out, "name", chain.name());
  out += fmt::format("vni = {}\n", chain.vni());
  if (chain.staged()) out += "staged = true\n";
  write_text(out, "tagger", chain.tagger());
  write_texts(out, "tagger_at", chain.tagger_at());
  write_instances(out, "taggers", chain.taggers());
  write_texts(out, "queues", chain.queues());
  write_text(out, "exit", chain.exit());
  write_texts(out, "exit_at", chain.exit_at());
  write_instances(out, "exits", chain.exits());
  if (chain.exit_routed()) out += "exit_routed = true\n";
  if (chain.exit_switched()) out += "exit_switched = true\n";
  if (chain.new_fragment_ids()) out += "new_fragment_ids = true\n";
  if (chain.new_dscp()) out += "new_dscp = true\n";
  if (chain.new_padding()) out += "new_padding = true\n";
  write_text(out, "exit_via", chain.exit_via());
  write_text(out, "egress", chain.egress_address());
  write_texts(out, "select", chain.select());
  write_text(out, "flows", control::policy_name(chain.flows()));
  if (chain.has_max_delay_us())
    write_text(out, "max_delay", format_duration(chain.max_delay_us() * kMicrosecond));
  if (chain.carries() != pb::CARRIES_ALL) write_text(out, "carries", control::carries_name(chain.carries()));
  if (chain.has_link_talk()) out += fmt::format("link_talk = {}\n", chain.link_talk());
  if (chain.has_mac_bits()) out += fmt::format("mac_bits = {}\n", chain.mac_bits());
  for (const pb::FunctionSpec& function : chain.functions()) {
    out += "\n[[chain.function]]\n";
    write_text(out, "name", function.name());
    write_text(out, "witness", function.witness());
    write_text(out, "address", function.address());
    write_text(out, "via", function.via());
    if (function.may_drop()) out += "may_drop = true\n";
    if (function.may_send()) out += "may_send = true\n";
    write_texts(out, "allow", function.allow());
    write_texts(out, "instances", function.instances());
    write_texts(out, "enters", function.enters());
    write_texts(out, "leaves", function.leaves());
    write_instances(out, "witnesses", function.witnesses());
    write_texts(out, "queues", function.queues());
    write_texts(out, "select", function.select());
    if (function.mirror()) out += "mirror = true\n";
    if (function.routed()) out += "routed = true\n";
    if (function.switched()) out += "switched = true\n";
  }
}

}  // namespace

pb::ApplySpecs read_specs(io::TomlReader& file) {
  pb::ApplySpecs specs;
  for (io::TomlReader& table : file.tables("tenant")) {
    const std::string name = table.required_text("name");
    if (const Status named = control::check_name("tenant", name); !named)
      table.reject("name", named.error().message);
    specs.add_tenants()->set_name(name);
  }
  for (io::TomlReader& table : file.tables("chain")) *specs.add_chains() = read_chain(table);
  return specs;
}

Error with_line(const Error& error, const std::filesystem::path& path) {
  auto file = std::filesystem::is_regular_file(path) ? io::TomlReader::open(path) : error;
  if (!file) return error;
  for (io::TomlReader& table : file->tables("chain")) {
    if (error.message.starts_with(control::about_chain(read_chain(table), {}).message))
      return {error.code, table.error(error.message).message};
  }
  return error;
}

// By the longest common subsequence of the lines.
std::string write_difference(const pb::ChainDifference& difference) {
  std::string old_text;
  std::string new_text;
  if (difference.has_before()) write_chain(old_text, difference.before());
  write_chain(new_text, difference.after());
  const auto lines_of = [](const std::string& text) {
    auto lines = split(text, '\n');
    std::erase(lines, "");
    return lines;
  };
  const auto before = lines_of(old_text);
  const auto after = lines_of(new_text);
  std::vector common(before.size() + 1, std::vector<size_t>(after.size() + 1));
  for (size_t i = before.size(); i-- > 0;) {
    for (size_t j = after.size(); j-- > 0;)
      common[i][j] =
          before[i] == after[j] ? common[i + 1][j + 1] + 1 : std::max(common[i + 1][j], common[i][j + 1]);
  }
  std::string out =
      before == after
          ? "# Its taps have other settings, or none, from after the backup. This puts these back.\n"
          : "";
  for (size_t i = 0, j = 0; i < before.size() || j < after.size();) {
    if (i < before.size() && j < after.size() && before[i] == after[j]) {
      out += fmt::format("  {}\n", before[i++]);
      ++j;
    } else if (i < before.size() && common[i + 1][j] == common[i][j]) {
      out += fmt::format("- {}\n", before[i++]);
    } else {
      out += fmt::format("+ {}\n", after[j++]);
    }
  }
  return out + "\n";
}

std::string write_specs(const pb::ApplySpecs& specs) {
  std::string out;
  for (const pb::TenantSpec& tenant : specs.tenants()) {
    out += "\n[[tenant]]\n";
    write_text(out, "name", tenant.name());
  }
  for (const pb::ChainSpec& chain : specs.chains()) write_chain(out, chain);
  return out;
}

}  // namespace cw::node
