#pragma once

#include <gmock/gmock.h>

#include "cli/operator_client.h"
#include "control/protocol.h"
#include "net/net_runtime.h"
#include "os/files.h"
#include "os/temp_folder.h"
#include "raft/group_client.h"
#include "setup/setup.h"
#include "setup/supervisor.h"
#include "tests/net/network_fixture.h"

namespace cw::node {

inline constexpr Nanos kPatience = 60 * kSecond;

// Makes calls with one node's certificate, and none of that node's restraint.
class Caller {
 public:
  Caller(const Settings& settings, const io::Credentials& credentials)
      : runtime_(std::move(*io::NetRuntime::open(loop_, {.credentials = credentials}))) {
    for (const NodeSettings& node : settings.nodes) {
      if (node.role == Role::kLedger) ledgers_.push_back(node.address(node.port));
    }
  }
  Caller(const Settings& settings, const std::string& node)
      : Caller(settings, settings.data.credentials(node)) {}

  Result<std::string> call(const NodeSettings& to, Method method, const std::string& request = {}) {
    return await([&](Runtime::Reply reply) {
      runtime_->call(to.address(to.port), method, request, kPatience, std::move(reply));
    });
  }

  Result<std::string> call_leader(raft::GroupId group, Method method, const std::string& request) {
    return await([&](Runtime::Reply reply) {
      groups_.set_members(group, ledgers_);
      groups_.call(group, method, request, std::move(reply), {.timeout = kPatience});
    });
  }

  Result<pb::SyncUpdate> sync(const NodeSettings& ledger, const pb::NodeSpec& as) {
    pb::SyncRequest request;
    request.set_format(control::kFormat);
    request.set_edition(kEdition);
    request.set_at_once(true);
    *request.mutable_node() = as;
    const auto answer = call(ledger, control::kSync, request.SerializeAsString());
    return answer ? parse_message<pb::SyncUpdate>(*answer) : answer.error();
  }

  bool eventually(const std::function<bool(const io::Traffic&)>& condition) {
    return thread_.eventually([&] { return condition(runtime_->traffic()); });
  }

 private:
  Result<std::string> await(const std::function<void(Runtime::Reply)>& begin) {
    const auto answer = std::make_shared<std::promise<Result<std::string>>>();
    thread_.run([&] { begin([answer](Result<std::string> given) { answer->set_value(std::move(given)); }); });
    return answer->get_future().get();
  }

  io::EventLoop loop_;
  std::unique_ptr<io::NetRuntime> runtime_;
  raft::GroupClient groups_{*runtime_};
  raft::Addresses ledgers_;
  io::LoopThread thread_{loop_};
};

// Real processes. Chain N has its tagger, exit and verifier on the server "edge-N", and both chains cross
// witness-1. Every other node has a server to itself, of its own name.
class GuardedCluster : public testing::Test {
 protected:
  GuardedCluster() {
    settings_.replicas = 3;
    settings_.groups = 1;
    for (NodeSettings& node : settings_.nodes) {
      const bool on_edge =
          node.role != Role::kWitness && node.role < Role::kLedger && node.name != "verifier-3";
      node.server = on_edge ? fmt::format("edge-{}", node.name.back()) : node.name;
    }
    for (const int number : {1, 2}) {
      pb::ChainSpec& chain = settings_.chains.emplace_back();
      chain.set_tenant(settings_.tenants.emplace_back(fmt::format("tenant-{}", number)));
      chain.set_name(fmt::format("chain-{}", number));
      chain.set_vni(number);
      chain.set_tagger(fmt::format("tagger-{}", number));
      chain.set_exit(fmt::format("exit-{}", number));
      chain.set_egress_address("127.0.0.1:9");
      pb::FunctionSpec& function = *chain.add_functions();
      function.set_name("firewall");
      function.set_witness("witness-1");
      function.set_address("127.0.0.1:9");
    }
  }

  // Returns once each chain is with the verifier on its own server.
  void start() {
    ASSERT_TRUE(set_up(settings_));
    cluster_ = std::move(*Supervisor::start(settings_, {CW_BINARY_DIR "/chainwitness"}));
    const Status ready = cluster_->wait_ready(2 * kPatience);
    ASSERT_TRUE(ready) << ready.error().message;
    ASSERT_TRUE(
        soon([&] { return chain(1).verifier() == "verifier-1" && chain(2).verifier() == "verifier-2"; }));
  }

  static bool soon(const std::function<bool()>& condition) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
    while (std::chrono::steady_clock::now() < deadline) {
      if (condition()) return true;
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    }
    return false;
  }

  const NodeSettings& at(const std::string& node) const { return *settings_.find(node); }

  template <typename Answer = pb::ChangeAnswer>
  Result<Answer> operate(std::string_view method, const std::string& path,
                         const google::protobuf::Message* body = nullptr) const {
    auto http = http::Client::open({{at("gateway-1").api_url()},
                                    *io::read_trimmed(settings_.data.operator_token()),
                                    settings_.data.authority(),
                                    kPatience});
    return cli::OperatorClient(std::move(*http), false).ask<Answer>(method, path, body);
  }

  pb::ChainInfo chain(int number) const {
    const auto list = operate<pb::ChainList>("GET", "chains");
    return list ? list->chains(number - 1) : pb::ChainInfo();
  }

  bool is_up(const std::string& node) const {
    const auto status = operate<pb::ClusterStatus>("GET", "nodes/" + node);
    return status && status->nodes(0).up();
  }

  io::TempFolder folder_;
  Settings settings_ = *local_settings(
      folder_.path(), {.taggers = 2, .witnesses = 1, .exits = 2, .verifiers = 3, .ledgers = 3});
  std::unique_ptr<Supervisor> cluster_;
};

MATCHER_P(IsDenied, words, "") {
  *result_listener << (arg ? "it was allowed" : arg.error().message);
  return !arg && arg.error().code == Code::kDenied && arg.error().message.find(words) != std::string::npos;
}

}  // namespace cw::node
