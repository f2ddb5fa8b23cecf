#pragma once

#include <bitset>

#include "decide/core.h"
#include "verify/layout.h"
#include "verify/recover/recovery.h"
#include "verify/strays.h"

namespace cw::verify {

// A blind witness excuses any number of packets, but explains only those that passed it. Each of those is
// missing on the hop above it, and extra on the hop below. If more are extra than missing, and no function
// may make packets, some packet was added under the excuse, and that time gets a `suspect` record. So it does
// if more are overdue above than extra below, and the function may not drop.
//
// The counts say nothing while any other tap has trouble too, nor of a connection with identical packets,
// since one of those may come out in another's place. They are not saved, so a new owner gives none for
// an excuse that it has not seen whole.
class GapBalance {
 public:
  // The arguments must outlive it.
  GapBalance(const Layout& layout, const decide::Chain& shape, const recover::Recovery& recovery)
      : layout_(layout), shape_(shape), recovery_(recovery) {}

  // The core begins at this time, or its permissions may have changed by then.
  void distrust(Nanos time) { distrusted_ = std::max(distrusted_, time); }

  // `vanished` is as in Recovery::take_vanished().
  void add(const decide::Output& output, int64_t vanished, const decide::Core& core, Strays& strays);

  bool idle() const { return !spell_ || !is_suspect(*spell_); }

 private:
  static constexpr size_t kPlaces = 256;

  struct Spell {
    decide::Source blind;
    Nanos first = 0;  // The core's present at its first and last excuse.
    Nanos last = 0;
    bool is_mixed = false;
    int64_t deficit = 0;  // Vanished packets less extra ones.

    // By connection, of which several share a place.
    std::array<int64_t, kPlaces> surplus{};   // Extra packets less missing ones.
    std::array<int64_t, kPlaces> shadowed{};  // Doubted below the witness.
    std::bitset<kPlaces> has_copies;
  };

  void note(decide::Cause cause, int hop, bool is_extra, Tag connection, Nanos now);
  bool has_surplus(const Spell& spell) const;
  bool is_suspect(const Spell& spell) const;

  const Layout& layout_;
  const decide::Chain& shape_;
  const recover::Recovery& recovery_;
  Nanos distrusted_ = kLongAgo;
  std::unique_ptr<Spell> spell_;
};

}  // namespace cw::verify
