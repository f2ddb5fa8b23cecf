#pragma once

#include <memory>

#include "lab/check/truth.h"
#include "packet/digester.h"

namespace cw::lab {

// Numbers one chain's connections. Taps know a connection by a keyed 32-bit tag, so on a large chain two now
// and then share a flow. Given the chain's key, a number ends in that tag, and so shows exactly which do.
class ConnectionIds {
 public:
  ConnectionIds() = default;
  explicit ConnectionIds(const Key& chain_key) : tags_(std::make_shared<packet::Digester>(chain_key)) {}

  uint64_t of(const Connection& connection) const {
    const uint64_t id = connection_id(connection);
    return tags_ ? id << 32 | tags_->tag(connection) : id;
  }

  // The bits in which the numbers of connections agree if they may share a flow.
  uint64_t flow_mask() const { return tags_ ? UINT32_MAX : UINT64_MAX; }

 private:
  std::shared_ptr<const packet::Digester> tags_;
};

}  // namespace cw::lab
