#include <google/protobuf/text_format.h>

#include "access/rules.h"
#include "base/rehearsal.h"
#include "base/text.h"
#include "control/commands.h"
#include "control/editions.h"
#include "control/machine.h"
#include "control/news.h"
#include "control/seed.h"
#include "control/token.h"
#include "join.pb.h"
#include "lab/fleet/fleet.h"
#include "lab/rig/rig.h"
#include "lab/traffic/packet_builder.h"
#include "ledger.pb.h"
#include "ledger/machine.h"
#include "ledger/page.h"
#include "raft.pb.h"
#include "raft/memory_store.h"
#include "survey.pb.h"
#include "tests/editions/samples.h"
#include "verifier.pb.h"

namespace cw::golden {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FileDescriptor;

void list_enums(const auto& scope, Edition edition, std::string& text) {
  for (int i = 0; i < scope.enum_type_count(); ++i) {
    for (int j = 0; j < scope.enum_type(i)->value_count(); ++j) {
      const auto& value = *scope.enum_type(i)->value(j);
      if (control::is_in_edition(value.full_name(), edition))
        text += fmt::format("{} = {}\n", value.full_name(), value.number());
    }
  }
}

void list_fields(const Descriptor& message, Edition edition, std::string& text) {
  for (int i = 0; i < message.field_count(); ++i) {
    const auto& field = *message.field(i);
    if (!control::is_in_edition(field.full_name(), edition)) continue;
    text += fmt::format("{} = {}: {}{}\n", field.full_name(), field.number(),
                        field.is_repeated()                   ? "repeated "
                        : field.containing_oneof() != nullptr ? "optional "
                                                              : "",
                        field.message_type() != nullptr ? field.message_type()->name() : field.type_name());
  }
  list_enums(message, edition, text);
  for (int i = 0; i < message.nested_type_count(); ++i) list_fields(*message.nested_type(i), edition, text);
}

std::string lines_of_rows(const raft::View& rows) {
  std::string text;
  std::ignore = rows.scan("", "", [&](std::string_view key, std::string_view value) {
    text += line_of("row " + format_hex(key), value);
    return true;
  });
  return text;
}

std::string apply_logged(raft::StateMachine& machine, raft::Store& store, const std::string& command) {
  raft::Batch changes;
  const Result<std::string> answer = machine.apply(command, changes);
  machine.add_rows_left_out(changes);
  std::ignore = store.write(changes);
  return line_of("command", command) + line_of("answer", answer ? *answer : answer.error().message);
}

// Each act of an operator or the controller, and some that are refused.
constexpr std::array kLoggedCommands{
    R"(apply { chains { tenant: "acme" name: "nat" vni: 9 tagger: "tagger-0" exit: "exit-0" select: "not udp port 67"
               tagger_at: "ports/web:rx" exit_at: "out:tx mac 02:00:00:00:00:09"
               functions { name: "f" witness: "witness-0" allow: "nat" may_drop: true
                           enters: "a:tx mac 02:00:00:00:00:01" leaves: "b:rx" } } }
       author { by: "operator" of_provider: true action: "apply" })",
    R"(decisions { moves { chain: 1 verifier: "verifier-0" group: 1 } moves { chain: 2 verifier: "verifier-0" group: 1 } })",
    R"(port { chain { name: "nat" } port { id: "p" server: "server" interface: "tap0" macs: "02:00:00:00:01:00" } })",
    R"(starts { taps { node: "tagger-0" life: 7 } taps { node: "tagger-0" life: 9 } })",
    R"(rotate_key { name: "nat" })",
    R"(rotate_key { name: "absent" })",
    R"(insert_function { chain { name: "chain-0" } function { name: "ids" witness: "witness-0" address: "ids:1" } })",
    R"(retention { retention: 86400000000000 history: 172800000000000 })",
    R"(retention { tenant: "acme" retention: 1000000000 })",
    R"(rotate_token { name: "acme" token_hash: "0123456789abcdef0123456789abcdef" })",
    R"(set_certificate_time: 1800000000000000000)",
    R"(drain_node: "verifier-0")",
    R"(undrain_node: "verifier-0")",
    R"(remove_chain { name: "chain-0" })",
    R"(remove_tenant: "acme")",
    R"(expel_server: "elsewhere" unseen: true)",
    R"(seen { node: "gateway-0" })",
    R"(finish_upgrade: true)"};

lab::Rig::Settings tampered_chain() {
  return {.rate = 300, .tamper = {.attacks = lab::every_attack(), .packets = 0.01, .strays = 0.2}};
}

std::vector<Verdict> verdicts_of_every_kind(uint64_t block) {
  const Nanos time = (1'800'000'000 + static_cast<Nanos>(block)) * kSecond;
  std::vector<Verdict> verdicts(3);
  for (uint64_t flow = 0; Verdict & verdict : verdicts) {
    verdict.log = 0x1122334455667788;
    verdict.flow = flow++;
    verdict.block = block;
    verdict.packets = 30 + flow;
    verdict.first_time = time;
    verdict.last_time = time + 400 * kMillisecond;
    verdict.settings_version = 2;
    verdict.outcome = Outcome::kClean;
  }
  verdicts[1].outcome = Outcome::kUnverifiable;
  verdicts[1].reason = Reason::kTapBlind;
  verdicts[2].outcome = Outcome::kTampered;
  for (const Kind kind : {Kind::kDrop, Kind::kModify, Kind::kInject, Kind::kReroute}) {
    Finding& finding = verdicts[2].findings.emplace_back();
    finding.kind = kind;
    finding.packets = 2;
    finding.where = "tagger>firewall";
    finding.connection = lab::make_connection(17, "192.0.2.7", 16384, "198.51.100.9", 20000);
  }
  return verdicts;
}

}  // namespace

std::string sample_fields(Edition edition) {
  std::string text;
  for (const Descriptor* one :
       {pb::Chain::descriptor(), pb::ControlCommand::descriptor(), pb::AccessKey::descriptor(),
        pb::PushChange::descriptor(), pb::LedgerCommand::descriptor(), raft::pb::Entry::descriptor(),
        pb::SurveyRequest::descriptor(), pb::ExplainRequest::descriptor(), pb::Welcome::descriptor()}) {
    const FileDescriptor& file = *one->file();
    list_enums(file, edition, text);
    for (int i = 0; i < file.message_type_count(); ++i) list_fields(*file.message_type(i), edition, text);
  }
  for (int method = 0; method <= UINT8_MAX; ++method) {
    if (const node::Rule* rule = node::rule_for(method))
      text += fmt::format("call {}: by roles {:x}\n", method, rule->callers);
  }
  return text;
}

std::string sample_checkpoints(Edition edition) {
  lab::Rig::Settings settings = tampered_chain();
  settings.edition = std::min(edition, kEdition);
  lab::Rig rig(settings);
  std::string text;
  for (int step = 0; step < 6; ++step) {
    if (step == 3) rig.change_key(kMillisecond);
    rig.run_traffic(2 * kSecond);
    text += line_of("mark", rig.saved().saved.mark);
    text += line_of("checkpoint", rehearsal::in_edition(edition, rig.saved().saved.checkpoint));
  }
  return text + line_of("verdicts", ledger::encode_page(rig.verdicts()));
}

std::string sample_control(Edition edition) {
  pb::ApplySpecs specs;
  specs.add_tenants()->set_name("acme");
  specs.mutable_tenants(0)->set_token_hash(control::hash_token("acme"));
  for (int role = pb::NodeSpec::TAGGER; role <= pb::NodeSpec::GATEWAY; ++role)
    *specs.add_nodes() = fleet::node_spec(static_cast<pb::NodeSpec::Role>(role), 0, "server");
  *specs.add_chains() = fleet::chain_spec(0, 0);
  std::vector<pb::ControlCommand> log(1);
  *log[0].mutable_seed() = *control::make_seed(specs, "token", 1, 1);
  for (const char* command : kLoggedCommands) {
    if (!google::protobuf::TextFormat::ParseFromString(command, &log.emplace_back())) return command;
  }

  raft::MemoryStore store;
  control::Machine machine(store, {}, {edition, edition});
  std::string text;
  for (uint64_t drawn = 0; pb::ControlCommand & command : log) {
    control::stamp(command, (1'800'000'000 + drawn) * kSecond, [&] { return ++drawn; }, edition);
    text += apply_logged(machine, store, command.SerializeAsString());
  }
  for (const pb::NodeSpec& node : specs.nodes())
    text +=
        line_of("news for " + node.name(), control::news_for(machine.state(), node, 0).SerializeAsString());
  return text + lines_of_rows(store);
}

std::string sample_ledger(Edition edition) {
  const Editions editions{edition, edition};
  raft::MemoryStore store;
  ledger::Machine machine(store, {}, {}, editions);
  std::string text;
  Nanos now = 0;
  const auto apply = [&](pb::LedgerCommand& command) {
    now += 20 * kSecond;
    machine.keep_time(now, 1'800'000'000 * kSecond + now);
    command.set_format(ledger::kFormat);
    command.set_owner(7);
    *command.mutable_stamp() = machine.stamp(command, now);
    text += apply_logged(machine, store, command.SerializeAsString());
  };
  pb::LedgerCommand claim;
  claim.add_writes()->mutable_claim()->set_chain(1);
  claim.mutable_writes(0)->mutable_claim()->set_assignment(1);
  apply(claim);
  for (uint64_t block = 0; block < 8; ++block) {
    pb::LedgerCommand write;
    pb::LedgerCommand::Append& append = *write.add_writes()->mutable_append();
    append.set_chain(1);
    append.set_epoch(machine.chain(1).head().epoch());
    append.set_first_sequence(machine.chain(1).next_sequence());
    append.set_page(ledger::encode_page(verdicts_of_every_kind(block)));
    apply(write);
    pb::LedgerCommand tick;
    tick.mutable_tick()->set_retention(200 * kSecond);
    apply(tick);
  }
  return text + lines_of_rows(store);
}

}  // namespace cw::golden
