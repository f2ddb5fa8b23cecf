#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <vector>

#include "base/verdict.h"

namespace cw::tap {

// Puts a tagger's batch in an order that makes few trains (packet/train.h). Later taps must keep each chain's
// order, so every hop of the chain pays for the trains that are made here.
class BatchPlanner {
 public:
  struct Parcel {
    uint32_t route = 0;
    uint32_t size = 0;
    ChainId chain = 0;
    uint64_t order = 0;   // Those of a chain that share this never pass each other.
    bool pinned = false;  // No parcel of its chain passes it, and it passes none.
  };

  // Parcels are numbered from 0 as they are added.
  void add(const Parcel& parcel);

  // Their numbers, in the order to send them. It ends the batch, and is valid until the next call.
  std::span<const uint32_t> plan();

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  struct Item {
    uint32_t kind = 0;
    uint32_t stretch = 0;
    uint32_t blockers = 0;  // Its stretch not being open, and the last of its order.
    uint32_t next_of_order = kNone;
    uint32_t next_of_stretch = kNone;
    uint32_t next_ready = kNone;
  };

  // A pinned parcel, or all of a chain's between two of those. It opens when the one before it has left.
  struct Stretch {
    bool pinned = false;
    bool open = false;
    uint32_t unsent = 0;
    uint32_t first = kNone;
    uint32_t last = kNone;
    uint32_t next = kNone;
  };

  // The parcels of one route and size.
  struct Kind {
    uint32_t route = 0;
    uint32_t size = 0;
    uint32_t capacity = 0;  // Of a train.
    uint32_t unsent = 0;
    uint32_t ready = 0;
    uint32_t awaited = 0;  // The sum of awaiting() over those.
    uint32_t first_ready = kNone;
    uint32_t last_ready = kNone;
    bool listed = false;  // In `candidates_`.

    // A train of what is ready would leave one train fewer to send.
    bool is_ripe() const { return ready > (unsent - 1) % capacity; }
  };

  uint32_t kind_of(const Parcel& parcel);
  uint32_t stretch_for(const Parcel& parcel);
  uint32_t awaiting(const Item& item) const;
  void make_ready(uint32_t number);
  void unblock(uint32_t number);
  void send_one(Kind& kind);
  std::span<const uint32_t> shortlist();
  void send_train(Kind& kind);

  std::vector<Item> items_;
  std::vector<Stretch> stretches_;
  std::vector<Kind> kinds_;
  std::vector<uint32_t> candidates_;  // All the kinds that have a parcel ready, and some that had.
  std::vector<uint32_t> planned_;
  boost::unordered_flat_map<uint64_t, uint32_t> kind_numbers_;
  boost::unordered_flat_map<uint64_t, uint32_t> last_stretches_;  // By chain.
  boost::unordered_flat_map<uint64_t, uint32_t> last_of_order_;
};

}  // namespace cw::tap
