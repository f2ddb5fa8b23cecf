#include "net/server_shares.h"

#include <algorithm>

namespace cw::io {
namespace {

// A node makes one connection, and leaves others behind when it restarts or renews its certificate.
constexpr size_t kLinksForANode = 4;
constexpr size_t kSpareLinks = 32;

constexpr size_t kMostHeld = 6 * kMaxMessageBytes;
constexpr size_t kMostHeldForAStranger = 4 << 20;  // It is only ever told why it is refused.
constexpr size_t kNotWorthCounting = 64 << 10;

bool was_accepted(const Link* link) { return link->address().empty(); }

}  // namespace

ServerShares::Share ServerShares::share_of(const Link& link) {
  return {link.certified().server(), bool(link.standing)};
}

Link* ServerShares::add(Link& link) {
  std::vector<Link*>& links = links_[share_of(link)];
  links.push_back(&link);
  const size_t accepted = std::ranges::count_if(links, was_accepted);
  if (accepted <= kSpareLinks + kLinksForANode * link.certified().nodes_size()) return nullptr;
  return *std::ranges::find_if(links, was_accepted);
}

void ServerShares::remove(Link& link) {
  const auto found = links_.find(share_of(link));
  if (found == links_.end()) return;
  std::erase(found->second, &link);
  if (found->second.empty()) links_.erase(found);
}

bool ServerShares::holds_too_much(const Link& link) const {
  if (link.held() < kNotWorthCounting) return false;
  size_t held = 0;
  for (const Link* each : links_.at(share_of(link))) held += each->held();
  return held > (link.standing ? kMostHeld : kMostHeldForAStranger);
}

}  // namespace cw::io
