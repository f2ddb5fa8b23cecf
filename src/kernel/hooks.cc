#include "kernel/hooks.h"

#include <bpf/bpf.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>
#include <zlib.h>

#include <system_error>

#include "kernel/programs/layout.h"
#include "kernel/shapers.h"

namespace cw::kernel {
namespace {

using Direction = Point::Direction;

constexpr uint8_t kYes = 1;

std::string cause(int error) { return std::system_category().message(error); }

std::vector<int> all_interfaces() {
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> all(if_nameindex(),
                                                                              if_freenameindex);
  std::vector<int> indexes;
  for (const struct if_nameindex* each = all.get(); each != nullptr && each->if_index != 0; ++each)
    indexes.push_back(each->if_index);
  return indexes;
}

}  // namespace

TcFilter Hooks::Owner::filter(int interface, Direction direction) const {
  const uint32_t handle = crc32(0, reinterpret_cast<const Bytef*>(name.data()), name.size()) << 2 | 2;
  return {interface, direction, handle | static_cast<uint32_t>(direction), priority};
}

void Hooks::remove_left_by(const Owner& owner) {
  for (const int interface : all_interfaces()) {
    for (const Direction direction : {Direction::kRx, Direction::kTx})
      owner.filter(interface, direction).detach();
  }
}

Result<std::unique_ptr<Hooks>> Hooks::open(const Program& program, Owner owner) {
  io::Descriptor changes(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  const sockaddr_nl groups{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK | RTMGRP_TC};
  if (changes.get() < 0 || bind(changes.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups) < 0)
    return fail(Code::kIo, "cannot hear of changes to interfaces: {}", cause(errno));
  return std::unique_ptr<Hooks>(new Hooks(program, std::move(owner), std::move(changes)));
}

Hooks::Hooks(Program program, Owner owner, io::Descriptor changes)
    : program_(std::move(program)), owner_(std::move(owner)), changes_(std::move(changes)) {}

Hooks::~Hooks() {
  for (auto& [hook, state] : hooks_) detach(hook, state);
}

void Hooks::add(const Hook& hook) {
  State& state = hooks_[hook];
  if (state.users++ == 0) attach(hook, state);
}

void Hooks::remove(const Hook& hook) {
  State& state = hooks_.at(hook);
  if (--state.users > 0) return;
  detach(hook, state);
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
    if (const Result<int> found = find_interface(hook.interface); !found || *found != state.index)
      detach(hook, state);
    off.push_back(hook);
  }
  for (const Hook& hook : off) attach(hook, hooks_.at(hook));
  for (auto& [hook, state] : hooks_) {
    if (state.index != 0 && hook.direction == Direction::kTx && set_shapers(state, find_shapers(state)))
      off.push_back(hook);
  }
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
  const std::optional<uint32_t> program =
      owner_.filter(*state.interface, hook.direction)
          .attach(program_.function(hook.direction == Direction::kRx ? "on_rx" : "on_tx"));
  if (!program) {
    state.interface = fail(Code::kIo, "cannot attach to {}: {}", hook.interface, cause(errno));
    return;
  }
  state.index = *state.interface;
  state.program = *program;
  if (hook.direction == Direction::kTx) set_shapers(state, find_shapers(state));
  if (hook.direction == Direction::kRx && has_driver(changes_.get(), state.index, "bridge"))
    bpf_map_update_elem(program_.map("bridges"), &state.index, &kYes, BPF_ANY);

  // That qdisc takes any filter for its one hook. This one matches nothing, and stays: to remove it would be
  // news, and so cause another try.
  TcFilter at_rx = owner_.filter(state.index, Direction::kTx);
  at_rx.direction = Direction::kRx;
  if (hook.direction == Direction::kTx && at_rx.program() == state.program) {
    state.interface =
        fail(Code::kConflict, "interface {} has the ingress qdisc; replace it with clsact", hook.interface);
  }
}

void Hooks::detach(const Hook& hook, State& state) const {
  owner_.filter(state.index, hook.direction).detach();
  set_shapers(state, {});
  if (hook.direction == Direction::kRx) bpf_map_delete_elem(program_.map("bridges"), &state.index);
  state.index = 0;
}

// A shaper whose filter has gone still gives back what it holds. So it counts until it goes too, or serves
// another interface, whose frames may come here from it for the first time.
std::set<int> Hooks::find_shapers(const State& state) const {
  std::set<int> shapers = shapers_of(state.index);
  std::set<int> former = state.shapers;
  std::erase_if(former, [&](int shaper) {
    return shapers.contains(shaper) || !has_driver(changes_.get(), shaper, "ifb");
  });
  if (former.empty()) return shapers;
  for (const int interface : all_interfaces()) {
    for (const int shaper : shapers_of(interface)) former.erase(shaper);
  }
  shapers.merge(former);
  return shapers;
}

// Returns whether they have changed.
bool Hooks::set_shapers(State& state, const std::set<int>& shapers) const {
  if (shapers == state.shapers) return false;
  const int map = program_.map("shapers");
  for (const int shaper : std::exchange(state.shapers, shapers)) {
    const ShaperKey key{static_cast<__u32>(state.index), static_cast<__u32>(shaper)};
    if (!shapers.contains(shaper)) bpf_map_delete_elem(map, &key);
  }
  for (const int shaper : shapers) {
    const ShaperKey key{static_cast<__u32>(state.index), static_cast<__u32>(shaper)};
    bpf_map_update_elem(map, &key, &kYes, BPF_ANY);
  }
  return true;
}

bool Hooks::is_attached(const Hook& hook, const State& state) const {
  const Result<int> interface = find_interface(hook.interface);
  return interface && *interface == state.index &&
         owner_.filter(state.index, hook.direction).program() == state.program;
}

}  // namespace cw::kernel
