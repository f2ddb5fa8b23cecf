#pragma once

#include <boost/container/small_vector.hpp>
#include <span>

#include "lab/check/truth.h"
#include "lab/path/path.h"

namespace cw::lab {

// The longest that a packet which the first link never saw may have waited for the tagger.
inline constexpr Nanos kUnseenReach = 30 * kSecond;

// A set of things that a finding can say: each is a kind and the stage where it happened.
class Readings {
 public:
  void add(Kind kind, Stages where) { stages_.at(static_cast<size_t>(kind)) |= where.to_ulong(); }
  Stages of(Kind kind) const { return stages_.at(static_cast<size_t>(kind)); }

  bool meets(const Readings& other) const {
    uint32_t common = 0;
    for (size_t kind = 0; kind < stages_.size(); ++kind) common |= stages_[kind] & other.stages_[kind];
    return common != 0;
  }

 private:
  std::array<uint32_t, 4> stages_{};
};

// Blocks that are not vouched for, by their places in a list of those.
using Homes = boost::container::small_vector<uint32_t, 2>;

// One thing that befell one packet, of which at most one finding may tell.
struct Deed {
  // In the order in which deeds are given findings.
  enum class Duty : uint8_t {
    kRequired,
    kBudgeted,  // Required, unless it can be one of the packets that a tap lost or counted as missed.
    kExcused,
    kOptional,  // The lab cannot be sure that the taps saw it.
  };

  Readings readings;  // What a finding may rightly call it. A tap's own loss has none.
  uint64_t connection = 0;
  Nanos sent = 0;
  Nanos time = 0;        // When its packet left the tagger, or was injected.
  Nanos until = 0;       // The same, or later if the lab kept it.
  Nanos held_until = 0;  // If the lab kept it past a limit before this was done to it, so that it is a stray.
  Nanos stands_in_until = 0;  // If a function did, it can have passed for a copy that was sent by then.
  Homes homes;                // Those that may hold its packet.

  Kind kind = Kind::kDrop;
  uint8_t hop = 0;
  Duty duty = Duty::kOptional;
  bool meant : 1 = false;     // The lab did it on purpose.
  bool spoils : 1 = false;    // Its packet's block must not be vouched for.
  bool returned : 1 = false;  // Its block may show the packet as blocked, since such a function had kept it.
  bool homeless : 1 = false;  // Its packet may be in no block that has a verdict.
  bool unjudged : 1 = false;  // Nor need any verdict tell of it.
  bool needed : 1 = false;    // Its packet is in a vouched block, by that one's count.
  bool has_copies : 1 = false;
  bool let_go : 1 = false;     // The lab kept its packet past a limit, and then sent it on...
  bool forgotten : 1 = false;  // ...and meanwhile evidence was gone, or too many were missing to be named.

  // Whether a verdict that is not of its own block is of the right time to tell of it.
  bool near(const Verdict& verdict) const {
    const Nanos reach = kind == Kind::kInject ? 5 * kSecond : 10 * kSecond;
    return verdict.last_time >= sent - reach && verdict.first_time <= until + reach;
  }
};

inline constexpr Stages kFunctionStages = 0xaaaa'aaaa;

// The slips after which a packet went on: all, or all but the last if that was its loss.
inline std::span<const Slip> holds_of(const PacketTruth& packet, std::span<const Slip> slips) {
  return slips.first(slips.size() - (packet.fate == Fate::kLostByLab && !slips.empty()));
}

// Turns the lab's record of a packet into its deeds, and a finding into what it says, for one path.
class DeedRules {
 public:
  explicit DeedRules(const PathSettings& path);

  // `slips` are the packet's, in order. If its block must not be vouched for, the first deed says so.
  std::vector<Deed> deeds_of(const PacketTruth& packet, std::span<const Slip> slips) const;
  std::vector<Deed> deeds_of(const Injection& injection, uint64_t connection) const;

  // Whether a function that may drop can have been what lost or kept the packet.
  bool may_look_blocked(std::span<const Slip> slips) const;

  Readings stated_by(const Finding& finding) const;
  Readings allowed_by(const Finding& finding) const;  // With its `or` list.

  const std::string& place_of(const Deed& deed) const;

 private:
  Stages stages_named(const std::string& where) const;

  std::vector<std::string> names_;  // By stage, without the sink.
  Stages may_drop_;
};

}  // namespace cw::lab
