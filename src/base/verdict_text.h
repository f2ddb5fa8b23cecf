#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/verdict.h"

// A verdict as tenants read it.
namespace cw {

// A flow's public name: the log's id in 16 hex digits, a hyphen, and the flow's number.
struct FlowName {
  LogId log = 0;
  uint64_t flow = 0;

  bool operator==(const FlowName&) const = default;
};

std::string format_flow(const FlowName& name);
Result<FlowName> parse_flow(std::string_view text);

std::string_view name_of(Outcome outcome);
std::string_view name_of(Kind kind);
// "too_few_carriers". A reason that no release gives, which a ledger may hold, reads as "no_evidence".
std::string_view name_of(Reason reason);
bool is_known(Reason reason);
Result<Outcome> parse_outcome(std::string_view text);

// Appends one JSON object, with no line end. `extra` is more members, each after a comma: `,"sequence":7`.
void append_json(std::string& out, std::string_view chain, const Verdict& verdict,
                 std::string_view extra = "");

// Append members of an open object, each after a comma.
void append_json_members(std::string& out, const Connection& connection);  // src_ip to proto.
void append_json_members(std::string& out, const std::vector<Finding>& findings);

// Reads what append_json wrote, ignoring members that it does not know.
Result<Verdict> verdict_from_json(const nlohmann::json& object);

// "drop 2 at firewall>ids (UDP 192.0.2.7:16384 > 198.51.100.9:20000)"; the first few, then a count.
std::string format_findings(const std::vector<Finding>& findings);

// One line for a terminal, with no line end. The verdict may be a sum that includes so many `earlier` blocks.
std::string format_line(std::string_view chain, const Verdict& verdict, bool colour, uint64_t earlier = 0);

}  // namespace cw
