#pragma once

#include <span>
#include <vector>

#include "tap/tap.h"

namespace cw::node {

// A function that links its witness, in place of having one in another process. The witness owns the
// socket and calls the function on its data thread, so no packet passes unseen on either side.
class LinkedFunction {
 public:
  virtual ~LinkedFunction() = default;

  // `entered` are VXLAN datagrams, of chains whose settings give the function no address; there may be
  // none. Append those that leave now to `leaving`. They may point into `entered`, or to the function's
  // own bytes, which must last until the next call. Returns when to be called again, at the latest.
  virtual Nanos process(std::span<const Bytes> entered, Nanos now, std::vector<Bytes>& leaving) = 0;
};

}  // namespace cw::node
