#pragma once

#include "tests/decide/world.h"

namespace cw::decide::test {

// Copies, lookalikes, slow hops, lanes, every deed and every trouble. If it is `branched`, the chain may also
// have instances that come and go, selectors, a mirror and routed links. The story keeps drawing from
// `random`.
Story random_story(bool branched, Random& random);

}  // namespace cw::decide::test
