#pragma once

#include <array>
#include <atomic>
#include <list>
#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "lab/check/truth.h"
#include "lab/path/stage.h"
#include "lab/path/tamperer.h"

namespace cw::lab {

// Serial numbers with this bit belong to packets that links and functions made.
inline constexpr uint32_t kExtraSerial = 0x8000'0000;

// A value that one thread at a time writes, while any may read. A reader sees all that the writer did before.
template <typename T>
class Published {
 public:
  explicit Published(T value = {}) : value_(value) {}
  T get() const { return value_.load(std::memory_order_acquire); }
  void set(T value) { value_.store(value, std::memory_order_release); }

 private:
  std::atomic<T> value_;
};

// A packet on its way along the chain. It belongs to the stage that has the packet, until it has ended.
struct alignas(64) Flight {
  static constexpr uint32_t kStillThere = UINT32_MAX;

  PacketTruth truth{};
  Published<Nanos> seen;                     // When it reached `stage`.
  Published<uint32_t> overdue;               // How much later than the model said the station has sent it on.
  Published<uint32_t> serial{kExtraSerial};  // Set while it is in Flights.
  Published<uint32_t> stay_us;               // How long `stage` kept it, or kStillThere.
  uint32_t fingerprint = 0;
  Published<int8_t> stage;
  Published<bool> ended;
  bool last = false;  // Of its connection.
  std::optional<Tamper> tamper;

  void end(Fate fate) {
    truth.fate = fate;
    ended.set(true);
  }
};

// A queue of one chain's flights, which are numbered as they are added. One thread adds and removes them,
// while any may find() them. Its memory is reused but never moved or freed, so finding takes no lock.
class Flights {
 public:
  uint32_t next_serial() const { return end_ & ~kExtraSerial; }
  bool empty() const { return first_ == end_; }
  Flight& front() const { return *slot(first_); }

  Flight& add(uint64_t connection, uint32_t fingerprint, bool last, Nanos now);
  void remove_front() { slot(first_++)->serial.set(kExtraSerial); }

  Flight* find(uint32_t serial) const {
    Flight* flight = serial < kExtraSerial ? slot(serial) : nullptr;
    return flight != nullptr && flight->serial.get() == serial ? flight : nullptr;
  }

  void prefetch(uint32_t serial) const { prefetch_to_write(slot(serial)); }

 private:
  static constexpr uint32_t kChunkFlights = 32;
  using Chunk = std::array<Flight, kChunkFlights>;
  using Ring = std::vector<Published<Chunk*>>;  // Its size is a power of two.

  static Published<Chunk*>& place(Ring& ring, uint32_t number) {
    return ring[number / kChunkFlights & (ring.size() - 1)];
  }

  Flight* slot(uint32_t number) const {
    Chunk* chunk = place(*ring_.get(), number).get();
    return chunk == nullptr ? nullptr : &(*chunk)[number % kChunkFlights];
  }

  void begin_chunk();

  std::list<Ring> rings_;  // Outgrown ones too, which a finder may still be reading.
  Published<Ring*> ring_{&rings_.emplace_back(1)};
  alignas(64) std::list<Chunk> chunks_;  // From here on is the adding thread's alone.
  uint32_t first_ = 0;
  uint32_t end_ = 0;
};

}  // namespace cw::lab
