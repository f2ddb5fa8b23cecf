#include "node/access/verdict_writes.h"

#include "control/token.h"
#include "ledger/command.h"
#include "ledger/machine.h"
#include "node/access/identity.h"
#include "raft/framing.h"

namespace cw::node {
namespace {

namespace framing = raft::framing;

// The ledger knows a verifier's life by a number that the verifier picks. Hashed with the certificate's
// names, it is one that no other server can give.
uint64_t bound_to(const pb::Identity& caller, uint64_t owner) {
  std::string names;
  Writer out(names);
  out.text(caller.server());
  out.text(caller.host());
  out.fixed(owner, sizeof owner);
  const std::string hash = control::hash_token(names);
  return Reader(hash).fixed(sizeof owner) | 1;
}

struct Writing {
  bool may(const pb::LedgerCommand::Write& write) const {
    const pb::ChainHead& head = machine.chain(ledger::chain_of(write)).head();
    // An epoch has one owner, so an append that passes here cannot land in another's.
    if (!write.has_claim()) return head.owner() == owner && head.epoch() == write.append().epoch();
    const uint64_t assignment = write.claim().assignment();
    if (head.owner() == owner && head.assignment() == assignment) return true;
    const pb::ChainRecord* record = directory.find_chain(write.claim().chain());
    return record != nullptr && record->group() == group && record->assignment() == assignment &&
           is_verifier_of(caller, *record);
  }

  const pb::Identity& caller;
  uint64_t owner;
  raft::GroupId group;
  const ledger::Machine& machine;
  const control::Directory& directory;
};

using Refusals = std::map<int, ChainId>;  // By the write's place in its command.

Result<std::string> with_refusals(Result<std::string> answer, const Refusals& refusals) {
  if (!answer || !framing::take_kind(*answer, framing::Reply::kAnswer)) return answer;
  auto result = parse_message<pb::LedgerResult>(*answer);
  if (!result) return result.error();
  auto& writes = *result->mutable_writes();
  for (const auto& [place, chain] : refusals) {
    writes.Add()->set_refusal(fmt::format("chain {} is not this verifier's", chain));
    std::rotate(writes.pointer_begin() + place, writes.pointer_end() - 1, writes.pointer_end());
  }
  return framing::reply(result->SerializeAsString(), framing::Reply::kAnswer);
}

void inspect_write(const raft::Host& host, const control::Directory& directory, const pb::Identity& caller,
                   std::string request, Runtime::Reply reply, const Runtime::Handler& handler) {
  const auto group = framing::take_group(request);
  if (!group) return reply(group.error());
  const auto* machine =
      host.leads(*group) ? dynamic_cast<const ledger::Machine*>(host.machine(*group)) : nullptr;
  if (machine == nullptr) return handler(framing::request({}, *group), std::move(reply));  // For its hint.
  auto sent = parse_message<pb::LedgerCommand>(request);
  auto unpacked = ledger::parse_command(request);
  if (!sent || !unpacked) return reply((sent ? unpacked : sent).error());

  const Writing writing{caller, bound_to(caller, sent->owner()), *group, *machine, directory};
  sent->set_owner(writing.owner);
  Refusals refusals;
  for (int place = 0; place < unpacked->writes_size(); ++place) {
    if (!writing.may(unpacked->writes(place))) refusals[place] = ledger::chain_of(unpacked->writes(place));
  }
  if (refusals.empty()) return handler(framing::request(sent->SerializeAsString(), *group), std::move(reply));

  sent->clear_packed();
  sent->clear_writes();
  for (int place = 0; place < unpacked->writes_size(); ++place) {
    if (!refusals.contains(place)) *sent->add_writes() = std::move(*unpacked->mutable_writes(place));
  }
  handler(framing::request(sent->SerializeAsString(), *group),
          [refusals = std::move(refusals), reply = std::move(reply)](Result<std::string> answer) {
            reply(with_refusals(std::move(answer), refusals));
          });
}

// A report counts only for the chains whose last claim had its owner.
void inspect_report(const pb::Identity& caller, std::string request, Runtime::Reply reply,
                    const Runtime::Handler& handler) {
  const auto group = framing::take_group(request);
  auto report = group ? parse_message<pb::FreshnessReport>(request) : group.error();
  if (!report) return reply(report.error());
  report->set_owner(bound_to(caller, report->owner()));
  handler(framing::request(report->SerializeAsString(), *group), std::move(reply));
}

}  // namespace

void inspect_verdict_writes(NodeGate& gate, const raft::Host& host, const control::Directory& directory) {
  gate.inspect(ledger::kWrite, std::bind_front(inspect_write, std::cref(host), std::cref(directory)));
  gate.inspect(ledger::kReport, inspect_report);
}

}  // namespace cw::node
