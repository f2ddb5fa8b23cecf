#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "base/time.h"

namespace cw {

// A Bloom filter that keeps each name for a fixed time, and forgets it within twice that. Where a
// decide::Forgotten spends memory and time to be nearly exact, this touches one word for a name, and never
// passes 16 MB. It mistakes about 1 in 100,000 other names while it has a thousand, 1 in 1,000 with 100,000,
// and 1 in 90 with 3 million.
class RecentNames {
 public:
  // It grows to no more than so many words for each of its two generations.
  explicit RecentNames(Nanos kept, size_t most_words = kMostWords)
      : kept_(kept), most_words_(std::min(most_words, kMostWords)) {}

  void allow(size_t words) { most_words_ = std::clamp(words, most_words_, kMostWords); }  // Or to so many.

  bool empty() const { return young_.words.empty() && old_.words.empty(); }
  size_t bytes() const { return (young_.words.size() + old_.words.size()) * sizeof(uint64_t); }

  // It passed by the time of the last call of advance().
  void add(uint64_t name) {
    if (young_.names++ >= young_.words.size()) [[unlikely]]
      grow();
    const uint64_t hash = hash_of(name);
    young_.words[young_.index_of(hash)] |= bits_of(hash);
    young_.last = now_;
  }

  bool may_have(uint64_t name) const {
    const uint64_t hash = hash_of(name);
    return young_.may_have(hash) || old_.may_have(hash);
  }

  void prefetch_for(uint64_t name) const {
    for (const Generation* each : {&young_, &old_}) {
      if (!each->words.empty()) prefetch(&each->words[each->index_of(hash_of(name))]);
    }
  }

  void advance(Nanos now) {
    now_ = now;
    if (old_.last + kept_ >= now) return;
    old_ = std::exchange(young_, {});
    if (old_.last + kept_ < now) old_ = {};
  }

 private:
  static constexpr size_t kFewestWords = 1 << 11;
  static constexpr size_t kMostWords = 1 << 20;
  static constexpr size_t kGrowth = 8;

  struct Generation {
    // It is a fraction of the size, so a word can be split.
    size_t index_of(uint64_t hash) const { return (hash >> 44) * words.size() >> 20; }
    bool may_have(uint64_t hash) const {
      return !words.empty() && (~words[index_of(hash)] & bits_of(hash)) == 0;
    }

    std::vector<uint64_t> words;
    size_t names = 0;
    Nanos last = kLongAgo;
  };

  static uint64_t hash_of(uint64_t name) {
    name *= 0x9e37'79b9'7f4a'7c15;
    return name ^ name >> 40;
  }

  static uint64_t bits_of(uint64_t hash) {
    uint64_t bits = 0;
    for (int shift = 0; shift < 36; shift += 6) bits |= uint64_t{1} << (hash >> shift & 63);
    return bits;
  }

  void grow() {
    const std::vector<uint64_t>& words = young_.words;
    const size_t growth = words.empty() ? kGrowth : std::min(kGrowth, most_words_ / words.size());
    if (growth < 2) return;
    std::vector<uint64_t> more(words.empty() ? kFewestWords : growth * words.size());
    for (size_t index = 0; index < growth * words.size(); ++index) more[index] = words[index / growth];
    young_.words = std::move(more);
  }

  Nanos kept_;
  size_t most_words_;
  Nanos now_ = kLongAgo;
  Generation young_;
  Generation old_;
};

}  // namespace cw
