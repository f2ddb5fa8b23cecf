#pragma once

#include <bit>
#include <utility>

#include "base/prefetch.h"
#include "packet/sighting.h"
#include "tap/paged_vector.h"

namespace cw::tap {

// A map from tags to values that never rehashes or moves as a whole, so no one call takes long.
//
// It uses linear hashing: adding an entry splits a fixed number of buckets, and removing one merges them
// again. Tags are keyed hashes, so their low bits serve as they are. Entries have places from 0 to size()
// - 1.
template <typename Value>
class TagTable {
 public:
  size_t size() const { return bucket_count_ / kBucketsPerEntry; }
  bool empty() const { return bucket_count_ == 0; }

  Tag tag_at(size_t place) const { return entries_[place].tag; }
  Value& value_at(size_t place) { return entries_[place].value; }

  Value* find(Tag tag) {
    if (empty()) return nullptr;
    for (uint32_t place = bucket_of(tag); place != kNone;) {
      Entry& entry = entries_[place];
      if (entry.tag == tag) return &entry.value;
      place = entry.next;
    }
    return nullptr;
  }

  // A find() costs two cache misses. These start the first, and then the second.
  void prefetch_bucket(Tag tag) {
    if (!empty()) prefetch(&bucket_of(tag));
  }
  void prefetch_entry(Tag tag) {
    const uint32_t place = empty() ? kNone : bucket_of(tag);
    if (place != kNone) prefetch(&entries_[place]);
  }

  // After those: the value if it is the first of its bucket, as most are. If not, it fetches the second.
  Value* find_first(Tag tag) {
    const uint32_t place = empty() ? kNone : bucket_of(tag);
    if (place == kNone) return nullptr;
    Entry& entry = entries_[place];
    if (entry.tag == tag) return &entry.value;
    if (entry.next != kNone) prefetch(&entries_[entry.next]);
    return nullptr;
  }

  // The tag must be new. It takes the last place, and no other entry moves.
  Value& add(Tag tag, const Value& value) {
    const size_t place = size();
    for (size_t i = 0; i < kBucketsPerEntry; ++i) split();
    entries_.push_back({value, tag, std::exchange(bucket_of(tag), place)});
    return entries_.back().value;
  }

  // The last entry moves into the freed place.
  void remove_at(size_t place) {
    link_to(place) = entries_[place].next;
    if (const size_t last = size() - 1; place != last) {
      link_to(last) = place;
      entries_[place] = entries_[last];
    }
    entries_.pop_back();
    for (size_t i = 0; i < kBucketsPerEntry; ++i) merge();
  }

 private:
  static constexpr uint32_t kNone = UINT32_MAX;
  static constexpr size_t kBucketsPerEntry = 4;

  struct alignas(kCacheLine) Entry {
    Value value;
    Tag tag;
    uint32_t next;  // In its bucket.
  };

  uint32_t& bucket_of(Tag tag) {
    return buckets_[tag & mask_ >> static_cast<int>((tag & mask_) >= bucket_count_)];
  }

  uint32_t& link_to(size_t place) {
    uint32_t* link = &bucket_of(entries_[place].tag);
    while (*link != place) link = &entries_[*link].next;
    return *link;
  }

  // The new bucket takes its entries from the one whose index lacks its top bit.
  void split() {
    const uint32_t added = bucket_count_++;
    mask_ = std::bit_ceil(bucket_count_) - 1;
    buckets_.push_back(kNone);
    refile(std::exchange(buckets_[added & mask_ >> 1], kNone));
  }

  void merge() {
    const uint32_t first = buckets_.back();
    buckets_.pop_back();
    mask_ = std::bit_ceil(--bucket_count_) - 1;
    refile(first);
  }

  // Puts each entry of a list at the front of its bucket.
  void refile(uint32_t place) {
    while (place != kNone) {
      Entry& entry = entries_[place];
      place = std::exchange(entry.next, std::exchange(bucket_of(entry.tag), place));
    }
  }

  uint32_t bucket_count_ = 0;
  uint32_t mask_ = 0;
  PagedVector<uint32_t> buckets_;  // The place of each one's first entry.
  PagedVector<Entry> entries_;
};

}  // namespace cw::tap
