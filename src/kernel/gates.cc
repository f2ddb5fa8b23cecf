#include "kernel/gates.h"

#include <sys/eventfd.h>

#include <random>
#include <system_error>

namespace cw::kernel {
namespace {

template <typename Value>
std::shared_ptr<Value> map_of(const Program& program, const char* name, size_t count) {
  using Element = std::remove_extent_t<Value>;
  static_assert(sizeof(Element) % 8 == 0, "the kernel would pad it");
  const std::shared_ptr<void> memory = map_memory(program.map(name), count * sizeof(Element));
  return {memory, static_cast<Element*>(memory.get())};
}

}  // namespace

Result<std::unique_ptr<Gates>> Gates::open(const Program& program) {
  const GateMaps maps{map_of<SlotGate[]>(program, "gates", kMaxSlots),
                      map_of<Ticket[]>(program, "tickets", kMaxHeld), map_of<HoldState>(program, "hold", 1)};
  io::Descriptor stop(eventfd(0, EFD_CLOEXEC));
  if (!maps.gates || !maps.tickets || !maps.state || stop.get() < 0)
    return fail(Code::kIo, "cannot map the tagger's gates: {}", std::system_category().message(errno));
  Result<Ring> bell = Ring::map(program.map("bell"), kBellBytes);
  Result<Ring> alarm = Ring::map(program.map("alarm"), kBellBytes);
  if (!bell || !alarm) return (bell ? alarm : bell).error();
  Result<HoldDevice> device = HoldDevice::open(program);
  if (!device) return device.error();

  constexpr uint32_t kUnusualMark = 1U << 31;
  *maps.state = {.device = static_cast<uint32_t>(device->index()),
                 .mark = std::random_device()() | kUnusualMark};
  return std::unique_ptr<Gates>(
      new Gates(program, maps, std::move(*device), std::move(*bell), std::move(*alarm), std::move(stop)));
}

Gates::Gates(const Program& program, const GateMaps& maps, HoldDevice device, Ring bell, Ring alarm,
             io::Descriptor stop)
    : program_(program),
      maps_(maps),
      holder_(maps, std::move(device), {std::move(bell), program.map("bell")},
              {std::move(alarm), program.map("alarm")}, std::move(stop)) {}

void Gates::set_chain(ChainId chain, uint32_t slot, uint32_t max_delay_us) {
  slots_[chain] = slot;
  chains_.resize(std::max<size_t>(chains_.size(), slot + 1));
  chains_[slot] = chain;
  __atomic_store_n(&maps_.gates[slot].max_delay, max_delay_us, __ATOMIC_RELAXED);
}

void Gates::remove_chain(ChainId chain) {
  set_schedule(chain, {});
  slots_.erase(chain);
}

void Gates::set_schedule(ChainId chain, const timing::Schedule& schedule) {
  const auto found = slots_.find(chain);
  if (found == slots_.end()) return;
  SlotGate& gate = maps_.gates[found->second];
  const uint32_t other = gate.current ^ 1;
  gate.schedules[other] = schedule;
  __atomic_store_n(&gate.current, other, __ATOMIC_RELEASE);
}

void Gates::hold_until(Nanos time) {
  __atomic_store_n(&maps_.state->holds_until, time / kMicrosecond, __ATOMIC_RELAXED);
}

Holder::News Gates::take_news() {
  Holder::News news = holder_.take_news();
  for (Holder::Mishap& mishap : news.mishaps) mishap.lapse.chain = chains_[mishap.slot];
  return news;
}

}  // namespace cw::kernel
