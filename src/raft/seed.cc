#include "raft/seed.h"

#include "raft/layout.h"
#include "raft/members.h"
#include "raft/saved_state.h"

namespace cw::raft {
namespace {

void begin_log(Log& log, Term term, const std::vector<std::string>& commands) {
  for (const std::string& command : commands) {
    pb::Entry entry;
    entry.set_term(term);
    entry.set_command(command);
    log.put(log.last() + 1, std::move(entry));
  }
  log.set_term(term);
}

}  // namespace

// The log begins after entry 1, so that a blank replica must take a snapshot, which names the members.
Status write_seed(Store& store, GroupId group, const Addresses& founders,
                  const std::vector<std::string>& commands, const std::function<Status()>& import) {
  const auto voters = checked_voters(founders);
  if (!voters) return voters.error();
  const auto term = store.get(layout::term_key(group));
  if (!term) return term.error();
  if (*term) return fail(Code::kConflict, "this store already holds group {}", group);

  // The term is written last, and the group exists only from then, so a crash here leaves no half of one.
  (void)store.write(layout::erase_group(group));
  if (Status imported = import ? import() : Status(); !imported) return imported;
  pb::Position start;
  start.set_index(kSeeded.index);
  start.set_term(kSeeded.term);
  start.mutable_members()->mutable_voters()->Assign(voters->begin(), voters->end());
  Log log(store, group, {});
  SavedState(store, group).install_spare(start, log);
  begin_log(log, start.term(), commands);
  return store.failure();
}

Result<bool> knows_history(const View& store, GroupId group) {
  const auto base = store.get(layout::base_key(group));
  const auto saved = base ? store.get(layout::farewell_key(group)) : base;
  const auto farewell = saved ? parse_message<pb::Farewell>(saved->value_or("")) : saved.error();
  if (!farewell) return farewell.error();
  return base->has_value() || farewell->last_index() > kSeeded.index;
}

Status write_copy(Store& store, GroupId group, const pb::Chunk& chunk) {
  SavedState state(store, group);
  if (chunk.number() == 0) state.clear_spare();
  state.fill_spare(chunk);
  return store.failure();
}

Status write_blank(Store& store, GroupId group, Milestone passed) {
  const auto saved = store.get(layout::farewell_key(group));
  if (!saved) return saved.error();
  auto farewell = parse_message<pb::Farewell>(saved->value_or(""));
  if (!farewell) return fail(Code::kIo, "the farewell of group {} is damaged", group);
  Batch batch = layout::erase_group(group);
  if (Log::End(passed.term, passed.index) > Log::End(farewell->last_term(), farewell->last_index())) {
    farewell->set_term(std::max(farewell->term(), passed.term));
    farewell->set_last_term(passed.term);
    farewell->set_last_index(passed.index);
    batch.put(layout::farewell_key(group), farewell->SerializeAsString());
  }
  batch.put(layout::term_key(group), layout::number(0));
  return store.write(batch);
}

Status seed_group(Store& store, GroupId group, const Addresses& founders,
                  const std::vector<std::string>& commands, const std::function<Status()>& import) {
  const Status written = write_seed(store, group, founders, commands, import);
  return written ? store.sync() : written;
}

}  // namespace cw::raft
