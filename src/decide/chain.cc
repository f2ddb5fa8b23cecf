#include "decide/chain.h"

namespace cw::decide {

Chain plain_chain(std::span<const Rules> functions) {
  Chain chain(1);
  for (const Rules& rules : functions) {
    chain.push_back({Hop::kFunction, rules});
    chain.emplace_back();
  }
  return chain;
}

}  // namespace cw::decide
