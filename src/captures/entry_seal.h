#pragma once

#include "captures/survey.h"

namespace cw::verify {

// By this a manifest knows its entry capture. It is one keyed sum for the whole file, so it says nothing of
// any block, and no verdict rests on it.
struct EntrySeal {
  static Result<EntrySeal> of(const CaptureInput& input, const packet::Digester& digester);

  // Fails, saying how, if `entry` is not the capture that this was made of.
  Status check(const CaptureInput& entry, const packet::Digester& digester) const;

  uint64_t frames = 0;
  uint64_t sum = 0;
};

Error wrong_entry(std::string_view why);

}  // namespace cw::verify
