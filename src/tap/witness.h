#pragma once

#include "base/selector.h"
#include "tap/absence_lister.h"
#include "tap/flags_watch.h"
#include "tap/logs.h"
#include "tap/old_names.h"
#include "tap/recent_extras.h"
#include "tap/run_cutter.h"
#include "tap/vlan_watch.h"
#include "tap/witness_ties.h"

namespace cw::tap {

// Logs one chain's packets on both sides of one leg of a function (base/legs.h), on one clock. It does not
// decide what was blocked, lost or late: the verifier counts that.
//
// If the function may change or answer packets, each that leaves is tied to those that entered. If it may
// not, that is done only for kSuspicion after it has let out something new, to say which permission it lacks.
class Witness {
 public:
  static constexpr Nanos kSuspicion = 60 * kSecond;

  struct Settings {
    ChainId chain = 0;
    uint32_t version = 0;
    uint8_t leg = 0;
    bool may_drop = false;
    bool may_send = false;
    Permissions allowed = 0;
    Key key;               // The chain's.
    bool follows = false;  // The function may hold packets from before these logs.
    bool watches = false;  // What the tap misses reaches the function all the same.
    std::optional<Key> former_key;
    bool has_field_code = false;  // Names depend on that as on the key.
    size_t print = 0;     // Of the other settings that say which packets the leg logs, and by what names.
    uint8_t low_ttl = 0;  // A packet that leaves with more cannot die further down, but by a steep fall.
    std::shared_ptr<const Selection>
        selection;  // The chain's, if it holds for a packet as its answer shows it.
  };

  // What is known of the packets inside the function. Its legs share this, since an answer to a packet may
  // leave by another, and a change of settings leaves the packets there.
  struct Knowledge {
    Permissions allowed = 0;
    std::unique_ptr<WitnessTies> ties;
    std::unique_ptr<WitnessTies> unselected;  // Of the packets that the chain leaves out.
    uint64_t unseen_answers = 0;              // To those of them that it missed. So many may yet leave,
    Nanos unseen_until = kLongAgo;            // until then.
    std::unique_ptr<VlanWatch> vlans;
    std::unique_ptr<FlagsWatch> flags;
    bool has_passed = false;  // Some frame has left the function.
    std::unique_ptr<RecentExtras> extras;
    // What entered while the function had one of these may leave with its use until then.
    std::array<std::pair<Permissions, Nanos>, 3> holds_until{
        {{kTrailer, kLongAgo}, {kLinkTalk, kLongAgo}, {kRetag, kLongAgo}}};
    uint64_t unlogged = 0;  // As many as the ties have been told of.
    Nanos suspected_until = kLongAgo;
    // By their legs' prints, with the settings of their last witness. The next process begins without.
    using OldNamesByLeg = std::map<size_t, std::pair<std::shared_ptr<OldNames>, Settings>>;
    OldNamesByLeg old_names;
    OldNamesByLeg older_names;  // Those of the version before, until a leg takes them.
    uint32_t version = 0;

    // For the node's next process, as base/snapshot.h has it. That gives `ties` the chain's key.
    void keep(auto& snapshot) {
      snapshot(allowed, has_passed, holds_until, unlogged, suspected_until, unseen_answers, unseen_until);
      snapshot.optional(ties, Key(), Permissions{0}, kLongAgo);
      snapshot.optional(unselected, Key(), Permissions{0}, kLongAgo);
      snapshot.optional(vlans, kLongAgo, false);
      snapshot.optional(flags);
      snapshot.optional(extras, Key());
    }
  };

  // Begins the two logs, and ends them when it is destroyed. `logs` and `known` must outlive it. That is new,
  // or else no packet has passed the function since its last witness had it.
  Witness(Logs& logs, const Settings& settings, Nanos since, Knowledge& known);
  ~Witness();
  Witness(const Witness&) = delete;
  Witness& operator=(const Witness&) = delete;

  // Times never fall on either side, and a packet enters before it leaves. `frame` is the Ethernet frame, and
  // need not last. An inline tap gives the time at which it hands the packet to the function, too.
  // `flags` are those of its VXLAN header, if it has one on both sides.
  void enter(Bytes frame, const packet::Digested& packet, Nanos time, Nanos handed = kLongAgo,
             uint64_t flags = 0, Segment segment = {});
  void leave(Bytes frame, const packet::Digested& packet, Nanos time, uint64_t flags = 0,
             Segment segment = {});
  // Such a packet is not logged. But the function may reject it, and the chain may select the answer. Or it
  // may translate a packet into or out of the selection.
  void see_unselected(Side side, Bytes frame, const packet::Digested& packet, Nanos time);
  // So many of those have entered by `time`, and it will not see them.
  void miss_unselected(uint64_t packets, Nanos time);

  // As for a Log, before a packet enters or leaves.
  void prefetch_state(Side side) const;
  void prefetch_end(Side side) const;

  // Whether it still knows the packets inside its function when that goes from the one permissions to the
  // other.
  static bool keeps_ties(Permissions before, Permissions after) {
    return ((before ^ after) & (kPacketPermissions | kFlush)) == 0;
  }

 private:
  using Tied = WitnessTies::Tied;

  bool needs_ties() const { return (settings_.allowed & kPacketPermissions) != 0; }
  bool tells_chatter(const packet::Digested& packet) const {
    return packet.chatter != packet::Chatter::kNone && !settings_.may_send;
  }
  std::shared_ptr<OldNames> take_old_names(Nanos since);
  RecentExtras& extras();
  bool watches_vlans(Bytes frame, Nanos time);
  bool keeps_vlans(Bytes frame, Tag tag, bool may_retag, const Tied& tied, Nanos time);

  bool watches_flags(uint64_t flags);
  bool keeps_flags(uint64_t flags, const Tied& tied) const;

  void leave_with_care(Bytes frame, const packet::Digested& packet, Nanos time, uint64_t flags,
                       Segment segment);
  void tell_ties_of_lapses();
  void tie_to_unselected(Bytes frame, const packet::Digested& packet, Tied& tied, Nanos time) const;
  bool may_answer_unselected(const packet::Parsed& answer, Nanos time) const;
  bool may_answer_unseen(Bytes frame, const packet::Digested& packet, Nanos time);
  void weigh_trailer(Bytes frame, Permissions allowed, Tied& tied, Nanos time);
  void tick_off(Digest entered, const packet::Digested& left, Nanos time, bool is_untied = false);
  void list_if_harmed(const Tied& tied, const packet::Digested& left, Nanos time);
  void suspect(Nanos time);

  Log& in_;
  Log& out_;
  Knowledge& known_;
  std::optional<AbsenceLister> lister_;  // If the function may drop.
  RunCutter cutter_;
  std::shared_ptr<OldNames> old_names_;  // And if it may not send.

  // These only notice that something new has left a function without permissions. Unless it may drop, they
  // are the count and the sum of the digests that entered, less those that left.
  int64_t inside_ = 0;
  uint64_t inside_sum_ = 0;
  packet::Marks absent_{packet::Interior::kMemory};

  Logs& logs_;
  Settings settings_;
};

}  // namespace cw::tap
