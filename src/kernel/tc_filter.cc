#include "kernel/tc_filter.h"

#include <bpf/libbpf.h>

#include <cerrno>
#include <cstring>

namespace cw::kernel {
namespace {

bpf_tc_hook hook_of(const TcFilter& filter) {
  return {.sz = sizeof(bpf_tc_hook),
          .ifindex = filter.interface,
          .attach_point = filter.direction == Point::Direction::kRx ? BPF_TC_INGRESS : BPF_TC_EGRESS};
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

std::optional<uint32_t> TcFilter::attach(int function) const {
  bpf_tc_hook hook = hook_of(*this);
  Options options(*this);
  options.prog_fd = function;
  options.flags = BPF_TC_F_REPLACE;
  int error = bpf_tc_hook_create(&hook);
  if (error == 0 || error == -EEXIST) error = bpf_tc_attach(&hook, &options);
  errno = -error;
  return error == 0 ? std::optional(options.prog_id) : std::nullopt;
}

uint32_t TcFilter::program() const {
  const bpf_tc_hook hook = hook_of(*this);
  Options options(*this);
  return bpf_tc_query(&hook, &options) == 0 ? options.prog_id : 0;
}

// It fails only if the interface or the filter is not there.
void TcFilter::detach() const {
  const bpf_tc_hook hook = hook_of(*this);
  const Options options(*this);
  bpf_tc_detach(&hook, &options);
}

}  // namespace cw::kernel
