#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <queue>
#include <thread>

#include "kernel/hold_device.h"
#include "kernel/programs/gate_layout.h"
#include "kernel/ring.h"
#include "tap/lapse_log.h"

namespace cw::kernel {

// The maps of programs/gate.bpf.cc, in this process's memory.
struct GateMaps {
  std::shared_ptr<SlotGate[]> gates;
  std::shared_ptr<Ticket[]> tickets;
  std::shared_ptr<HoldState> state;
};

// A ring by which a program wakes a thread.
struct Bell {
  Ring ring;
  int fd = -1;

  void silence();
};

// Lets held frames go when they are due. It has a real-time thread that does nothing else, which a spell
// wakes twice: to learn of its end, and at its end.
//
// A second thread stands by on other CPUs, and takes over if a program finds the first late. That happens
// when a virtual machine's host does not run the first one's CPU.
class Holder {
 public:
  // What it has done to a slot's packets, other than hold them.
  struct Mishap {
    uint32_t slot = 0;
    tap::Lapse lapse;
  };

  struct News {
    std::vector<Mishap> mishaps;
    std::vector<Nanos> lateness;  // Of some of the wake-ups that ended a spell.
  };

  struct Stats {
    uint64_t held = 0;  // Wire packets, with those that only shared a train with a held one.
    uint64_t lost = 0;  // At most.
    uint64_t stalls = 0;
    uint64_t wakes = 0;
  };

  Holder(GateMaps maps, HoldDevice device, Bell bell, Bell alarm, io::Descriptor stop);
  ~Holder();  // Waits until nothing is held.

  // Whether the frame of a record with this note has left or been lost. The news then tells which.
  bool is_settled(uint32_t note) const;
  News take_news();
  Stats stats() const;

 private:
  // The device gives a frame whole, or as its wire packets.
  struct Waiting {
    std::vector<HeldFrame> pieces;
    uint32_t unsettled = 0;  // Tickets.
  };

  // One ticket's part of a frame.
  struct Part {
    int64_t leaves = 0;
    uint64_t ticket = 0;
    uint64_t first = 0;     // The frame's first ticket.
    uint32_t datagram = 0;  // Its own first.

    auto operator<=>(const Part&) const = default;
  };

  // A part that has been written under the ticket `label`, and may still be on its way to its interface.
  struct Flight {
    Part part;
    uint64_t label = 0;
    uint32_t frames = 0;
    bool whole = true;
    Nanos written = 0;
    uint64_t fence = 0;  // The count of fences that it waits for.
  };

  void run(size_t thread);
  void stand_by(size_t thread, std::unique_lock<std::mutex>& turn);
  void collect();
  void read_frames();
  void release_due();
  void release(std::span<const Part> parts);
  std::vector<uint32_t> datagrams_of(std::span<const Part> parts) const;
  void land();
  void settle(const Part& part, bool lost);
  void give_back();
  void sleep(std::unique_lock<std::mutex>& turn);

  Ticket& ticket(uint64_t number) const { return maps_.tickets[number % kMaxHeld]; }
  Waiting& waiting(uint64_t first) { return waiting_[first % kMaxHeld]; }
  uint32_t packets_of(const Part& part) const;
  bool is_overtaken(const Ticket& ticket) const;

  GateMaps maps_;
  HoldDevice device_;
  Bell bell_;
  Bell alarm_;
  io::Descriptor stop_;

  // A thread lets go of these, and of all above, only to sleep.
  std::mutex turn_;
  size_t on_duty_ = 0;
  uint64_t collected_ = 0;  // It knows of all earlier tickets.
  std::vector<Waiting> waiting_;
  std::priority_queue<Part, std::vector<Part>, std::greater<>> parts_;
  std::deque<Flight> flights_;
  uint64_t fences_ = 0;       // Written.
  bool spell_ended_ = false;  // By its last sleep.

  std::atomic<bool> closing_ = false;
  std::atomic<uint64_t> given_back_ = 0;  // All earlier tickets have been.
  mutable std::mutex mutex_;
  News news_;
  Stats stats_;
  std::array<std::thread, 2> threads_;
};

}  // namespace cw::kernel
