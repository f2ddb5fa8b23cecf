#include "base/edition.h"

namespace cw {
namespace {

constinit Editions editions_of_program;

}  // namespace

Status Editions::check(Edition edition, std::string_view what) const {
  if (speaks(edition)) return {};
  if (edition > own) {
    return fail(Code::kConflict,
                "{} is of edition {}, and this program speaks none later than {}; an upgrade that was "
                "finished cannot be rolled back, so install the later release",
                what, edition, own);
  }
  return fail(Code::kConflict,
              "{} is of edition {}, and this program speaks none earlier than {}; first finish the upgrade "
              "to the release before this one",
              what, edition, previous);
}

const Editions& program_editions() { return editions_of_program; }

void set_program_editions(Editions editions) { editions_of_program = editions; }

}  // namespace cw
