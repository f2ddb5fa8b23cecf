#pragma once

#include "packet/field_code.h"
#include "verify/recover/span.h"

namespace cw::verify {

// The keys of a span, numbered from 1 as the chain got them. For 40 s after a tap gets one, it also names
// each packet by a former one. That is the key before, unless that was soon replaced (control/earlier.cc).
class CoarseKeys {
 public:
  // Of one version of the settings.
  struct Version {
    std::shared_ptr<const pb::Chain> settings;
    uint32_t own = 0;
    uint32_t former = 0;   // 0 if it has none.
    uint32_t lasting = 0;  // The later of the two by which the next key's logs name packets too.
    packet::FieldCode code;
  };

  explicit CoarseKeys(const recover::Span& span);

  bool are_several() const { return versions_.front().own != versions_.back().own; }
  const std::vector<Version>& versions() const { return versions_; }

  // The last that is no later, or else the first.
  const Version& of(uint32_t version) const;

 private:
  std::vector<Version> versions_;
};

}  // namespace cw::verify
