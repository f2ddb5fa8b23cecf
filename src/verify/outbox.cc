#include "verify/outbox.h"

#include "base/rehearsal.h"

namespace cw::verify {

void add_count(const EnteredCount& count, std::vector<EnteredCount>& sums) {
  const auto sum = std::ranges::find(sums, count.tagger, &EnteredCount::tagger);
  if (sum == sums.end()) return sums.push_back(count);
  *sum = {count.tagger, std::min(sum->first_time, count.first_time),
          std::max(sum->last_time, count.last_time), sum->packets + count.packets};
}

void Outbox::add(Item item) {
  next_sequence_ += item.verdicts.size();
  if (item.bytes == 0) item.bytes = bytes_at_most(item.verdicts);
  unsaved_bytes_ += item.bytes;
  if (items_.size() < 2 || items_.back().bytes + item.bytes > kBatchBytes) {
    items_.push(std::move(item));
    if (items_.size() == 1) send();
    return;
  }
  Item& last = items_.back();
  std::ranges::move(item.verdicts, std::back_inserter(last.verdicts));
  last.bytes += item.bytes;
  last.mark = item.mark;
  for (const EnteredCount& count : item.counts) add_count(count, last.counts);
  if (item.checkpoint) last.checkpoint = std::move(item.checkpoint);
}

void Outbox::send() {
  Item& item = items_.front();
  const size_t count = item.verdicts.size();
  VerdictBatch batch{
      chain_,
      epoch_,
      saved_sequence_,
      std::move(item.verdicts),
      encode(item.mark),
      item.checkpoint ? rehearsal::in_edition(editions_.cluster, encode(*item.checkpoint)) : std::string(),
      std::move(item.counts)};
  sink_.append(std::move(batch), [this, count](const Status& status) {
    if (!status) return hooks_.refused(status.error());
    saved_sequence_ += count;
    unsaved_bytes_ -= items_.front().bytes;
    if (items_.front().checkpoint) hooks_.saved(*items_.front().checkpoint);
    items_.pop();
    if (!items_.empty()) send();
  });
}

}  // namespace cw::verify
