#include "access/verdict_writes.h"

#include "access/identity.h"
#include "access/report_check.h"
#include "access/write_lanes.h"
#include "control/machine.h"
#include "control/token.h"
#include "ledger/command.h"
#include "ledger/machine.h"
#include "ledger/write_check.h"
#include "raft/framing.h"

namespace cw::node {
namespace {

namespace framing = raft::framing;

// A verifier may hear of its assignment before this node does, and after a refusal it waits for seconds.
constexpr Nanos kCatchUpLimit = 500 * kMillisecond;
constexpr Nanos kCatchUpStep = 20 * kMillisecond;

constexpr size_t kMaxReportBytes = 2 << 20;  // Enough for 100,000 chains in one group.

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

using Write = pb::LedgerCommand::Write;
using Refusals = std::map<int, std::string>;  // By the write's place in its command.

Result<std::string> with_refusals(Result<std::string> answer, const Refusals& refusals) {
  if (refusals.empty() || !answer || !framing::take_kind(*answer, framing::Reply::kAnswer)) return answer;
  auto result = parse_message<pb::LedgerResult>(*answer);
  if (!result) return result.error();
  auto& writes = *result->mutable_writes();
  for (const auto& [place, refusal] : refusals) {
    writes.Add()->set_refusal(refusal);
    std::rotate(writes.pointer_begin() + place, writes.pointer_end() - 1, writes.pointer_end());
  }
  return framing::reply(result->SerializeAsString(), framing::Reply::kAnswer);
}

const ledger::Machine* led_machine(const raft::Host& host, raft::GroupId group) {
  return host.leads(group) ? dynamic_cast<const ledger::Machine*>(host.machine(group)) : nullptr;
}

struct WriteInspector {
  struct Command {
    std::string bytes;
    pb::LedgerCommand unpacked;
  };

  void operator()(const pb::Identity& caller, std::string request, Runtime::Reply reply,
                  const Runtime::Handler& handler) const {
    const auto group = framing::take_group(request);
    if (!group) return reply(group.error());
    if (!host.leads(*group)) return handler(framing::request({}, *group), std::move(reply));  // For its hint.
    auto unpacked = ledger::parse_command(request);
    if (!unpacked) return reply(unpacked.error());
    inspect(caller, *group, std::make_shared<Command>(Command{std::move(request), std::move(*unpacked)}),
            std::move(reply), handler, runtime.now() + kCatchUpLimit);
  }

  // From the agent or from this node's replica of group 0, whichever is ahead. May be null.
  const pb::ChainRecord* assignment_of(ChainId chain) const {
    const control::ClusterState* state = control::state_on(host);
    const pb::ChainRecord* applied = state == nullptr ? nullptr : state->chain(chain);
    const pb::ChainRecord* heard = directory.find_chain(chain);
    return heard == nullptr || (applied != nullptr && applied->assignment() > heard->assignment()) ? applied
                                                                                                   : heard;
  }

  bool is_unheard_of(const Write& write) const {
    if (!write.has_claim()) return false;
    const pb::ChainRecord* record = assignment_of(write.claim().chain());
    return record == nullptr || record->assignment() < write.claim().assignment();
  }

  bool may(const pb::Identity& caller, raft::GroupId group, uint64_t owner, const pb::ChainHead& head,
           const Write& write) const {
    // An epoch has one owner, so an append that passes here cannot land in another's.
    if (!write.has_claim()) return head.owner() == owner && head.epoch() == write.append().epoch();
    if (directory.went_back()) return false;  // Its verdicts would take the numbers of lost ones.
    const uint64_t assignment = write.claim().assignment();
    if (head.owner() == owner && head.assignment() == assignment) return true;
    const pb::ChainRecord* record = assignment_of(write.claim().chain());
    return record != nullptr && record->group() == group && record->assignment() == assignment &&
           is_verifier_of(caller, *record);
  }

  void inspect(const pb::Identity& caller, raft::GroupId group, const std::shared_ptr<Command>& command,
               Runtime::Reply reply, const Runtime::Handler& handler, Nanos deadline) const {
    const ledger::Machine* machine = led_machine(host, group);
    if (machine == nullptr) return handler(framing::request({}, group), std::move(reply));  // For its hint.
    pb::LedgerCommand* unpacked = &command->unpacked;
    if (runtime.now() < deadline &&
        std::ranges::any_of(unpacked->writes(), [&](const Write& write) { return is_unheard_of(write); })) {
      return runtime.after(kCatchUpStep,
                           [=, this] { inspect(caller, group, command, reply, handler, deadline); });
    }

    auto sent = parse_message<pb::LedgerCommand>(command->bytes);
    sent->set_owner(bound_to(caller, sent->owner()));
    sent->clear_tenants();
    sent->clear_added_at();
    Refusals refusals;
    ledger::WriteCheck limits;
    for (int place = 0; place < unpacked->writes_size(); ++place) {
      const Write& write = unpacked->writes(place);
      const ChainId chain = ledger::chain_of(write);
      const Status allowed = may(caller, group, sent->owner(), machine->chain(chain).head(), write)
                                 ? limits.check(write)
                                 : fail(Code::kDenied, "chain {} is not this verifier's", chain);
      if (!allowed) refusals[place] = allowed.error().message;
      const pb::ChainRecord* record = allowed && write.has_claim() ? assignment_of(chain) : nullptr;
      if (record == nullptr) continue;
      (*sent->mutable_tenants())[chain] = record->chain().tenant();
      (*sent->mutable_added_at())[chain] = record->chain().added_at();
    }
    if (!refusals.empty()) {
      sent->clear_packed();
      sent->clear_writes();
      for (int place = 0; place < unpacked->writes_size(); ++place) {
        if (!refusals.contains(place)) *sent->add_writes() = std::move(*unpacked->mutable_writes(place));
      }
    }

    const pb::ChainRecord* payer =
        directory.find_chain(ledger::paying_chain(refusals.empty() ? *unpacked : *sent));
    auto place = lanes->enter({caller.server(), group, payer == nullptr ? "" : payer->chain().tenant(),
                               command->bytes.size(), limits.weight(), sent->bulk()});
    if (!place) return reply(place.error());
    sent->set_bulk(place->bulk);
    handler(framing::request(sent->SerializeAsString(), group),
            [held = std::move(place->held), refusals = std::move(refusals), reply = std::move(reply)](
                Result<std::string> answer) { reply(with_refusals(std::move(answer), refusals)); });
  }

  Runtime& runtime;
  const raft::Host& host;
  const control::Directory& directory;
  std::shared_ptr<WriteLanes> lanes = std::make_shared<WriteLanes>();
};

// A report counts only for the chains whose last claim had its owner.
struct ReportInspector {
  void operator()(const pb::Identity& caller, std::string request, Runtime::Reply reply,
                  const Runtime::Handler& handler) const {
    const auto group = framing::take_group(request);
    if (!group) return reply(group.error());
    if (request.size() > kMaxReportBytes)
      return reply(fail(Code::kLimit, "a report may have {} bytes", kMaxReportBytes));
    const ledger::Machine* machine = led_machine(host, *group);
    if (machine == nullptr) return handler(framing::request({}, *group), std::move(reply));  // For its hint.
    auto report = parse_message<pb::FreshnessReport>(request);
    if (!report) return reply(report.error());
    report->set_owner(bound_to(caller, report->owner()));
    if (Status taken = check->cut_down(caller.server(), *report, *machine, runtime.now()); !taken)
      return reply(taken.error());
    silence.hear(*group, caller.server());
    handler(framing::request(report->SerializeAsString(), *group), std::move(reply));
  }

  Runtime& runtime;
  const raft::Host& host;
  control::SilenceWatch& silence;
  std::shared_ptr<ReportCheck> check = std::make_shared<ReportCheck>();
};

}  // namespace

void inspect_verdict_writes(NodeGate& gate, Runtime& runtime, const raft::Host& host,
                            const control::Directory& directory, control::SilenceWatch& silence) {
  gate.inspect(ledger::kWrite, WriteInspector{runtime, host, directory});
  gate.inspect(ledger::kReport, ReportInspector{runtime, host, silence});
}

}  // namespace cw::node
