#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/change.h"
#include "packet/digester.h"

namespace cw::packet {

uint64_t hash_connection(const Connection& connection);

// How a function has been changing each connection, which is how it must go on: the same addresses and ports,
// their inverse on the way back, and the same offset to the sequence numbers.
//
// A SYN begins anew, and so does a connection that has been silent for as long as a NAT may remember it.
class Translations {
 public:
  static constexpr Nanos kTcpMemory = 110 * kSecond;
  static constexpr Nanos kOtherMemory = 25 * kSecond;
  static constexpr size_t kGeneration = 1 << 16;  // At least so many connections are remembered.

  // A connection as it entered.
  struct Source {
    Connection ends;
    Digested packet;  // One of its packets.
    uint32_t seq_offset = 0;
    Nanos used = 0;
  };

  enum class Fit : uint8_t { kBreaks, kNew, kKnown };

  // The left packet's data is `moved` bytes further on in the stream than the entered one's.
  Fit fit(const Shape& entered, const Shape& left, Nanos time, uint32_t moved = 0) const;
  void learn(const Shape& entered, const Digested& packet, const Shape& left, Nanos time, uint32_t moved = 0);

  const Source* source_of(const Connection& left, Nanos time) const { return sources_.find(left, time); }

 private:
  struct Way {
    Connection ends;  // As it leaves.
    uint32_t seq_offset = 0;
    std::optional<uint32_t> ack_offset;
    Nanos used = 0;
  };

  template <typename T>
  class Table {
   public:
    const T* find(const Connection& key, Nanos time) const;
    void put(const Connection& key, const T& value);

   private:
    struct Hash {
      size_t operator()(const Connection& key) const { return hash_connection(key); }
    };

    boost::unordered_flat_map<Connection, T, Hash> recent_;
    boost::unordered_flat_map<Connection, T, Hash> older_;
    Nanos recent_since_ = kLongAgo;
  };

  Fit fit_error(const Shape& entered, const Shape& left, Nanos time) const;

  Table<Way> ways_;        // By the connection that enters.
  Table<Source> sources_;  // By the one that leaves.
};

template <typename T>
const T* Translations::Table<T>::find(const Connection& key, Nanos time) const {
  for (const auto* table : {&recent_, &older_}) {
    const auto found = table->find(key);
    if (found == table->end()) continue;
    return time - found->second.used < (key.proto == kTcp ? kTcpMemory : kOtherMemory) ? &found->second
                                                                                       : nullptr;
  }
  return nullptr;
}

template <typename T>
void Translations::Table<T>::put(const Connection& key, const T& value) {
  if (recent_.size() == kGeneration || value.used > recent_since_ + kTcpMemory) {
    older_ = std::exchange(recent_, {});
    recent_since_ = value.used;
  }
  recent_.insert_or_assign(key, value);
}

}  // namespace cw::packet
