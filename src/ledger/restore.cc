#include "ledger/restore.h"

#include "base/restore_stamp.h"
#include "ledger/command.h"
#include "ledger/patch.h"
#include "raft/types.h"

namespace cw::ledger {
namespace {

constexpr int kMostLostSpans = 16;

// Keeps the list short by joining its oldest.
void add_span(const Verdict& record, uint64_t sequence, pb::ChainHead& head) {
  auto& spans = *head.mutable_lost();
  pb::DateSpan& added = *spans.Add();
  added.set_first(record.first_time);
  added.set_last(record.last_time);
  added.set_record(sequence);
  if (spans.size() <= kMostLostSpans) return;
  spans[1].set_first(std::min(spans[0].first(), spans[1].first()));
  spans[1].set_last(std::max(spans[0].last(), spans[1].last()));
  spans.erase(spans.begin());
}

void leap(pb::LedgerMeta& meta, uint64_t stamp) {
  meta.set_commands(std::max(meta.commands(), stamp));
  meta.set_incidents(std::max(meta.incidents(), stamp));
}

}  // namespace

bool follows_restore(const pb::ChainHead& head, uint64_t assignment) {
  return assignment > head.assignment() && assignment - head.assignment() > kLeastLeap;
}

// The record is the only block of a log named after the stamp, so it takes no block's name.
void record_loss(ChainList& chain, uint64_t stamp, Nanos added_at, Transaction& transaction) {
  pb::ChainHead& head = chain.head();
  leap(transaction.meta, stamp);
  head.set_epoch(std::max(head.epoch(), stamp));
  chain.skip_to(std::max(stamp, chain.next_sequence() + 1), transaction);

  const Nanos until = time_of_stamp(stamp);
  const Verdict record{.log = stamp,
                       .flow = kPoolFlow,
                       .first_time = std::min(head.last_time() != 0 ? head.last_time() : added_at, until),
                       .last_time = until,
                       .reason = Reason::kVerdictsLost,
                       .open_ended = true};
  PageContext context = unpack_context(head.context());
  const std::string page = encode_page(std::vector{record}, context);
  chain.append({head.serial(), page, make_patch(head.mark(), head.mark()), transaction.arrival(kUnknownAge)},
               transaction);
}

void note_lost_span(const Verdict& verdict, uint64_t sequence, pb::ChainHead& head) {
  if (verdict.reason == Reason::kVerdictsLost) {
    add_span(verdict, sequence, head);
    return head.set_loss_open(true);
  }
  if (!head.loss_open()) return;
  pb::DateSpan& span = *head.mutable_lost()->rbegin();
  span.set_first(std::min(span.first(), verdict.first_time));
  span.set_last(std::max(span.last(), verdict.last_time));
  head.set_loss_open(!closes_log(verdict) && (verdict.packets == 0 || verdict.flow == kStrayFlow));
}

void Reach::note_row(std::string_view key, const std::string& value) {
  if (key == RowKey(Table::kCalendar)) calendar_.ParseFromString(value);
  if (pb::LedgerMeta meta; key == RowKey(Table::kMeta) && meta.ParseFromString(value)) {
    last_stamp_ = std::max(last_stamp_, meta.incidents());
    clock_ = meta.clock();
  }
  if (!key.starts_with(RowKey(Table::kHead))) return;
  last_chain_ = std::max<ChainId>(last_chain_, last_number(key));
  if (pb::ChainHead head; head.ParseFromString(value)) last_stamp_ = std::max(last_stamp_, head.assignment());
}

void Reach::note_command(std::string_view bytes) {
  const auto command = parse_command(bytes, raft::kMaxCommandBytes);
  if (!command) return;
  last_stamp_ = std::max(last_stamp_, command->restored());
  for (const pb::LedgerCommand::Write& write : command->writes()) {
    if (write.has_claim()) last_chain_ = std::max(last_chain_, chain_of(write));
  }
}

std::optional<Nanos> Reach::date() const {
  const Calendar calendar(calendar_);
  return calendar.empty() ? std::nullopt : std::optional(calendar.date_of_present(clock_));
}

std::string restore_command(uint64_t stamp) {
  pb::LedgerCommand command;
  command.set_format(kFormat);
  command.set_restored(stamp);
  return command.SerializeAsString();
}

void disown_chains(Chains& chains, uint64_t stamp, Transaction& transaction) {
  leap(transaction.meta, stamp);
  transaction.meta.set_restored(stamp);
  if (!transaction.calendar.empty()) transaction.meta.set_restored_at(transaction.meta.clock());
  transaction.meta.clear_steady();  // The lost time passes at once.
  for (auto& [id, chain] : chains) {
    chain.head().set_epoch(std::max(chain.head().epoch() + 1, stamp));
    chain.head().clear_owner();
    chain.save(transaction.changes);
  }
}

}  // namespace cw::ledger
