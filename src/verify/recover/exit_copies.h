#pragma once

#include <functional>
#include <map>

#include "chain.pb.h"
#include "decide/output.h"
#include "permit/recent_table.h"
#include "verify/recover/point_log.h"

namespace cw::recover {

// While a guest migrates, a switch delivers its packets to both hosts. This notes each packet that two
// instances of the exit have logged, behind a switched link. It excuses nothing, and only labels a finding.
//
// It knows packets by the core's names and bounds, so neither a new key nor a new owner loses a label.
class ExitCopies {
 public:
  static constexpr Nanos kWindow = 400 * kMillisecond;

  explicit ExitCopies(const pb::Chain& chain);

  bool is_wanted() const { return is_switched_[0] || is_switched_[1]; }

  // `former` is its name in the core, if that is still under an earlier key than its tap. If it is a copy,
  // this returns its digest there, and the later twin's `hi`.
  std::optional<std::pair<Digest, Nanos>> add(uint8_t instance, const Sighting& packet,
                                              const std::optional<tap::KeyedName>& former, Bounds bounds);
  void rename(const std::function<Digest(Digest)>& renamed);  // Along with the core.

  // Whether such copies explain all of an injection at the exit. Each explains one packet.
  bool take(const decide::Finding& injection);

 private:
  static constexpr Nanos kMemory = 10 * kSecond;  // A finding about it has come by then.
  static constexpr size_t kMostCopies = 1 << 16;

  struct Logged {
    uint8_t instance = 0;
    Nanos lo = 0;
    Nanos hi = 0;
  };

  struct Copy {
    Digest digest = 0;
    std::array<Logged, 2> twins;  // The core may take either for the extra one.
  };

  std::array<bool, 2> is_switched_{};  // By direction.
  bool has_way_back_;
  packet::RecentTable<Logged> logged_{kMemory};  // By each name that it has.
  std::multimap<Nanos, Copy> copies_;            // By the first twin's `lo`.
};

}  // namespace cw::recover
