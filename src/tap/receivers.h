#pragma once

#include <memory>

#include "base/point.h"
#include "packet/sighting.h"
#include "permit/recent_table.h"

namespace cw::tap {

// Who takes a chain's frames, if its plain points name their Ethernet addresses. A frame for one host that is
// none of them is *misaddressed*. A switch may drop or flood it, and no receiver takes it.
//
// So both ends of a link leave such a frame out. A link that makes one of a good frame has dropped that, and
// one that makes a good frame of it has injected that. A false answer to the sender's ARP would look the
// same, so the sender's tap tells of it.
//
// A frame for another stage than the next, or for a group, may be taken, and so is logged. Its sender's tap
// marks it (tap/marked.h).
class Receivers {
 public:
  // For a tap of this stage (base/stages.h). Null if the points name nobody.
  static std::unique_ptr<Receivers> of(const pb::Chain& settings, int stage);

  bool has(const MacAddress& to) const { return std::ranges::find(all_, to) != all_.end(); }

  bool takes(int stage, bool back, const MacAddress& to) const {
    return std::ranges::find(by_stage_[back][stage], to) != by_stage_[back][stage].end();
  }

  bool is_behind_exit(const MacAddress& to) const {
    const int exit = static_cast<int>(by_stage_[0].size()) - 1;
    return takes(exit, false, to) || takes(exit, true, to);
  }

  // A bit for each stage that may take it. Any address that no point has may be a port's.
  uint32_t takers(const MacAddress& to) const;

  // Whether the settings give every address of that stage. A port's is known only to its own server.
  bool knows(int stage, bool back) const { return !has_ports_[back][stage]; }
  bool has_ports() const { return has_ports_[0].back() || has_ports_[1].back(); }

  // Whether this tap's function has the address of a later stage, and so passes frames as they are addressed.
  // A router on another segment may have that too, so one that may drop is never taken for a bridge: a frame
  // that a false answer to ARP has led astray would read as blocked.
  bool is_bridge(bool back) const { return is_bridge_[back]; }

  // Frames that were left out as they entered. A bridge passes them on, and they must be left out again.
  void note_entered(Digest digest, const MacAddress& to, Nanos time) { entered_.put(digest, to, time); }
  bool has_entered(Digest digest, const MacAddress& to) const {
    const MacAddress* known = entered_.find(digest);
    return known != nullptr && *known == to;
  }

 private:
  static constexpr Nanos kMemory = 4 * kSecond;  // Longer than a function may hold a packet.

  std::vector<MacAddress> all_;
  std::array<std::vector<std::vector<MacAddress>>, 2> by_stage_;  // By direction.
  std::array<std::vector<bool>, 2> has_ports_;
  std::array<bool, 2> is_bridge_{};
  packet::RecentTable<MacAddress> entered_{kMemory};
};

}  // namespace cw::tap
