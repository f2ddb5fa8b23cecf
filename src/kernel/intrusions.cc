#include "kernel/intrusions.h"

#include <linux/if_link.h>
#include <linux/pkt_cls.h>

#include "kernel/links.h"
#include "kernel/netlink.h"
#include "kernel/tcx.h"

namespace cw::kernel {
namespace {

using Direction = Point::Direction;

// Linux doubles it, and takes it only while news waits. That is room for some thousands of messages.
constexpr int kRoomForNews = 8 << 20;

void note_filter(Bytes filter, Intrusions& found) {
  const auto place = packet::load<tcmsg>(filter.data());
  const bool is_at_hook = TC_H_MAJ(place.tcm_parent) == TC_H_MAJ(TC_H_CLSACT) &&
                          number_in<uint32_t>(filter.subspan(sizeof place), TCA_CHAIN).value_or(0) == 0;
  const std::optional<uint32_t> program = is_at_hook ? program_of_filter(filter) : std::nullopt;
  if (!program || is_of_a_tap(*program)) return;
  const Direction direction = TC_H_MIN(place.tcm_parent) == TC_H_MIN_EGRESS ? Direction::kTx : Direction::kRx;
  uint16_t& first =
      found.first_priority.try_emplace({place.tcm_ifindex, direction}, UINT16_MAX).first->second;
  first = std::min<uint16_t>(first, place.tcm_info >> 16);
}

void note_link(Bytes link, Intrusions& found) {
  const Bytes xdp = value_in(link.subspan(sizeof(ifinfomsg)), IFLA_XDP);
  if (number_in<uint8_t>(xdp, IFLA_XDP_ATTACHED).value_or(XDP_ATTACHED_NONE) != XDP_ATTACHED_NONE)
    found.with_xdp.insert(packet::load<ifinfomsg>(link.data()).ifi_index);
}

bool has_mirred(Bytes actions) {
  return std::ranges::any_of(
      attributes_in(value_in(actions.subspan(sizeof(tcamsg)), TCA_ROOT_TAB)),
      [](const Attribute& action) { return text_in(action.value, TCA_ACT_KIND) == "mirred"; });
}

}  // namespace

Result<io::Descriptor> Intrusions::listen() {
  Result<io::Descriptor> socket = listen_to_links();
  if (socket &&
      setsockopt(socket->get(), SOL_SOCKET, SO_RCVBUFFORCE, &kRoomForNews, sizeof kRoomForNews) != 0)
    setsockopt(socket->get(), SOL_SOCKET, SO_RCVBUF, &kRoomForNews, sizeof kRoomForNews);
  return socket;
}

// A removal needs no note. What is removed was told of as it came, or was there when the tap last looked.
Intrusions Intrusions::read(int socket) {
  Intrusions found;
  alignas(nlmsghdr) std::array<uint8_t, 32 << 10> buffer;
  for (;;) {
    const ssize_t size = recv(socket, buffer.data(), buffer.size(), MSG_TRUNC);
    if (size < 0 && errno == EAGAIN) return found;
    const bool is_whole = size >= 0 && size <= std::ssize(buffer);
    found.is_incomplete |= !is_whole;
    if (size < 0 && errno != ENOBUFS) return found;
    int left = is_whole ? static_cast<int>(size) : 0;
    for (const auto* each = reinterpret_cast<const nlmsghdr*>(buffer.data()); mnl_nlmsg_ok(each, left);
         each = mnl_nlmsg_next(each, &left)) {
      const Bytes body(static_cast<const uint8_t*>(mnl_nlmsg_get_payload(each)),
                       mnl_nlmsg_get_payload_len(each));
      if (each->nlmsg_type == RTM_NEWTFILTER) note_filter(body, found);
      if (each->nlmsg_type == RTM_NEWLINK) note_link(body, found);
      if (each->nlmsg_type == RTM_NEWACTION) found.has_new_mirred |= has_mirred(body);
    }
  }
}

// Of two filters with one priority, the newer runs first. The ingress qdisc has one hook under both names.
bool Intrusions::may_precede(const TcFilter& own, bool by_tcx) const {
  const bool receives = own.direction == Direction::kRx;
  if (is_incomplete || (receives && with_xdp.contains(own.interface))) return true;
  if (by_tcx) return false;
  const auto precedes_at = [&](Direction direction) {
    const auto first = first_priority.find({own.interface, direction});
    return first != first_priority.end() && first->second <= own.priority;
  };
  const TcFilter at_tx{own.interface, Direction::kTx, own.handle, own.priority};
  return has_new_mirred || precedes_at(own.direction) ||
         (receives && precedes_at(Direction::kTx) && at_tx.program() != 0);
}

}  // namespace cw::kernel
