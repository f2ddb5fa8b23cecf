#include "lab/crowd/cluster.h"

#include <csignal>
#include <future>

#include "os/files.h"

namespace cw::crowd {

Status Cluster::start() {
  auto supervisor = node::Supervisor::start({.data = data_, .nodes = shape_.real_nodes()}, {});
  if (!supervisor) return supervisor.error();
  supervisor_ = std::move(*supervisor);
  for (size_t part = 0; part < shape_.parts().size(); ++part) {
    parts_.emplace_back(
        std::vector<std::string>{
            std::filesystem::read_symlink("/proc/self/exe"), "bench", "crowd", fmt::format("--part={}", part),
            fmt::format("--servers={}", shape_.servers), fmt::format("--chains={}", shape_.chains),
            fmt::format("--seed={}", shape_.seed), fmt::format("--agents-only={}", shape_.agents_only),
            "--data-dir", data_.root},
        data_.log(fmt::format("part-{}", part)));
  }
  auto http = connect(kZones - 1);
  if (!http) return http.error();
  operator_ = std::make_unique<cli::OperatorClient>(std::move(*http), false);
  return {};
}

Status Cluster::add_chains(size_t at_once, const std::function<bool(ChainId)>& is_added) {
  constexpr int kChainsInABatch = 500;
  constexpr std::chrono::milliseconds kLookEvery(2);
  std::deque<std::future<Status>> under_way;
  for (int first = 1; first <= shape_.chains; first += kChainsInABatch) {
    pb::ApplySpecs batch;
    for (int chain = first; chain <= shape_.chains && batch.chains_size() < kChainsInABatch; ++chain)
      *batch.add_chains() = shape_.chain_spec(chain);
    auto http = connect(kZones - 1);
    if (!http) return http.error();
    under_way.push_back(std::async(
        std::launch::async,
        [batch = std::move(batch), client = cli::OperatorClient(std::move(*http), false)]() mutable {
          const auto added = client.ask<pb::ChangeAnswer>("POST", "apply", &batch);
          return added ? Status() : added.error();
        }));
    while (!is_added(first) && under_way.back().wait_for(kLookEvery) != std::future_status::ready) {
    }
    const bool goes_on = is_added(first) && first + kChainsInABatch <= shape_.chains;
    for (; under_way.size() >= (goes_on ? at_once : 1); under_way.pop_front()) {
      if (Status added = under_way.front().get(); !added) return added;
    }
  }
  return {};
}

Result<std::unique_ptr<http::Client>> Cluster::connect(size_t gateway) const {
  const auto token = io::read_trimmed(data_.operator_token());
  auto urls = token ? io::read_words(data_.gateways()) : token.error();
  if (!urls) return urls.error();
  std::ranges::rotate(*urls, urls->begin() + static_cast<ptrdiff_t>(gateway % urls->size()));
  return http::Client::open({.urls = *urls, .token = *token, .timeout = 30 * kSecond});
}

void Cluster::pause(const Victims& victims) {
  for (const std::string& node : victims.nodes) supervisor_->signal(node, SIGSTOP);
  for (const size_t part : victims.parts) parts_[part].signal(SIGSTOP);
}

// They are all paused first, so that none sees another die.
void Cluster::kill(const Victims& victims) {
  pause(victims);
  for (const std::string& node : victims.nodes) supervisor_->kill(node);
  for (const size_t part : victims.parts) parts_[part].kill();
}

void Cluster::restart(const Victims& victims) {
  for (const std::string& node : victims.nodes) supervisor_->restart(node);
  for (const size_t part : victims.parts) parts_[part].restart();
}

}  // namespace cw::crowd
