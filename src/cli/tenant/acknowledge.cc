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
};

// A repeat does no harm, so each gateway gets a try.
Result<int> acknowledge(const AcknowledgeOptions& options) {
  const auto client = options.gateway.connect();
  if (!client) return client.error();
  const std::string target = fmt::format("/v1/incidents/{}/acknowledgement", http::escape(options.id));
  nlohmann::json body{{"note", options.note}};
  if (!options.seen_severity.empty()) body["seen_severity"] = options.seen_severity;
  if (options.seen_packets) body["seen_packets"] = *options.seen_packets;
  for (size_t tries = (*client)->servers();; --tries) {
    const auto response = (*client)->request("PUT", target, body.dump());
    if (response && response->status == 200) {
      if (nlohmann::json::parse(response->body, nullptr, false).contains("acknowledged")) break;
      fmt::print(stderr, "incident {} has grown since you saw it, so it is not acknowledged\n", options.id);
      return 1;
    }
    const Error error = response ? refusal_of(*response) : response.error();
    if (error.code != Code::kUnavailable || tries == 0) return error;
  }
  fmt::print("acknowledged incident {}\n", options.id);
  return 0;
}

}  // namespace

void add_acknowledge(CLI::App& app) {
  const auto options = std::make_shared<AcknowledgeOptions>();
  CLI::App& command =
      *app.add_subcommand("acknowledge", "Mark an incident as seen, until it grows more severe or tenfold");
  command.add_option("ID", options->id, "The incident's id, as `incidents` shows it")->required();
  command.add_option("NOTE", options->note, "What was found or done")->check(utf8());
  command
      .add_option("--seen-severity", options->seen_severity,
                  "Cover no graver one, if it has grown since you looked")
      ->check(utf8());
  command.add_option("--seen-packets", options->seen_packets, "Count its growth from so many packets")
      ->check(CLI::NonNegativeNumber);
  options->gateway.add_to(command);
  on_run(command, [options] { return acknowledge(*options); });
}

}  // namespace cw::cli
