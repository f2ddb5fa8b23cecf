#pragma once

#include <deque>
#include <map>

#include "captures/originals.h"
#include "captures/whereabouts.h"
#include "permit/interior.h"

namespace cw::verify {

// Owns a frame that is inside a function.
struct Given {
  static Given& of(const packet::Interior::Packet& packet) {
    return *static_cast<Given*>(packet.owner.get());
  }

  std::shared_ptr<Original> bytes;     // It entered as this one,
  std::shared_ptr<Original> original;  // and stands for this, which has the same bytes.
};

// Identical frames may be cut from different packets, if one was sent again. An Interior cannot tell them
// apart, and takes the oldest.
class Twins {
 public:
  void add(const std::shared_ptr<Given>& given);

  // Exchanges what `chosen` stands for with the twin that is likeliest to be leaving now.
  void put_likeliest_in(Given& chosen, const Whereabouts& where,
                        const std::function<bool(Original&)>& is_gone);

 private:
  using ByDigest = std::multimap<Digest, std::weak_ptr<Given>>;

  ByDigest by_digest_;
  std::deque<ByDigest::iterator> added_;
};

}  // namespace cw::verify
