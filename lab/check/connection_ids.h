#pragma once

#include <memory>
#include <vector>

#include "lab/check/truth.h"
#include "packet/digester.h"

namespace cw::lab {

// Numbers one chain's connections. Taps know a connection by a keyed 32-bit tag, so on a large chain two now
// and then share a flow. Given the chain's first key, the numbers show exactly which do under it. A
// connection's number never changes. Copies share their state,
// and any thread may use one.
class ConnectionIds {
 public:
  ConnectionIds() = default;
  explicit ConnectionIds(const Key& chain_key);

  uint64_t of(const Connection& connection) const;

  // If the key may change, call it with the tagger's from the start, and from time to time.
  void follow(const Key& chain_key) const;

  // Once the key has changed, the connections that share a tag with this one under any key, in order. When
  // each key was in force is not known, so their packets may be in its flow or not.
  std::vector<uint64_t> kin(uint64_t number) const;

  bool has_tags() const { return tags_ != nullptr; }

  // The bits in which the numbers of connections agree if they share a flow under the first key.
  uint64_t flow_mask() const { return tags_ ? UINT32_MAX : UINT64_MAX; }

 private:
  class Tags;
  std::shared_ptr<Tags> tags_;
};

}  // namespace cw::lab
