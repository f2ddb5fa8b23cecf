#pragma once

#include <boost/container_hash/hash.hpp>

#include "packet/digester.h"

namespace cw::packet {

// Hashes what tenants and functions choose. Without the key they cannot make two hashes agree.
class KeyedHash {
 public:
  explicit KeyedHash(const Digester& digester) : digester_(digester) {}

  uint64_t operator()(Bytes bytes) const { return digester_.digest_of({.body = bytes}); }

  uint64_t operator()(const Parsed& packet) const { return digester_.digest_of(packet); }

  uint64_t operator()(const Connection& connection) const {
    static_assert(std::has_unique_object_representations_v<Connection>);
    return (*this)(Bytes(reinterpret_cast<const uint8_t*>(&connection), sizeof connection));
  }

 private:
  Digester digester_;
};

uint64_t combined(auto... numbers) {
  size_t key = 0;
  (boost::hash_combine(key, static_cast<uint64_t>(numbers)), ...);
  return key;
}

}  // namespace cw::packet
