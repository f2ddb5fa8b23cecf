#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/point.h"
#include "base/time.h"
#include "kernel/auditor.h"
#include "kernel/program.h"
#include "kernel/tc_filter.h"
#include "os/udp.h"

namespace cw::kernel {

// Keeps a program's on_rx and on_tx attached to the interfaces of given names, as those come and go. Each is
// a tc filter if the interface has clsact and no tcx program. Otherwise it goes first in tcx, or if the
// kernel lacks that, under a new clsact. A filter outlives the process unless this is destroyed, and so does
// a tagger's tcx program.
class Hooks {
 public:
  struct Hook {
    std::string interface;
    Point::Direction direction = Point::Direction::kRx;

    auto operator<=>(const Hook&) const = default;
  };

  // Taps run by rising priority.
  struct Owner {
    std::string name;
    uint16_t priority = 0;
    bool holds = false;  // Then later frames must follow those that are held, even once the process has died.

    TcFilter filter(int interface, Point::Direction direction) const;
    TcFilter last_filter(int interface) const;  // A tagger's second, at rx. It is detached with the first.
  };

  // Where a process has a program, so that the next can put its own in that place.
  struct Attachment {
    uint32_t hook = 0;  // As hook_key() gives.
    uint32_t program = 0;
    io::Descriptor link{-1};  // If it is in tcx.
  };

  using OnHook = std::function<void(int interface, Point::Direction)>;
  struct Listener {
    OnHook attached;   // Also when that hook's filters may have changed.
    OnHook detaching;  // But not as the Hooks are destroyed.
  };

  // These take off every interface what an earlier process left when it was killed.
  static void remove_left_by(const Owner& owner);
  static void remove_from_tcx(uint32_t program);

  static Result<std::unique_ptr<Hooks>> open(const Program& program, Owner owner, Listener listener = {});
  ~Hooks();

  // Lists its attachments. From then on it detaches only what has not been replaced. Not for a tagger.
  std::vector<Attachment> give_up();

  // After defer(), hooks count as attached, but get their program only at take_over(). That replaces each of
  // `former` in one step, so that every frame meets just one of the two. It returns the hooks that had none.
  void defer() { deferred_ = true; }
  std::vector<Hook> take_over(std::vector<Attachment> former);

  // A hook stays until it has been removed as often as added.
  void add(const Hook& hook);
  void remove(const Hook& hook);

  // The index of the interface to which an added hook is attached, or why there is none.
  const Result<int>& attached(const Hook& hook) const { return hooks_.at(hook).interface; }

  // Can be read once an interface or a filter has changed.
  int fd() const { return changes_.get(); }

  // Reads that news, and attaches what it can. Returns the hooks that have been off, or have not known whose
  // frames a shaper gives back, at any time since the last call.
  std::vector<Hook> mend();
  bool has_work() const { return awaits_shaper_ || !reordered_.empty(); }  // For mend(), even without news.

  // Of the hooks that are attached. One that mend() returns starts with a clean account.
  Auditor::News take_audit();

 private:
  struct State {
    size_t users = 0;
    int named = 0;  // The index of the interface that had its name when it was last attached, if any.
    int index = 0;  // Of the interface that has the program, if any.
    bool by_tcx = false;
    io::Descriptor link{-1};
    uint32_t former = 0;  // The program to replace. It is 0 again if that has failed.
    std::set<int> shapers;
    bool has_former = false;  // No filter of its own leads to one of those.
    std::map<int, Nanos>
        leaving;  // Those of them that serve only other interfaces now, and until when each counts.
    Result<int> interface = 0;
  };

  // What may have changed.
  struct News {
    std::set<int> interfaces;
    bool names = false;
    bool anything = false;

    bool concerns(int interface) const { return anything || interfaces.contains(interface); }
  };

  Hooks(Program program, Owner owner, Listener listener, io::Descriptor changes);

  News read_news() const;
  Result<int> find_interface(const std::string& name) const;
  void attach(const Hook& hook, State& state) const;
  bool attach_program(Point::Direction direction, State& state) const;
  bool replace_former(Point::Direction direction, State& state) const;
  bool is_behind_stranger(const Hook& hook, const State& state) const;
  void detach(const Hook& hook, State& state) const;
  std::set<int> find_shapers(State& state) const;
  void forget_empty_shapers(State& state) const;
  bool set_shapers(State& state, const std::set<int>& shapers) const;
  bool is_attached(const Hook& hook, const State& state) const;

  Program program_;
  Owner owner_;
  Listener listener_;
  io::Descriptor changes_;
  std::unique_ptr<Auditor> auditor_ = std::make_unique<Auditor>(program_);
  std::map<Hook, State> hooks_;
  std::vector<io::Descriptor> announcements_;
  std::set<int> reordered_;      // Interfaces of which the audit has news for mend().
  std::set<uint32_t> bypassed_;  // Likewise, by hook_key().
  ShapedBit shaped_bit_ = 0;
  bool awaits_shaper_ = false;
  bool deferred_ = false;
  bool given_up_ = false;
};

}  // namespace cw::kernel
