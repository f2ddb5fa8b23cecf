#include "kernel/ring.h"

#include <linux/bpf.h>
#include <unistd.h>

#include <array>
#include <system_error>

#include "kernel/program.h"

namespace cw::kernel {

Result<Ring> Ring::map(int ring, size_t size) {
  const size_t page = getpagesize();
  const auto parts = std::make_shared<std::array<std::shared_ptr<void>, 2>>();
  auto& [own, kernels] = *parts;
  own = map_memory(ring, page);
  if (own) kernels = map_memory(ring, page + 2 * size, page, /*writable=*/false);
  if (!kernels) return fail(Code::kIo, "cannot map the ring: {}", std::system_category().message(errno));
  return Ring({static_cast<uint64_t*>(own.get()), static_cast<const uint64_t*>(kernels.get()),
               static_cast<const uint8_t*>(kernels.get()) + page, size, parts});
}

Ring::Ring(Memory memory) : memory_(std::move(memory)), position_(*memory_.consumer) {}

uint64_t Ring::end() const { return __atomic_load_n(memory_.producer, __ATOMIC_ACQUIRE); }

std::optional<Bytes> Ring::front(uint64_t end) {
  for (; position_ < end; pop()) {
    const uint8_t* start = memory_.data + (position_ & (memory_.size - 1));
    const uint32_t header = __atomic_load_n(reinterpret_cast<const uint32_t*>(start), __ATOMIC_ACQUIRE);
    if ((header & BPF_RINGBUF_BUSY_BIT) != 0) break;
    const uint32_t size = header & ~BPF_RINGBUF_DISCARD_BIT;
    after_front_ = position_ + BPF_RINGBUF_HDR_SZ + (size + 7) / 8 * 8;
    if (size == header) return Bytes(start + BPF_RINGBUF_HDR_SZ, size);
  }
  return std::nullopt;
}

void Ring::release() { __atomic_store_n(memory_.consumer, position_, __ATOMIC_RELEASE); }

}  // namespace cw::kernel
