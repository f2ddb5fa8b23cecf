#pragma once

#include <array>
#include <deque>
#include <functional>

#include "lab/live/programs/belt_layout.h"
#include "lab/live/veths.h"

struct bpf_object;
struct ring_buffer;

namespace cw::lab {

// Carries single packets between the stages of one machine, over the same wires and past the same taps as its
// sockets would, at a third of their cost. One system call has a kernel program put a batch of frames on
// their wires, one by one. Another program takes each off at its wire's end, and copies it to the ring of the
// thread that plays the stage there. journal/cheap-lab.md has the figures.
class Belt {
 public:
  // A pair of veths that carries nothing. What is sent to either end sets off a batch in that namespace.
  static Veth trigger();

  struct Device {
    int interface = 0;
    bool far = false;  // Its namespace.
  };

  // One thread's end.
  class Hand {
   public:
    // Copies the datagram, which leaves by flush() at the latest.
    void add(Device by, const io::Endpoint& from, const io::Endpoint& to, uint32_t destination,
             Bytes datagram);
    void flush();

    // From now on, nothing passes what it has sent before the first link has that, unless a tagger holds it.
    void keep_order();
    uint64_t failed() const { return failed_; }

    // Takes a few hundred datagrams at most, which last until the next call. Returns whether those were all.
    using Take = std::function<void(uint32_t destination, const io::Datagram&)>;
    bool receive(const Take& take);

   private:
    friend class Belt;

    struct Side {
      io::UdpSocket socket;
      io::Endpoint trigger;
      uint32_t number;
      belt::Batch* batch;
      belt::Frame* frames;
    };

    void flush(Side& side);
    static int on_arrival(void* hand, void* record, size_t size);

    std::vector<Side> sides_;  // By `far`.
    io::Descriptor ring_{-1};
    std::shared_ptr<ring_buffer> reader_;
    const Take* take_ = nullptr;
    std::vector<uint8_t> received_;
    Nanos clock_offset_ = 0;
    uint16_t next_id_ = 0;
    uint64_t failed_ = 0;
  };

  // `wires` must have the trigger, and outlive it.
  static Result<std::unique_ptr<Belt>> lay(const Veths& wires);

  Status listen_at(Device device);

  // It lasts as long as the belt.
  Result<Hand*> add_hand();
  Result<uint32_t> add_destination(const Hand& hand);
  uint32_t lost(uint32_t destination) const;  // For want of room.

 private:
  explicit Belt(const Veths& wires) : wires_(wires) {}

  Status attach(const char* function, Device device, bool sent);

  const Veths& wires_;
  std::shared_ptr<bpf_object> object_;
  std::shared_ptr<belt::Batch[]> batches_;
  std::shared_ptr<belt::Frame[]> frames_;
  std::shared_ptr<belt::Destination[]> destinations_;
  std::deque<Hand> hands_;
  uint32_t next_destination_ = 0;
};

}  // namespace cw::lab
