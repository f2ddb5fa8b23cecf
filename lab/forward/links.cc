#include "lab/forward/links.h"

#include "base/point.h"

namespace cw::lab {
namespace {

constexpr uint16_t kPort = 4789;
constexpr uint16_t kPortBehindSlowLink = 4790;

// The hops take turns on the two sides, so that each link crosses its own veths.
bool is_near(size_t hop) { return hop % 2 == 0; }
static_assert(ForwardLinks::kExit % 2 == 0);

Veth link_to(size_t hop) {
  return {fmt::format("link-{}", hop), fmt::format("10.0.{}.2", hop), fmt::format("10.0.{}.3", hop)};
}

}  // namespace

Result<std::unique_ptr<ForwardLinks>> ForwardLinks::lay(bool veths, bool slow) {
  std::unique_ptr<ForwardLinks> links(new ForwardLinks(slow));
  if (!veths) return links;
  std::vector<Veth> wanted;
  for (size_t hop = 0; hop <= kProbe; ++hop) wanted.push_back(link_to(hop));
  Result<Veths> laid = Veths::lay(wanted);
  if (!laid) return laid.error();
  links->visit_.emplace(links->veths_.emplace(std::move(*laid)).near);
  return links;
}

Result<io::UdpSocket> ForwardLinks::open(size_t hop, uint16_t port) const {
  if (!veths_) return io::UdpSocket::open(kAnyLoopbackPort);
  const Namespace::Visit visit(is_near(hop) ? veths_->near : veths_->far);
  const Veth link = link_to(hop);
  return io::UdpSocket::open(fmt::format("{}:{}", is_near(hop) ? link.near_address : link.far_address, port));
}

Result<io::UdpSocket> ForwardLinks::open(size_t hop) const {
  return open(hop, slow_ && hop == kExit ? kPortBehindSlowLink : kPort);
}

Result<io::UdpSocket> ForwardLinks::open_slow_link() const { return open(kExit, kPort); }

std::string ForwardLinks::point_after(size_t hop) {
  return format_point(
      {link_to(hop + 1).device, is_near(hop) ? Point::Direction::kTx : Point::Direction::kRx, kPort});
}

std::string ForwardLinks::point_before(size_t hop) const {
  return slow_ && hop == kExit ? format_point({"lo", Point::Direction::kRx, kPortBehindSlowLink})
                               : point_after(hop - 1);
}

}  // namespace cw::lab
