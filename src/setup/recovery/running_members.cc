#include "setup/recovery/running_members.h"

#include <fmt/ranges.h>

#include <set>

#include "access/node_gate.h"
#include "control/groups.h"
#include "control/recovery_plan.h"
#include "net/net_runtime.h"
#include "raft/framing.h"
#include "raft/members.h"
#include "raft/seed.h"

namespace cw::node {
namespace {

constexpr Nanos kPatience = 3 * kSecond;

// Those of `some` that the copy does not list, if they are enough to go on without the rest of `voters`. Half
// is enough, since a group between two lists counts both.
raft::Addresses later_majority(raft::Addresses some, size_t voters, const raft::pb::Position& copy) {
  std::erase_if(some, [&](const raft::Address& one) { return raft::is_voter(copy.members(), one); });
  return 2 * some.size() >= voters ? some : raft::Addresses();
}

Status check_hint(const raft::Address& from, raft::GroupId group, const raft::pb::Position& copy,
                  const raft::pb::Hint& hint) {
  const raft::Addresses later =
      later_majority({hint.voters().begin(), hint.voters().end()}, hint.voters().size(), copy);
  if (!later.empty()) {
    return fail(Code::kConflict,
                "{} is running, and says that group {} has since moved to {}. A restore could overrule them, "
                "and lose all that they have saved. To go back, stop every ledger node first. To use this "
                "machine in the running cluster, start it with an empty disk",
                from, group, fmt::join(later, ", "));
  }
  if (hint.leader().empty() || hint.term() >= copy.term() + raft::kLeastTermLeap) return {};
  return fail(Code::kConflict, "group {} still runs, led by {}; stop every ledger node first", group,
              hint.leader());
}

Status check_silent(const pb::Group& group, const std::set<raft::Address>& silent,
                    const raft::pb::Position& copy) {
  raft::Addresses members;
  for (const pb::GroupMember& member : group.members()) {
    if (silent.contains(member.address())) members.push_back(member.address());
  }
  const raft::Addresses later = later_majority(members, control::wanted_members(group).size(), copy);
  if (later.empty()) return {};
  return fail(Code::kConflict,
              "group {} has since moved to {}, which give no answer and may still run. A restore could "
              "overrule them, "
              "and lose all that they have saved. To go back, stop every ledger node first. If one is "
              "stopped and out of reach, "
              "or gone for good, say so here with `chainwitness write-off HOST:PORT`, and run this again",
              group.id(), fmt::join(later, ", "));
}

class Survey {
 public:
  Survey(io::EventLoop& loop, Runtime& runtime, const CopyEnds& copies)
      : loop_(loop), runtime_(runtime), copies_(copies) {}

  Status run(const raft::Addresses& known) {
    for (const raft::Address& address : known) visit(address);
    for (const auto& [group, copy] : copies_) {
      for (const raft::Address& address : raft::all_members(copy.members())) visit(address);
    }
    if (unanswered_ > 0) loop_.run();
    return outcome_;
  }

  const std::set<raft::Address>& silent() const { return silent_; }
  const std::vector<pb::Group>& listed() const { return listed_; }

 private:
  // A node that is in none of a group's lists still knows where the group is.
  void visit(const raft::Address& address) {
    if (!visited_.insert(address).second) return;
    ask<pb::SyncUpdate>(address, control::kListGroups, {}, [this](const pb::SyncUpdate& listed) {
      for (const pb::Group& group : listed.groups()) {
        listed_.push_back(group);
        for (const pb::GroupMember& member : group.members()) visit(member.address());
      }
      return Status();
    });
    for (const auto& [group, copy] : copies_) {
      ask<raft::pb::Hint>(address, raft::kFindLeaderMethod, raft::framing::request({}, group),
                          [this, address, group, &copy](const raft::pb::Hint& hint) {
                            for (const raft::Address& voter : hint.voters()) visit(voter);
                            return check_hint(address, group, copy, hint);
                          });
    }
  }

  template <typename Answer>
  void ask(const raft::Address& address, Method method, std::string request,
           std::function<Status(const Answer&)> judge) {
    ++unanswered_;
    runtime_.call(address, method, std::move(request), kPatience,
                  [=, this](const Result<std::string>& bytes) {
                    const auto answer = bytes ? parse_message<Answer>(*bytes) : bytes.error();
                    if (outcome_) outcome_ = answer ? judge(*answer) : note_failure(address, answer.error());
                    if (--unanswered_ == 0 || !outcome_) loop_.stop();
                  });
  }

  Status note_failure(const raft::Address& address, const Error& error) {
    if (error.code == Code::kDenied) {
      return fail(Code::kConflict,
                  "{} is running, and refuses this machine ({}); stop every ledger node first", address,
                  error.message);
    }
    if (!error.message.ends_with(std::generic_category().message(ECONNREFUSED))) silent_.insert(address);
    return {};
  }

  io::EventLoop& loop_;
  Runtime& runtime_;
  const CopyEnds& copies_;
  std::set<raft::Address> visited_;
  std::set<raft::Address> silent_;
  std::vector<pb::Group> listed_;
  size_t unanswered_ = 0;
  Status outcome_;
};

}  // namespace

Status check_none_runs_on(const CopyEnds& copies, const Asker& asker) {
  if (copies.empty()) return {};
  io::EventLoop loop;
  const auto runtime = io::NetRuntime::open(loop, {.credentials = asker.credentials});
  if (!runtime) {
    return fail(runtime.error().code,
                "cannot ask whether other ledger nodes still run, so give this machine its bundle first: {}",
                runtime.error().message);
  }
  control::Directory directory;
  directory.trust().learn(asker.cache);
  const NodeGate gate(**runtime, directory);
  Survey survey(loop, **runtime, copies);
  if (Status answered = survey.run(asker.known); !answered) return answered;

  std::set<raft::Address> silent = survey.silent();
  for (const raft::Address& lost : asker.written_off) silent.erase(lost);
  for (const raft::Address& lost : control::expelled_ledgers(directory.trust(), nullptr)) silent.erase(lost);
  std::vector<pb::Group> listed = survey.listed();
  listed.insert(listed.end(), asker.cache.groups().begin(), asker.cache.groups().end());
  for (const pb::Group& group : listed) {
    for (auto [copy, end] = copies.equal_range(group.id()); copy != end; ++copy) {
      if (Status stopped = check_silent(group, silent, copy->second); !stopped) return stopped;
    }
  }
  return {};
}

}  // namespace cw::node
