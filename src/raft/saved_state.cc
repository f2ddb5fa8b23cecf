#include "raft/saved_state.h"

#include <cassert>

#include "raft/layout.h"

namespace cw::raft {

SavedState::SavedState(Store& store, GroupId group)
    : store_(store), group_(group), unsaved_(store), view_(unsaved_, layout::state_prefix(group, false)) {}

Status SavedState::load() {
  const auto record = store_.get(layout::applied_key(group_));
  if (!record) return record.error();
  if (*record) {
    const std::string_view bytes = **record;
    if (bytes.size() != sizeof(Index) + 1)
      return store_.condemn(fmt::format("the state of group {} is damaged", group_));
    applied_ = saved_ = read_ordered(bytes.substr(0, sizeof(Index)));
    slot_ = bytes.back() != 0;
    view_.set_prefix(layout::state_prefix(group_, slot_));
  }
  clear_spare();
  return {};
}

Status SavedState::defer(Index index, Batch changes) {
  applied_ = index;
  unsaved_.add(std::move(changes));
  return store_.failure();
}

Status SavedState::save(Index index, Batch changes) {
  applied_ = saved_ = index;
  Batch all = unsaved_.take();
  all.append(std::move(changes));
  all.append(applied_record());
  return store_.write(all);
}

void SavedState::clear_spare() { (void)store_.write(erase_spare()); }

void SavedState::fill_spare(const pb::Chunk& chunk) {
  Batch batch(layout::state_prefix(group_, !slot_));
  for (const pb::Row& row : chunk.rows()) batch.put(row.key(), row.value());
  (void)store_.write(batch);
}

void SavedState::install_spare(const pb::Position& position, Log& log) {
  slot_ = !slot_;
  view_.set_prefix(layout::state_prefix(group_, slot_));
  ++installs_;
  unsaved_.take();
  restart_at(position, erase_spare(), log);
}

void SavedState::restart_at(const pb::Position& position, Batch changes, Log& log) {
  assert(unsaved_.rows() == 0);
  applied_ = saved_ = position.index();
  Batch batch = applied_record();
  batch.append(std::move(changes));
  log.reset(position, std::move(batch));
}

Batch SavedState::applied_record() const {
  Batch batch;
  batch.put(layout::applied_key(group_), layout::number(applied_) + static_cast<char>(slot_));
  return batch;
}

Batch SavedState::erase_spare() const {
  Batch batch(layout::state_prefix(group_, !slot_));
  batch.erase_range("", "");
  return batch;
}

}  // namespace cw::raft
