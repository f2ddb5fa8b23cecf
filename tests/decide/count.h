#pragma once

#include <optional>

#include "tests/decide/world.h"

namespace cw::decide::test {

// How many packets a count (src/verify/counting.md) tells of in that history, with sequels. Nothing if the
// story has what no chain's settings and tallies can say without ties or selectors.
std::optional<uint64_t> told_by_count(const Story& story, const History& history);

}  // namespace cw::decide::test
