#include "kernel/hooks.h"

#include <bpf/libbpf.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>
#include <zlib.h>

#include <system_error>

namespace cw::kernel {
namespace {

using Direction = Point::Direction;

std::string cause(int error) { return std::system_category().message(error); }

bpf_tc_hook tc_hook(int interface, Direction direction) {
  return {.sz = sizeof(bpf_tc_hook),
          .ifindex = interface,
          .attach_point = direction == Direction::kRx ? BPF_TC_INGRESS : BPF_TC_EGRESS};
}

// libbpf wants the padding at its end zeroed too.
struct Filter : bpf_tc_opts {
  Filter(uint32_t its_handle, uint16_t its_priority) {
    std::memset(static_cast<bpf_tc_opts*>(this), 0, sizeof(bpf_tc_opts));
    sz = sizeof(bpf_tc_opts);
    handle = its_handle;
    priority = its_priority;
  }
};

}  // namespace

Result<std::unique_ptr<Hooks>> Hooks::open(const Program& program, std::string_view owner,
                                           uint16_t priority) {
  io::Descriptor changes(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  const sockaddr_nl groups{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK | RTMGRP_TC};
  if (changes.get() < 0 || bind(changes.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups) < 0)
    return fail(Code::kIo, "cannot hear of changes to interfaces: {}", cause(errno));
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> all(if_nameindex(),
                                                                              if_freenameindex);
  if (!all) return fail(Code::kIo, "cannot list the interfaces: {}", cause(errno));

  const uint32_t handle = crc32(0, reinterpret_cast<const Bytef*>(owner.data()), owner.size()) << 2 | 2;
  std::unique_ptr<Hooks> hooks(new Hooks(program, handle, priority, std::move(changes)));
  for (const struct if_nameindex* each = all.get(); each->if_index != 0; ++each) {
    for (const Direction direction : {Direction::kRx, Direction::kTx})
      hooks->detach(each->if_index, direction);
  }
  return hooks;
}

Hooks::Hooks(Program program, uint32_t handle, uint16_t priority, io::Descriptor changes)
    : program_(std::move(program)), handle_(handle), priority_(priority), changes_(std::move(changes)) {}

Hooks::~Hooks() {
  for (const auto& [hook, state] : hooks_) {
    detach(state.index, hook.direction);
  }
}

void Hooks::add(const Hook& hook) {
  State& state = hooks_[hook];
  if (state.users++ == 0) attach(hook, state);
}

void Hooks::remove(const Hook& hook) {
  State& state = hooks_.at(hook);
  if (--state.users > 0) return;
  detach(state.index, hook.direction);
  hooks_.erase(hook);
}

// A failed attempt to attach makes and removes a filter chain, which must not cause another attempt.
bool Hooks::read_news() const {
  bool any = false;
  for (nlmsghdr news{}; recv(changes_.get(), &news, sizeof news, 0) >= 0 || errno == ENOBUFS; news = {})
    any |= news.nlmsg_type != RTM_NEWCHAIN && news.nlmsg_type != RTM_DELCHAIN;
  return any;
}

// It checks every hook, so it misses nothing if the socket has overflowed. All are detached before any is
// attached, since two interfaces may have swapped their names.
std::vector<Hooks::Hook> Hooks::mend() {
  std::vector<Hook> off;
  if (!read_news()) return off;
  for (auto& [hook, state] : hooks_) {
    if (is_attached(hook, state)) continue;
    detach(std::exchange(state.index, 0), hook.direction);
    off.push_back(hook);
  }
  for (const Hook& hook : off) attach(hook, hooks_.at(hook));
  return off;
}

Result<int> Hooks::find_interface(const std::string& name) const {
  ifreq request{};
  name.copy(request.ifr_name, sizeof request.ifr_name - 1);
  if (ioctl(changes_.get(), SIOCGIFHWADDR, &request) == 0) {
    const int type = request.ifr_hwaddr.sa_family;
    if (type != ARPHRD_ETHER && type != ARPHRD_LOOPBACK)
      return fail(Code::kInvalid, "interface {} does not carry Ethernet", name);
    if (ioctl(changes_.get(), SIOCGIFINDEX, &request) == 0) return request.ifr_ifindex;
  }
  return fail(Code::kNotFound, "there is no interface {}", name);
}

void Hooks::attach(const Hook& hook, State& state) const {
  state.interface = find_interface(hook.interface);
  if (!state.interface) return;
  bpf_tc_hook place = tc_hook(*state.interface, hook.direction);
  Filter filter(handle_of(hook.direction), priority_);
  filter.prog_fd = program_.function(hook.direction == Direction::kRx ? "on_rx" : "on_tx");
  filter.flags = BPF_TC_F_REPLACE;
  int error = bpf_tc_hook_create(&place);
  if (error == 0 || error == -EEXIST) error = bpf_tc_attach(&place, &filter);
  if (error != 0) {
    state.interface = fail(Code::kIo, "cannot attach to {}: {}", hook.interface, cause(-error));
    return;
  }
  state.index = *state.interface;
  state.program = filter.prog_id;

  // That qdisc takes any filter for its one hook. This one matches nothing, and stays: to remove it would be
  // news, and so cause another try.
  if (hook.direction == Direction::kTx &&
      has_filter(state.index, Direction::kRx, hook.direction, state.program)) {
    state.interface =
        fail(Code::kConflict, "interface {} has the ingress qdisc; replace it with clsact", hook.interface);
  }
}

bool Hooks::is_attached(const Hook& hook, const State& state) const {
  const Result<int> interface = find_interface(hook.interface);
  return interface && *interface == state.index &&
         has_filter(state.index, hook.direction, hook.direction, state.program);
}

bool Hooks::has_filter(int interface, Direction at, Direction of, uint32_t program) const {
  const bpf_tc_hook place = tc_hook(interface, at);
  Filter filter(handle_of(of), priority_);
  return bpf_tc_query(&place, &filter) == 0 && filter.prog_id == program;
}

// It fails only if the interface or the filter is not there.
void Hooks::detach(int interface, Direction direction) const {
  const bpf_tc_hook place = tc_hook(interface, direction);
  const Filter filter(handle_of(direction), priority_);
  bpf_tc_detach(&place, &filter);
}

}  // namespace cw::kernel
