#pragma once

#include <map>

#include "base/point.h"
#include "io/udp.h"
#include "kernel/program.h"

namespace cw::kernel {

// Keeps a program's on_rx and on_tx attached to the interfaces of given names, as those come and go. Each is
// a tc filter under clsact, which outlives the process unless this is destroyed.
class Hooks {
 public:
  struct Hook {
    std::string interface;
    Point::Direction direction = Point::Direction::kRx;

    auto operator<=>(const Hook&) const = default;
  };

  // Filters run by rising `priority`. Those that an earlier process of this `owner` left are removed.
  static Result<std::unique_ptr<Hooks>> open(const Program& program, std::string_view owner,
                                             uint16_t priority);
  ~Hooks();

  // A hook stays until it has been removed as often as added.
  void add(const Hook& hook);
  void remove(const Hook& hook);

  // The index of the interface to which an added hook is attached, or why there is none.
  const Result<int>& attached(const Hook& hook) const { return hooks_.at(hook).interface; }

  // Can be read once an interface or a filter has changed.
  int fd() const { return changes_.get(); }

  // Reads that news, and attaches what it can. Returns the hooks that have been off at any time since the
  // last call.
  std::vector<Hook> mend();

 private:
  struct State {
    size_t users = 0;
    int index = 0;         // Of the interface that has the filter, if any.
    uint32_t program = 0;  // The kernel's id for it.
    Result<int> interface = 0;
  };

  Hooks(Program program, uint32_t handle, uint16_t priority, io::Descriptor changes);

  bool read_news() const;
  Result<int> find_interface(const std::string& name) const;
  void attach(const Hook& hook, State& state) const;
  bool is_attached(const Hook& hook, const State& state) const;
  bool has_filter(int interface, Point::Direction at, Point::Direction of, uint32_t program) const;
  uint32_t handle_of(Point::Direction direction) const { return handle_ | static_cast<uint32_t>(direction); }
  void detach(int interface, Point::Direction direction) const;

  Program program_;
  uint32_t handle_;
  uint16_t priority_;
  io::Descriptor changes_;
  std::map<Hook, State> hooks_;
};

}  // namespace cw::kernel
