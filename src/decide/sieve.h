#pragma once

#include "decide/bits.h"
#include "decide/state.h"

namespace cw::decide {

// Nearly every packet has no copies, and passes all hops unharmed and at once. Counting could only vouch for
// it, so the sieve does that, and takes it out of the logs before any hop has to hold it.
//
// A packet is sifted only if all that could bear on it is known: it has left the chain, no gap is near, and
// no other packet in the logs or in a hop's memory has one of its names. What it would have shown of other
// packets is shown by those that are kept: the overtakers that set each limit, the last exit, and each
// stranger's neighbour.
//
// A busy chain could not afford to count all through the shadow of a gap. So it is sifted there too, and each
// packet is doubted and recalled as its hops would. But a stranger ends a shadow's vouching only from the
// next sifting on.
//
// A gap of a shed share stops no sifting, since a packet that every point has logged is in no doubt. Those of
// connections that were lately shed are recalled, as in a shadow.
//
// It numbers the taggers' packets from 1, and follows them down the chain in bands (sieve_follow.cc). Then it
// takes out those that nothing has kept (sieve.cc).
class Core::State::Sieve {
 public:
  // The logs are whole up to `through`. It takes in no sighting with a later `lo`.
  void sift(State& state, Nanos through, bool is_busy, Output& out);

 private:
  using Index = uint32_t;  // 0 stands for all sightings of none.
  static constexpr uint8_t kLeft = 254;
  static constexpr uint8_t kOdd = 255;

  // Consecutive packets that one parcel has in that order, and that enter one hop.
  struct Band {
    Index first = 0;
    uint32_t count = 0;
    const Log::Parcel* parcel = nullptr;
    uint32_t at = 0;
    Source source;

    Band after(uint32_t passed) const {
      return {first + passed, count - passed, parcel, at + passed, source};
    }
  };

  // Packets that passed a hop together.
  struct Passage {
    Band entries;
    Band exits;
  };

  // From this place in a log's parcels on, its sightings are of consecutive packets, or all of none.
  struct Stretch {
    uint32_t at = 0;
    Index first = 0;
  };

  // The packets of one source that would be the Overtakers on the way to the log at hand.
  struct Way {
    std::pair<Source, bool> from;  // And whether they are on the way back.
    std::array<std::pair<Nanos, Index>, kOvertakers> newest{{{kLongAgo, 0}, {kLongAgo, 0}, {kLongAgo, 0}}};
    Nanos tick = -1;
  };

  // A slot has 40 bits of a name, and an index. Names that share a slot only spoil each other.
  static constexpr int kIndexBits = 23;
  static constexpr Index kMostPackets = (1 << kIndexBits) - 1;
  static uint64_t key_of(uint64_t name) { return (name << 1 | 1) << kIndexBits; }
  size_t home_of(uint64_t name) const { return name * 0x9e37'79b9'7f4a'7c15 >> slot_shift_; }
  uint64_t& slot_of(uint64_t name);
  Index find(uint64_t name) { return slot_of(name) & kMostPackets; }
  void spoil(uint64_t name) { kept_.set(find(name)); }
  void claim(uint64_t name, Index index);
  void claim_names(const Band& band);

  uint64_t name_in(int hop, const Log::Parcel& parcel, size_t at) const;
  uint64_t name_above(int hop, const Log::Parcel& parcel, size_t at) const;
  // Whether that hop may know a packet by another name than the hop above does.
  bool has_other_names(int hop) const {
    return state_->chain_[hop].rules.rewrites || (hop > 0 && state_->chain_[hop - 1].rules.rewrites);
  }
  // Whether what enters that hop then goes into the twins' filters. Those could not follow a new key.
  bool takes_twins(const Counter& counter, Nanos time) const {
    return in_shadow_ && !state_->next_name && counter.recalls_all(time);
  }
  bool is_long(const Recall& list) const { return 4 * list.indexed() >= sent_; }

  uint8_t hop_entered(int point, const Log::Parcel& parcel, size_t at) const;
  uint32_t count_alike(const Band& band) const;
  uint32_t count_passing(const Band& entries, const Band& exits, const Counter::Leeway& leeway) const;
  Nanos doubts_until(Source source) const;
  void doubt(const Band& exits, size_t count);
  void arrive(const Band& band);
  void begin(Source tagger, const Log& log, std::vector<Stretch>& stretches);
  void begin_hop(int hop);
  void follow(Source source, const Log& log, std::vector<Stretch>& stretches);
  void keep_overtakers();
  void overtake(Few<Way>& ways, const Band& entries, const Band& exits);
  void note(const Way& way);
  void keep_recalled(int hop, const Counter& counter);

  bool prepare(Nanos through, bool is_busy);
  void spoil_known();
  void keep_for_shadows();
  uint32_t list_staying(std::span<const Stretch> stretches);
  void for_each_sifted(const Log& log, uint32_t end, const auto& visit) const;
  void put_out_doubts(Source tagger, const Log& log, Index first, uint32_t end, Output& out) const;
  ShedShare lately_shed(int hop, const Counter& counter) const;
  void for_each_maybe_twin(int hop, const Counter& counter, Nanos until, const Log& log, uint32_t end,
                           const auto& name_of, const auto& visit) const;
  void recall(Source source, const Log& log, uint32_t end);
  void recall_exits(Source source, const Log& log, uint32_t end);
  size_t count_sifted_in(int hop) const;

  State* state_ = nullptr;
  bool rewrites_ = false;  // Some hop does.
  Nanos after_ = 0;        // No gap keeps a later packet from being vouched for.
  bool in_shadow_ = false;
  Nanos through_ = 0;
  ShedShare shed_soon_;  // By the gaps up to then that have yet to be taken in.
  Nanos horizon_ = 0;    // It looks for copies up to this.

  Index sent_ = 0;  // The end of the numbers.
  Index next_ = 0;
  Bits sifted_;  // They have left the chain. In the end the kept ones are removed.
  Bits kept_;    // They must be counted all the same.
  Bits passed_;  // They have left the hop at hand.
  Bits early_;   // In a shadow: they passed some point by `after_`, so they are doubted or else kept.
  std::vector<uint8_t> doubted_by_;  // In a shadow: each packet's first hop to doubt it, or kOdd.
  std::array<std::vector<Band>, kMostHops> inside_;
  std::vector<Passage> passages_;  // In the order of the logs that have their exits.
  std::vector<Index> overtakers_;
  bool has_looked_up_ = false;   // All are looked up among the twins, by their names at the hop at hand.
  bool has_filtered_ = false;    // The sifted ones are among the twins, likewise.
  std::vector<uint64_t> slots_;  // With open addressing.
  int slot_shift_ = 0;
  std::vector<std::vector<Stretch>> stretches_;  // By log. The last of each only marks the end.
  std::vector<Index> unsifted_;
  std::vector<uint32_t> staying_;  // The places of those in the log at hand.
};

inline uint64_t& Core::State::Sieve::slot_of(uint64_t name) {
  const size_t mask = slots_.size() - 1;
  for (size_t at = home_of(name);; ++at) {
    uint64_t& slot = slots_[at & mask];
    if (slot == 0 || (slot & ~uint64_t{kMostPackets}) == key_of(name)) return slot;
  }
}

// The name by which that hop counts an entry.
inline uint64_t Core::State::Sieve::name_in(int hop, const Log::Parcel& parcel, size_t at) const {
  if (parcel.full.empty()) return parcel.briefs.packets[at].digest;
  return state_->chain_[hop].rules.rewrites ? parcel.full[at].family : parcel.full[at].digest;
}

}  // namespace cw::decide
