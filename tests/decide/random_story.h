#pragma once

#include "tests/decide/world.h"

namespace cw::decide::test {

// Copies, lookalikes, slow hops, lanes, every deed and every trouble. If it is `branched`, the chain may also
// have instances that come and go, selectors, a mirror and routed links. The story keeps drawing from
// `random`.
Story random_story(bool branched, Random& random);

// Adds short frames, functions that cut packets up, and traffic from before the chain began.
void add_oddities(Story& story, Random& random);

}  // namespace cw::decide::test
