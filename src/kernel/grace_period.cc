#include "kernel/grace_period.h"

#include <bpf/bpf.h>

#include <cstddef>

#include "os/udp.h"

namespace cw::kernel {

// Linux waits so after each update of a map of maps. It also would for membarrier(), but refuses that call if
// any CPU is tickless.
bool await_running_programs() {
  const io::Descriptor inner(
      bpf_map_create(BPF_MAP_TYPE_ARRAY, "grace", sizeof(int), sizeof(int), 1, nullptr));
  const int key = 0;
  const int value = inner.get();
  const bpf_map_create_opts options{.sz = offsetof(bpf_map_create_opts, map_extra),
                                    .inner_map_fd = static_cast<__u32>(value)};
  const io::Descriptor outer(
      bpf_map_create(BPF_MAP_TYPE_ARRAY_OF_MAPS, "grace", sizeof key, sizeof value, 1, &options));
  return bpf_map_update_elem(outer.get(), &key, &value, BPF_ANY) == 0;
}

}  // namespace cw::kernel
