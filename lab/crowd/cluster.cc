#include "lab/crowd/cluster.h"

#include <csignal>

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

Status Cluster::add_chains() {
  constexpr int kChainsInABatch = 500;
  pb::ApplySpecs batch;
  for (int chain = 1; chain <= shape_.chains; ++chain) {
    *batch.add_chains() = shape_.chain_spec(chain);
    if (batch.chains_size() < kChainsInABatch && chain < shape_.chains) continue;
    if (const auto added = operator_->ask<pb::ChangeAnswer>("POST", "apply", &batch); !added)
      return added.error();
    batch.Clear();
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
