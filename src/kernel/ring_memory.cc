#include "kernel/ring_memory.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <spdlog/spdlog.h>

#include <system_error>

namespace cw::kernel {
namespace {

constexpr uint32_t kSmall = 0;
constexpr uint32_t kLarge = 1;

// A typical server's pulls empty the ring before it holds this much, so its packets wake no thread.
constexpr size_t kWakeBytes = 4 << 20;

Error no_memory() {
  return fail(Code::kIo, "cannot make the ring: {}", std::system_category().message(errno));
}

Result<std::shared_ptr<void>> provide(const Program& program, uint32_t which, size_t bytes) {
  const size_t count = std::max<size_t>(bytes / kBankBytes, 1);
  const io::Descriptor banks = make_banks(count);
  std::shared_ptr<void> mapping = banks.get() >= 0 ? map_memory(banks.get(), count * sizeof(Bank)) : nullptr;
  const int fd = banks.get();
  if (!mapping || bpf_map_update_elem(program.map("memories"), &which, &fd, BPF_ANY) != 0) return no_memory();
  return mapping;
}

Result<std::shared_ptr<void>> withdraw(const Program& program, std::shared_ptr<void> large) {
  bpf_map_delete_elem(program.map("memories"), &kLarge);
  large.reset();
  return large;
}

}  // namespace

Result<std::unique_ptr<RingMemory>> RingMemory::open(const Program& program, Shared& shared,
                                                     size_t small_bytes, size_t large_bytes) {
  const Result<Mapping> small = provide(program, kSmall, small_bytes);
  if (!small) return small.error();
  const size_t page = getpagesize();
  Mappings mappings{map_memory(program.map("lanes"), libbpf_num_possible_cpus() * sizeof(Lane)), *small,
                    map_memory(program.map("bell"), page),
                    map_memory(program.map("bell"), page, page, /*writable=*/false)};
  if (!mappings.lanes || !mappings.bell_tail || !mappings.bell_head) return no_memory();
  shared.ring = {.small_bytes = small_bytes, .large_bytes = large_bytes};
  std::unique_ptr<RingMemory> memory(new RingMemory(program, shared, std::move(mappings)));
  memory->tend(kLongAgo);
  return memory;
}

RingMemory::RingMemory(Program program, Shared& shared, Mappings mappings)
    : program_(std::move(program)),
      shared_(shared),
      mappings_(std::move(mappings)),
      ring_(shared.ring,
            std::span(static_cast<const Lane*>(mappings_.lanes.get()), libbpf_num_possible_cpus()),
            static_cast<Bank*>(mappings_.small.get())) {}

void RingMemory::tend(Nanos now) {
  *static_cast<uint64_t*>(mappings_.bell_tail.get()) =
      __atomic_load_n(static_cast<uint64_t*>(mappings_.bell_head.get()), __ATOMIC_RELAXED);
  if (const uint64_t bytes = ring_.capacity(); shared_.ring_bytes != bytes) {
    shared_.ring_bytes = bytes;
    shared_.wake_bytes = std::min(kWakeBytes, bytes / 8);
  }

  const RingState& state = shared_.ring;
  if (ring_.released() >= lap_position_ + state.small_bytes && state.large_bytes > state.small_bytes) {
    lap_position_ = ring_.released();
    if (now < std::exchange(lap_time_, now) + kBulkLap) large_until_ = now + kLargeFor;
  }
  if (change_.valid()) return finish_change(now);
  const bool is_bulk = now < large_until_;
  ring_.set_large(is_bulk ? static_cast<Bank*>(large_.get()) : nullptr);
  if (is_bulk && !large_ && now >= next_try_) {
    change_ = std::async(std::launch::async, provide, program_, kLarge, state.large_bytes);
  } else if (large_ && !ring_.needs_large()) {
    change_ = std::async(std::launch::async, withdraw, program_, std::move(large_));
  }
}

void RingMemory::finish_change(Nanos now) {
  if (change_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
  const Result<Mapping> large = change_.get();
  if (large) {
    large_ = *large;
  } else {
    spdlog::warn("the ring stays small: {}", large.error().message);
    next_try_ = now + kLargeFor;
  }
}

}  // namespace cw::kernel
