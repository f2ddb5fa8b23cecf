#pragma once

#include "helpers.h"
#include "layout.h"

// Linux takes a device out of such a map when it goes, as it does with its process. So no frame is sent to a
// stranger's device that later has its index.
struct DevicesMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_DEVMAP);
  CW_MAP_NUMBER(max_entries, cw::kernel::kOwnDevices);
  CW_MAP_NUMBER(key_size, sizeof(cw::kernel::OwnDevice));
  CW_MAP_NUMBER(value_size, sizeof(__u32));
};

DevicesMap devices CW_SECTION(".maps");

namespace cw::kernel {

// 0 if it has gone.
CW_INLINE __u32 index_of(OwnDevice device) {
  const __u32* index = look_up<__u32>(&devices, device);
  return index != nullptr ? *index : 0;
}

CW_INLINE bool send_copy(__sk_buff* frame, OwnDevice device) {
  return call(BPF_FUNC_clone_redirect, frame, index_of(device), 0) == 0;
}

}  // namespace cw::kernel
