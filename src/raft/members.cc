#include "raft/members.h"

#include <algorithm>
#include <limits>

namespace cw::raft {
namespace {

using List = google::protobuf::RepeatedPtrField<std::string>;

bool contains(const List& list, const Address& address) {
  return std::find(list.begin(), list.end(), address) != list.end();
}

uint64_t quorum_of_list(const List& voters, const std::function<Claim(const Address&)>& claim_of) {
  if (voters.empty()) return 0;
  std::vector<uint64_t> trusted;
  uint64_t unanimous = std::numeric_limits<uint64_t>::max();
  int blank = 0;
  for (const Address& voter : voters) {
    const Claim claim = claim_of(voter);
    trusted.push_back(claim.recovering ? 0 : claim.value);
    unanimous = std::min(unanimous, claim.recovering && !claim.on_roll ? 0 : claim.value);
    blank += claim.blank;
  }
  // More disks are lost than the rule allows for, or the list is so old that its members have left.
  if (2 * blank > voters.size()) unanimous = 0;
  std::ranges::sort(trusted, std::greater<>());
  return std::max(trusted[trusted.size() / 2], unanimous);
}

Addresses sorted_union(std::initializer_list<const List*> lists) {
  Addresses all;
  for (const List* list : lists) all.insert(all.end(), list->begin(), list->end());
  std::ranges::sort(all);
  all.erase(std::unique(all.begin(), all.end()), all.end());
  return all;
}

}  // namespace

uint64_t quorum_value(const pb::Members& members, const std::function<Claim(const Address&)>& claim_of) {
  const uint64_t value = quorum_of_list(members.voters(), claim_of);
  return members.outgoing().empty() ? value : std::min(value, quorum_of_list(members.outgoing(), claim_of));
}

bool is_voter(const pb::Members& members, const Address& address) {
  return contains(members.voters(), address) || contains(members.outgoing(), address);
}

Addresses all_voters(const pb::Members& members) {
  return sorted_union({&members.voters(), &members.outgoing()});
}

Addresses all_members(const pb::Members& members) {
  return sorted_union({&members.voters(), &members.outgoing(), &members.learners()});
}

Result<Addresses> checked_voters(Addresses voters) {
  if (voters.empty() || voters.size() > kMaxVoters) {
    return fail(Code::kInvalid, "a group has 1 to {} replicas, not {}", kMaxVoters, voters.size());
  }
  std::ranges::sort(voters);
  if (voters.front().empty()) return fail(Code::kInvalid, "a replica's address is empty");
  const auto repeat = std::ranges::adjacent_find(voters);
  if (repeat != voters.end()) return fail(Code::kInvalid, "replica {} is listed twice", *repeat);
  return voters;
}

std::optional<pb::Members> next_members(const pb::Members& current, const Addresses& target,
                                        const std::function<bool(const Address&)>& ready) {
  pb::Members next;
  *next.mutable_voters() = current.voters();
  if (!current.outgoing().empty()) return next;
  if (target.empty()) return std::nullopt;

  for (const Address& address : target) {
    if (!contains(current.voters(), address)) next.add_learners(address);
  }
  if (!std::ranges::equal(next.learners(), current.learners())) return next;
  if (std::ranges::equal(target, current.voters())) return std::nullopt;

  const bool majority_ready = 2 * std::ranges::count_if(target, ready) > std::ssize(target);
  if (!majority_ready || !std::ranges::all_of(current.learners(), ready)) return std::nullopt;
  next.clear_learners();
  *next.mutable_outgoing() = current.voters();
  next.mutable_voters()->Assign(target.begin(), target.end());
  return next;
}

}  // namespace cw::raft
