#include "kernel/holder.h"

#include <sys/eventfd.h>

#include <numeric>

namespace cw::kernel {
namespace {

using tap::Lapse;

// For a program to finish a ticket on another CPU, or a frame to get through a CPU's backlog.
constexpr Nanos kNap = 30 * kMicrosecond;
constexpr Nanos kLongestFlight = 500 * kMillisecond;

constexpr size_t kMostLatenesses = 256;
constexpr int kNiceSteps = 10;
constexpr int kRealTimePriority = 2;

template <typename Value>
Value current(const Value& value) {
  return __atomic_load_n(&value, __ATOMIC_SEQ_CST);
}

// Without the privilege it has what an inline tagger's thread has.
void hasten_thread() {
  io::sharpen_timers();
  io::raise_priority(kNiceSteps);
  const sched_param low{.sched_priority = kRealTimePriority};
  pthread_setschedparam(pthread_self(), SCHED_FIFO, &low);
}

// Every other one of those that it may use, if there are several.
void keep_to_half_of_cpus(size_t half) {
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof cpus, &cpus);
  if (CPU_COUNT(&cpus) < 2) return;
  size_t seen = 0;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpus) && seen++ % 2 != half) CPU_CLR(cpu, &cpus);
  }
  sched_setaffinity(0, sizeof cpus, &cpus);
}

}  // namespace

void Bell::silence() {
  for (const uint64_t end = ring.end(); ring.front(end);) ring.pop();
  ring.release();
}

Holder::Holder(GateMaps maps, HoldDevice device, Bell bell, Bell alarm, io::Descriptor stop)
    : maps_(std::move(maps)),
      device_(std::move(device)),
      bell_(std::move(bell)),
      alarm_(std::move(alarm)),
      stop_(std::move(stop)),
      waiting_(kMaxHeld),
      threads_{std::thread([this] { run(0); }), std::thread([this] { run(1); })} {}

Holder::~Holder() {
  __atomic_store_n(&maps_.state->holds_until, 0, __ATOMIC_SEQ_CST);
  closing_ = true;
  eventfd_write(stop_.get(), 1);
  for (std::thread& thread : threads_) thread.join();
}

bool Holder::is_settled(uint32_t note) const { return static_cast<int32_t>(note_of(given_back_) - note) > 0; }

Holder::News Holder::take_news() {
  const std::lock_guard lock(mutex_);
  return std::exchange(news_, {});
}

Holder::Stats Holder::stats() const {
  const std::lock_guard lock(mutex_);
  return stats_;
}

void Holder::run(size_t thread) {
  hasten_thread();
  keep_to_half_of_cpus(thread);
  pthread_setname_np(pthread_self(), fmt::format("cw-hold-{}", thread).c_str());
  std::unique_lock turn(turn_);
  // A thread's first allocation takes milliseconds, which must not be a packet's.
  flights_ = std::deque<Flight>(flights_);
  while (!closing_ || (on_duty_ == thread && current(maps_.state->out) != 0)) {
    if (on_duty_ != thread) {
      stand_by(thread, turn);
      continue;
    }
    collect();
    release_due();
    land();
    give_back();
    sleep(turn);
  }
}

void Holder::stand_by(size_t thread, std::unique_lock<std::mutex>& turn) {
  alarm_.silence();
  turn.unlock();
  const bool alarmed = (io::wait_readable(std::array{alarm_.fd, stop_.get()}, kForever) & 1) != 0;
  turn.lock();
  if (alarmed) on_duty_ = thread;
}

// A frame is in the device before its ticket is issued.
void Holder::collect() {
  const uint64_t from = collected_;
  uint64_t held = 0;
  for (; current(ticket(collected_).issued) == collected_ + 1; collected_ += ticket(collected_).taken) {
    const Ticket& first = ticket(collected_);
    uint32_t datagram = 0;
    for (uint64_t number = collected_; number < collected_ + first.filled; ++number) {
      const Part part{ticket(number).leaves, number, collected_, datagram};
      datagram += ticket(number).datagrams;
      if (ticket(number).waits == 0) continue;
      parts_.push(part);
      ++waiting(collected_).unsettled;
      held += first.diverted != 0 ? packets_of(part) : 0;
    }
  }
  if (collected_ == from) return;
  read_frames();
  const std::lock_guard lock(mutex_);
  stats_.held += held;
}

void Holder::read_frames() {
  while (const std::optional<Bytes> message = device_.read()) {
    if (const std::optional<uint16_t> place = HeldFrame::place_in(*message))
      waiting_[*place].pieces.emplace_back(*message);
  }
}

void Holder::release_due() {
  const Nanos now = io::monotonic_now();
  std::vector<Part> together;
  while (!parts_.empty() && parts_.top().leaves * kMicrosecond <= now) {
    const Part next = parts_.top();
    if (std::exchange(spell_ended_, false)) {
      const std::lock_guard lock(mutex_);
      if (news_.lateness.size() < kMostLatenesses) news_.lateness.push_back(now - next.leaves * kMicrosecond);
    }
    __atomic_store_n(&maps_.state->due, next.leaves, __ATOMIC_RELAXED);
    together.clear();
    for (; !parts_.empty() && parts_.top().first == next.first && parts_.top().leaves == next.leaves;
         parts_.pop()) {
      const Part& part = parts_.top();
      if (ticket(part.first).diverted == 0) {
        settle(part, false);
      } else if (is_overtaken(ticket(part.ticket))) {
        settle(part, true);
      } else {
        together.push_back(part);
      }
    }
    if (!together.empty()) release(together);
    land();
  }
  if (!flights_.empty() && std::ranges::max(flights_, {}, &Flight::fence).fence > fences_) {
    ++fences_;
    device_.write(HeldFrame::fence());
  }
}

uint32_t Holder::packets_of(const Part& part) const {
  const uint32_t datagrams = ticket(part.ticket).datagrams;
  return datagrams != 0 ? datagrams : ticket(part.first).taken;
}

bool Holder::is_overtaken(const Ticket& ticket) const {
  return ticket.slot != kNoSlot && current(maps_.gates[ticket.slot].overtaken) >= ticket.came;
}

// The parts are of one frame, in its order.
void Holder::release(std::span<const Part> parts) {
  std::vector<HeldFrame>& pieces = waiting(parts.front().first).pieces;
  const uint64_t label = parts.front().ticket;
  uint32_t frames = 0;
  bool whole = !pieces.empty();
  const auto write = [&](HeldFrame& frame) {
    frame.set_place(label % kMaxHeld);
    const bool written = device_.write(frame);
    __atomic_store_n(&maps_.state->worked, io::monotonic_now() / kMicrosecond, __ATOMIC_RELAXED);
    frames += written ? 1 : 0;
    whole &= written;
  };
  if (parts.size() == ticket(parts.front().first).filled || pieces.empty()) {
    std::ranges::for_each(pieces, write);
  } else if (const std::vector<uint32_t> datagrams = datagrams_of(parts); pieces.size() > 1) {
    for (const uint32_t index : datagrams) write(pieces[index]);
  } else if (!datagrams.empty()) {
    HeldFrame part = pieces.front().part(datagrams);
    write(part);
  }
  const Nanos now = io::monotonic_now();
  const uint64_t fence = ticket(label).sent != 0 ? fences_ + 1 : 0;
  for (const Part& part : parts) flights_.push_back({part, label, frames, whole, now, fence});
}

// Whatever the program took the frame for, each of its datagrams is in one part.
std::vector<uint32_t> Holder::datagrams_of(std::span<const Part> parts) const {
  const uint64_t first = parts.front().first;
  const std::vector<HeldFrame>& pieces = waiting_[first % kMaxHeld].pieces;
  const size_t count = pieces.size() > 1 ? pieces.size() : pieces.front().datagrams();
  std::vector<uint32_t> datagrams;
  for (const Part& part : parts) {
    const bool last = part.ticket + 1 == first + ticket(first).filled;
    const size_t end = last ? count : std::min<size_t>(count, part.datagram + ticket(part.ticket).datagrams);
    for (uint32_t index = part.datagram; index < end; ++index) datagrams.push_back(index);
  }
  return datagrams;
}

// Until a frame is back at its interface, a later one could pass it there. One that a virtual device has sent
// may then still lie in this CPU's backlog, where a later one on another CPU would pass it.
void Holder::land() {
  for (; !flights_.empty(); flights_.pop_front()) {
    const Flight& flight = flights_.front();
    const Ticket& label = ticket(flight.label);
    const bool back = current(label.returned) >= flight.frames;
    if (!back || current(maps_.state->fences) < flight.fence) {
      if (io::monotonic_now() < flight.written + kLongestFlight) return;
      __atomic_store_n(&maps_.state->fences, fences_, __ATOMIC_SEQ_CST);  // A full backlog drops them too.
    }
    settle(flight.part, !back || !flight.whole || current(label.refused) != 0);
  }
}

void Holder::settle(const Part& part, bool lost) {
  const Ticket& own = ticket(part.ticket);
  --waiting(part.first).unsettled;
  if (own.slot == kNoSlot) return;
  __atomic_fetch_sub(&maps_.gates[own.slot].held, 1, __ATOMIC_SEQ_CST);

  const Nanos came = own.came * kMicrosecond;
  const Nanos now = io::monotonic_now();
  if (!lost && now - came <= tap::kLeastStall) return;
  const uint32_t packets = packets_of(part);
  const std::lock_guard lock(mutex_);
  if (lost) {
    stats_.lost += packets;
    news_.mishaps.push_back(
        {own.slot,
         {.kind = Lapse::Kind::kSendFailed, .from = came, .to = came + kMicrosecond, .packets = packets}});
  } else {
    ++stats_.stalls;
    news_.mishaps.push_back({own.slot, {.kind = Lapse::Kind::kStall, .from = came, .to = now}});
  }
}

void Holder::give_back() {
  const uint64_t from = given_back_;
  uint64_t next = from;
  for (; next < collected_ && waiting(next).unsettled == 0; next += ticket(next).taken) waiting(next) = {};
  given_back_ = next;
  __atomic_fetch_sub(&maps_.state->out, next - from, __ATOMIC_SEQ_CST);
}

// A program issues a ticket and then reads `due`, so it rings unless its ticket is seen here.
void Holder::sleep(std::unique_lock<std::mutex>& turn) {
  bell_.silence();
  const int64_t due = parts_.empty() ? kNever : parts_.top().leaves;
  __atomic_store_n(&maps_.state->due, due, __ATOMIC_SEQ_CST);
  if (current(ticket(collected_).issued) == collected_ + 1) return;

  const Nanos now = io::monotonic_now();
  const Nanos spell_end = due == kNever ? kForever : due * kMicrosecond;
  if (spell_end <= now) return;
  const bool unfinished = current(maps_.state->next) != collected_ || !flights_.empty();
  const bool closing = closing_;
  const Nanos nap = kNap + (flights_.empty() ? 0 : (now - flights_.front().written) / 2);
  const Nanos deadline = unfinished || closing ? std::min(spell_end, now + nap) : spell_end;
  const std::array<int, 2> fds{bell_.fd, closing ? -1 : stop_.get()};
  turn.unlock();
  const bool timed_out = io::wait_readable(fds, deadline) == 0;
  turn.lock();
  spell_ended_ = timed_out && deadline == spell_end;
  const std::lock_guard lock(mutex_);
  ++stats_.wakes;
}

}  // namespace cw::kernel
