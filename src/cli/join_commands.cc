#include <fmt/ranges.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <thread>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/data_flags.h"
#include "cli/operator_client.h"
#include "cli/operator_commands.h"
#include "cli/up.h"
#include "gateway/operator/proto_json.h"
#include "os/clock.h"
#include "os/files.h"
#include "setup/join.h"

namespace cw::cli {
namespace {

constexpr std::chrono::milliseconds kBetweenJoins{500};

// "[NAME=]ROLE[:PORT]"
Result<pb::InviteRequest::Node> parse_invited(std::string_view text) {
  pb::InviteRequest::Node node;
  if (const size_t end = text.find('='); end != std::string_view::npos) {
    node.set_name(std::string(text.substr(0, end)));
    text.remove_prefix(end + 1);
  }
  const size_t colon = text.find(':');
  node.set_role(std::string(text.substr(0, colon)));
  if (colon == std::string_view::npos) return node;
  const Result<uint16_t> port = parse_port(text.substr(colon + 1));
  if (!port) return port.error();
  node.set_port(*port);
  return node;
}

struct InviteFlags {
  std::string server;
  pb::InviteRequest request;
  std::vector<std::string> nodes;
};

Result<int> invite_server(OperatorClient& client, const InviteFlags& flags) {
  pb::InviteRequest request = flags.request;
  for (const std::string& text : flags.nodes) {
    auto node = parse_invited(text);
    if (!node) return node.error();
    *request.add_nodes() = std::move(*node);
  }
  const auto answer = client.ask<pb::InviteAnswer>(
      "POST", fmt::format("servers/{}/invite", http::escape(flags.server)), &request);
  if (!answer) return answer.error();
  client.print(*answer, answer->token() + "\n");
  std::vector<std::string> names;
  for (const pb::InviteRequest::Node& node : answer->nodes()) names.push_back(node.name());
  fmt::print(stderr, "It is good for one `chainwitness join`, until {}. Its nodes are {}.\n",
             answer->expires(), fmt::join(names, ", "));
  return 0;
}

struct JoinFlags {
  std::vector<std::string> gateways;
  std::string token_file;
  std::string data_dir;
  std::string wait = "1m";
};

// The same request may be sent any number of times, to anyone. So only a refusal ends the tries.
Result<pb::JoinAnswer> ask_gateways(http::Client& client, Nanos deadline, const pb::JoinRequest& request) {
  for (size_t tries = 1;; ++tries) {
    const auto response = client.request("POST", "/v1/join", node::to_json(request));
    if (response && response->status == 200) {
      pb::JoinAnswer answer;
      const Status parsed = node::from_json(response->body, answer);
      return parsed ? Result<pb::JoinAnswer>(answer) : parsed.error();
    }
    const Error error = response ? refusal_of(*response) : response.error();
    if (error.code != Code::kUnavailable) return error;
    if (tries < client.servers()) continue;
    if (io::monotonic_now() >= deadline)
      return fail(Code::kUnavailable, "{}; run this again, with the same token and folder", error.message);
    std::this_thread::sleep_for(kBetweenJoins);
  }
}

Result<int> join_with(const JoinFlags& flags) {
  const Result<std::string> text =
      flags.token_file.empty() ? variable("CHAINWITNESS_JOIN_TOKEN") : io::read_trimmed(flags.token_file);
  if (!text) return text.error();
  if (text->empty())
    return fail(Code::kInvalid, "no token was given. Use --token-file, or set CHAINWITNESS_JOIN_TOKEN");
  const auto token = control::JoinToken::parse(*text);
  if (!token) return token.error();
  const Result<Nanos> patience = parse_duration(flags.wait);
  if (!patience) return patience.error();
  if (flags.gateways.empty()) return fail(Code::kInvalid, "name a gateway with --gateway");
  const auto client = http::Client::open({.urls = flags.gateways, .believes_nobody = true});
  if (!client) return client.error();

  const node::DataFolder data = data_folder(flags.data_dir);
  Result<pb::Identity> holder;
  const Status joined = as_owner_of(data.root, [&]() -> Status {
    holder = node::join_cluster(
        data, *token, std::bind_front(ask_gateways, std::ref(**client), io::monotonic_now() + *patience));
    return holder ? Status() : holder.error();
  });
  if (!joined) return joined.error();
  std::vector<std::string> names;
  names.reserve(holder->nodes_size());
  for (const pb::Identity::Node& node : holder->nodes()) names.push_back(node.name());
  fmt::print(
      "Server '{}' has joined, to run {}.\nStart or restart its service, or run: chainwitness up --data-dir "
      "{}\n",
      holder->server(), fmt::join(names, ", "), data.root.string());
  return 0;
}

}  // namespace

void add_invite(CLI::App& server) {
  const auto flags = std::make_shared<InviteFlags>();
  CLI::App& command = *server.add_subcommand("invite", "Print a token with which one server can join, once");
  command.add_option("SERVER", flags->server, "Its name")->required()->check(utf8());
  command
      .add_option("--host", *flags->request.mutable_host(),
                  "How other nodes reach it (as before, or its name)")
      ->check(utf8());
  command
      .add_option("--nodes", flags->nodes,
                  "What it may run, beside what it has (for a new one, tagger,witness,exit,verifier)")
      ->type_name("[NAME=]ROLE[:PORT],...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(utf8());
  command.add_option_function<uint32_t>(
      "--capacity-pps", [flags](uint32_t pps) { flags->request.set_capacity_pps(pps); },
      "The packets a second that a verifier may be given");
  command.add_option("--expires", *flags->request.mutable_expires(), "How long the token lasts (15m)")
      ->check(utf8());
  on_operator_run(command, [flags](OperatorClient& client) { return invite_server(client, *flags); });
}

void add_join(CLI::App& app) {
  const auto flags = std::make_shared<JoinFlags>();
  boost::split(flags->gateways, variable("CHAINWITNESS_GATEWAY"), boost::is_any_of(", "));
  std::erase(flags->gateways, "");
  CLI::App& command =
      *app.add_subcommand("join", "Make this server a member, with a token from `server invite`");
  command
      .add_option("--gateway", flags->gateways,
                  "A gateway's URL. Give several to fail over (CHAINWITNESS_GATEWAY)")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--token-file", flags->token_file,
                     "A file that holds the token; or set CHAINWITNESS_JOIN_TOKEN");
  add_data_dir(command, flags->data_dir);
  command.add_option("--wait", flags->wait, "How long to try while the cluster cannot be reached")
      ->capture_default_str();
  on_run(command, [flags] { return join_with(*flags); });
}

}  // namespace cw::cli
