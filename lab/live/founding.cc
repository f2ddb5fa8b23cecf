#include "lab/live/founding.h"

#include <algorithm>
#include <ranges>

#include "lab/live/station_runner.h"
#include "os/files.h"
#include "setup/setup.h"

namespace cw::lab {
namespace {

constexpr size_t kFoundingChains = 10'000;
constexpr size_t kChainsInABatch = 500;
constexpr Nanos kRetryAfter = 500 * kMillisecond;

}  // namespace

Status found_cluster(const Plan& plan) {
  node::Settings settings = plan.settings;
  for (size_t i = 0; i < std::min(kFoundingChains, plan.chains.size()); ++i)
    settings.chains.push_back(plan.spec(plan.chains[i]));
  return node::set_up(settings);
}

Result<cli::OperatorClient> open_as_operator(const Plan& plan, size_t step) {
  const node::DataFolder& data = plan.settings.data;
  const Result<std::string> token = io::read_trimmed(data.operator_token());
  if (!token) return token.error();
  std::vector<std::string> urls = plan.gateway_urls();
  std::ranges::rotate(urls, urls.begin() + static_cast<ptrdiff_t>(step % urls.size()));
  auto http = http::Client::open({.urls = urls, .token = *token, .authority = data.authority()});
  if (!http) return http.error();
  return cli::OperatorClient(std::move(*http), false);
}

Status add_remaining_chains(const Plan& plan, Nanos deadline) {
  Result<cli::OperatorClient> client = open_as_operator(plan);
  if (!client) return client.error();
  // A batch that keeps to few servers wakes few taps.
  std::vector<const ChainPlan*> chains;
  for (const ChainPlan& chain : plan.chains | std::views::drop(kFoundingChains)) chains.push_back(&chain);
  std::ranges::stable_sort(chains, {}, [](const ChainPlan* chain) { return chain->servers[0]; });
  for (size_t next = 0; next < chains.size();) {
    pb::ApplySpecs batch;
    for (size_t i = next; i < std::min(next + kChainsInABatch, chains.size()); ++i)
      *batch.add_chains() = plan.spec(*chains[i]);
    const auto answer = client->ask<pb::ChangeAnswer>("POST", "apply", &batch);
    if (!answer && lab_now() > deadline) return answer.error();
    if (!answer) sleep_until(lab_now() + kRetryAfter);
    if (answer) next += kChainsInABatch;
  }
  return {};
}

Status certify_host(const Plan& plan, const std::string& host) {
  node::Settings settings{.data = plan.settings.data};

  // The gateways stay, since set-up lists them for the command-line clients.
  const std::string address = plan.node_address(host);
  for (const node::NodeSettings& node : plan.settings.nodes) {
    if (node.host == address || node.role == node::Role::kGateway) settings.nodes.push_back(node);
  }
  return node::set_up(settings);
}

}  // namespace cw::lab
