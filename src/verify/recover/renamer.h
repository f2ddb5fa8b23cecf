#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "decide/core.h"
#include "verify/recover/point_log.h"

namespace cw::recover {

// Keeps the core's names for packets the same at all points while the taps change to a new key, each in its
// own time. The core goes on under the former key, by the second name that the taps give each packet. Once
// nothing that has only the former name can still be in the chain, it is renamed.
//
// Keys are numbered as the chain gets them.
class Renamer {
 public:
  // It must end before the taps' overlap does, and outlast a blocked packet that may return.
  static constexpr Nanos kLongest = decide::kLateLimit + 2 * decide::kStallLimit;
  static_assert(kLongest + decide::kStallLimit < tap::kKeyOverlap);
  static constexpr uint32_t kFirstKey = 1;
  static constexpr size_t kMostNames = 1 << 20;

  // Of one life of a log.
  struct Keys {
    uint32_t own = 0;
    std::optional<uint32_t> former;
    Nanos since = kLongAgo;  // On the timeline: when its tap got `own`.
  };

  // How a run's packets get the core's names.
  enum class Way : uint8_t {
    kAsLogged,
    kByFormer,     // From its details.
    kAfterRename,  // Call finish(), and ask again.
    kNone,         // Its tap is still under a key that the core has left.
  };

  // The core was saved at this time by another owner, under the key before the first.
  void resume(Nanos time) {
    key_ = kFirstKey - 1;
    last_of_key_ = time;
  }

  // For a run that ends at this time.
  Way way_of(const Keys& keys, Nanos time) const;

  // The core is given sightings up to this time, of a log with these keys.
  void note_given(const Keys& keys, Nanos time);

  // `sighting` has the packet's own names, and `former` its former ones.
  void give_former(const decide::Names& former, decide::Names& sighting);
  Digest former_digest(Digest former, Digest own) { return former_or_own(digests_, former, own); }

  // Renames the core by the key that the former names were given for, or else takes it to be under `keys`.
  // Returns the time up to which it has had packets that keep a name by which no tap knows them.
  Nanos finish(decide::Core& core, const Keys& keys);

  Tag own_tag(Tag former) const;  // Or `former`, if it is none.

  size_t bytes() const { return 2 * sizeof(Names::value_type) * names(); }
  uint32_t key() const { return key_; }  // The core's.

 private:
  using Names = boost::unordered_flat_map<uint64_t, uint64_t>;  // New by former.

  static uint64_t former_or_own(Names& names, uint64_t former, uint64_t own);

  size_t names() const { return digests_.size() + envelopes_.size() + tags_.size(); }

  uint32_t key_ = kFirstKey;
  std::optional<uint32_t> next_;
  Nanos last_of_key_ = kLongAgo;  // When the last packet was logged under each.
  Nanos last_of_next_ = kLongAgo;
  Names digests_;
  Names envelopes_;
  Names tags_;
};

}  // namespace cw::recover
