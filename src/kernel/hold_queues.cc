#include "kernel/hold_queues.h"

#include <bpf/bpf.h>
#include <linux/if_link.h>
#include <linux/pkt_sched.h>
#include <net/if.h>

#include <algorithm>
#include <cassert>
#include <ranges>
#include <sstream>
#include <system_error>
#include <thread>

#include "kernel/keeper.h"
#include "kernel/netlink.h"
#include "kernel/programs/gate_layout.h"
#include "kernel/shapers.h"
#include "os/clock.h"

namespace cw::kernel {
namespace {

using Direction = Point::Direction;
using packet::load;

constexpr uint16_t kNew = NLM_F_CREATE | NLM_F_EXCL;
constexpr uint16_t kSortingPriority = 1;

// Each attachment to tcx holds Linux's lock on all interfaces for a grace period, which is tens of
// milliseconds. An exit that waits for it misses a new port's frames, and the tagger's second program misses
// none. So that lets the exit ask its few questions and go first.
constexpr std::chrono::milliseconds kOthersTurn(3);

// The hub tries these in turn, and the first queues are taken most.
TcFilter filter_for_queue(int hub, size_t index) {
  return {hub, Direction::kTx, 1, static_cast<uint16_t>(kSortingPriority + 1 + index)};
}

// A process's devices are all in one group, by which a later process finds them, and Linux removes them at
// once. A tagger has several groups, since in a reload two of its processes have devices.
constexpr uint32_t kGroups = 4;

uint32_t group_of(const Hooks::Owner& owner, uint32_t number) {
  return (owner.filter(0, Direction::kRx).handle >> 2 | 1U << 30) ^ number;
}

struct Group {
  std::set<int> devices;
  std::set<uint32_t> programs;  // The ids that its hub notes.
};

// Those of this tagger's that have devices.
std::map<uint32_t, Group> find_groups(const Hooks::Owner& owner) {
  std::map<uint32_t, Group> groups;
  const auto note = [&](Bytes link) {
    const Bytes number = value_in(link.subspan(sizeof(ifinfomsg)), IFLA_GROUP);
    if (number.empty() || (load<uint32_t>(number.data()) ^ group_of(owner, 0)) >= kGroups) return;
    Group& group = groups[load<uint32_t>(number.data())];
    if (!group.devices.insert(load<ifinfomsg>(link.data()).ifi_index).second) return;
    const Bytes alias = value_in(link.subspan(sizeof(ifinfomsg)), IFLA_IFALIAS);
    std::istringstream programs(std::string(alias.begin(), std::ranges::find(alias, 0)));
    for (uint32_t program = 0; programs >> program;) group.programs.insert(program);
  };
  // A list that keeps changing may lack any of them, but hardly the same each time.
  constexpr int kMostLists = 8;
  for (int lists = 0; lists < kMostLists; ++lists) {
    if (Netlink(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{}).send("list interfaces", note)) break;
  }
  return groups;
}

Result<uint32_t> find_free_group(const Hooks::Owner& owner) {
  const std::map<uint32_t, Group> taken = find_groups(owner);
  for (uint32_t number = 0; number < kGroups; ++number) {
    if (!taken.contains(group_of(owner, number))) return group_of(owner, number);
  }
  return fail(Code::kLimit, "cannot make hold devices beside those of {} earlier processes; restart it",
              kGroups);
}

void remove_group(uint32_t group) {
  std::ignore = Netlink(RTM_DELLINK, 0, ifinfomsg{}).add_value(IFLA_GROUP, group).send("remove devices");
}

// It is named `prefix` and the first number that is free. `describe` may add attributes.
Result<int> make_device(
    const std::string& prefix, uint32_t group, const std::string& kind,
    const std::function<void(Netlink&)>& describe = [](Netlink& /*request*/) {}) {
  for (int number = 0;; ++number) {
    const std::string name = prefix + std::to_string(number);
    if (if_nametoindex(name.c_str()) != 0) continue;
    Netlink request(RTM_NEWLINK, kNew,
                    ifinfomsg{.ifi_flags = IFF_NOARP, .ifi_change = IFF_NOARP | IFF_MULTICAST});
    request.add(IFLA_IFNAME, name).add_value(IFLA_GROUP, group);
    request.open(IFLA_LINKINFO).add(IFLA_INFO_KIND, kind).close();
    describe(request);
    const Status made = request.send("make the tagger's hold device of type " + kind);
    if (made) return static_cast<int>(if_nametoindex(name.c_str()));
    if (made.error().code != Code::kConflict) return made.error();
  }
}

// It keeps a frame's receive queue only if it has that many itself. With a short queue of its own it would
// stop, and its qdisc might then drop a frame.
void describe_ifb(Netlink& request) {
  constexpr uint32_t kNeverStops = 1 << 14;
  const uint32_t queues = sysconf(_SC_NPROCESSORS_CONF) + 2;
  request.add_value(IFLA_NUM_TX_QUEUES, queues).add_value(IFLA_TXQLEN, kNeverStops);
}

Status bring_up(int device) {
  // A host without IPv6 refuses this, and has no need of it.
  std::ignore = Netlink(RTM_SETLINK, 0, ifinfomsg{.ifi_index = device})
                    .open(IFLA_AF_SPEC)
                    .open(AF_INET6)
                    .add_value(IFLA_INET6_ADDR_GEN_MODE, uint8_t{IN6_ADDR_GEN_MODE_NONE})
                    .close()
                    .close()
                    .send("give a device no address");
  return Netlink(RTM_SETLINK, 0, ifinfomsg{.ifi_index = device, .ifi_flags = IFF_UP, .ifi_change = IFF_UP})
      .send("bring the tagger's devices up");
}

Status add_no_qdisc(int device) {
  return Netlink(RTM_NEWQDISC, kNew, tcmsg{.tcm_ifindex = device, .tcm_parent = TC_H_ROOT})
      .add(TCA_KIND, "noqueue")
      .send("give the tagger's ifb device no qdisc");
}

constexpr uint32_t kBucket = TC_H_MAKE(1 << 16, 0);

// A token bucket that charges by a size table, for so many sizes of plug.
Status add_bucket(int device, uint32_t bucket_time, uint32_t sizes, uint32_t (*time_of)(uint32_t size)) {
  constexpr uint32_t kByteTime = 8;

  // A cell of the table is 4 bytes, from 2 less than a multiple of that. Longer frames than it covers start
  // over. Its values count 8 bytes each, and Linux charges one byte for 0.
  std::vector<uint16_t> table(32'000);
  const tc_sizespec shape{.cell_log = 2,
                          .size_log = 3,
                          .overhead = 2,
                          .linklayer = TC_LINKLAYER_ETHERNET,
                          .tsize = static_cast<uint32_t>(table.size())};
  for (uint32_t size = 0; size < sizes; ++size)
    table[(longest_plug(size) + shape.overhead) >> shape.cell_log] =
        time_of(size) / kByteTime >> shape.size_log;

  const tc_tbf_qopt bucket{.rate = {.linklayer = TC_LINKLAYER_ETHERNET, .rate = kSecond / kByteTime}};
  return Netlink(RTM_NEWQDISC, kNew,
                 tcmsg{.tcm_ifindex = device, .tcm_handle = kBucket, .tcm_parent = TC_H_ROOT})
      .add(TCA_KIND, "tbf")
      .open(TCA_OPTIONS)
      .add_value(TCA_TBF_PARMS, bucket)
      .add_value(TCA_TBF_BURST, bucket_time / kByteTime)
      .close()
      .open(TCA_STAB)
      .add_value(TCA_STAB_BASE, shape)
      .add(TCA_STAB_DATA, table.data(), table.size() * sizeof table[0])
      .close()
      .send("give the tagger's queue a tbf qdisc");
}

// The bucket's queue drops its head when it is full.
Status add_spell_qdiscs(int device, uint32_t limit) {
  if (const Status added = add_bucket(device, kBucketTime, kPlugSizes, plug_time); !added) return added;
  return Netlink(RTM_NEWQDISC, NLM_F_CREATE | NLM_F_REPLACE,
                 tcmsg{.tcm_ifindex = device, .tcm_parent = TC_H_MAKE(kBucket, 1)})
      .add(TCA_KIND, "pfifo_head_drop")
      .add_value(TCA_OPTIONS, tc_fifo_qopt{limit})
      .send("give the tagger's queue a pfifo_head_drop qdisc");
}

// The bucket holds one barrier's tokens. Its queue is an htb that shapes nothing, since that sends a frame
// with its own handle as priority first.
Status add_parking_qdiscs(int device) {
  constexpr uint32_t kOthers = TC_H_MAKE(kHeadOfParking, 1);
  constexpr uint32_t kNeverFull = 8 * kMostParked;  // A frame may bring several barriers.
  Status added =
      add_bucket(device, barrier_time(kBarrierSizes - 1) + kPlugTime / 2, kBarrierSizes, barrier_time);
  if (!added) return added;
  added =
      Netlink(RTM_NEWQDISC, NLM_F_CREATE | NLM_F_REPLACE,
              tcmsg{.tcm_ifindex = device, .tcm_handle = kHeadOfParking, .tcm_parent = TC_H_MAKE(kBucket, 1)})
          .add(TCA_KIND, "htb")
          .open(TCA_OPTIONS)
          .add_value(TCA_HTB_INIT, tc_htb_glob{.version = TC_HTB_PROTOVER, .defcls = TC_H_MIN(kOthers)})
          .close()
          .send("give the tagger's queue an htb qdisc");
  if (!added) return added;
  const tc_ratespec any{.linklayer = TC_LINKLAYER_ETHERNET, .rate = UINT32_MAX};
  added =
      Netlink(RTM_NEWTCLASS, kNew,
              tcmsg{.tcm_ifindex = device, .tcm_handle = kOthers, .tcm_parent = kHeadOfParking})
          .add(TCA_KIND, "htb")
          .open(TCA_OPTIONS)
          .add_value(
              TCA_HTB_PARMS,
              tc_htb_opt{.rate = any, .ceil = any, .buffer = 1 << 24, .cbuffer = 1 << 24, .quantum = 1 << 16})
          .close()
          .send("give the tagger's queue an htb class");
  if (!added) return added;
  return Netlink(RTM_NEWQDISC, NLM_F_CREATE | NLM_F_REPLACE,
                 tcmsg{.tcm_ifindex = device, .tcm_parent = kOthers})
      .add(TCA_KIND, "pfifo")
      .add_value(TCA_OPTIONS, tc_fifo_qopt{kNeverFull})
      .send("give the tagger's queue a pfifo qdisc");
}

bool is_up(int device) {
  constexpr uint32_t kHasCarrier = 1 << 16;  // IFF_LOWER_UP, which <net/if.h> lacks.
  bool up = false;
  std::ignore = Netlink(RTM_GETLINK, 0, ifinfomsg{.ifi_index = device}).send("ask", [&](Bytes link) {
    up = (load<ifinfomsg>(link.data()).ifi_flags & kHasCarrier) != 0;
  });
  return up;
}

// A bridge with no port loses its carrier once it is given an address, as udev gives one to each. Its macvlan
// devices would then take no frame.
Result<int> add_dead_end(int bridge, uint32_t group) {
  const Result<int> port =
      make_device("cwhend", group, "ifb", [&](Netlink& request) { request.add_value(IFLA_MASTER, bridge); });
  if (!port) return port.error();
  const Status added = Netlink(RTM_NEWQDISC, kNew, tcmsg{.tcm_ifindex = *port, .tcm_parent = TC_H_ROOT})
                           .add(TCA_KIND, "blackhole")
                           .send("give the port of the tagger's hub a blackhole qdisc");
  const Status up = added ? bring_up(*port) : added;
  return up ? port : up.error();
}

}  // namespace

void HoldQueues::remove_left_by(const Hooks::Owner& owner, Nanos lease, const HoldQueues* own,
                                uint32_t predecessor) {
  std::map<uint32_t, Group> left = find_groups(owner);
  if (own != nullptr) left.erase(own->group_);
  std::erase_if(left, [&](const auto& each) { return each.second.programs.contains(predecessor); });
  if (left.empty()) return;
  const Nanos limit = io::monotonic_now() + lease + 10 * kSecond;
  std::this_thread::sleep_for(std::chrono::nanoseconds(lease));
  for (const auto& [number, group] : left) {
    // A parking queue looks empty while a program has its only barrier, and frames may be about to join it.
    constexpr int kCalmLooks = 3;
    for (int calm_looks = 0; calm_looks < kCalmLooks && io::monotonic_now() < limit;) {
      calm_looks = std::ranges::any_of(group.devices, has_queue) ? 0 : calm_looks + 1;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    for (const uint32_t program : group.programs) Hooks::remove_from_tcx(program);
    remove_group(number);
  }
}

Result<std::unique_ptr<HoldQueues>> HoldQueues::make(const Program& program, const Hooks::Owner& owner,
                                                     bool prods) {
  const Result<uint32_t> group = find_free_group(owner);
  if (!group) return group.error();
  std::unique_ptr<HoldQueues> made(new HoldQueues(program, owner, *group));
  Status status = made->make_hub();
  if (status) status = made->add(Direction::kRx);
  if (status) status = made->add(Direction::kTx);
  if (status) status = made->make_seed_cutter();
  if (status && prods) status = made->make_prod_loop();
  if (!status) return status.error();
  const Result<bool> needs_mirred = made->needs_mirred();
  if (!needs_mirred) return needs_mirred.error();
  made->needs_mirred_ = *needs_mirred;
  return made;
}

HoldQueues::~HoldQueues() { remove_group(group_); }

// A bridge whose only port is a dead end swallows whatever gets past its filters.
Status HoldQueues::make_hub() {
  const Result<int> made = make_device("cwhub", group_, "bridge");
  if (!made) return made.error();
  hub_ = *made;
  const Result<int> port = add_dead_end(hub_, group_);
  if (!port) return port.error();
  dead_end_ = *port;
  // Nothing else would tell a later process which tcx programs were this one's.
  const std::string programs =
      fmt::format("{} {} {}", program_.id("on_rx"), program_.id("on_tx"), program_.id("hold_received"));
  const Status noted = Netlink(RTM_SETLINK, 0, ifinfomsg{.ifi_index = hub_})
                           .add(IFLA_IFALIAS, programs)
                           .send("give the tagger's hub an alias");
  if (!noted) return noted.error();
  if (const Status attached = attach(hub_, Direction::kTx, "at_hub"); !attached) return attached;
  return serve(hub_, kHubDevice);
}

Status HoldQueues::make_seed_cutter() {
  const Result<int> made = make_device("cwhcut", group_, "macvlan", [&](Netlink& request) {
    request.add_value(IFLA_LINK, hub_).add_value(IFLA_GSO_MAX_SEGS, uint32_t{1});
  });
  if (!made) return made.error();
  seed_cutter_ = *made;
  return serve(seed_cutter_, kSeedCutter);
}

// A prod goes from the hub to a macvlan device, whose filter redirects it to an ifb device. That gives it
// back with a flag for which the filter lets it pass, and so it comes to the hub again.
Status HoldQueues::make_prod_loop() {
  const Result<int> entry = make_device("cwhprod", group_, "macvlan",
                                        [&](Netlink& request) { request.add_value(IFLA_LINK, hub_); });
  if (!entry) return entry.error();
  const Result<int> ifb = make_device("cwhprod", group_, "ifb", describe_ifb);
  if (!ifb) return ifb.error();
  prod_loop_ = {*entry, *ifb};
  const TcFilter filter{*entry, Direction::kTx, 1, kSortingPriority};
  filter.add_clsact();  // The filter fails without it.
  Status status = filter.attach_redirecting(program_.function("is_for_queue"), *ifb);
  if (status) status = add_no_qdisc(*ifb);
  if (status) status = bring_up(*ifb);
  return status ? serve(*entry, kProdDevice) : status;
}

Status HoldQueues::attach(int device, Direction direction, const char* function) const {
  const TcFilter filter{device, direction, 1, kSortingPriority};
  if (filter.add_clsact() && filter.attach(program_.function(function))) return {};
  return fail(Code::kIo, "cannot attach to the tagger's hold device: {}",
              std::system_category().message(errno));
}

// An ifb device gives a received frame back behind the hooks that it came through. A macvlan device hands a
// frame to the hub at once, with its socket and its route.
Status HoldQueues::add(Direction direction) {
  const bool sent = direction == Direction::kTx;
  const uint32_t index = count(direction);
  assert(index < kMaxQueues);
  const bool takes_fences = sent && index == 0;
  const auto describe_macvlan = [&](Netlink& request) {
    request.add_value(IFLA_LINK, hub_);
    if (takes_fences) request.add_value(IFLA_ADDRESS, kFenceAddress);
  };
  const Result<int> made = sent ? make_device("cwhold", group_, "macvlan", describe_macvlan)
                                : make_device("cwhold", group_, "ifb", describe_ifb);
  if (!made) return made.error();
  const int device = *made;
  Status status = add_spell_qdiscs(device, queue_limit(queue_number(sent, index)));
  if (status && takes_fences) status = attach(device, Direction::kRx, "on_fence");
  if (status) status = serve(device, device_of(queue_number(sent, index)));
  if (status && !sent) status = lead_to(device, index);
  if (status) queues_[static_cast<size_t>(direction)].push_back(device);
  return status;
}

// A program must see each entry leave while the queue runs, so this is a macvlan device in both directions.
// At rx it is on an ifb device, its outlet.
Status HoldQueues::add_parking(Direction direction) {
  const bool sent = direction == Direction::kTx;
  assert(count_parking(direction) < kMaxParking);
  const uint32_t number = parking_number(sent, count_parking(direction));
  const Result<int> lower = sent ? hub_ : add_outlet(number);
  if (!lower) return lower.error();
  const Result<int> device = make_device("cwhpark", group_, "macvlan",
                                         [&](Netlink& request) { request.add_value(IFLA_LINK, *lower); });
  if (!device) return device.error();
  Status status = add_parking_qdiscs(*device);
  if (status) status = serve(*device, device_of(number));
  if (status && !sent) status = lead_to(*device, entrance_of(number));
  if (status) parking_[static_cast<size_t>(direction)].push_back(*device);
  return status;
}

Result<int> HoldQueues::add_outlet(uint32_t queue) {
  const Result<int> device = make_device("cwhout", group_, "ifb", describe_ifb);
  if (!device) return device.error();
  outlets_.push_back(*device);
  Status status = add_no_qdisc(*device);
  if (status) status = attach(*device, Direction::kTx, "at_outlet");
  if (status) status = serve(*device, outlet_of(queue));
  if (status) status = lead_to(*device, queue);
  return status ? device : status.error();
}

Status HoldQueues::lead_to(int device, uint32_t class_id) const {
  return filter_for_queue(hub_, class_id)
      .attach_redirecting(program_.function("is_for_queue"), device, class_id);
}

Status HoldQueues::serve(int device, OwnDevice as) const {
  if (const Status up = bring_up(device); !up) return up;
  if (bpf_map_update_elem(program_.map("devices"), &as, &device, BPF_ANY) == 0) return {};
  return fail(Code::kIo, "cannot tell the kernel program of a device: {}",
              std::system_category().message(errno));
}

Result<uint32_t> HoldQueues::run(const char* function) const {
  const std::array<uint8_t, 60> frame{};
  __sk_buff origin{};
  origin.ingress_ifindex = hub_;
  bpf_test_run_opts run{};
  run.sz = sizeof run;
  run.data_in = frame.data();
  run.data_size_in = frame.size();
  run.ctx_in = &origin;
  run.ctx_size_in = sizeof origin;
  if (bpf_prog_test_run_opts(program_.function(function), &run) == 0) return run.retval;
  return fail(Code::kIo, "cannot try the tagger's hold device: {}", std::system_category().message(errno));
}

bool HoldQueues::probe() const {
  const Result<uint32_t> failures = run("try_ways");
  return failures && *failures == 0;
}

// Distributions have given that change to older kernels, so it sends a queue a frame and sees.
Result<bool> HoldQueues::needs_mirred() const {
  const Result<uint32_t> is_sent = run("try_first_queue");
  if (!is_sent) return is_sent.error();
  if (*is_sent == 0) return fail(Code::kIo, "cannot send through the tagger's hold device");

  bool dropped = false;
  const Status asked = Netlink(RTM_GETLINK, 0, ifinfomsg{.ifi_index = queues_[0].front()})
                           .send("read the counts of the tagger's hold device", [&](Bytes link) {
                             const Bytes counts = value_in(link.subspan(sizeof(ifinfomsg)), IFLA_STATS64);
                             dropped = load<uint64_t>(&counts[offsetof(rtnl_link_stats64, rx_dropped)]) != 0;
                           });
  return asked ? Result<bool>(dropped) : asked.error();
}

// A filter that is added later with the same priority runs earlier. One of an earlier hub's is replaced.
void HoldQueues::attach_last(int interface) {
  const TcFilter last = owner_.last_filter(interface);
  const std::vector<uint32_t> there = last.handles_at_priority();
  const bool is_last = !there.empty() && there.back() == last.handle;
  if (is_last ? attached_.contains(interface) : !there.empty()) return;
  const bool attached = needs_mirred_ ? !!last.attach_redirecting(program_.function("must_wait"), hub_)
                                      : last.attach(program_.function("hold_received"));
  const Tcx tcx{interface, Direction::kRx};
  if (attached) {
    attached_.insert(interface);
    tcx.detach(program_.id("hold_received"));
  } else if (!tcx.has(program_.id("hold_received"))) {
    const int function = program_.function("hold_received");
    const RtnlWait wait;
    std::this_thread::sleep_for(kOthersTurn);
    tcx.attach(function, [](uint32_t /*other*/) { return true; });
  }
}

bool HoldQueues::are_in(const LinkNews& news) const {
  const auto has = [&](int device) { return news.concerns(device); };
  return has(hub_) || has(dead_end_) || has(seed_cutter_) ||
         std::ranges::any_of(queues_ | std::views::join, has) ||
         std::ranges::any_of(parking_ | std::views::join, has) || std::ranges::any_of(outlets_, has) ||
         std::ranges::any_of(prod_loop_, has);
}

bool HoldQueues::work() const {
  for (uint32_t index = 0; index < outlets_.size(); ++index) {
    if (!is_up(outlets_[index]) ||
        TcFilter{outlets_[index], Direction::kTx, 1, kSortingPriority}.program() == 0 ||
        filter_for_queue(hub_, parking_number(false, index)).program() == 0 ||
        filter_for_queue(hub_, entrance_of(parking_number(false, index))).program() == 0)
      return false;
  }
  const Result<Link> takes_fences = find_link(queues_[1].front());
  if (!takes_fences || !std::ranges::equal(takes_fences->address, kFenceAddress.bytes)) return false;
  return std::ranges::all_of(parking_ | std::views::join, is_up) && is_up(hub_) && is_up(seed_cutter_) &&
         std::ranges::all_of(queues_[0], is_up) && std::ranges::all_of(queues_[1], is_up) &&
         std::ranges::all_of(prod_loop_, is_up) &&
         (prod_loop_.empty() ||
          TcFilter{prod_loop_.front(), Direction::kTx, 1, kSortingPriority}.program() != 0) &&
         TcFilter{hub_, Direction::kTx, 1, kSortingPriority}.program() != 0 &&
         TcFilter{queues_[1].front(), Direction::kRx, 1, kSortingPriority}.program() != 0 &&
         std::ranges::all_of(std::views::iota(size_t{0}, queues_[0].size()),
                             [this](size_t index) { return filter_for_queue(hub_, index).program() != 0; });
}

}  // namespace cw::kernel
