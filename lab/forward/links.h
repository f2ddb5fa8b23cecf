#pragma once

#include "lab/forward/stand_ins.h"
#include "lab/live/veths.h"

namespace cw::lab {

// What joins a forwarding trial's hops: loopback, or a pair of veths for each link. The entry is hop 0, then
// come the functions and the exit, and then the probe, which sends to the entry.
class ForwardLinks {
 public:
  static constexpr size_t kExit = kForwardFunctions + 1;
  static constexpr size_t kProbe = kExit + 1;

  // With veths, the calling thread is in the namespace of their points until it destroys this. A `slow` last
  // link has a socket of its own.
  static Result<std::unique_ptr<ForwardLinks>> lay(bool veths, bool slow);

  Result<io::UdpSocket> open(size_t hop) const;
  Result<io::UdpSocket> open_slow_link() const;

  // Where a tap in the kernel sees what a hop sends, and what it gets.
  static std::string point_after(size_t hop);
  std::string point_before(size_t hop) const;

 private:
  explicit ForwardLinks(bool slow) : slow_(slow) {}

  Result<io::UdpSocket> open(size_t hop, uint16_t port) const;

  bool slow_;
  std::optional<Veths> veths_;
  std::optional<Namespace::Visit> visit_;
};

}  // namespace cw::lab
