#include "kernel/tc_filter.h"

#include <arpa/inet.h>
#include <bpf/libbpf.h>
#include <linux/if_ether.h>
#include <linux/tc_act/tc_mirred.h>

#include <cerrno>
#include <cstring>

#include "kernel/keeper.h"
#include "kernel/netlink.h"
#include "kernel/shapers.h"

namespace cw::kernel {
namespace {

bpf_tc_hook hook_of(const TcFilter& filter) {
  return {.sz = sizeof(bpf_tc_hook),
          .ifindex = filter.interface,
          .attach_point = filter.direction == Point::Direction::kRx ? BPF_TC_INGRESS : BPF_TC_EGRESS};
}

tcmsg place_of(const TcFilter& filter, uint16_t protocol) {
  const uint32_t hook = filter.direction == Point::Direction::kRx ? TC_H_MIN_INGRESS : TC_H_MIN_EGRESS;
  return {.tcm_ifindex = filter.interface,
          .tcm_handle = filter.handle,
          .tcm_parent = TC_H_MAKE(TC_H_CLSACT, hook),
          .tcm_info = TC_H_MAKE(uint32_t{filter.priority} << 16, htons(protocol))};
}

// libbpf wants the padding at its end zeroed too.
struct Options : bpf_tc_opts {
  explicit Options(const TcFilter& filter) {
    std::memset(static_cast<bpf_tc_opts*>(this), 0, sizeof(bpf_tc_opts));
    sz = sizeof(bpf_tc_opts);
    handle = filter.handle;
    priority = filter.priority;
  }
};

}  // namespace

bool TcFilter::add_clsact() const {
  bpf_tc_hook hook = hook_of(*this);
  const RtnlWait wait;
  return bpf_tc_hook_create(&hook) == 0 || errno == EEXIST;
}

bool TcFilter::has_clsact() const {
  bool has = false;
  std::ignore = Netlink(RTM_GETQDISC, NLM_F_ECHO, tcmsg{.tcm_ifindex = interface, .tcm_parent = TC_H_CLSACT})
                    .send("ask", [&](Bytes /*qdisc*/) { has = true; });
  return has;
}

bool TcFilter::attach(int function) const {
  const bpf_tc_hook hook = hook_of(*this);
  Options options(*this);
  options.prog_fd = function;
  options.flags = BPF_TC_F_REPLACE;
  const RtnlWait wait;
  return bpf_tc_attach(&hook, &options) == 0;
}

Status TcFilter::attach_redirecting(int function, int device, uint16_t class_id) const {
  const tc_mirred redirection{
      .action = TC_ACT_STOLEN, .eaction = TCA_EGRESS_REDIR, .ifindex = static_cast<uint32_t>(device)};
  Netlink request(RTM_NEWTFILTER, NLM_F_CREATE | NLM_F_REPLACE, place_of(*this, ETH_P_ALL));
  request.add(TCA_KIND, "bpf").open(TCA_OPTIONS);
  request.add_value(TCA_BPF_FD, function).add_value(TCA_BPF_CLASSID, uint32_t{class_id});
  request.open(TCA_BPF_ACT).open(1).add(TCA_ACT_KIND, "mirred");
  request.open(TCA_ACT_OPTIONS).add_value(TCA_MIRRED_PARMS, redirection).close();
  return request.close().close().close().send("add a tc filter with a mirred action");
}

// Linux lists the priority itself first, with no handle.
std::vector<uint32_t> TcFilter::handles_at_priority() const {
  std::vector<uint32_t> handles;
  std::ignore = Netlink(RTM_GETTFILTER, NLM_F_DUMP, place_of(*this, 0))
                    .add_value(TCA_CHAIN, uint32_t{0})
                    .send("list filters", [&](Bytes filter) {
                      if (const uint32_t each = packet::load<tcmsg>(filter.data()).tcm_handle)
                        handles.push_back(each);
                    });
  return handles;
}

std::optional<uint32_t> program_of_filter(Bytes filter) {
  const auto place = packet::load<tcmsg>(filter.data());
  const Bytes attributes = filter.subspan(sizeof place);
  const std::string kind = text_in(attributes, TCA_KIND);
  const bool is_table = kind == "u32" && TC_U32_KEY(place.tcm_handle) == 0;
  if (is_table || only_mirrors(attributes)) return std::nullopt;
  return kind == "bpf" ? number_in<uint32_t>(value_in(attributes, TCA_OPTIONS), TCA_BPF_ID).value_or(0) : 0;
}

std::vector<uint32_t> TcFilter::programs_before() const {
  std::vector<uint32_t> programs;
  bool is_past = false;
  const auto note = [&](Bytes filter) {
    const auto place = packet::load<tcmsg>(filter.data());
    is_past |= place.tcm_handle == handle && place.tcm_info >> 16 == priority;
    if (is_past || place.tcm_handle == 0) return;
    if (const std::optional<uint32_t> program = program_of_filter(filter)) programs.push_back(*program);
  };
  const Status listed = Netlink(RTM_GETTFILTER, NLM_F_DUMP, place_of({interface, direction}, 0))
                            .add_value(TCA_CHAIN, uint32_t{0})
                            .send("list filters", note);
  if (!listed || !is_past) programs.push_back(0);
  return programs;
}

uint32_t TcFilter::program() const {
  const bpf_tc_hook hook = hook_of(*this);
  Options options(*this);
  const RtnlWait wait;
  return bpf_tc_query(&hook, &options) == 0 ? options.prog_id : 0;
}

// It fails only if the interface or the filter is not there.
void TcFilter::detach() const {
  const bpf_tc_hook hook = hook_of(*this);
  const Options options(*this);
  const RtnlWait wait;
  bpf_tc_detach(&hook, &options);
}

}  // namespace cw::kernel
