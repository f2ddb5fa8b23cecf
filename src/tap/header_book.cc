#include "tap/header_book.h"

#include "base/stages.h"

namespace cw::tap {

std::unique_ptr<HeaderBook> HeaderBook::of(const pb::Chain& settings) {
  const bool has_sets =
      std::ranges::any_of(taps_of(settings), [](const pb::Tap* tap) { return !sets_of(*tap).empty(); });
  return has_sets && stated_edition(settings.edition()) >= kEditionOfPortLapses
             ? std::make_unique<HeaderBook>()
             : nullptr;
}

}  // namespace cw::tap
