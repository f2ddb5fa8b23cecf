#include "raft/replica_search.h"

namespace cw::raft {
namespace {

constexpr int kMayBeDown = 2;
constexpr int kMostDoublings = 4;

}  // namespace

Address ReplicaSearch::next(const Addresses& members, const Address& suspect) {
  Addresses others = members;
  std::erase(others, suspect);
  if (others.empty()) return suspect;
  Addresses untried = others;
  std::erase_if(untried, [&](const Address& member) { return std::ranges::count(tried_, member) > 0; });
  if (untried.empty()) {
    tried_.clear();
    untried = others;
  }
  return tried_.emplace_back(untried[runtime_.random() % untried.size()]);
}

Nanos ReplicaSearch::patience() const {
  return patience_ << std::clamp(unanswered_ + 1 - kMayBeDown, 0, kMostDoublings);
}

void ReplicaSearch::found() {
  tried_.clear();
  unanswered_ = 0;
  backoff_.succeeded();
}

}  // namespace cw::raft
