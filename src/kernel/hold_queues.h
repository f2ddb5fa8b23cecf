#pragma once

#include <array>
#include <set>

#include "kernel/hooks.h"
#include "kernel/programs/layout.h"

namespace cw::kernel {

// The devices in which the kernel holds a tagger's frames: its hub, and a queue for each spell that is going
// on. They outlive a process that is killed, and let go of what they hold all the same.
class HoldQueues {
 public:
  // Waits until those of an earlier process are empty, and removes them and its tcx programs. It must have
  // stopped renewing its lease, which lasts for `lease`. This process's `own`, if it has any, stay.
  // So do those of a process that is handing over, which is known by the id of one of its programs.
  static void remove_left_by(const Hooks::Owner& owner, Nanos lease, const HoldQueues* own = nullptr,
                             uint32_t predecessor = 0);

  // `program` is programs/gate.bpf.cc. There is a hub at first, and one queue for each direction.
  // `prods` adds the devices that programs/softirqs.h needs.
  static Result<std::unique_ptr<HoldQueues>> make(const Program& program, const Hooks::Owner& owner,
                                                  bool prods);
  ~HoldQueues();  // What they still hold is lost.

  // There may be kMaxQueues for spells in each direction, and kMaxParking to park frames in.
  Status add(Point::Direction direction);
  Status add_parking(Point::Direction direction);
  size_t count(Point::Direction direction) const { return queues_[static_cast<size_t>(direction)].size(); }
  size_t count_parking(Point::Direction direction) const {
    return parking_[static_cast<size_t>(direction)].size();
  }

  // Makes the tagger's second program the last of the interface's rx hook, unless another has that place. It
  // is a filter if the interface has clsact, and otherwise in tcx.
  void attach_last(int interface);

  // Whether Linux marks a frame that a program gives back at a tx hook as redirected, as it does from 6.4.
  bool marks_sent_frames() const { return !needs_mirred_; }

  // Sends probes (programs/ways.h). False unless each idle parking queue has given its own back at once.
  bool probe() const;

  // False if somebody has removed one of the devices or their filters, or set one down.
  bool work() const;
  bool are_in(const LinkNews& news) const;  // Only then may that have changed.

 private:
  HoldQueues(Program program, Hooks::Owner owner, uint32_t group)
      : program_(std::move(program)), owner_(std::move(owner)), group_(group) {}

  Status make_hub();
  Status make_seed_cutter();
  Status make_prod_loop();
  Result<int> add_outlet(uint32_t queue);
  Status attach(int device, Point::Direction direction, const char* function) const;
  Status serve(int device, OwnDevice as) const;
  Status lead_to(int device, uint32_t class_id) const;  // From the hub.
  Result<uint32_t> run(const char* function) const;     // On a blank frame.
  Result<bool> needs_mirred() const;

  Program program_;
  Hooks::Owner owner_;
  uint32_t group_;
  int hub_ = 0;
  int dead_end_ = 0;  // The hub's port.
  int seed_cutter_ = 0;
  std::array<std::vector<int>, 2> queues_;
  std::array<std::vector<int>, 2> parking_;
  std::vector<int> outlets_;    // Of the rx parking queues.
  std::vector<int> prod_loop_;  // Its first device has the filter.
  bool needs_mirred_ = false;
  std::set<int> attached_;  // The interfaces that it has given a filter.
};

}  // namespace cw::kernel
