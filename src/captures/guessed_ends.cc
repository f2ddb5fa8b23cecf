#include "captures/guessed_ends.h"

#include "permit/keyed_hash.h"

namespace cw::verify {

bool GuessedEnds::is_one_too_many(const Tied& tied) {
  const uint64_t entered = packet::combined(tied.contents, tied.entered);
  const uint64_t left = packet::combined(tied.contents, tied.left);
  const int64_t* had = spare_.find(tied.contents);
  const int64_t spare = (had != nullptr ? *had : 0) + (entered_.find(entered) == nullptr ? 1 : 0);
  const bool* was_too_many = left_.find(left);
  const bool is_too_many = was_too_many != nullptr ? *was_too_many : spare == 0;
  spare_.put(tied.contents, spare - (was_too_many == nullptr && !is_too_many ? 1 : 0), tied.time);
  entered_.put(entered, true, tied.time);
  left_.put(left, is_too_many, tied.time);
  return is_too_many;
}

}  // namespace cw::verify
