#include "ledger/machine.h"

#include <spdlog/spdlog.h>

namespace cw::ledger {
namespace {

constexpr int kFormerOwners = 4;

template <typename Message>
Message must_parse(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    spdlog::critical("the ledger holds a malformed {}", message.GetTypeName());
    std::abort();
  }
  return message;
}

void must_know_format(uint32_t format, uint32_t newest) {
  if (format >= 1 && format <= newest) return;
  spdlog::critical("the ledger holds data of format {}, and this program reads format {}", format, newest);
  std::abort();
}

bool well_formed(std::string_view page) {
  PageReader reader(page);
  for (Verdict verdict; reader.next(verdict);) {
  }
  return reader.ok();
}

// Within one assignment a restarted verifier is a new owner, and a late claim of its earlier life must lose.
bool is_superseded(const pb::ChainHead& head, uint64_t owner, uint64_t serial, uint64_t assignment) {
  if (assignment != head.assignment()) return assignment < head.assignment();
  if (owner == head.owner()) return serial < head.claim_serial();
  return std::ranges::find(head.former_owners(), owner) != head.former_owners().end();
}

void take_next_epoch(pb::ChainHead& head, uint64_t owner, uint64_t serial, uint64_t assignment) {
  auto& former = *head.mutable_former_owners();
  if (assignment != head.assignment()) {
    former.Clear();
  } else if (owner != head.owner()) {
    if (former.size() == kFormerOwners) former.erase(former.begin());
    former.Add(head.owner());
  }
  head.set_epoch(head.epoch() + 1);
  head.set_assignment(assignment);
  head.set_owner(owner);
  head.set_claim_serial(serial);
  head.set_serial(serial);
}

}  // namespace

Machine::Machine(const raft::View& state, const Layout& layout)
    : state_(state), layout_(layout), unclaimed_(0, {}, layout) {
  Machine::reload();
}

void Machine::reload() {
  Rows rows(state_);
  meta_.Clear();
  meta_.set_format(kRowFormat);
  if (const auto saved = rows.get(RowKey(Table::kMeta))) meta_ = must_parse<pb::LedgerMeta>(*saved);
  must_know_format(meta_.format(), kRowFormat);
  meta_.set_format(kRowFormat);
  chains_.clear();
  const RowKey heads(Table::kHead);
  rows.scan(heads, heads.end(), [&](std::string_view key, std::string_view value) {
    const ChainId id = last_number(key);
    chains_.try_emplace(id, id, must_parse<pb::ChainHead>(value), layout_);
    return true;
  });
}

void Machine::set_leading(bool /*leading*/) {
  leadership_ = {};
  connections_ = ConnectionCache();
}

const ChainList& Machine::chain(ChainId id) const {
  const auto found = chains_.find(id);
  return found == chains_.end() ? unclaimed_ : found->second;
}

Age Machine::age(const ChainList& chain, Nanos now) const {
  if (!leadership_.freshness) return kUnknownAge;
  const pb::ChainHead& head = chain.head();
  return age_of(leadership_.freshness->complete_at(chain.id(), head.owner(), head.epoch()), now);
}

Result<std::string> Machine::apply(std::string_view bytes, raft::Batch& changes) {
  const auto command = must_parse<pb::LedgerCommand>(bytes);
  must_know_format(command.format(), kFormat);
  Transaction transaction{Rows(state_), changes, meta_};
  pb::LedgerResult result;
  for (const Write& write : command.writes()) {
    pb::LedgerResult::Write& answer = *result.add_writes();
    const Status done =
        write.has_claim() ? claim(command.owner(), write, transaction, answer) : append(write, transaction);
    if (!done) answer.set_refusal(done.error().message);
  }
  if (command.has_tick()) {
    meta_.set_clock(meta_.clock() + std::clamp<Nanos>(command.tick().elapsed(), 0, kLongestTick));
    const Nanos retention = command.tick().retention();
    if (retention > 0) result.set_more_to_expire(expire(chains_, retention, transaction));
  }
  meta_.set_commands(meta_.commands() + 1);
  changes.put(RowKey(Table::kMeta), meta_.SerializeAsString());
  result.set_commands(meta_.commands());
  return result.SerializeAsString();
}

Status Machine::claim(uint64_t owner, const Write& write, Transaction& transaction,
                      pb::LedgerResult::Write& result) {
  const ChainId id = write.claim().chain();
  const uint64_t assignment = write.claim().assignment();
  ChainList& chain = chains_.try_emplace(id, id, pb::ChainHead(), layout_).first->second;
  pb::ChainHead& head = chain.head();
  if (is_superseded(head, owner, write.serial(), assignment)) {
    // The claim that displaced it may itself have been a late one, of a life that is over. So one that goes
    // on asking wins.
    auto& former = *head.mutable_former_owners();
    if (const auto found = std::ranges::find(former, owner); found != former.end()) {
      former.erase(found);
      chain.save(transaction.changes);
    }
    return fail(Code::kConflict, "chain {} has been claimed since, under assignment {}", id,
                head.assignment());
  }
  if (owner != head.owner() || write.serial() != head.claim_serial()) {
    take_next_epoch(head, owner, write.serial(), assignment);
    chain.save(transaction.changes);
  }
  result.set_epoch(head.epoch());
  result.set_next_sequence(chain.next_sequence());
  result.set_mark(head.mark());
  result.set_checkpoint(transaction.rows.get(RowKey(Table::kCheckpoint, id)).value_or(""));
  return {};
}

Status Machine::append(const Write& write, Transaction& transaction) {
  const pb::LedgerCommand::Append& batch = write.append();
  const auto found = chains_.find(batch.chain());
  if (found == chains_.end() || batch.epoch() != found->second.head().epoch()) {
    return fail(Code::kConflict, "epoch {} is not the newest of chain {}", batch.epoch(), batch.chain());
  }
  ChainList& chain = found->second;
  if (write.serial() == chain.head().serial()) return {};
  if (write.serial() < chain.head().serial() || batch.first_sequence() != chain.next_sequence()) {
    return fail(Code::kConflict, "a batch begins at {}, but the list of chain {} ends at {}",
                batch.first_sequence(), batch.chain(), chain.next_sequence());
  }
  if (!well_formed(batch.page()))
    return fail(Code::kInvalid, "a batch for chain {} is malformed", batch.chain());

  chain.append(batch.page(), transaction);
  chain.head().set_serial(write.serial());
  chain.head().set_mark(batch.mark());
  chain.save(transaction.changes);
  if (!batch.checkpoint().empty()) {
    transaction.changes.put(RowKey(Table::kCheckpoint, batch.chain()), batch.checkpoint());
  }
  return {};
}

}  // namespace cw::ledger
