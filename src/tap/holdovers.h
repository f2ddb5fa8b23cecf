#pragma once

#include <list>

#include "packet/field_code.h"
#include "tap/absentees.h"

namespace cw::tap {

// The packets that entered a function under its chain's earlier settings, and have not left. Their digests
// are by those settings' keys.
class Holdovers {
 public:
  static constexpr size_t kMostSettings = 8;  // Each costs a digest for every packet that is new.

  // `restated`: the digests are those of a packet::FieldCode.
  void add(Absentees packets, const Key& key, bool restated, Nanos now);

  // Whether this Ethernet frame is one of them. Each answers once.
  bool take(Bytes frame, Nanos time);

  void forget(Nanos time);

 private:
  struct Batch {
    Absentees packets;
    packet::Digester digester;
    std::unique_ptr<packet::FieldCode> field_code;
  };

  std::list<Batch> batches_;  // Oldest first.
};

}  // namespace cw::tap
