#pragma once

#include <nlohmann/json.hpp>

#include "gateway/operator/proto_json.h"
#include "node/roles/gateway_node.h"
#include "tests/control/fixture.h"
#include "tests/net/reply.h"

namespace cw::fleet {

using http::Reply;
using Json = nlohmann::json;

struct Call {
  std::string method;
  std::string path;  // Under /v1/operator/, unless it begins with a slash.
  std::string body;
};

inline std::shared_ptr<Reply> begin_call(sim::Process& gateway, const Call& call,
                                         std::string_view token = kOperatorToken) {
  const auto reply = std::make_shared<Reply>();
  gateway.program<node::GatewayNode>()->router().dispatch(
      {.method = call.method,
       .target = call.path.starts_with('/') ? call.path : "/v1/operator/" + call.path,
       .headers = {{"authorization", fmt::format("Bearer {}", token)}},
       .body = call.body},
      reply);
  return reply;
}

inline http::Response await(sim::World& world, const std::shared_ptr<Reply>& reply) {
  EXPECT_TRUE(world.run_until([&] { return reply->closed(); }, 20 * kSecond));
  return reply->response.value_or(http::Response{.status = 0});
}

// A simulated fleet with a real gateway. Chain 2 is in the kernel, and exit-2 is down.
class OperatorApi : public ::testing::Test {
 protected:
  OperatorApi() {
    EXPECT_TRUE(fleet_.apply(watched(chain_spec(2, 0))));
    fleet_.process("exit-2").kill();
    fleet_.world().run_for(6 * kSecond);
  }

  sim::Process& add_gateway(int number) {
    const pb::NodeSpec spec = node_spec(pb::NodeSpec::GATEWAY, number, "front");
    return fleet_.world().add(spec.rpc_address(), [spec](sim::Process& process) {
      process.certify(identity_of(spec));
      return std::make_shared<node::GatewayNode>(
          process, node::Membership{.self = spec, .control = {"ledger-0:7000"}});
    });
  }

  http::Response send(const Call& call, std::string_view token = kOperatorToken) {
    return await(fleet_.world(), begin_call(gateway_, call, token));
  }

  Json json(const Call& call, std::string_view token = kOperatorToken) {
    return Json::parse(send(call, token).body);
  }

  Started fleet_{{}, 2};
  sim::Process& gateway_ = add_gateway(1);
};

}  // namespace cw::fleet
