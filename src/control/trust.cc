#include "control/trust.h"

#include <algorithm>

namespace cw::control {
namespace {

constexpr int kMostRestores = 16;

// Keeps the list in order, with the latest time for each restore. Returns whether that changed it.
bool raise(Trust::RestoreTimes& times, const pb::RestoreTime& next) {
  const auto place = std::ranges::lower_bound(times, next.restored_at(), {}, &pb::RestoreTime::restored_at);
  if (place != times.end() && place->restored_at() == next.restored_at()) {
    if (next.time() <= place->time()) return false;
    place->set_time(next.time());
    return true;
  }
  const auto index = place - times.begin();
  if (index == 0 && times.size() >= kMostRestores) return false;
  *times.Add() = next;
  std::rotate(times.pointer_begin() + index, times.pointer_end() - 1, times.pointer_end());
  if (times.size() > kMostRestores) times.DeleteSubrange(0, 1);
  return true;
}

}  // namespace

// A certificate that is within its life by the wall clock counts anyway. Only the first lapse after a restore
// can lie in a history that it lost.
void note_lapse(pb::Identity& holder, Nanos restored_at, Nanos wall) {
  if (restored_at == 0 || wall - holder.issued() < holder.life()) return;
  if (std::ranges::count(holder.lapses(), restored_at, &pb::RestoreTime::restored_at) > 0) return;
  pb::RestoreTime lapse;
  lapse.set_restored_at(restored_at);
  lapse.set_time(holder.issued() + holder.life());
  raise(*holder.mutable_lapses(), lapse);
}

bool Trust::has_expired(const pb::Identity& holder, Nanos wall) const {
  for (const pb::RestoreTime& lapse : holder.lapses()) {
    const auto had_passed = [&](const pb::RestoreTime& lost) {
      return lost.restored_at() < lapse.restored_at() && lost.time() > lapse.time();
    };
    if (std::ranges::any_of(lost_clocks_, had_passed)) return true;
  }
  const bool fresh = wall > holder.issued() - holder.life() && wall < holder.issued() + holder.life();
  return !fresh && time_ - holder.life() > holder.issued();
}

Result<pb::Identity> Trust::standing(pb::Identity holder, Nanos wall) const {
  if (holder.nodes().empty()) {
    return fail(Code::kDenied, "the certificate names no node; make a new one with `chainwitness init`");
  }
  auto& nodes = *holder.mutable_nodes();
  const Rebuilt rebuilt = confirmed_ ? Rebuilt::kIfListed : Rebuilt::kAllowed;
  const auto leave_out = [&](bool whole_server) {
    const auto is_out = [&](const pb::Identity::Node& node) {
      return refuses({whole_server, whole_server ? holder.server() : node.name()}, holder.enrolment(),
                     node.role() == pb::NodeSpec::LEDGER ? rebuilt : Rebuilt::kRefused);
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
    return refuses({.name = node.name(), .moved = true}, holder.enrolment(), Rebuilt::kRefused);
  };
  nodes.erase(std::remove_if(nodes.begin(), nodes.end(), has_moved), nodes.end());
  if (nodes.empty()) {
    return fail(Code::kDenied, "every node of server '{}' has moved; to bring one back, make it a new bundle",
                holder.server());
  }
  return holder;
}

bool Trust::admits(const pb::NodeSpec& node, uint64_t enrolment) const {
  const Rebuilt rebuilt = node.role() == pb::NodeSpec::LEDGER ? Rebuilt::kIfListed : Rebuilt::kRefused;
  return !refuses({true, node.host()}, enrolment, rebuilt) &&
         !refuses({false, node.name()}, enrolment, rebuilt) &&
         !refuses({.name = node.name(), .moved = true}, enrolment, rebuilt);
}

bool Trust::refuses(const Key& key, uint64_t enrolment, Rebuilt rebuilt) const {
  const auto found = expulsions_.find(key);
  if (found == expulsions_.end()) return false;
  const pb::Expulsion& expulsion = found->second;
  if (expulsion.has_admitted_from()) return enrolment < expulsion.admitted_from();
  const bool later = expulsion.time() != 0 && std::cmp_greater(enrolment, expulsion.time());
  return !later || rebuilt == Rebuilt::kRefused || (rebuilt == Rebuilt::kIfListed && !expulsion.listed());
}

void Trust::put(const pb::Expulsion& expulsion) {
  expulsions_[Key::of(expulsion)] = expulsion;
  revision_ = std::max(revision_, expulsion.revision());
}

void Trust::tell(uint64_t since, pb::SyncUpdate& update) const {
  update.set_certificate_time(time_);
  *update.mutable_lost_clocks() = lost_clocks_;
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
  return learn(update.lost_clocks()) || before != std::pair(revision_, time_);
}

bool Trust::learn(const RestoreTimes& lost_clocks) {
  bool changed = false;
  for (const pb::RestoreTime& lost : lost_clocks) changed |= raise(lost_clocks_, lost);
  return changed;
}

}  // namespace cw::control
