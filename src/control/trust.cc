#include "control/trust.h"

#include <algorithm>

namespace cw::control {

bool Trust::has_expired(const pb::Identity& holder, Nanos wall) const {
  const bool fresh = wall > holder.issued() - holder.life() && wall < holder.issued() + holder.life();
  return !fresh && time_ - holder.life() > holder.issued();
}

Result<pb::Identity> Trust::standing(pb::Identity holder, Nanos wall) const {
  if (holder.nodes().empty()) {
    return fail(Code::kDenied, "the certificate names no node; make a new one with `chainwitness init`");
  }
  auto& nodes = *holder.mutable_nodes();
  const auto leave_out = [&](bool whole_server) {
    const auto is_out = [&](const pb::Identity::Node& node) {
      return refuses({whole_server, whole_server ? holder.server() : node.name()}, holder.enrolment(),
                     node.role());
    };
    nodes.erase(std::remove_if(nodes.begin(), nodes.end(), is_out), nodes.end());
  };
  leave_out(true);
  if (nodes.empty()) return fail(Code::kDenied, "server '{}' was expelled", holder.server());
  // A ledger node signs renewals, its own too, so its expiry would guard nothing. It could only keep a group
  // from its majority.
  const bool signs = std::ranges::count(holder.nodes(), pb::NodeSpec::LEDGER, &pb::Identity::Node::role) > 0;
  if (!signs && has_expired(holder, wall)) {
    return fail(Code::kDenied, "the certificate of server '{}' has expired; give it a new bundle",
                holder.server());
  }
  leave_out(false);
  if (nodes.empty()) return fail(Code::kDenied, "every node of server '{}' was removed", holder.server());
  const auto has_moved = [&](const pb::Identity::Node& node) {
    return refuses({.name = node.name(), .moved = true}, holder.enrolment(), node.role());
  };
  nodes.erase(std::remove_if(nodes.begin(), nodes.end(), has_moved), nodes.end());
  if (nodes.empty()) {
    return fail(Code::kDenied, "every node of server '{}' has moved; to bring one back, make it a new bundle",
                holder.server());
  }
  return holder;
}

bool Trust::admits(const pb::NodeSpec& node, uint64_t enrolment) const {
  return !refuses({true, node.host()}, enrolment, node.role()) &&
         !refuses({false, node.name()}, enrolment, node.role()) &&
         !refuses({.name = node.name(), .moved = true}, enrolment, node.role());
}

bool Trust::is_out(const pb::NodeSpec& node) const {
  return refuses({true, node.host()}, UINT64_MAX, pb::NodeSpec::UNKNOWN) ||
         refuses({false, node.name()}, UINT64_MAX, pb::NodeSpec::UNKNOWN);
}

bool Trust::refuses(const Key& key, uint64_t enrolment, pb::NodeSpec::Role role) const {
  const auto found = expulsions_.find(key);
  if (found == expulsions_.end()) return false;
  const pb::Expulsion& expulsion = found->second;
  if (expulsion.has_admitted_from()) return enrolment < expulsion.admitted_from();
  return !expulsion.listed() || role != pb::NodeSpec::LEDGER ||
         std::cmp_less_equal(enrolment, expulsion.time());
}

void Trust::put(const pb::Expulsion& expulsion) {
  expulsions_[Key::of(expulsion)] = expulsion;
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
    const auto held = expulsions_.find(Key::of(expulsion));
    if (held == expulsions_.end() || held->second.revision() < expulsion.revision()) put(expulsion);
  }
  if (update.has_certificate_time()) time_ = update.certificate_time();
  return before != std::pair(revision_, time_);
}

}  // namespace cw::control
