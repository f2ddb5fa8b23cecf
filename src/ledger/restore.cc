#include "ledger/restore.h"

#include "base/restore_stamp.h"
#include "ledger/patch.h"

namespace cw::ledger {
namespace {

void leap(pb::LedgerMeta& meta, uint64_t stamp) {
  meta.set_commands(std::max(meta.commands(), stamp));
  meta.set_incidents(std::max(meta.incidents(), stamp));
}

}  // namespace

bool follows_restore(const pb::ChainHead& head, uint64_t assignment) {
  return assignment > head.assignment() && assignment - head.assignment() > kLeastLeap;
}

// The record is the only block of a log named after the stamp, so it takes no block's name.
void record_loss(ChainList& chain, uint64_t stamp, Transaction& transaction) {
  pb::ChainHead& head = chain.head();
  leap(transaction.meta, stamp);
  head.set_epoch(std::max(head.epoch(), stamp));
  chain.skip_to(std::max(stamp, chain.next_sequence() + 1), transaction);

  const Nanos until = time_of_stamp(stamp);
  const Verdict record{.log = stamp,
                       .flow = kPoolFlow,
                       .first_time = std::min(head.last_time(), until),
                       .last_time = until,
                       .reason = Reason::kVerdictsLost,
                       .open_ended = true};
  PageContext context = unpack_context(head.context());
  const std::string page = encode_page(std::vector{record}, context);
  chain.append({head.serial(), page, make_patch(head.mark(), head.mark())}, transaction);
}

Result<ChainId> disown_chains(const raft::View& state, uint64_t stamp, raft::Batch& changes) {
  Rows rows(state);
  pb::LedgerMeta meta;
  meta.set_format(kRowFormat);
  if (const auto saved = rows.get(RowKey(Table::kMeta))) rows.expect(meta.ParseFromString(*saved), "header");
  leap(meta, stamp);
  changes.put(RowKey(Table::kMeta), meta.SerializeAsString());

  ChainId last = 0;
  const RowKey heads(Table::kHead);
  rows.scan(heads, heads.end(), [&](std::string_view key, std::string_view value) {
    pb::ChainHead head;
    rows.expect(head.ParseFromArray(value.data(), static_cast<int>(value.size())), "head");
    // Past the moves that were lost, and well short of the restore's own leap.
    head.set_assignment(head.assignment() + kLeastLeap / 2);
    head.set_epoch(stamp);
    head.clear_owner();
    changes.put(key, head.SerializeAsString());
    last = last_number(key);
    return true;
  });
  if (!rows.status()) return rows.status().error();
  return last;
}

}  // namespace cw::ledger
