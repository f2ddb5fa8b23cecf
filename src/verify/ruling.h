#pragma once

#include <boost/container/small_vector.hpp>

#include "verify/differences.h"
#include "verify/layout.h"

namespace cw::verify {

// What one difference means for the block that it is told in. Unless shown otherwise, that is nothing
// certain.
struct Ruling {
  enum class Type : uint8_t {
    kUnknown,     // `reason` and the point or hop `where` say why.
    kFinding,     // `harms` has the likeliest reading first.
    kPolicyDrop,  // By the function at the hop `where`.
    kPolicySend,
    kPolicyChange,
  };

  Type type = Type::kUnknown;
  Reason reason = Reason::kNoEvidence;
  uint8_t where = 0;
  boost::container::small_vector<Harm, 1> harms;

  Permissions lacks = 0;                // With these, the function would have been allowed to.
  bool nameless = false;                // The packet may be another connection's.
  bool of_no_block = false;             // An extra packet that may be another block's, late or altered.
  std::optional<uint64_t> first_block;  // Of the same flow, in which the finding may lie instead.
  std::optional<uint64_t> last_block;

  // The finding may be about any packet that was excused in this time.
  Nanos shares_from = kForever;
  Nanos shares_until = kLongAgo;

  void widen(uint64_t block) {
    if (block == Home::kUnnumbered) return;
    first_block = std::min(first_block.value_or(block), block);
    last_block = std::max(last_block.value_or(block), block);
  }
};

}  // namespace cw::verify
