#include <chrono>
#include <thread>

#include "base/text.h"
#include "cli/data_flags.h"
#include "cli/operator_client.h"
#include "cli/operator_commands.h"
#include "cli/up.h"
#include "control/drain.h"
#include "control/protocol.h"
#include "setup/certificates.h"
#include "setup/gateway_list.h"
#include "setup/settings_file.h"

namespace cw::cli {
namespace {

constexpr std::chrono::milliseconds kPollPeriod{250};
constexpr int kNotSafeExit = 1;
constexpr Nanos kShortRetention = 24 * 3600 * kSecond;

std::shared_ptr<std::string> add_name(CLI::App& command) {
  const auto name = std::make_shared<std::string>();
  command.add_option("NODE", *name, "The node's name")->required();
  return name;
}

std::string node_path(const std::string& name) { return "nodes/" + http::escape(name); }

Result<int> report_drain(OperatorClient& client, const pb::NodeStatus& node) {
  const std::string& note = node.drain_note();
  client.print(node, fmt::format("{} is {} to stop{}{}\n", node.record().spec().name(),
                                 node.safe_to_stop() ? "safe" : "NOT safe", note.empty() ? "" : ": ", note));
  return node.safe_to_stop() ? 0 : kNotSafeExit;
}

Result<int> drain(OperatorClient& client, const std::string& name, const std::string& wait) {
  const Result<Nanos> patience = parse_duration(wait);
  if (!patience) return patience.error();
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::nanoseconds(*patience);
  if (const auto begun = client.ask<pb::ChangeAnswer>("POST", node_path(name) + "/drain"); !begun) {
    return begun.error();
  }
  for (std::string last_note;; std::this_thread::sleep_for(kPollPeriod)) {
    const auto status = client.ask<pb::ClusterStatus>("GET", node_path(name));
    const bool out_of_time = std::chrono::steady_clock::now() >= deadline;
    if (!status && (out_of_time || status.error().code != Code::kUnavailable)) return status.error();
    if (!status || status->nodes().empty()) continue;

    const pb::NodeStatus& node = status->nodes(0);
    if (!node.record().draining()) return fail(Code::kConflict, "someone has undrained node '{}'", name);
    if (node.safe_to_stop() || out_of_time || control::waits_for_the_operator(node.drain_note())) {
      return report_drain(client, node);
    }
    if (std::exchange(last_note, node.drain_note()) != node.drain_note())
      fmt::print(stderr, "waiting: {}\n", last_note);
  }
}

using Folder = std::optional<node::DataFolder>;

// With --gateway, the default folder may be another cluster's.
Folder folder_of(const OperatorClient& client, const CLI::App& command) {
  const auto data_dir = command.get_option("--data-dir")->as<std::string>();
  return named_data_folder(data_dir) ? data_folder(data_dir) : client.own_folder();
}

// Gives `exit_code` if it worked.
Result<int> bar(int exit_code, const Folder& data, const pb::ClusterStatus& cluster,
                const std::string& server, const std::string& name = {}) {
  if (!data) return exit_code;
  const Status barred =
      as_owner_of(data->root, [&] { return node::bar_gateways(*data, cluster, server, name); });
  return barred ? Result<int>(exit_code) : barred.error();
}

Result<int> ask_to_remove(OperatorClient& client, const std::string& name) {
  return client.change("DELETE", node_path(name), fmt::format("removed node '{}'", name));
}

// The answer may be lost, and a second try would find no such node. So it is barred first, unless the cluster
// is bound to refuse, and let back only after a refusal. A folder that cannot be written delays no removal.
Result<int> remove_gateway(OperatorClient& client, const pb::NodeSpec& gateway,
                           const node::DataFolder& data) {
  const auto before = client.ask<pb::ClusterStatus>("GET", "status");
  if (!before) return before.error();
  const bool has_another = std::ranges::any_of(before->nodes(), [&](const pb::NodeStatus& node) {
    const pb::NodeSpec& spec = node.record().spec();
    return node.up() && spec.role() == pb::NodeSpec::GATEWAY && spec.name() != gateway.name();
  });
  std::function<Status()> undo;
  const auto bar_for_now = [&] {
    undo = node::undo_for_bars(data);
    return node::bar_gateways(data, *before, gateway.host(), gateway.name());
  };
  const bool barred = has_another && as_owner_of(data.root, bar_for_now);
  Result<int> removed = ask_to_remove(client, gateway.name());
  if (removed) return barred ? removed : bar(*removed, data, *before, gateway.host(), gateway.name());
  if (!barred) return removed;
  if (removed.error().code == Code::kUnavailable) {
    return fail(Code::kUnavailable, "{}; '{}' may have been removed, so this folder no longer uses it",
                removed.error().message, gateway.name());
  }
  const Status undone = as_owner_of(data.root, undo);
  return undone ? removed : undone.error();
}

Result<int> remove_node(OperatorClient& client, const std::string& name, const Folder& data) {
  const auto found = client.ask<pb::ClusterStatus>("GET", node_path(name));
  if (!found) return found.error();
  const pb::NodeSpec spec = found->nodes().empty() ? pb::NodeSpec() : found->nodes(0).record().spec();
  return spec.role() == pb::NodeSpec::GATEWAY && data ? remove_gateway(client, spec, *data)
                                                      : ask_to_remove(client, name);
}

void add_node(CLI::App& node) {
  CLI::App& empty =
      *node.add_subcommand("drain", "Move a node's work elsewhere, and say when it is safe to stop");
  const auto wait = std::make_shared<std::string>("10m");
  empty.add_option("--wait", *wait, "Exit 1 if it is not safe by then; the drain goes on")
      ->capture_default_str();
  on_operator_run(
      empty, [name = add_name(empty), wait](OperatorClient& client) { return drain(client, *name, *wait); });

  CLI::App& undrain = *node.add_subcommand("undrain", "Let a drained node take work again");
  on_operator_run(undrain, [name = add_name(undrain)](OperatorClient& client) {
    return client.change("POST", node_path(*name) + "/undrain", fmt::format("{} may take work again", *name));
  });

  CLI::App& remove =
      *node.add_subcommand("remove", "Forget a node that holds nothing, and refuse it from now on");
  on_operator_run(remove, [name = add_name(remove), &remove](OperatorClient& client) {
    return remove_node(client, *name, folder_of(client, remove));
  });
}

Result<int> expel(OperatorClient& client, const std::string& server, bool unseen, const Folder& data) {
  const auto before = client.ask<pb::ClusterStatus>("GET", "status");
  const auto answer =
      client.ask_for_change("POST", fmt::format("servers/{}/expel?unseen={}", http::escape(server), unseen));
  if (!answer) return answer.error();
  client.print(*answer, fmt::format("expelled server '{}', and rotated the keys of {} chain(s)\n", server,
                                    answer->changed()));
  return bar(exit_code_of(*answer), data, before ? *before : pb::ClusterStatus(), server);
}

Result<int> admit(OperatorClient& client, const std::string& server, const std::string& settings_file,
                  const std::string& data_dir) {
  const auto settings = read_cluster(settings_file, data_dir);
  if (!settings) return settings.error();
  Result<pb::Admission> admission;
  const Status enrolled = as_owner_of(settings->data.root, [&]() -> Status {
    admission = node::enrol_again(*settings, server);
    return admission ? Status() : admission.error();
  });
  if (!enrolled) return enrolled.error();
  Result<int> admitted = client.change(
      "POST", "admit",
      fmt::format("server '{}' may join again with its new certificate, and none from before it was put out",
                  server),
      &*admission);
  if (!admitted) return admitted;
  const Status unbarred =
      as_owner_of(settings->data.root, [&] { return node::unbar_gateways(settings->data, server); });
  return unbarred ? admitted : unbarred.error();
}

void add_server(CLI::App& server) {
  add_invite(server);
  const auto name = std::make_shared<std::string>();
  const auto settings = std::make_shared<std::string>();
  CLI::App& out =
      *server.add_subcommand("expel", "Refuse a server everywhere, and rotate the keys that it knew");
  CLI::App& back =
      *server.add_subcommand("admit", "Let an expelled server, and its removed nodes, back with a new key");
  for (CLI::App* command : {&out, &back})
    command->add_option("SERVER", *name, "Its `server` in the settings, or else its `host`")
        ->required()
        ->check(utf8());
  back.add_option("settings", *settings, "The settings file. Default: the data folder's own");
  const CLI::Option* unseen = out.add_flag("--unseen")->description("Even if it has never run a node");
  on_operator_run(out, [=, &out](OperatorClient& client) {
    return expel(client, *name, bool(*unseen), folder_of(client, out));
  });
  on_operator_run(back, [name, settings, &back](OperatorClient& client) -> Result<int> {
    if (settings->empty() && !folder_of(client, back))
      return fail(Code::kInvalid, "with --gateway, name that cluster's settings or its --data-dir");
    return admit(client, *name, *settings, back.get_option("--data-dir")->as<std::string>());
  });
}

void add_retention(CLI::App& command) {
  const auto wanted = std::make_shared<pb::Retention>();
  const CLI::Option* given =
      command
          .add_option("TIME", *wanted->mutable_retention(),
                      "Such as 30d, or forever; for a tenant also default. Older verdicts are erased")
          ->check(utf8());
  const CLI::Option* history = command
                                   .add_option("--history", *wanted->mutable_history(),
                                               "The least time for incidents and hourly counts")
                                   ->type_name("TIME")
                                   ->check(utf8());
  const auto tenant = std::make_shared<std::optional<std::string>>();
  command.add_option("--tenant", *tenant, "Only this tenant's verdicts")->type_name("NAME");
  const CLI::Option* sure = command.add_flag("--yes")->description("Allow a time of less than a day");
  on_operator_run(command, [=](OperatorClient& client) -> Result<int> {
    if (*tenant == "") return fail(Code::kInvalid, "--tenant needs a name");
    const std::string path = *tenant ? "retention?tenant=" + http::escape(**tenant) : "retention";
    // "6m" is minutes, whatever was meant.
    for (const std::string& text : {wanted->retention(), wanted->history()}) {
      const Result<Nanos> time = parse_duration(text);
      if (!time || *time == 0 || *time >= kShortRetention || *sure) continue;
      return fail(Code::kInvalid,
                  "this erases for good {}'s {} that are over {} seconds old; add --yes if you mean it",
                  tenant->value_or("every tenant"), text == wanted->retention() ? "verdicts" : "incidents",
                  *time / kSecond);
    }
    const auto set =
        *given || *history ? client.ask_for_change("PUT", path, wanted.get()) : pb::ChangeAnswer();
    if (!set) return set.error();
    if (!set->waiting_for().empty()) {
      client.print(*set, "");
      return exit_code_of(*set);
    }
    const auto now = client.ask<pb::Retention>("GET", path);
    if (!now) return now.error();
    client.print(
        *now,
        fmt::format("verdicts are kept: {}\nincidents and hourly counts are kept as long, and at least: {}\n",
                    now->retention(), now->history()));
    return 0;
  });
}

}  // namespace

void add_cluster_commands(CLI::App& app) {
  add_node(*app.add_subcommand("node", "Drain, undrain and remove nodes")->require_subcommand(1));
  add_server(*app.add_subcommand("server", "Invite servers, expel them, and admit them again")
                  ->require_subcommand(1));
  add_retention(*app.add_subcommand("retention", "Show or set how long verdicts are kept"));
}

}  // namespace cw::cli
