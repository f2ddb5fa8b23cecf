#include "raft/log.h"

#include <algorithm>
#include <cassert>

#include "raft/layout.h"

namespace cw::raft {
namespace {

// Added to each entry's size, so that the limits in bytes also bound the number of entries.
constexpr size_t kEntryOverhead = 256;

}  // namespace

Status Log::load() {
  const auto term = store_.get(layout::term_key(group_));
  if (!term) return term.error();
  pb::Farewell farewell;
  if (Status loaded = load_record(layout::farewell_key(group_), farewell); !loaded) return loaded;
  term_ = std::max(read_ordered(term->value_or("")), farewell.term());
  erased_end_ = {farewell.last_term(), farewell.last_index()};
  if (Status loaded = load_record(layout::base_key(group_), base_); !loaded) return loaded;
  return load_entries();
}

Status Log::erase() {
  pb::Farewell farewell;
  farewell.set_term(term_);
  farewell.set_last_term(furthest_end().first);
  farewell.set_last_index(furthest_end().second);
  Batch batch = layout::erase_group(group_);
  batch.put(layout::farewell_key(group_), farewell.SerializeAsString());
  return write(std::move(batch));
}

Status Log::load_record(const std::string& key, google::protobuf::MessageLite& record) const {
  const auto bytes = store_.get(key);
  if (!bytes) return bytes.error();
  return record.ParseFromString(bytes->value_or("")) ? Status() : damaged(0);
}

Status Log::load_entries() {
  bool whole = true;
  pb::Entry entry;
  const PrefixView entries(store_, layout::entry_prefix(group_));
  Status scanned = entries.scan(layout::number(base() + 1), "", [&](auto index, auto bytes) {
    whole = read_ordered(index) == last() + 1 && entry.ParseFromArray(bytes.data(), bytes.size());
    if (!whole) return false;
    committed_at_load_ = std::max(committed_at_load_, std::min(entry.committed(), last()));
    remember(entry, bytes.size());
    return true;
  });
  return whole ? scanned : damaged(last() + 1);
}

void Log::set_term(Term term) {
  term_ = term;
  Batch batch;
  batch.put(layout::term_key(group_), layout::number(term));
  (void)write(std::move(batch));
}

Term Log::term_at(Index index) const {
  assert(index >= base() && index <= last());
  return index == base() ? base_.term() : slots_[index - base() - 1].term;
}

pb::Position Log::position_at(Index index) const {
  pb::Position position;
  position.set_index(index);
  position.set_term(term_at(index));
  *position.mutable_members() = members_at(index);
  return position;
}

bool Log::holds(Index index, Term term) const {
  return index >= base() && index <= last() && term_at(index) == term;
}

uint64_t Log::bytes_through(Index index) const {
  index = std::min(index, last());
  return index <= base() ? bytes_through_base_ : slots_[index - base() - 1].bytes_through;
}

uint64_t Log::bytes_between(Index after, Index through) const {
  return after < through ? bytes_through(through) - bytes_through(after) : 0;
}

const pb::Members& Log::members_at(Index index) const {
  const auto later = members_.upper_bound(index);
  return later == members_.begin() ? base_.members() : std::prev(later)->second;
}

void Log::add(Index index, pb::Entry entry) {
  assert(index > base() && index <= last() + 1);
  if (index <= last()) {
    unwritten_.erase_range(layout::entry_key(group_, index), layout::entry_key(group_, last() + 1));
    forget_after(index - 1);
  }
  std::string bytes = entry.SerializeAsString();
  remember(entry, bytes.size());
  cache_.push_back(std::move(entry));
  unwritten_.put(layout::entry_key(group_, index), std::move(bytes));
}

void Log::write_out() {
  if (!unwritten_.changes().empty()) (void)write(Batch());
}

Status Log::write(Batch changes) {
  unwritten_.append(std::move(changes));
  return store_.write(std::exchange(unwritten_, Batch()));
}

void Log::remember(const pb::Entry& entry, size_t size) {
  slots_.push_back({entry.term(), bytes_through(last()) + size + kEntryOverhead});
  if (entry.has_members()) members_[last()] = entry.members();
}

void Log::forget_after(Index index) {
  cache_.resize(cache_.size() - std::min<size_t>(cache_.size(), last() - index));
  slots_.resize(index - base());
  members_.erase(members_.upper_bound(index), members_.end());
  syncing_.index = std::min(syncing_.index, index);
  durable_.index = std::min(durable_.index, index);
}

Index Log::end_of_run(Index first, size_t bytes) const {
  Index end = first;
  while (end < last() && bytes_between(first - 1, end + 1) <= bytes) ++end;
  return end;
}

Status Log::read(Index first, Index through, const Visitor& visit) const {
  assert(first > base() && through <= last());
  pb::Entry saved;
  for (Index index = first; index <= through; ++index) {
    if (index >= first_cached()) {
      visit(index, cache_[index - first_cached()]);
      continue;
    }
    const auto bytes = store_.get(layout::entry_key(group_, index));
    if (!bytes) return bytes.error();
    if (!*bytes || !saved.ParseFromString(**bytes)) return damaged(index);
    visit(index, saved);
  }
  return {};
}

void Log::release(Index applied, Index trim) {
  trim = std::min(trim, applied);
  while (!cache_.empty() &&
         (first_cached() <= trim || bytes_between(first_cached() - 1, applied) > limits_.cache_bytes)) {
    cache_.pop_front();
  }
  if (bytes_between(base(), trim) >= limits_.trim_bytes) trim_through(trim);
}

void Log::trim_through(Index index) {
  pb::Position position = position_at(index);
  Batch batch;
  batch.erase_range(layout::entry_key(group_, base() + 1), layout::entry_key(group_, index + 1));
  batch.put(layout::base_key(group_), position.SerializeAsString());
  (void)write(std::move(batch));

  bytes_through_base_ = bytes_through(index);
  slots_.erase(slots_.begin(), slots_.begin() + static_cast<ptrdiff_t>(index - base()));
  members_.erase(members_.begin(), members_.upper_bound(index));
  base_ = std::move(position);
}

void Log::reset(const pb::Position& base, Batch also) {
  also.erase_range(layout::entry_key(group_, base_.index() + 1), layout::entry_key(group_, last() + 1));
  also.put(layout::base_key(group_), base.SerializeAsString());
  (void)write(std::move(also));

  base_ = base;
  slots_.clear();
  cache_.clear();
  members_.clear();
  syncing_.index = durable_.index = 0;
}

Error Log::damaged(Index index) const {
  return store_.condemn(fmt::format("the log of group {} is damaged at entry {}", group_, index));
}

}  // namespace cw::raft
