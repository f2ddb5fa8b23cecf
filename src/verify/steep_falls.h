#pragma once

#include "decide/transit.h"

namespace cw::verify {

// Functions could share the work of killing a packet, so that none takes it from healthy to dead. This
// follows each packet whose TTL a function has lowered steeply, and finds those that die further down.
class SteepFalls {
 public:
  // A packet has left a hop with a low TTL. It has each name by its tap's key and by the former one, or
  // twice.
  struct Passage {
    decide::Transit::Time time;
    std::array<uint64_t, 2> entered_as{};
    std::array<uint64_t, 2> left_as{};  // With the caller's note.
    uint8_t entered_ttl = 0;
    uint8_t left_ttl = 0;
    bool is_steep = false;
    bool dies = false;
  };

  // The last hop that lowered it steeply.
  struct Killing {
    size_t hop;
    decide::Transit::Deeds deeds;
  };

  // It follows no more than `most` packets out of each hop, and each for `kept` in a further one.
  SteepFalls(size_t hops, size_t most, Nanos kept)
      : waiting_(hops), followed_from_(hops), most_(most), kept_(kept) {}

  void add(size_t hop, const Passage& passage);

  // Every passage that begins before `through` has been added.
  void advance(Nanos through, std::vector<Killing>& out);

 private:
  struct Followed {
    Nanos since;
    uint8_t steep_hop;
    uint8_t last_hop;
    uint8_t ttl;
  };

  std::optional<uint8_t> take(size_t hop, const Passage& passage);
  void follow(size_t hop, const Passage& passage, std::vector<Killing>& out);

  std::vector<std::deque<Passage>> waiting_;  // By hop.
  boost::unordered_flat_map<uint64_t, Followed> followed_;
  std::vector<size_t> followed_from_;  // How many of those, by `steep_hop`.
  size_t most_;
  Nanos kept_;
  Nanos swept_at_ = kLongAgo;
};

}  // namespace cw::verify
