#include "kernel/shapers.h"

#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <linux/tc_act/tc_mirred.h>

#include <algorithm>
#include <functional>

#include "kernel/netlink.h"

namespace cw::kernel {
namespace {

using packet::load;

std::optional<tc_mirred> mirred_in(const Attribute& action) {
  if (text_in(action.value, TCA_ACT_KIND) != "mirred") return std::nullopt;
  return number_in<tc_mirred>(value_in(action.value, TCA_ACT_OPTIONS), TCA_MIRRED_PARMS);
}

// Each kind of filter has its own number for its list of actions, so every option is tried as one.
void add_redirections(Bytes filter, std::set<int>& devices) {
  for (const Attribute& option : attributes_in(value_in(filter, TCA_OPTIONS))) {
    for (const Attribute& action : attributes_in(option.value)) {
      if (const auto mirred = mirred_in(action); mirred && mirred->eaction == TCA_EGRESS_REDIR)
        devices.insert(mirred->ifindex);
    }
  }
}

// Gives `visit` each entry of one of tc's lists, with its attributes.
void list(uint16_t what, const tcmsg& place, const std::function<void(const tcmsg&, Bytes)>& visit) {
  std::ignore = Netlink(what, NLM_F_DUMP, place).send("list", [&](Bytes entry) {
    visit(load<tcmsg>(entry.data()), entry.subspan(sizeof(tcmsg)));
  });
}

// Where a filter for what the interface sends may be: under clsact, any queueing discipline or any class.
// The disciplines are found through the classes, since Linux lists them only for all interfaces at once.
std::set<uint32_t> parents_of_filters(int interface) {
  constexpr uint32_t kRoot = 0;
  std::set<uint32_t> parents{TC_H_MAKE(TC_H_CLSACT, TC_H_MIN_EGRESS), kRoot};
  list(RTM_GETTCLASS, {.tcm_ifindex = interface}, [&](const tcmsg& each, Bytes /*settings*/) {
    const uint32_t inner_discipline = each.tcm_info;
    parents.insert({each.tcm_handle, TC_H_MAJ(each.tcm_handle), inner_discipline});
  });
  return parents;
}

}  // namespace

std::string kind_of(int interface) {
  std::string kind;
  std::ignore = Netlink(RTM_GETLINK, 0, ifinfomsg{.ifi_index = interface}).send("ask", [&](Bytes link) {
    kind = text_in(value_in(link.subspan(sizeof(ifinfomsg)), IFLA_LINKINFO), IFLA_INFO_KIND);
  });
  return kind;
}

bool only_mirrors(Bytes filter) {
  for (const Attribute& option : attributes_in(value_in(filter, TCA_OPTIONS))) {
    for (const Attribute& action : attributes_in(option.value)) {
      const auto mirred = mirred_in(action);
      if (!mirred || mirred->eaction != TCA_EGRESS_MIRROR) break;
      if (mirred->action != TC_ACT_PIPE) return mirred->action == TC_ACT_UNSPEC;
    }
  }
  return false;
}

std::set<int> shapers_of(int interface) {
  std::set<int> devices;
  for (const uint32_t parent : parents_of_filters(interface)) {
    list(RTM_GETTFILTER, {.tcm_ifindex = interface, .tcm_parent = parent},
         [&](const tcmsg& /*place*/, Bytes filter) { add_redirections(filter, devices); });
  }
  std::erase_if(devices, [&](int index) { return !is_ifb(index); });
  return devices;
}

static void for_each_root(int interface, const std::function<void(int, const tc_stats&)>& visit) {
  list(RTM_GETQDISC, {.tcm_ifindex = interface}, [&](const tcmsg& place, Bytes discipline) {
    const Bytes counts = value_in(discipline, TCA_STATS);
    if (place.tcm_parent == TC_H_ROOT && counts.size() >= sizeof(tc_stats))
      visit(place.tcm_ifindex, load<tc_stats>(counts.data()));
  });
}

uint64_t queue_length(int interface) {
  uint64_t frames = 0;
  for_each_root(interface,
                [&](int index, const tc_stats& counts) { frames += index == interface ? counts.qlen : 0; });
  return frames;
}

// One that waits may be merged, and so be any number.
std::optional<uint64_t> packets_ever_queued(int interface) {
  std::optional<uint64_t> packets;
  const auto take = [&](Bytes answer) {
    const Bytes discipline = answer.subspan(sizeof(tcmsg));
    const Bytes stats = value_in(discipline, TCA_STATS);
    const std::string kind = text_in(discipline, TCA_KIND);
    if (load<tcmsg>(answer.data()).tcm_handle != 0 || kind == "noqueue" || kind == "noop" ||
        stats.size() < sizeof(tc_stats))
      return;
    if (const auto counts = load<tc_stats>(stats.data()); counts.qlen == 0 && counts.drops == 0)
      packets = counts.packets;
  };
  std::ignore = Netlink(RTM_GETQDISC, NLM_F_ECHO, tcmsg{.tcm_ifindex = interface, .tcm_parent = TC_H_ROOT})
                    .send("ask", take);
  return packets;
}

std::map<int, uint32_t> queue_drops() {
  std::map<int, uint32_t> drops;
  for_each_root(0, [&](int index, const tc_stats& counts) { drops[index] = counts.drops; });
  return drops;
}

}  // namespace cw::kernel
