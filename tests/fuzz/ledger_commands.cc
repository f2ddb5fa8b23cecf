#include "tests/fuzz/ledger_commands.h"

#include "base/verdict_text.h"
#include "gateway/tenant/incident_json.h"
#include "ledger/command.h"
#include "ledger/patch.h"
#include "ledger/reads.h"
#include "ledger/write_check.h"
#include "raft/memory_store.h"
#include "tests/fuzz/targets.h"

namespace cw::test {
namespace {

using namespace ledger;

constexpr Layout kLayout{.least_page = 4, .full_page = 6, .window_appends = 2, .window_verdicts = 20};
constexpr size_t kMostCommands = 32;
constexpr size_t kMostAnswerBytes = 16 << 20;

// Mutations would seldom get these right, and so seldom reach a list. A serial of 0 asks for it.
void aim(pb::LedgerCommand& command, const Machine& machine) {
  for (pb::LedgerCommand::Write& write : *command.mutable_writes()) {
    if (!write.has_append() || write.serial() != 0) continue;
    const ChainList& chain = machine.chain(chain_of(write));
    write.set_serial(chain.head().serial() + 1);
    write.mutable_append()->set_epoch(chain.head().epoch());
    write.mutable_append()->set_first_sequence(chain.next_sequence());
  }
}

bool apply(std::string_view bytes, Machine& machine, raft::Store& store) {
  Result<pb::LedgerCommand> command = parse_command(bytes);
  if (!command || command->format() == 0 || command->format() > kFormat) return false;
  aim(*command, machine);
  WriteCheck limits;
  const bool let_in =
      std::ranges::all_of(command->writes(), [&](const auto& write) { return !!limits.check(write); });
  raft::Batch changes;
  const Result<std::string> answer = machine.apply(command->SerializeAsString(), changes);
  machine.add_rows_left_out(changes);
  require(answer && answer->size() < kMostAnswerBytes && store.write(changes), "a command is answered");
  const pb::LedgerResult result = *parse_message<pb::LedgerResult>(*answer);
  return let_in &&
         std::ranges::all_of(result.writes(), [](const auto& write) { return write.refusal().empty(); });
}

std::string saved_head(ChainList chain) {
  raft::Batch unused;
  chain.save(unused);
  return chain.head().SerializeAsString();
}

// A store that is condemned for what a command did would be condemned on every replica.
void load_again(const Machine& machine, const raft::Store& store) {
  const Machine restarted(store, kLayout);
  require(!!store.failure(), "the store can be loaded");
  for (const auto& [id, chain] : machine.chains())
    require(saved_head(chain) == saved_head(restarted.chain(id)), "a restart changes no head");
}

std::vector<node::tenant::NumberedVerdict> read(const Machine& machine, const pb::VerdictQuery& query) {
  const Result<pb::VerdictSlice> slice = read_verdicts(machine, query, 0);
  require(slice && slice->ByteSizeLong() < kMostAnswerBytes, "verdicts can be read");
  auto verdicts = node::tenant::verdicts_of(*slice);
  require(!!verdicts, "a gateway can unpack them");
  return std::move(*verdicts);
}

void show_verdicts(const Machine& machine, ChainId id) {
  pb::VerdictQuery query;
  query.set_chain(id);
  query.set_limit(50);
  for (const auto& [sequence, verdict] : read(machine, query)) {
    std::string json;
    append_json(json, "web", verdict);
    const Result<Verdict> shown = verdict_from_json(nlohmann::json::parse(json));
    require(!!shown, "a reader's program takes " + json);
    format_line("web", *shown, false);

    pb::VerdictQuery search = query;
    search.set_backward(sequence % 2 == 0);
    search.mutable_filter()->mutable_flow()->set_log(verdict.log);
    search.mutable_filter()->mutable_flow()->set_flow(verdict.flow);
    read(machine, search);
    if (!verdict.connection) continue;
    search.mutable_filter()->set_flows_of(pack(*verdict.connection));
    read(machine, search);
    search.mutable_filter()->set_findings_of(pack(*verdict.connection));
    read(machine, search);
  }
}

void show_the_rest(const Machine& machine, ChainId id) {
  pb::FlowQuery flows;
  flows.set_chain(id);
  flows.set_limit(kMaxReadFlows);
  const Result<pb::FlowList> listed = read_flows(machine, flows, 0);
  require(!!listed, "flows can be read");
  std::string object = R"({"more":false})";
  node::tenant::add_flows(object, *listed);

  pb::IncidentQuery query;
  query.add_chains(id);
  query.set_limit(kMaxReadIncidents);
  const Result<pb::IncidentList> incidents = read_incidents(machine, query, 0);
  require(!!incidents, "incidents can be read");
  for (const pb::Incident& incident : incidents->incidents())
    node::tenant::dump(node::tenant::incident_json({}, incident, true));
}

std::vector<Verdict> some_verdicts(uint64_t block) {
  const Connection connection{.src = {192, 0, 2, 1}, .src_port = 5, .proto = 17, .family = 4, .vlans = {7}};
  const Nanos time = 1'800'000'000 * kSecond + static_cast<Nanos>(block) * kSecond;
  const Verdict plain{.log = 9, .block = block, .packets = 25, .first_time = time, .last_time = time};
  std::vector<Verdict> verdicts(3, plain);
  verdicts[0].outcome = Outcome::kClean;
  verdicts[0].policy_drops = block < 2 ? 0 : 25;
  verdicts[0].dropped_by = "firewall";
  verdicts[1].flow = kFirstOwnFlow;
  verdicts[1].outcome = Outcome::kTampered;
  verdicts[1].blocks_after = 1;
  verdicts[1].connection = connection;
  verdicts[1].findings = {{Kind::kDrop, 2, "tagger>ids", connection, {{Kind::kModify, "ids"}}}};
  verdicts[2].reason = Reason::kTapBlind;
  verdicts[2].where = "exit";
  verdicts[2].open_ended = block == 3;
  verdicts.resize(block % 3 + 1);
  return verdicts;
}

}  // namespace

std::vector<std::string> ledger_command_seeds() {
  std::string seed;
  Writer out(seed);
  pb::LedgerCommand claim;
  claim.add_writes()->set_serial(1);
  claim.mutable_writes(0)->mutable_claim()->set_assignment(1);
  claim.set_owner(7);
  out.text(pack_command(claim));
  PageContext context;
  for (uint64_t block = 0; block < 8; ++block) {
    pb::LedgerCommand command;
    command.set_format(kFormat);
    pb::LedgerCommand::Append& append = *command.add_writes()->mutable_append();
    const bool packed = block < 6;
    append.set_page(packed ? encode_page(some_verdicts(block), context) : encode_page(some_verdicts(block)));
    append.set_mark(packed ? make_patch("", "mark") : "mark");
    if (block % 4 == 0) append.set_checkpoint(make_patch("", "checkpoint"));
    out.text(packed ? pack_command(command) : command.SerializeAsString());
  }
  std::string expiring = seed;
  pb::LedgerCommand tick;
  tick.set_format(kFormat);
  tick.mutable_tick()->set_elapsed(kLongestTick);
  tick.mutable_tick()->set_retention(kLongestTick);
  for (int i = 0; i < 2; ++i) Writer(expiring).text(tick.SerializeAsString());
  return {seed, expiring};
}

bool run_ledger_commands(std::string_view input) {
  raft::MemoryStore store;
  Machine machine(store, kLayout);
  bool accepted = true;
  Reader in(input);
  for (size_t count = 0; !in.done() && count < kMostCommands; ++count) {
    accepted &= apply(in.text(), machine, store);
    load_again(machine, store);
  }
  for (const auto& [id, chain] : machine.chains()) {
    show_verdicts(machine, id);
    show_the_rest(machine, id);
  }
  return accepted;
}

}  // namespace cw::test
