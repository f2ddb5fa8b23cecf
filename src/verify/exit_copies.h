#pragma once

#include <map>
#include <span>

#include "chain.pb.h"
#include "decide/output.h"
#include "packet/sighting.h"
#include "permit/recent_table.h"

namespace cw::verify {

// While a guest migrates, a switch delivers its packets to both hosts. This notes each packet that two
// instances of the exit have logged, behind a switched link. It excuses nothing, and only labels a finding.
class ExitCopies {
 public:
  static constexpr Nanos kWindow = 400 * kMillisecond;

  explicit ExitCopies(const pb::Chain& chain);

  // Takes any tap's run. `offset` leads to the timeline, to within `error`.
  void add(decide::Source source, std::span<const Sighting> packets, Nanos offset, Nanos error);

  // Whether such copies explain all of an injection at the exit. Each explains one packet. After a new key
  // the taps have `own_tag` for its connection, and the core still the former one.
  bool take(const decide::Finding& injection, Tag own_tag);

 private:
  static constexpr Nanos kMemory = 10 * kSecond;  // A finding about it has come by then.
  static constexpr size_t kMostCopies = 1 << 16;

  struct Logged {
    uint8_t instance = 0;
    Nanos lo = 0;
    Nanos hi = 0;
  };

  struct Copy {
    Tag tag = 0;
    std::array<Logged, 2> twins;  // The core may take either for the extra one.
  };

  std::array<bool, 2> is_switched_{};  // By direction.
  bool has_way_back_;
  packet::RecentTable<Logged> logged_{kMemory};
  std::multimap<Nanos, Copy> copies_;  // By the first twin's `lo`.
};

}  // namespace cw::verify
