#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/operator_client.h"
#include "cli/tenant/commands.h"

namespace cw::cli {
namespace {

struct AcknowledgeOptions {
  GatewayOptions gateway;
  std::string id;
  std::string note;
  std::string seen_severity;
  std::optional<uint64_t> seen_packets;
  bool note_only = false;
};

// A repeat does no harm, so each gateway gets a try.
Result<int> acknowledge(const AcknowledgeOptions& options) {
  const auto client = options.gateway.connect();
  if (!client) return client.error();
  const std::string target = fmt::format("/v1/incidents/{}/acknowledgement", http::escape(options.id));
  nlohmann::json body{{"note", options.note}};
  if (!options.seen_severity.empty()) body["seen_severity"] = options.seen_severity;
  if (options.seen_packets) body["seen_packets"] = *options.seen_packets;
  if (options.note_only) body["note_only"] = true;
  for (size_t tries = (*client)->servers();; --tries) {
    const auto response = (*client)->request("PUT", target, body.dump());
    if (response && response->status == 200) {
      if (options.note_only) return 0;
      const auto incident = nlohmann::json::parse(response->body, nullptr, false);
      if (incident.contains("acknowledged")) {
        fmt::print("acknowledged incident {}{}\n", options.id, describe_covered(incident["acknowledged"]));
        return 0;
      }
      fmt::print(stderr, "incident {} has grown since you saw it, so it is not acknowledged\n", options.id);
      return 1;
    }
    const Error error = response ? refusal_of(*response) : response.error();
    if (error.code != Code::kUnavailable || tries == 0) return error;
  }
}

}  // namespace

std::string describe_covered(const nlohmann::json& acknowledgement) {
  if (!acknowledgement.contains("seen_packets")) return "";
  const auto seen = acknowledgement["seen_packets"].get<uint64_t>();
  const auto since = acknowledgement.value("packets_since", uint64_t{0});
  return fmt::format(" at {} packet{}{}", seen, seen == 1 ? "" : "s",
                     since == 0 ? "" : fmt::format(", {} more since", since));
}

void add_acknowledge(CLI::App& app) {
  const auto options = std::make_shared<AcknowledgeOptions>();
  CLI::App& command = *app.add_subcommand("acknowledge", "Mark an incident as seen, as far as it has got");
  command.add_option("ID", options->id, "The incident's id, as `incidents` shows it")->required();
  command.add_option("NOTE", options->note, "What was found or done")->check(utf8());
  command
      .add_option("--seen-severity", options->seen_severity,
                  "Cover no graver one, if it has grown since you looked")
      ->check(utf8());
  command.add_option("--seen-packets", options->seen_packets, "Count its growth from so many packets")
      ->check(CLI::NonNegativeNumber);
  command.add_flag("--note-only", options->note_only, "Add the note, and acknowledge nothing");
  options->gateway.add_to(command);
  on_run(command, [options] { return acknowledge(*options); });
}

}  // namespace cw::cli
