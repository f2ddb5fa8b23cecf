#include "kernel/gates.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <system_error>
#include <thread>

#include "os/clock.h"

namespace cw::kernel {
namespace {

// In microseconds.
constexpr int64_t kNap = 100;
constexpr int64_t kMoment = 100'000;

template <typename Value>
std::shared_ptr<Value> map_of(const Program& program, const char* name, size_t count) {
  using Element = std::remove_extent_t<Value>;
  static_assert(sizeof(Element) % 8 == 0, "the kernel would pad it");
  const std::shared_ptr<void> memory = map_memory(program.map(name), count * sizeof(Element));
  return {memory, static_cast<Element*>(memory.get())};
}

}  // namespace

Result<std::unique_ptr<Gates>> Gates::open(const Program& program) {
  const GateMaps maps{map_of<SlotGate[]>(program, "gates", kGates),
                      map_of<Ticket[]>(program, "tickets", kMaxHeld), map_of<HoldState>(program, "hold", 1)};
  io::Descriptor stop(eventfd(0, EFD_CLOEXEC));
  io::Descriptor nudge(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!maps.gates || !maps.tickets || !maps.state || stop.get() < 0 || nudge.get() < 0)
    return fail(Code::kIo, "cannot map the tagger's gates: {}", std::system_category().message(errno));
  Result<Ring> bell = Ring::map(program.map("bell"), kBellBytes);
  Result<Ring> alarm = Ring::map(program.map("alarm"), kBellBytes);
  if (!bell || !alarm) return (bell ? alarm : bell).error();
  Result<std::unique_ptr<HoldDevice>> device = HoldDevice::open(program);
  if (!device) return device.error();

  *maps.state = {};
  return std::unique_ptr<Gates>(new Gates(program, maps, std::move(*device), std::move(*bell),
                                          std::move(*alarm), std::move(stop), std::move(nudge)));
}

Gates::Gates(const Program& program, const GateMaps& maps, std::shared_ptr<HoldDevice> device, Ring bell,
             Ring alarm, io::Descriptor stop, io::Descriptor nudge)
    : program_(program),
      maps_(maps),
      device_(std::move(device)),
      brake_(program),
      sentinel_(maps.state->process, std::move(nudge)),
      holder_(maps, device_, sentinel_, {std::move(bell), program.map("bell")},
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

// A program may just be taking a frame for the spell that is going on, so it waits for that to end too.
void Gates::let_go(ChainId chain) {
  SlotGate& gate = maps_.gates[slots_.at(chain)];
  const auto now = [] { return io::monotonic_now() / kMicrosecond; };
  const int64_t limit = now() + std::min<int64_t>(gate.max_delay + kMoment, kLongestStall);
  __atomic_store_n(&gate.rests_until, limit + kMoment, __ATOMIC_SEQ_CST);
  const int64_t opens = __atomic_load_n(&gate.gate.opens, __ATOMIC_SEQ_CST);
  const auto holds = [&] { return __atomic_load_n(&gate.held, __ATOMIC_SEQ_CST) != 0; };
  while (now() < limit && (now() - kNap < opens || holds()))
    std::this_thread::sleep_for(std::chrono::microseconds(kNap));
  if (holds()) __atomic_fetch_add(&gate.era, 1, __ATOMIC_SEQ_CST);
  __atomic_store_n(&gate.rests_until, now() + kMoment, __ATOMIC_SEQ_CST);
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
  sentinel_.is_up();
  __atomic_store_n(&maps_.state->holds_until, time / kMicrosecond, __ATOMIC_RELAXED);
}

// Whatever took the last device away may take each new one, so it tries only now and then.
void Gates::mend(bool interfaces_changed) {
  if (interfaces_changed) brake_.mend();
  if (interfaces_changed && status_ && !device_->works()) {
    status_ = fail(Code::kIo, "the tagger's hold device was removed or changed");
    spdlog::warn("{}; making another", status_.error().message);
  }
  if (status_ || io::monotonic_now() < next_mending_) return;
  next_mending_ = io::monotonic_now() + kSecond;
  Result<std::unique_ptr<HoldDevice>> device = HoldDevice::open(program_);
  status_ = device ? Status() : device.error();
  if (device) holder_.use(device_ = std::move(*device));
}

Holder::News Gates::take_news() {
  Holder::News news = holder_.take_news();
  for (Holder::Mishap& mishap : news.mishaps) mishap.lapse.chain = chains_[mishap.slot];
  return news;
}

}  // namespace cw::kernel
