#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "decide/core.h"
#include "verify/recover/place.h"
#include "verify/recover/point_log.h"

namespace cw::recover {

// Keeps the core's names for packets the same at all points while the taps change to a new key, each in its
// own time. The core goes on under the former key, by the second name that the taps give each packet. Once
// nothing that has only the former name can still be in the chain, it is renamed. A further key in
// that time has the same former one, and the wait begins again.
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

  // Until when the core has been given one log's packets, by their keys.
  class LastGiven {
   public:
    void note(uint32_t key, Nanos time);
    Nanos before(uint32_t key) const { return key_ < key ? std::max(last_, earlier_) : earlier_; }

   private:
    uint32_t key_ = 0;  // The latest.
    Nanos last_ = kLongAgo;
    Nanos earlier_ = kLongAgo;  // Under any other.
  };

  // How a Place says such a time, and what that means to one who has had no packet after `until`.
  static Nanos unnamed_for(Nanos time, Nanos now);
  static Nanos unnamed_until(Nanos saved, Nanos now, Nanos until) { return saved > 0 ? now - saved : until; }

  // How a run's packets get the core's names.
  enum class Way : uint8_t {
    kAsLogged,
    kByFormer,     // From its details.
    kAfterRename,  // Call finish(), and ask again.
    kNone,         // Its tap is still under a key that the core has left.
  };

  // What a next owner cannot learn from the logs that it reads: the new names of the packets that the core
  // holds.
  void save(decide::Core& core, Place& place) const;
  // The core was saved at `now` under `key`, and has had no packet after `until`.
  void resume(const Place::Renaming& saved, uint32_t key, uint32_t next_key, Nanos now, Nanos until);

  // For a run that ends at this time.
  Way way_of(const Keys& keys, Nanos time) const;

  // The core is given sightings up to this time, of a log with these keys.
  void note_given(const Keys& keys, Nanos time);

  // `sighting` has the packet's own names under that key, and `former` its former ones.
  void give_former(uint32_t key, const decide::Names& former, decide::Names& sighting);
  Envelope former_envelope(uint32_t key, Envelope former, Envelope own) {
    return former_or_own(later_[key].names[kEnvelopes], former, own);
  }
  Digest former_digest(uint32_t key, Digest former, Digest own) {
    return former_or_own(later_[key].names[kDigests], former, own);
  }

  // Renames the core by the last key that former names were given for, or else takes it to be under `keys`.
  // Returns the time up to which it has had packets that keep a name by which no tap knows them.
  Nanos finish(decide::Core& core, const Keys& keys);

  Digest next_digest(Digest former) const;            // As finish() would now rename it.
  decide::Late by_next_key(decide::Late late) const;  // Those that no tap has named by it lose their names.
  Tag own_tag(Tag former) const;                      // Or `former`, if it is none.

  size_t bytes() const { return 2 * sizeof(Names::value_type) * names(); }
  uint32_t key() const { return key_; }  // The core's.
  uint32_t next_key() const { return later_.empty() ? key_ : later_.rbegin()->first; }

 private:
  using Names = boost::unordered_flat_map<uint64_t, uint64_t>;  // New by former.

  enum Sort : uint8_t { kDigests, kEnvelopes, kTags };

  // What the core has been given of the logs under a later key.
  struct Later {
    std::array<Names, 3> names;  // By Sort.
    Nanos last = kLongAgo;       // When the last packet was logged.
  };

  static uint64_t former_or_own(Names& names, uint64_t former, uint64_t own);

  size_t names() const;
  Nanos unnamed_until() const;  // As finish() would say.

  uint32_t key_ = kFirstKey;
  Nanos last_of_key_ = kLongAgo;
  std::map<uint32_t, Later> later_;
};

}  // namespace cw::recover
