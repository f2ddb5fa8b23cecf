#pragma once

#include <deque>
#include <map>
#include <vector>

#include "base/time.h"
#include "base/wire.h"

namespace cw::lab {

// Holds datagrams until they are due, each with a label.
template <typename Label>
class DelayLine {
 public:
  static constexpr size_t kMaxBytes = size_t{256} << 20;

  bool full() const { return bytes_.size() - head_ > kMaxBytes; }

  Bytes memory() const { return bytes_; }  // Where most of what release() gives next will lie.

  // Quick while times rise. Packets that were out of order take the slow way.
  void add(Nanos due, Label label, Bytes datagram) {
    while (!queue_.empty() && queue_.back().due > due) set_last_aside();
    queue_.push_back({due, label, datagram.size()});
    bytes_.insert(bytes_.end(), datagram.begin(), datagram.end());
  }

  Nanos next_due() const { return std::min(queue_due(), aside_.empty() ? kForever : aside_.begin()->first); }

  // Calls send(label, datagram, due) for all that is due, in order. The bytes last until the next change.
  template <typename Send>
  void release(Nanos now, Send send) {
    released_.clear();
    if (head_ >= 2 * (bytes_.size() - head_)) {
      bytes_.erase(bytes_.begin(), bytes_.begin() + head_);
      head_ = 0;
    }
    while (next_due() <= now) {
      if (next_due() < queue_due()) {
        auto held = aside_.extract(aside_.begin());
        send(held.mapped().first, Bytes(released_.emplace_back(std::move(held.mapped().second))), held.key());
        continue;
      }
      const Entry& entry = queue_.front();
      send(entry.label, Bytes(bytes_).subspan(head_, entry.size), entry.due);
      head_ += entry.size;
      queue_.pop_front();
    }
  }

 private:
  struct Entry {
    Nanos due;
    Label label;
    size_t size;
  };

  Nanos queue_due() const { return queue_.empty() ? kForever : queue_.front().due; }

  void set_last_aside() {
    const Entry& entry = queue_.back();
    aside_.emplace_hint(aside_.lower_bound(entry.due), entry.due,
                        std::pair(entry.label, std::vector(bytes_.end() - entry.size, bytes_.end())));
    bytes_.resize(bytes_.size() - entry.size);
    queue_.pop_back();
  }

  std::deque<Entry> queue_;
  std::vector<uint8_t> bytes_;
  size_t head_ = 0;
  std::multimap<Nanos, std::pair<Label, std::vector<uint8_t>>> aside_;
  std::vector<std::vector<uint8_t>> released_;
};

}  // namespace cw::lab
