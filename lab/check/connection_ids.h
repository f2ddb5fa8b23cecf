#pragma once

#include <memory>

#include "lab/check/truth.h"
#include "packet/digester.h"

namespace cw::lab {

// Numbers one chain's connections. Taps know a connection by a keyed 32-bit tag, so on a large chain two now
// and then share a flow. Given the chain's key, the numbers show exactly which do. Copies share their state,
// and any thread may use one.
class ConnectionIds {
 public:
  ConnectionIds() = default;
  explicit ConnectionIds(const Key& chain_key);

  uint64_t of(const Connection& connection) const;

  // Call it with the tagger's key from time to time. A connection keeps its number over a change of key,
  // unless it shares a tag with another under one of the two.
  void follow(const Key& chain_key) const;

  // The bits in which the numbers of connections agree if they may share a flow.
  uint64_t flow_mask() const { return tags_ ? UINT32_MAX : UINT64_MAX; }

 private:
  class Tags;
  std::shared_ptr<Tags> tags_;
};

}  // namespace cw::lab
