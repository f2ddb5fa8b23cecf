#include "control/spec_rules.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/permissions.h"
#include "base/point.h"
#include "base/text.h"
#include "control/limits.h"
#include "control/protocol.h"

namespace cw::control {
namespace {

Status check_address(std::string_view what, const std::string& address) {
  if (address.empty()) return fail(Code::kInvalid, "{} is missing", what);
  if (address.size() > kMaxAddressBytes) {
    return fail(Code::kLimit, "{} is longer than {} bytes", what, kMaxAddressBytes);
  }
  const auto parsed = parse_host_port(address);
  if (!parsed) return fail(Code::kInvalid, "{}: {}", what, parsed.error().message);
  return {};
}

Status check_optional_address(std::string_view what, const std::string& address) {
  return address.empty() ? Status() : check_address(what, address);
}

Status check_bounds(std::string_view what, bool present, uint32_t value, const Bounds& bounds) {
  if (!present || (value >= bounds.least && value <= bounds.most)) return {};
  return fail(Code::kInvalid, "{} must be from {} to {}, not {}", what, bounds.least, bounds.most, value);
}

Status first_failure(std::initializer_list<Status> checks) {
  const auto* failed = std::ranges::find_if(checks, [](const Status& check) { return !check; });
  return failed == checks.end() ? Status() : *failed;
}

using Texts = google::protobuf::RepeatedPtrField<std::string>;

// A packet must not be at two of one tap's points at once. `seen` has the tap's others.
Status check_points(std::string_view what, const Texts& texts, std::vector<Point>& seen) {
  if (texts.size() > kMaxPoints) return fail(Code::kLimit, "{} has over {} points", what, kMaxPoints);
  for (const std::string& text : texts) {
    const Result<Point> point = parse_point(text);
    if (!point) return fail(Code::kInvalid, "{}: {}", what, point.error().message);
    const auto other = std::ranges::find_if(seen, [&](const Point& each) { return overlap(each, *point); });
    if (other != seen.end())
      return fail(Code::kInvalid, "{}: \"{}\" has the packets of \"{}\"", what, text, format_point(*other));
    seen.push_back(*point);
  }
  return {};
}

Status check_points(std::string_view what, const Texts& texts) {
  std::vector<Point> seen;
  return check_points(what, texts, seen);
}

// Linux would not take a held packet back there: it comes from the host's own address.
Status check_tagger_points(const Texts& texts) {
  const auto loopback =
      std::ranges::find_if(texts, [](const std::string& text) { return text.starts_with("lo:"); });
  if (loopback != texts.end())
    return fail(Code::kInvalid, "tagger_at: \"{}\": a tagger cannot hold packets on the loopback", *loopback);
  return check_points("tagger_at", texts);
}

Status check_witness_points(const pb::FunctionSpec& function) {
  const std::string& name = function.name();
  if (function.enters().empty() != function.leaves().empty())
    return fail(Code::kInvalid, "function '{}' needs both enters and leaves, or neither", name);
  if (!function.enters().empty() && !function.instances().empty()) {
    return fail(Code::kInvalid,
                "function '{}' is watched from the kernel, so list each instance's interface in enters and "
                "leaves, and give no instances",
                name);
  }
  std::vector<Point> seen;
  return first_failure({check_points(fmt::format("enters of function '{}'", name), function.enters(), seen),
                        check_points(fmt::format("leaves of function '{}'", name), function.leaves(), seen)});
}

// Where a link hands packets over, it could address them so that nobody takes them. The points are well
// formed.
Status check_ends(const pb::ChainSpec& chain) {
  std::vector<const Texts*> arrivals{&chain.exit_at()};
  std::vector<std::string> departures(chain.tagger_at().begin(), chain.tagger_at().end());
  for (const pb::FunctionSpec& function : chain.functions()) {
    arrivals.push_back(&function.enters());
    std::ranges::copy(function.leaves(), std::back_inserter(departures));
  }
  for (const std::string& text : departures) {
    if (parse_point(text)->ends != Ends())
      return fail(Code::kInvalid, "\"{}\": only the points of enters and exit_at take addresses", text);
  }

  std::set<bool> routed;
  for (const Texts* texts : arrivals) {
    if (texts->empty()) routed.insert(false);
    for (const std::string& text : *texts) {
      const Point point = *parse_point(text);
      const bool lacks_mac = point.ends.macs.empty() && point.direction == Point::Direction::kTx;
      if (point.port != 0 && (point.ends.from.empty() || point.ends.to.empty() || lacks_mac)) {
        return fail(Code::kInvalid,
                    "\"{}\" must say how its datagrams are addressed, like \"eth0:rx:4789 from 10.0.0.4 to "
                    "10.0.0.5\", and with tx also \"mac 02:00:00:00:00:05\"",
                    text);
      }
      routed.insert(leads_to_router(point));
    }
  }
  if (routed.size() == 1) return {};
  return fail(
      Code::kInvalid,
      "if one plain point has a mac, then exit_at and every function's enters need plain points with one");
}

// An inline tap sends each packet on, so it must be told where. One in the kernel needs no address.
Status check_ways(const pb::ChainSpec& chain) {
  bool after_inline = chain.tagger_at().empty();
  for (const pb::FunctionSpec& function : chain.functions()) {
    if (after_inline && !function.enters().empty() && function.address().empty() && function.via().empty())
      return fail(Code::kInvalid, "function '{}' needs an address, since the tap before it is inline",
                  function.name());
    after_inline = function.enters().empty();
  }
  const bool sent_to = chain.exit_at().empty() || (after_inline && chain.exit_via().empty());
  return (sent_to ? check_address : check_optional_address)("egress", chain.egress_address());
}

// A finding names its hop by function names, as in "tagger>firewall", and must not be ambiguous.
Status check_function(const pb::FunctionSpec& function) {
  const std::string& name = function.name();
  if (Status named = check_name("function", name); !named) return named;
  if (name == "tagger" || name == "exit" || name.find('>') != std::string::npos) {
    return fail(Code::kInvalid, "a function's name may not be 'tagger' or 'exit', or contain '>': '{}'",
                name);
  }
  for (const std::string& permission : function.allow()) {
    if (const Result<Permissions> known = parse_permission(permission); !known)
      return fail(Code::kInvalid, "function '{}': {}", name, known.error().message);
  }
  if (function.instances_size() > kMaxInstances)
    return fail(Code::kLimit, "function '{}' has over {} instances", name, kMaxInstances);
  for (const std::string& instance : function.instances()) {
    if (instance.empty() || function.address().empty())
      return fail(Code::kInvalid, "function '{}' has instances, so it and each of them needs an address",
                  name);
    Status checked = check_optional_address(fmt::format("an instance of function '{}'", name), instance);
    if (!checked) return checked;
  }
  return first_failure(
      {check_name("witness", function.witness()), check_witness_points(function),
       check_optional_address(fmt::format("the address of function '{}'", name), function.address()),
       check_optional_address(fmt::format("the via of function '{}'", name), function.via())});
}

Status check_functions(const pb::ChainSpec& chain) {
  if (chain.functions_size() > kMaxFunctions) {
    return fail(Code::kLimit, "a chain has at most {} functions", kMaxFunctions);
  }
  std::set<std::string_view> names;
  std::set<std::string_view> witnesses;
  for (const pb::FunctionSpec& function : chain.functions()) {
    if (Status checked = check_function(function); !checked) return checked;
    if (!names.insert(function.name()).second) {
      return fail(Code::kInvalid, "two functions are named '{}'", function.name());
    }
    if (!witnesses.insert(function.witness()).second) {
      return fail(Code::kInvalid, "witness '{}' is used twice; each function of a chain needs its own",
                  function.witness());
    }
  }
  return {};
}

Status check_max_delay(const pb::ChainSpec& chain) {
  if (check_bounds("", chain.has_max_delay_us(), chain.max_delay_us(), kMaxDelayUs)) return {};
  return fail(Code::kInvalid, "max_delay must be from {} to {}",
              format_duration(kMaxDelayUs.least * kMicrosecond),
              format_duration(kMaxDelayUs.most * kMicrosecond));
}

Status check_node(const pb::NodeSpec& node) {
  if (Status named = check_name("node", node.name()); !named) return named;
  const bool has_role = node.role() != pb::NodeSpec::UNKNOWN && pb::NodeSpec::Role_IsValid(node.role());
  const bool has_host = !node.host().empty() && node.host().size() <= kMaxAddressBytes;
  const Status checked = first_failure({
      has_role ? Status() : fail(Code::kInvalid, "its role is unknown"),
      has_host ? Status() : fail(Code::kInvalid, "its host must be 1 to {} bytes", kMaxAddressBytes),
      check_address("its address", node.rpc_address()),
      is_tap(node.role()) ? check_address("its packet address", node.packet_address()) : Status(),
  });
  if (!checked) return fail(checked.error().code, "node '{}': {}", node.name(), checked.error().message);
  return {};
}

Status check_chains(const pb::ApplySpecs& specs) {
  std::set<std::pair<std::string_view, std::string_view>> names;
  std::map<uint32_t, const pb::ChainSpec*> by_vni;
  for (const pb::ChainSpec& chain : specs.chains()) {
    if (Status checked = check_chain(chain); !checked) return checked;
    if (!names.emplace(chain.tenant(), chain.name()).second) {
      return about_chain(chain, fail(Code::kInvalid, "it is listed twice"));
    }
    const auto [holder, is_new] = by_vni.emplace(chain.vni(), &chain);
    if (!is_new) {
      return about_chain(chain, fail(Code::kInvalid, "VNI {} is also given to chain '{}' of tenant '{}'",
                                     chain.vni(), holder->second->name(), holder->second->tenant()));
    }
  }
  return {};
}

}  // namespace

std::string_view role_name(pb::NodeSpec::Role role) {
  switch (role) {
    case pb::NodeSpec::TAGGER:
      return "tagger";
    case pb::NodeSpec::WITNESS:
      return "witness";
    case pb::NodeSpec::EXIT:
      return "exit";
    case pb::NodeSpec::VERIFIER:
      return "verifier";
    case pb::NodeSpec::LEDGER:
      return "ledger";
    case pb::NodeSpec::GATEWAY:
      return "gateway";
    default:
      return "unknown";
  }
}

Status check_name(std::string_view what, std::string_view name) {
  if (name.empty()) return fail(Code::kInvalid, "the {}'s name is missing", what);
  if (name.size() > kMaxNameBytes) {
    return fail(Code::kInvalid, "the {}'s name is longer than {} bytes", what, kMaxNameBytes);
  }
  // U+0080 to U+009F, which a terminal may obey as it does an escape.
  const auto is_c1 = [](unsigned char first, unsigned char second) { return first == 0xc2 && second < 0xa0; };
  if (std::ranges::any_of(name, [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; }) ||
      std::ranges::adjacent_find(name, is_c1) != name.end()) {
    return fail(Code::kInvalid, "the {}'s name holds a control character", what);
  }
  if (name == "." || name == "..") return fail(Code::kInvalid, "the {}'s name may not be '{}'", what, name);
  return {};
}

Status check_chain(const pb::ChainSpec& chain) {
  if (Status named = first_failure({check_name("chain", chain.name()), check_name("tenant", chain.tenant())});
      !named) {
    return named;
  }
  Status checked = first_failure({
      check_bounds("vni", true, chain.vni(), {.least = 1, .most = kMaxVni}),
      check_name("tagger", chain.tagger()),
      check_name("exit", chain.exit()),
      check_tagger_points(chain.tagger_at()),
      check_points("exit_at", chain.exit_at()),
      check_optional_address("exit_via", chain.exit_via()),
      pb::FlowPolicy_IsValid(chain.flows()) ? Status() : fail(Code::kInvalid, "its flow policy is unknown"),
      check_max_delay(chain),
      check_bounds("mac_bits", chain.has_mac_bits(), chain.mac_bits(), kMacBits),
      check_functions(chain),
      check_ways(chain),
  });
  if (checked) checked = check_ends(chain);
  return checked ? checked : about_chain(chain, checked.error());
}

Status check_specs(const pb::ApplySpecs& specs) {
  std::set<std::string_view> nodes;
  for (const pb::NodeSpec& node : specs.nodes()) {
    if (Status checked = check_node(node); !checked) return checked;
    if (!nodes.insert(node.name()).second)
      return fail(Code::kInvalid, "node '{}' is listed twice", node.name());
  }
  std::set<std::string_view> tenants;
  for (const pb::TenantSpec& tenant : specs.tenants()) {
    if (Status named = check_name("tenant", tenant.name()); !named) return named;
    if (!tenants.insert(tenant.name()).second) {
      return fail(Code::kInvalid, "tenant '{}' is listed twice", tenant.name());
    }
  }
  return check_chains(specs);
}

Error about_chain(const pb::ChainSpec& chain, const Error& cause) {
  return fail(cause.code, "chain '{}' of tenant '{}': {}", chain.name(), chain.tenant(), cause.message);
}

}  // namespace cw::control
