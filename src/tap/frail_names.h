#pragma once

#include "base/recent_names.h"
#include "base/stages.h"
#include "packet/digester.h"

namespace cw::tap {

// The packets that have lately entered a function spoilt, or with a low TTL. A count that lacks the
// function's past cannot tell a packet that it has harmed from an old twin that came so. This can, and errs
// only by having too many.
class FrailNames {
 public:
  explicit FrailNames(Nanos kept) : names_(kept, kMostWords) {}

  // One that leaves with a TTL over `low_ttl` cannot die further down, but by a steep fall.
  static bool is_frail(const packet::Digested& packet, int low_ttl) {
    return packet.health != Health::kHealthy || (ttl_of(packet) <= low_ttl && ttl_of(packet) > 0);
  }

  void advance(Nanos now) { names_.advance(now); }

  void enter(const packet::Digested& packet) {
    const int trait = packet.health == Health::kSpoilt    ? kSpoilt
                      : packet.health == Health::kHealthy ? ttl_of(packet)
                                                          : 0;
    names_.add(with_trait(packet.digest, trait));
    if (packet.has_former) names_.add(with_trait(packet.former.digest, trait));
  }

  // Whether one of that name may have become `left` with no harm, and no steep fall.
  bool may_explain(Digest name, const packet::Digested& left) const {
    bool may = names_.may_have(with_trait(name, kSpoilt));
    for (int ttl = 0; left.health != Health::kSpoilt && ttl <= ttl_of(left) + kMostRouters; ++ttl)
      may = may || names_.may_have(with_trait(name, ttl));
    return may;
  }

 private:
  static constexpr size_t kMostWords = 1 << 14;
  static constexpr int kSpoilt = -1;

  static int ttl_of(const packet::Digested& packet) {
    return static_cast<int>(padded(packet.envelope) & kTtlMask);
  }
  static uint64_t with_trait(Digest name, int trait) { return name + trait * 0xd6e8'feb8'6659'fd93; }

  RecentNames names_;
};

}  // namespace cw::tap
