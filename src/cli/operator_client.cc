#include "cli/operator_client.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/printable.h"
#include "base/text.h"
#include "cli/commands.h"
#include "gateway/operator/proto_json.h"
#include "os/files.h"

namespace cw::cli {
namespace {

constexpr size_t kAttemptsToRead = 3;

}  // namespace

Error refusal_of(const http::Response& response) {
  const auto body = nlohmann::json::parse(response.body, nullptr, false);
  const Code code = response.status == 503 ? Code::kUnavailable : Code::kInvalid;
  if (body.is_object() && body.contains("error") && body["error"].is_string()) return {code, body["error"]};
  // A proxy's failure does not show that the cluster refused.
  return fail(response.status >= 500 ? Code::kUnavailable : code, "the gateway answered with status {}",
              response.status);
}

Result<OperatorClient> OperatorClient::sibling(size_t step) const {
  auto http = connect();
  if (!http) return http.error();
  for (size_t i = 0; i < step; ++i) (*http)->move_on();
  return OperatorClient(std::move(*http), json_, folder_);
}

Status OperatorClient::exchange(std::string_view method, const std::string& path,
                                const google::protobuf::Message* body, google::protobuf::Message& answer) {
  // A change that failed may have taken effect, so only reads go on to the next gateway. One of a node that
  // cannot exist finds a gateway that reaches the cluster.
  if (method != "GET" && !std::exchange(has_chosen_, true)) {
    pb::ClusterStatus none;
    const Status reached = exchange("GET", "nodes/%01", nullptr, none);
    if (!reached && reached.error().code == Code::kUnavailable) return reached;
  }
  size_t attempts = method == "GET" ? std::max(kAttemptsToRead, http_->servers()) : 1;
  while (true) {
    const auto response = http_->request(method, path.starts_with('/') ? path : "/v1/operator/" + path,
                                         body == nullptr ? "" : node::to_json(*body));
    if (response && response->status == 200) return node::from_json(response->body, answer);
    const Error error = response ? refusal_of(*response) : response.error();
    if (error.code != Code::kUnavailable || --attempts == 0) return error;
  }
}

// A gateway that a change has expelled can ask the cluster nothing more.
Result<pb::ChangeAnswer> OperatorClient::ask_for_change(std::string_view method, const std::string& path,
                                                        const google::protobuf::Message* body) {
  auto answer = ask<pb::ChangeAnswer>(method, path, body);
  if (!answer || !answer->has_unconfirmed() || http_->servers() == 1) return answer;
  http_->move_on();
  has_chosen_ = false;
  if (const auto heard = ask<pb::ChangeAnswer>("POST", "unheard", &answer->unconfirmed());
      heard && !heard->has_unconfirmed()) {
    answer->clear_unconfirmed();
    *answer->mutable_waiting_for() = heard->waiting_for();
  }
  return answer;
}

Result<int> OperatorClient::change(std::string_view method, const std::string& path, std::string_view done,
                                   const google::protobuf::Message* body) {
  const auto answer = ask_for_change(method, path, body);
  if (!answer) return answer.error();
  print(*answer, answer->waiting_for().empty() ? fmt::format("{}\n", done) : "");
  return exit_code_of(*answer);
}

int exit_code_of(const pb::ChangeAnswer& answer) {
  if (answer.waiting_for().empty()) return 0;
  if (answer.has_unconfirmed()) {
    fmt::print(stderr,
               "saved, but the gateway could not learn from group 0 which nodes have heard; see `status`\n");
    return 1;
  }
  fmt::print(stderr, "saved, but not in effect until each of these has heard of it: {}\n",
             fmt::join(answer.waiting_for(), ", "));
  return 1;
}

void OperatorClient::print(const google::protobuf::Message& answer, std::string_view text) const {
  fmt::print("{}", printable_lines(json_ ? node::to_json(answer) + '\n' : text));
  std::fflush(stdout);
}

void on_operator_run(CLI::App& command, std::function<Result<int>(OperatorClient&)> action, Nanos timeout) {
  struct Options {
    GatewayOptions gateway;
    bool json = false;
  };
  const auto options = std::make_shared<Options>();
  options->gateway.timeout = timeout;
  options->gateway.add_to(command);
  command.add_flag("--json", options->json, "Print the answer as JSON");
  on_run(command, [options, action = std::move(action)]() -> Result<int> {
    auto http = options->gateway.connect();
    if (!http) return http.error();
    OperatorClient client(std::move(*http), options->json, options->gateway.own_folder());
    client.connect = [options] { return options->gateway.connect(); };
    return action(client);
  });
}

CLI::Validator utf8() {
  return {[](const std::string& text) { return node::is_utf8(text) ? "" : "it is not valid UTF-8"; }, ""};
}

Text add_text(CLI::App& command, const std::string& name, const std::string& help) {
  auto text = std::make_shared<std::string>();
  command.add_option(name, *text, help)->required(!name.starts_with('-'))->check(utf8());
  return text;
}

Status read_text_file(const std::string& path, std::string& text) {
  if (path.empty()) return {};
  const auto read = io::read_file(path);
  if (!read) return read.error();
  text = trim(*read);
  return text.empty() || !node::is_utf8(text)
             ? fail(Code::kInvalid, "{} is empty, or is not UTF-8 text", path)
             : Status();
}

Text add_tenant_option(CLI::App& command, const std::string& help) {
  Text tenant = add_text(command, "--tenant", help);
  // Or a script's unset variable would name the provider, or every tenant.
  command.get_option("--tenant")->check([](const std::string& name) {
    return name.empty() ? "it is empty" : "";
  });
  return tenant;
}

std::string for_tenant(const std::string& path, const Text& tenant) {
  if (tenant->empty()) return path;
  return fmt::format("{}{}tenant={}", path, path.find('?') == std::string::npos ? '?' : '&',
                     http::escape(*tenant));
}

std::string format_table(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string table;
  for (const auto& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) table += fmt::format("{:{}}  ", row[i], widths[i]);
    table.erase(table.find_last_not_of(' ') + 1);
    table += '\n';
  }
  return table;
}

}  // namespace cw::cli
