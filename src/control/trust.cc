#include "control/trust.h"

#include <algorithm>

namespace cw::control {

Result<pb::Identity> Trust::standing(pb::Identity holder) const {
  if (holder.nodes().empty()) {
    return fail(Code::kDenied, "the certificate names no node; make a new one with `chainwitness init`");
  }
  if (refuses({true, holder.server()}, holder.enrolment())) {
    return fail(Code::kDenied, "server '{}' was expelled", holder.server());
  }
  // A ledger node signs renewals, its own too, so its expiry would guard nothing. It could only keep a group
  // from its majority.
  const bool signs = std::ranges::count(holder.nodes(), pb::NodeSpec::LEDGER, &pb::Identity::Node::role) > 0;
  if (!signs && time_ - holder.life() > holder.issued()) {
    return fail(Code::kDenied, "the certificate of server '{}' has expired; give it a new bundle",
                holder.server());
  }
  auto& nodes = *holder.mutable_nodes();
  const auto is_out = [&](const auto& node) { return refuses({false, node.name()}, holder.enrolment()); };
  nodes.erase(std::remove_if(nodes.begin(), nodes.end(), is_out), nodes.end());
  if (nodes.empty()) return fail(Code::kDenied, "every node of server '{}' was removed", holder.server());
  return holder;
}

bool Trust::admits(const pb::NodeSpec& node, uint64_t enrolment) const {
  return !refuses({true, node.host()}, enrolment) && !refuses({false, node.name()}, enrolment);
}

bool Trust::refuses(const Key& key, uint64_t enrolment) const {
  const auto found = expulsions_.find(key);
  if (found == expulsions_.end()) return false;
  return !found->second.has_admitted_from() || enrolment < found->second.admitted_from();
}

void Trust::put(const pb::Expulsion& expulsion) {
  expulsions_[{expulsion.whole_server(), expulsion.name()}] = expulsion;
  revision_ = std::max(revision_, expulsion.revision());
}

void Trust::tell(uint64_t since, pb::SyncUpdate& update) const {
  update.set_certificate_time(time_);
  if (since >= revision_) return;
  for (const auto& [key, expulsion] : expulsions_) {
    if (expulsion.revision() > since) *update.add_expulsions() = expulsion;
  }
}

bool Trust::learn(const pb::SyncUpdate& update) {
  const std::pair before(revision_, time_);
  // A replica that lags must not take back what the node's cache remembers.
  for (const pb::Expulsion& expulsion : update.expulsions()) {
    const auto held = expulsions_.find({expulsion.whole_server(), expulsion.name()});
    if (held == expulsions_.end() || held->second.revision() < expulsion.revision()) put(expulsion);
  }
  if (update.has_certificate_time()) time_ = update.certificate_time();
  return before != std::pair(revision_, time_);
}

}  // namespace cw::control
