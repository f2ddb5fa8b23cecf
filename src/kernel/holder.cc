#include "kernel/holder.h"

#include <sys/eventfd.h>

namespace cw::kernel {
namespace {

using tap::Lapse;

// For a program to finish a ticket on another CPU, or a frame to get through a CPU's backlog.
constexpr Nanos kNap = 30 * kMicrosecond;

// A backlog drops what it has no room for, so a turn waits a while for the last to have got through.
constexpr Nanos kWaitForFrames = 2 * kMillisecond;
constexpr Nanos kWaitForFence = 20 * kMillisecond;

constexpr size_t kMostLatenesses = 256;

template <typename Value>
Value current(const Value& value) {
  return __atomic_load_n(&value, __ATOMIC_SEQ_CST);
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

Holder::Holder(GateMaps maps, std::shared_ptr<HoldDevice> device, Sentinel& sentinel, Bell bell, Bell alarm,
               io::Descriptor stop)
    : maps_(std::move(maps)),
      sentinel_(sentinel),
      bell_(std::move(bell)),
      alarm_(std::move(alarm)),
      stop_(std::move(stop)),
      waiting_(kMaxHeld) {
  maps_.state->pace = pace_.per_frame();
  use(std::move(device));
  threads_ = {std::thread([this] { run(0); }), std::thread([this] { run(1); })};
}

Holder::~Holder() {
  __atomic_store_n(&maps_.state->holds_until, 0, __ATOMIC_SEQ_CST);
  closes_by_ = io::monotonic_now() + kLongestStall * kMicrosecond;
  eventfd_write(stop_.get(), 1);
  for (std::thread& thread : threads_) thread.join();
}

// The old device is closed after the lock is let go, since that is slow.
void Holder::use(std::shared_ptr<HoldDevice> device) {
  const std::lock_guard turn(turn_);
  __atomic_store_n(&maps_.state->uncut, device->uncut(), __ATOMIC_SEQ_CST);
  device->take_over();
  if (device_) read_frames(kMaxHeld);
  device_.swap(device);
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
  hasten_thread(fmt::format("cw-hold-{}", thread));
  keep_to_half_of_cpus(thread);
  std::unique_lock turn(turn_);
  // A thread's first allocation takes milliseconds, which must not be a packet's.
  flights_ = std::deque<Flight>(flights_);
  while (closes_by_ == kForever ||
         (on_duty_ == thread && current(maps_.state->out) != 0 && io::monotonic_now() < closes_by_)) {
    if (on_duty_ != thread) {
      stand_by(thread, turn);
      continue;
    }
    const Nanos begin = io::monotonic_now();
    collect();
    release_due();
    land();
    give_back();
    pace_.note_turn(io::monotonic_now() - begin, std::exchange(frames_, 0), std::exchange(bytes_, 0));
    __atomic_store_n(&maps_.state->pace, pace_.per_frame(), __ATOMIC_RELAXED);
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
  const uint64_t end = current(maps_.state->next);
  uint64_t held = 0;
  for (; collected_ < end && current(ticket(collected_).issued) == collected_ + 1;
       collected_ += ticket(collected_).taken) {
    const Ticket& first = ticket(collected_);
    waiting(collected_).unsettled = first.filled;
    uint32_t datagram = 0;
    for (uint64_t number = collected_; number < collected_ + first.filled; ++number) {
      const Ticket& own = ticket(number);
      lines_.add(own.slot, {number, collected_, datagram, own.leaves, first.filled == 1});
      datagram += own.packets;
      held += first.diverted != 0 && own.leaves > own.came ? own.packets : 0;
    }
  }
  if (collected_ == from) return;
  read_frames(current(maps_.state->next) - from);
  const std::lock_guard lock(mutex_);
  stats_.held += held;
}

// A flood could keep the device from ever running dry.
void Holder::read_frames(uint64_t most) {
  for (std::optional<Bytes> message; most > 0 && (message = device_->read());) {
    const std::optional<uint32_t> place = HeldFrame::place_in(*message);
    if (!place) continue;
    waiting_[*place].pieces.emplace_back(*message);
    --most;
  }
}

// Frames that are written on another CPU would pass those that still lie in the last one's backlog. And while
// the gates take the process for paused, the next packet would overtake them.
bool Holder::may_write(Nanos now) {
  if (current(maps_.state->fence) < fence_) {
    if (now > fenced_at_ + kWaitForFence) flush();
    return false;
  }
  const bool crowded =
      !flights_.empty() && !has_landed(flights_.back()) && now < flights_.back().written + kWaitForFrames;
  return !crowded && sentinel_.is_up();
}

void Holder::release_due() {
  const Nanos now = io::monotonic_now();
  if (!may_write(now) || lines_.due() > now / kMicrosecond) return;
  if (std::exchange(spell_ended_, false)) {
    const std::lock_guard lock(mutex_);
    if (news_.lateness.size() < kMostLatenesses) news_.lateness.push_back(now - lines_.due() * kMicrosecond);
  }
  std::vector<Part> parts =
      lines_.take(now / kMicrosecond, [&](const Part& part) { return is_ready(part, now); });
  std::erase_if(parts, [this](const Part& part) {
    const bool gone = is_gone(part);
    if (gone) settle(part.ticket, part.first, /*lost=*/ticket(part.first).diverted != 0);
    return gone;
  });
  const auto are_apart = [](const Part& one, const Part& next) {
    return next.first != one.first || next.ticket != one.ticket + 1;
  };
  for (auto from = parts.begin(); from != parts.end();) {
    const auto last = std::min(std::adjacent_find(from, parts.end(), are_apart), parts.end() - 1);
    release({from, last + 1});
    from = last + 1;
  }
  if (!batch_.empty()) flush();
  __atomic_store_n(&maps_.state->worked, io::monotonic_now() / kMicrosecond, __ATOMIC_RELAXED);
}

// A full backlog may have dropped the sweep.
bool Holder::is_ready(const Part& part, Nanos now) const {
  return current(ticket(part.first).cleared) != 0 || is_gone(part) ||
         now > ticket(part.first).came * kMicrosecond + kLongestSweep;
}

// It has passed already, has been overtaken, or never came out of the device.
bool Holder::is_gone(const Part& part) const {
  const Ticket& own = ticket(part.ticket);
  return ticket(part.first).diverted == 0 || current(maps_.gates[own.slot].era) != own.era ||
         waiting_[part.first % kMaxHeld].pieces.empty();
}

// The parts follow each other in one frame. Whatever the program took that for, each of its datagrams is in
// one part.
void Holder::release(std::span<const Part> parts) {
  const uint64_t first = parts.front().first;
  const uint64_t number = parts.front().ticket;
  Ticket& label = ticket(number);
  label.origin = ticket(first).origin;
  label.number = number;
  label.parts = parts.size();
  label.fence = label.returned = label.refused = 0;

  std::vector<HeldFrame>& pieces = waiting(first).pieces;
  const bool whole = parts.size() == ticket(first).filled;
  const bool uncut_train = !whole && pieces.size() == 1;
  const size_t count = uncut_train ? pieces.front().datagrams() : pieces.size();
  const Part& last = parts.back();
  const size_t from = std::min<size_t>(count, parts.front().datagram);
  const size_t to = last.ticket + 1 == first + ticket(first).filled
                        ? count
                        : std::min<size_t>(count, last.datagram + ticket(last.ticket).packets);
  Flight flight{number, first, static_cast<uint32_t>(to - from), io::monotonic_now()};
  if (uncut_train && from < to) {
    flight.frames = 1;
    write(pieces.front().part(from, to), number);
  } else {
    for (size_t index = from; index < to; ++index) write(std::move(pieces[index]), number);
  }
  flights_.push_back(flight);
}

void Holder::write(HeldFrame frame, uint64_t label) {
  frame.set_place(label % kMaxHeld);
  ++frames_;
  bytes_ += frame.message().size();
  batch_.push_back(std::move(frame));
  labels_.push_back(label);
  if (batch_.size() + 1 == HoldDevice::kMostAtOnce) flush();
}

// The fence is written with the frames, so that it comes back even if the process is paused at once.
void Holder::flush() {
  batch_.push_back(HeldFrame::fence(++fence_));
  for (const uint64_t label : labels_) __atomic_store_n(&ticket(label).fence, fence_, __ATOMIC_RELAXED);
  const std::bitset written = device_->write(batch_);
  fenced_at_ = io::monotonic_now();
  for (size_t i = 0; i < labels_.size(); ++i) {
    if (written[i]) continue;
    __atomic_fetch_add(&ticket(labels_[i]).refused, 1, __ATOMIC_SEQ_CST);
    __atomic_fetch_add(&ticket(labels_[i]).returned, 1, __ATOMIC_SEQ_CST);
  }
  if (!written[labels_.size()]) __atomic_store_n(&maps_.state->fence, fence_, __ATOMIC_SEQ_CST);
  batch_.clear();
  labels_.clear();
}

// Until a frame is back at its interface, a later one could pass it there. It may then still lie in this
// CPU's backlog, where a later one on another CPU would pass it. A frame that is steered to another CPU may
// come back after its fence.
bool Holder::has_landed(const Flight& flight) const {
  const Ticket& label = ticket(flight.label);
  return current(maps_.state->fence) >= label.fence && current(label.returned) >= flight.frames;
}

void Holder::land() {
  const Nanos now = io::monotonic_now();
  std::erase_if(flights_, [&](const Flight& flight) {
    if (!has_landed(flight) && now < flight.written + kLongestFlight) return false;
    Ticket& label = ticket(flight.label);
    const uint32_t parts = __atomic_exchange_n(&label.parts, 0, __ATOMIC_SEQ_CST);
    const bool lost = current(label.returned) < flight.frames || current(label.refused) != 0;
    for (uint32_t part = 0; part < parts; ++part) settle(flight.label + part, flight.first, lost);
    return true;
  });
}

void Holder::settle(uint64_t number, uint64_t first, bool lost) {
  const Ticket& own = ticket(number);
  --waiting(first).unsettled;
  __atomic_fetch_sub(&maps_.gates[own.slot].held, own.packets, __ATOMIC_SEQ_CST);
  if (own.slot == kNoSlot) return;

  const Nanos came = own.came * kMicrosecond;
  const Nanos now = io::monotonic_now();
  if (!lost && now - came <= tap::kLeastStall) return;
  const std::lock_guard lock(mutex_);
  if (lost) {
    stats_.lost += own.packets;
    news_.mishaps.push_back({own.slot,
                             {.kind = Lapse::Kind::kSendFailed,
                              .from = came,
                              .to = came + kMicrosecond,
                              .packets = own.packets}});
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
  const int64_t due = lines_.due();
  __atomic_store_n(&maps_.state->due, due, __ATOMIC_SEQ_CST);
  const Nanos now = io::monotonic_now();
  const Nanos spell_end = due == kNever ? kForever : due * kMicrosecond;
  if (current(ticket(collected_).issued) == collected_ + 1 || (spell_end <= now && may_write(now))) return;

  const bool closing = closes_by_ != kForever;
  const bool unfinished =
      current(maps_.state->next) != collected_ || !flights_.empty() || current(maps_.state->fence) < fence_;
  const Nanos nap =
      kNap + (flights_.empty() ? 0 : std::min((now - flights_.back().written) / 2, kWaitForFrames));
  Nanos deadline = spell_end > now ? spell_end : now + kNap;
  if (unfinished || closing) deadline = std::min(deadline, now + nap);
  const std::array<int, 2> fds{bell_.fd, closing ? -1 : stop_.get()};
  turn.unlock();
  const bool timed_out = io::wait_readable(fds, deadline) == 0;
  turn.lock();
  spell_ended_ = timed_out && deadline == spell_end;
  const std::lock_guard lock(mutex_);
  ++stats_.wakes;
}

}  // namespace cw::kernel
