#include "os/privileges.h"

#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstring>

namespace cw::io {

Status drop_tap_privileges() {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (syscall(SYS_capget, &header, sets.data()) == 0) {
    for (const int capability : {CAP_BPF, CAP_PERFMON, CAP_NET_ADMIN}) {
      __user_cap_data_struct& word = sets[CAP_TO_INDEX(capability)];
      for (__u32* set : {&word.effective, &word.permitted, &word.inheritable})
        *set &= ~CAP_TO_MASK(capability);
    }
    if (syscall(SYS_capset, &header, sets.data()) == 0) return {};
  }
  return fail(Code::kIo, "cannot give up the taps' privileges: {}", std::strerror(errno));
}

}  // namespace cw::io
