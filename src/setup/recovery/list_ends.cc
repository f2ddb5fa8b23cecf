#include "setup/recovery/list_ends.h"

#include "base/restore_stamp.h"
#include "control/machine.h"
#include "control/protocol.h"
#include "ledger/machine.h"
#include "raft/overlay.h"
#include "raft/snapshot.h"

namespace cw::node {
namespace {

using ledger::page_key;
using ledger::RowKey;
using ledger::Rows;
using ledger::Table;

// These decide what a command adds to the lists.
constexpr std::array kHeadTables{Table::kMeta, Table::kCalendar, Table::kHead, Table::kStep,
                                 Table::kAcknowledgement};

using Numbered = std::optional<std::pair<uint64_t, std::string>>;

// The last row of the range, with the number that its key ends in.
Numbered last_row(Rows& rows, std::string_view begin, std::string_view end) {
  Numbered last;
  rows.scan(begin, end, true, [&](std::string_view key, std::string_view value) {
    last.emplace(ledger::last_number(key), value);
    return false;
  });
  return last;
}

// The last entry of the trail before that number. Its time tells it from any other.
Numbered entry_before(Rows& rows, const std::string& tenant, uint64_t number) {
  Numbered row = last_row(rows, control::trail_key(tenant, 0), control::trail_key(tenant, number));
  pb::AuditEntry entry;
  if (row && entry.ParseFromString(row->second)) row->second = entry.time();
  return row;
}

// Only later entries of the same incarnation push one out of its trail. A restore makes the numbers leap.
bool has_entry(Rows& rows, const ListEnd& end) {
  const Numbered entry = entry_before(rows, end.tenant, end.number + 1);
  if (entry && entry->first == end.number) return entry->second == end.sum;
  const Numbered later = entry_before(rows, end.tenant, end.number + kLeastLeap);
  return later && later->first > end.number;
}

Numbered last_acknowledgement(Rows& rows) {
  const RowKey table(Table::kAcknowledgement);
  return last_row(rows, table, table.end());
}

// One in the log is looked for by its id, since it cannot be applied without its incident.
bool has_acknowledgement(Rows& rows, std::span<const std::string> commands, const ListEnd& end) {
  if (const Numbered last = last_acknowledgement(rows); last && last->first >= end.number)
    return rows.get(RowKey(Table::kAcknowledgement) / end.number).value_or(end.sum) == end.sum;
  return std::ranges::any_of(commands, [&](const std::string& bytes) {
    const auto command = parse_message<pb::LedgerCommand>(bytes);
    return command && std::to_string(command->acknowledge().id()) == end.sum;
  });
}

// Empty if there is no such verdict.
std::string sum_of_verdict(Rows& rows, const ledger::ChainList& list, uint64_t number) {
  const Numbered page = number >= list.tail_zone().first
                            ? Numbered({list.tail_zone().first, list.tail()})
                            : last_row(rows, page_key(list.id(), 0), page_key(list.id(), number + 1));
  if (!page) return {};
  ledger::PageReader reader(page->second);
  Verdict verdict;
  for (uint64_t at = page->first; reader.next(verdict); ++at) {
    if (at == number) return raft::row_sum(ledger::encode_page({&verdict, 1}));
  }
  return {};
}

void copy_table(Rows& from, Table table, raft::MemoryStore& to) {
  raft::Batch batch;
  from.scan(RowKey(table), RowKey(table).end(), [&](std::string_view key, std::string_view value) {
    batch.put(key, std::string(value));
    return true;
  });
  (void)to.write(batch);
}

void apply_all(std::span<const std::string> commands, raft::StateMachine& machine, raft::MemoryStore& rows) {
  for (const std::string& command : commands) {
    raft::Batch changes;
    (void)machine.apply(command, changes);
    (void)rows.write(changes);
  }
}

bool is_in(Table table, const raft::pb::Row& row) { return row.key().starts_with(static_cast<char>(table)); }

Result<ListEnds> lacking_entries(const raft::View& saved, std::span<const std::string> commands,
                                 ListEnds ends) {
  raft::Batch all;
  const Status read = saved.scan("", "", [&](std::string_view key, std::string_view value) {
    all.put(key, std::string(value));
    return true;
  });
  if (!read) return read.error();
  raft::MemoryStore later;
  (void)later.write(all);
  apply_control_commands(commands, later);
  Rows rows(later);
  std::erase_if(ends, [&](const ListEnd& end) { return has_entry(rows, end); });
  return ends;
}

Result<ListEnds> lacking_verdicts(const raft::View& saved, std::span<const std::string> commands,
                                  ListEnds ends) {
  Rows rows(saved);
  raft::MemoryStore later;
  for (const Table table : kHeadTables) copy_table(rows, table, later);
  if (!commands.empty()) copy_table(rows, Table::kCheckpoint, later);  // An append patches its chain's.
  ledger::Machine machine(later);
  apply_all(commands, machine, later);
  Rows added(later);
  std::erase_if(ends, [&](const ListEnd& end) {
    if (end.is_acknowledgement) return has_acknowledgement(rows, commands, end);
    const ledger::ChainList& list = machine.chain(end.chain);
    return end.number < list.head().oldest_sequence() || sum_of_verdict(added, list, end.number) == end.sum ||
           sum_of_verdict(rows, list, end.number) == end.sum;
  });
  return rows.status() ? Result<ListEnds>(std::move(ends)) : rows.status().error();
}

}  // namespace

std::string ListEnd::describe() const {
  if (is_acknowledgement) return "an acknowledgement of an incident";
  if (chain != 0) return fmt::format("verdict {} of chain {}", number, chain);
  return fmt::format("change {} in the audit trail of {}", number, tenant.empty() ? "the provider" : tenant);
}

Result<ListEnds> list_ends(raft::GroupId group, const raft::View& saved,
                           std::span<const std::string> commands) {
  raft::Overlay later(saved);
  Rows rows(later);
  ListEnds ends;
  if (group == control::kControlGroup) {
    control::ClusterState state;
    if (Status loaded = state.load(saved); !loaded) return loaded.error();
    const auto add_trail = [&](const std::string& tenant) {
      if (const Numbered last = entry_before(rows, tenant, UINT64_MAX))
        ends.push_back({0, tenant, last->first, last->second});
    };
    add_trail("");
    for (const auto& [name, tenant] : state.tenants()) add_trail(name);
  } else {
    ledger::Machine machine(later);
    for (const std::string& command : commands) {
      raft::Batch changes;
      (void)machine.apply(command, changes);
      later.add(std::move(changes));
    }
    for (const auto& [id, list] : machine.chains()) {
      const uint64_t last = list.next_sequence() - 1;
      if (list.next_sequence() > list.head().oldest_sequence())
        ends.push_back({id, "", last, sum_of_verdict(rows, list, last)});
    }
    if (const Numbered last = last_acknowledgement(rows))
      ends.push_back({0, "", last->first, last->second, true});
  }
  return rows.status() ? Result<ListEnds>(std::move(ends)) : rows.status().error();
}

Result<ListEnds> lacking(raft::GroupId group, const raft::View& saved, std::span<const std::string> commands,
                         const ListEnds& ends) {
  return (group == control::kControlGroup ? lacking_entries : lacking_verdicts)(saved, commands, ends);
}

void apply_control_commands(std::span<const std::string> commands, raft::MemoryStore& rows) {
  control::Machine machine(rows, {.unreadable = [](const Error&) {}});  // The caller loads them too.
  apply_all(commands, machine, rows);
}

void keep_ends(const raft::pb::Chunk& chunk, raft::MemoryStore& rows) {
  raft::Batch batch;
  for (const raft::pb::Row& row : chunk.rows()) {
    const bool is_page = is_in(Table::kPage, row);
    if (is_page) batch.erase_range(ledger::list_of(row.key()), row.key());
    if (is_page || std::ranges::any_of(kHeadTables, [&](Table table) { return is_in(table, row); }))
      batch.put(row.key(), row.value());
  }
  (void)rows.write(batch);
}

void keep_pages(const raft::pb::Chunk& chunk, const std::set<std::pair<ChainId, uint64_t>>& verdicts,
                raft::MemoryStore& rows) {
  raft::Batch batch;
  for (const raft::pb::Row& row : chunk.rows()) {
    if (!is_in(Table::kPage, row)) continue;
    const ChainId chain = raft::read_ordered(ledger::list_of(row.key()).substr(1));
    const uint64_t first = ledger::last_number(row.key());
    if (verdicts.lower_bound({chain, first}) !=
        verdicts.lower_bound({chain, first + ledger::Layout().full_page}))
      batch.put(row.key(), row.value());
  }
  (void)rows.write(batch);
}

}  // namespace cw::node
