#pragma once

#include <boost/circular_buffer.hpp>
#include <cassert>
#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "base/time.h"
#include "base/wire.h"

namespace cw::lab {

// Holds datagrams until they are due, each with a label. They lie end to end in blocks that never move, and
// the block that was emptied last is filled next, while it is still in the cache.
template <typename Label>
class DelayLine {
 public:
  static constexpr size_t kMaxBytes = size_t{256} << 20;

  bool full() const { return blocks_.size() * kBlockBytes > kMaxBytes; }

  // Quick while times rise. Packets that were out of order take the slow way.
  void add(Nanos due, Label label, Bytes datagram) {
    assert(datagram.size() <= kBlockBytes);
    while (!queue_.empty() && queue_.back().due > due) set_last_aside();
    if (room_.empty() || room_.size() < datagram.size()) begin_block();
    if (queue_.full()) queue_.set_capacity(2 * queue_.capacity());
    queue_.push_back({due, label, room_.first(datagram.size())});
    std::copy_n(datagram.data(), datagram.size(), room_.data());
    room_ = room_.subspan(datagram.size());
    blocks_.back().last_due = std::max(blocks_.back().last_due, due);
  }

  Nanos next_due() const { return std::min(queue_due(), aside_.empty() ? kForever : aside_.begin()->first); }

  // Calls send(label, datagram, due) for all that is due, in order, and expect(label) for most of them a
  // little earlier. The bytes last until the next add() or release().
  template <typename Send, typename Expect = void (*)(const Label&)>
  void release(Nanos now, Send send, Expect expect = [](const Label&) {}) {
    released_.clear();
    for (size_t expected = 0; next_due() <= now;) {
      if (next_due() < queue_due()) {
        auto held = aside_.extract(aside_.begin());
        send(held.mapped().first, Bytes(released_.emplace_back(std::move(held.mapped().second))), held.key());
        continue;
      }
      for (; expected < std::min(kLead, queue_.size()); ++expected) expect(queue_[expected].label);
      const Entry& entry = queue_.front();
      send(entry.label, entry.bytes, entry.due);
      queue_.pop_front();
      --expected;
    }
    for (; !blocks_.empty() && blocks_.front().last_due <= now; blocks_.pop_front())
      spare_.push_back(std::move(blocks_.front().bytes));
    if (blocks_.empty()) room_ = {};
  }

 private:
  static constexpr size_t kBlockBytes = 128 << 10;
  static constexpr size_t kLead = 16;

  struct Entry {
    Nanos due;
    Label label;
    Bytes bytes;
  };

  struct Block {
    std::unique_ptr<uint8_t[]> bytes;
    Nanos last_due = kLongAgo;
  };

  Nanos queue_due() const { return queue_.empty() ? kForever : queue_.front().due; }

  void begin_block() {
    if (spare_.empty()) spare_.push_back(std::make_unique_for_overwrite<uint8_t[]>(kBlockBytes));
    room_ = {blocks_.emplace_back(std::move(spare_.back())).bytes.get(), kBlockBytes};
    spare_.pop_back();
  }

  void set_last_aside() {
    const Entry& entry = queue_.back();
    aside_.emplace_hint(aside_.lower_bound(entry.due), entry.due,
                        std::pair(entry.label, std::vector(entry.bytes.begin(), entry.bytes.end())));
    queue_.pop_back();
  }

  boost::circular_buffer<Entry> queue_{64};
  std::deque<Block> blocks_;
  std::span<uint8_t> room_;  // What is left of the last block.
  std::vector<std::unique_ptr<uint8_t[]>> spare_;
  std::multimap<Nanos, std::pair<Label, std::vector<uint8_t>>> aside_;
  std::vector<std::vector<uint8_t>> released_;
};

}  // namespace cw::lab
