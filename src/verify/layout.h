#pragma once

#include <string>
#include <vector>

#include "base/permissions.h"
#include "base/verdict.h"
#include "chain.pb.h"

namespace cw::verify {

// A set of points of a chain, one bit each.
using Points = uint32_t;

// A kind of tampering, and where.
struct Harm {
  Kind kind;
  uint8_t hop;
  Points skipped = 0;  // For a reroute: the points that did not see the packet.

  auto operator<=>(const Harm&) const = default;
};

// The packet left the upper end of one hop, and was next seen at the lower end of another.
constexpr Harm bypass(size_t left, size_t rejoined) {
  return {Kind::kReroute, static_cast<uint8_t>(left), (Points{2} << rejoined) - (Points{2} << left)};
}

// The points of a chain, and their names in verdicts.
class Layout {
 public:
  explicit Layout(const pb::Chain& chain) : functions_(chain.functions().begin(), chain.functions().end()) {}

  size_t points() const { return 2 * functions_.size() + 2; }
  size_t exit() const { return points() - 1; }

  // A hop is named by its upstream point. The odd ones are functions, and the even ones links.
  static bool is_function(size_t hop) { return hop % 2 == 1; }
  bool may_drop(size_t hop) const { return is_function(hop) && functions_[hop / 2].may_drop; }
  bool may_send(size_t hop) const { return is_function(hop) && functions_[hop / 2].may_send; }
  bool may_recut(size_t hop) const { return is_function(hop) && functions_[hop / 2].may_recut; }
  bool may_rewrite(size_t hop) const { return is_function(hop) && functions_[hop / 2].may_rewrite; }
  bool may_translate(size_t hop) const { return is_function(hop) && functions_[hop / 2].may_translate; }
  bool may_change(size_t hop) const { return may_drop(hop) && may_send(hop); }

  std::string tap_name(size_t point) const {
    return point == 0 ? "tagger" : point == exit() ? "exit" : functions_[(point - 1) / 2].name;
  }

  std::string hop_name(size_t hop) const {
    return is_function(hop) ? tap_name(hop) : tap_name(hop) + ">" + tap_name(hop + 1);
  }

  std::string where(const Harm& harm) const {
    if (harm.kind != Kind::kReroute) return hop_name(harm.hop);
    std::string skipped;
    for (size_t in = 1; in < exit(); in += 2) {
      if (((harm.skipped >> in) & 3) != 0) skipped += (skipped.empty() ? "" : ",") + tap_name(in);
    }
    return skipped;
  }

 private:
  struct Function {
    Function(const pb::Function& function)
        : name(function.name()),
          may_drop(function.may_drop()),
          may_send(function.may_send()),
          may_recut((permissions_of(function) & kNormalize) != 0),
          may_rewrite((permissions_of(function) & (kNat | kNormalize)) != 0),
          may_translate((permissions_of(function) & kNat) != 0) {}

    std::string name;
    bool may_drop;
    bool may_send;
    bool may_recut;
    bool may_rewrite;
    bool may_translate;
  };

  std::vector<Function> functions_;
};

}  // namespace cw::verify
