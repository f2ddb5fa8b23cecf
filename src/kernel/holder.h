#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <thread>

#include "kernel/hold_device.h"
#include "kernel/lines.h"
#include "kernel/pace.h"
#include "kernel/ring.h"
#include "kernel/sentinel.h"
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
  // A frame that is not back at its interface this long after it was written counts as lost.
  static constexpr Nanos kLongestFlight = 500 * kMillisecond;

  // A held frame waits this long at most for those that passed before it to get through their CPU's backlog.
  static constexpr Nanos kLongestSweep = 200 * kMillisecond;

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
    uint64_t held = 0;  // Wire packets that waited for a spell to end.
    uint64_t lost = 0;  // At most.
    uint64_t stalls = 0;
    uint64_t wakes = 0;
  };

  Holder(GateMaps maps, std::shared_ptr<HoldDevice> device, Sentinel& sentinel, Bell bell, Bell alarm,
         io::Descriptor stop);
  ~Holder();  // Waits until nothing is held, or for kLongestStall.

  // In place of the last.
  void use(std::shared_ptr<HoldDevice> device);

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

  // Parts that have been written as one, and may still be on their way to their interface.
  struct Flight {
    uint64_t label = 0;
    uint64_t first = 0;  // Their frame's first ticket.
    uint32_t frames = 0;
    Nanos written = 0;
  };

  void run(size_t thread);
  void stand_by(size_t thread, std::unique_lock<std::mutex>& turn);
  void collect();
  void read_frames(uint64_t most);
  bool may_write(Nanos now);
  void release_due();
  void release(std::span<const Part> parts);
  void write(HeldFrame frame, uint64_t label);
  void flush();
  bool has_landed(const Flight& flight) const;
  void land();
  void settle(uint64_t number, uint64_t first, bool lost);
  void give_back();
  void sleep(std::unique_lock<std::mutex>& turn);

  Ticket& ticket(uint64_t number) const { return maps_.tickets[number % kMaxHeld]; }
  Waiting& waiting(uint64_t first) { return waiting_[first % kMaxHeld]; }
  bool is_ready(const Part& part, Nanos now) const;
  bool is_gone(const Part& part) const;

  GateMaps maps_;
  std::shared_ptr<HoldDevice> device_;
  Sentinel& sentinel_;
  Bell bell_;
  Bell alarm_;
  io::Descriptor stop_;

  // A thread lets go of these, and of all above, only to sleep.
  std::mutex turn_;
  size_t on_duty_ = 0;
  uint64_t collected_ = 0;  // It knows of all earlier tickets.
  std::vector<Waiting> waiting_;
  Lines lines_;
  std::vector<HeldFrame> batch_;  // To be written,
  std::vector<uint64_t> labels_;  // and whose each is.
  size_t frames_ = 0;             // Written in this turn,
  size_t bytes_ = 0;              // and their size.
  Pace pace_;
  std::deque<Flight> flights_;
  uint64_t fence_ = 0;        // The number of the last that was written,
  Nanos fenced_at_ = 0;       // and when.
  bool spell_ended_ = false;  // By its last sleep.

  std::atomic<Nanos> closes_by_ = kForever;
  std::atomic<uint64_t> given_back_ = 0;  // All earlier tickets have been.
  mutable std::mutex mutex_;
  News news_;
  Stats stats_;
  std::array<std::thread, 2> threads_;
};

}  // namespace cw::kernel
