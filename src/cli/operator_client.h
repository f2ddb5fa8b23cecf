#pragma once

#include <google/protobuf/message.h>

#include "cli/gateway_options.h"
#include "operator.pb.h"

namespace cw::cli {

// Calls a gateway's operator endpoints.
class OperatorClient {
 public:
  OperatorClient(std::unique_ptr<http::Client> http, bool json, std::optional<node::DataFolder> folder = {})
      : http_(std::move(http)), json_(json), folder_(std::move(folder)) {}

  // For a thread of its own. It begins so many gateways further on. Only a client that on_operator_run() gave
  // has any.
  Result<OperatorClient> sibling(size_t step) const;
  std::function<Result<std::unique_ptr<http::Client>>()> connect;

  // As GatewayOptions::own_folder.
  const std::optional<node::DataFolder>& own_folder() const { return folder_; }

  // `path` follows "/v1/operator/", unless it begins with a slash. The gateway's refusal becomes the error.
  template <typename Answer>
  Result<Answer> ask(std::string_view method, const std::string& path,
                     const google::protobuf::Message* body = nullptr) {
    Answer answer;
    if (const Status asked = exchange(method, path, body, answer); !asked) return asked.error();
    return answer;
  }

  // As ask(). If the gateway cannot say who has heard of the change, another is asked.
  Result<pb::ChangeAnswer> ask_for_change(std::string_view method, const std::string& path,
                                          const google::protobuf::Message* body = nullptr);

  // Makes a change and prints `done`, or the answer if --json was given. Gives the exit code.
  Result<int> change(std::string_view method, const std::string& path, std::string_view done,
                     const google::protobuf::Message* body = nullptr);

  // Prints the answer if --json was given, and else `text`.
  void print(const google::protobuf::Message& answer, std::string_view text) const;

 private:
  Status exchange(std::string_view method, const std::string& path, const google::protobuf::Message* body,
                  google::protobuf::Message& answer);

  std::unique_ptr<http::Client> http_;
  bool json_;
  std::optional<node::DataFolder> folder_;
  bool has_chosen_ = false;
};

// Gives `command` the gateway's options and --json, and runs `action` when it is chosen.
void on_operator_run(CLI::App& command, std::function<Result<int>(OperatorClient&)> action,
                     Nanos timeout = http::Client::Options().timeout);

// The cause of an answer that is not a success.
Error refusal_of(const http::Response& response);

// For every option that goes into a body: a message cannot hold text that is not UTF-8.
CLI::Validator utf8();

using Text = std::shared_ptr<std::string>;

// Adds such an option. One without a dash is required.
Text add_text(CLI::App& command, const std::string& name, const std::string& help);

// Does nothing if `path` is empty.
Status read_text_file(const std::string& path, std::string& text);

// For the commands that a tenant gives, or the operator in its name.
Text add_tenant_option(CLI::App& command, const std::string& help = "For the operator: whose");
std::string for_tenant(const std::string& path, const Text& tenant);

// Lines of columns, each as wide as its widest cell.
std::string format_table(const std::vector<std::vector<std::string>>& rows);

// 1, with the cause on stderr, if the change still waits for nodes.
int exit_code_of(const pb::ChangeAnswer& answer);

}  // namespace cw::cli
