#pragma once

#include <gmock/gmock.h>

#include "ledger/patch.h"
#include "ledger/reads.h"
#include "raft/memory_store.h"

namespace cw::ledger::test {

inline constexpr ChainId kChain = 7;
inline constexpr LogId kLog = 0xc0ffee;
inline constexpr Nanos kStart = 1'800'000'000 * kSecond;

// Small enough that a few dozen verdicts span pages and windows.
inline constexpr Layout kTinyLayout{
    .least_page = 3, .full_page = 5, .window_appends = 3, .window_verdicts = 20};

inline constexpr Editions kFinished{.cluster = kEdition};

inline Connection connection_of(uint64_t number) {
  return {.src = {192, 0, 2, static_cast<uint8_t>(number)},
          .dest = {198, 51, 100, 9},
          .src_port = static_cast<uint16_t>(1000 + number),
          .dest_port = 53,
          .proto = 17,
          .family = 4};
}

inline Verdict clean(uint64_t flow, uint64_t block) {
  const Nanos time = kStart + static_cast<Nanos>(block) * kSecond;
  return {.log = kLog,
          .flow = flow,
          .block = block,
          .packets = 25,
          .first_time = time,
          .last_time = time + 900 * kMillisecond,
          .settings_version = 1,
          .outcome = Outcome::kClean};
}

inline Verdict tampered(uint64_t flow, uint64_t block, Kind kind = Kind::kDrop) {
  Verdict verdict = clean(flow, block);
  verdict.outcome = Outcome::kTampered;
  verdict.findings = {{kind, 2, "firewall>ids", connection_of(flow)}};
  return verdict;
}

// Its finding has a place of its own, and so no other verdict shares its incident.
inline Verdict own_incident(uint64_t flow, uint64_t block, Kind kind = Kind::kDrop) {
  Verdict verdict = tampered(flow, block, kind);
  verdict.findings.front().where = fmt::format("f{}>f{}", flow, block);
  return verdict;
}

inline Verdict unverifiable(uint64_t flow, uint64_t block, Reason reason = Reason::kTooFewCarriers) {
  Verdict verdict = clean(flow, block);
  verdict.outcome = Outcome::kUnverifiable;
  verdict.reason = reason;
  verdict.intact = true;
  return verdict;
}

inline std::map<std::string, std::string> rows_of(const raft::View& view) {
  std::map<std::string, std::string> rows;
  EXPECT_TRUE(view.scan("", "", [&](auto key, auto value) { return rows.emplace(key, value).second; }));
  return rows;
}

// Counts what a read or a command costs.
class CountingStore final : public raft::MemoryStore {
 public:
  Status scan(std::string_view begin, std::string_view end, const Visitor& visit) const override {
    ++seeks;
    return MemoryStore::scan(begin, end, visit);
  }
  Status scan_back(std::string_view begin, std::string_view end, const Visitor& visit) const override {
    ++seeks;
    return MemoryStore::scan_back(begin, end, visit);
  }
  Status write(const raft::Batch& batch) override {
    largest_write = std::max(largest_write, batch.changes().size());
    return MemoryStore::write(batch);
  }

  mutable size_t seeks = 0;
  size_t largest_write = 0;
};

// One replica, without Raft.
class Ledger {
 public:
  explicit Ledger(const Layout& layout = kTinyLayout) : machine_(store_, layout, {}, editions) {}

  Editions editions = kFinished;

  Machine& machine() { return machine_; }
  CountingStore& store() { return store_; }

  // From now on it stamps commands, as a leader whose clocks show this. Until then they are as an earlier
  // release logged them.
  void set_time(Nanos now, Nanos wall) {
    now_ = now;
    machine_.keep_time(now, wall);
  }

  pb::LedgerResult apply(pb::LedgerCommand command) {
    if (now_) *command.mutable_stamp() = machine_.stamp(command, *now_);
    for (uint32_t& lag : *command.mutable_stamp()->mutable_lags()) lag = 1;
    return apply_as_it_is(command);
  }

  pb::LedgerResult apply_as_it_is(const pb::LedgerCommand& command) {
    raft::Batch changes;
    const auto result = machine_.apply(command.SerializeAsString(), changes);
    if (saves_heads) machine_.add_rows_left_out(changes);
    EXPECT_TRUE(store_.write(changes));
    return *parse_message<pb::LedgerResult>(*result);
  }

  // As an earlier release did, which left the stored head as it was. The chain must have had a verdict.
  void append_as_step(const Verdict& verdict, ChainId chain = kChain) {
    const pb::ChainHead& head = machine_.chain(chain).head();
    const uint64_t incidents = machine_.meta().incidents();
    PageContext context = unpack_context(head.context());
    const std::string page = encode_page({&verdict, 1}, context);
    const bool saved = std::exchange(saves_heads, false);
    append({verdict}, chain);
    saves_heads = saved;
    std::string row;
    Writer out(row);
    for (const uint64_t number : {head.appends(), incidents, head.serial()}) out.varint(number);
    out.text(page);
    out.text(make_patch("", ""));
    raft::Batch step;
    step.put(RowKey(Table::kStep, chain) / (head.appends() % 8), row);
    EXPECT_TRUE(store_.write(step));
  }

  bool saves_heads = true;  // With each command. A replica does so only every few seconds.

  pb::LedgerCommand claim_command(uint64_t owner, uint64_t assignment, ChainId chain = kChain) {
    pb::LedgerCommand command = write_command(owner);
    command.mutable_writes(0)->mutable_claim()->set_chain(chain);
    command.mutable_writes(0)->mutable_claim()->set_assignment(assignment);
    return command;
  }

  // For the end of the list, in the newest epoch.
  pb::LedgerCommand append_command(const std::vector<Verdict>& verdicts, ChainId chain = kChain) {
    pb::LedgerCommand command = write_command(machine_.chain(chain).head().owner());
    pb::LedgerCommand::Append& append = *command.mutable_writes(0)->mutable_append();
    append.set_chain(chain);
    append.set_epoch(machine_.chain(chain).head().epoch());
    append.set_first_sequence(machine_.chain(chain).next_sequence());
    append.set_page(encode_page(verdicts));
    return command;
  }

  pb::LedgerResult::Write write(const pb::LedgerCommand& command) { return apply(command).writes(0); }

  void append(const std::vector<Verdict>& verdicts, ChainId chain = kChain) {
    if (machine_.chain(chain).head().epoch() == 0) write(claim_command(1, 1, chain));
    EXPECT_EQ(write(append_command(verdicts, chain)).refusal(), "");
  }

  void tick(Nanos elapsed, Nanos retention) {
    pb::LedgerCommand command;
    command.set_format(kFormat);
    command.mutable_tick()->set_elapsed(elapsed);
    command.mutable_tick()->set_retention(retention);
    while (apply(command).more_to_expire()) command.mutable_tick()->set_elapsed(0);
  }

 private:
  pb::LedgerCommand write_command(uint64_t owner) {
    pb::LedgerCommand command;
    command.set_format(kFormat);
    command.set_owner(owner);
    command.add_writes()->set_serial(++serial_);
    return command;
  }

  CountingStore store_;
  Machine machine_;
  uint64_t serial_ = 0;
  std::optional<Nanos> now_;
};

}  // namespace cw::ledger::test
