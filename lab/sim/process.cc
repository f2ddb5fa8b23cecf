#include "lab/sim/process.h"

#include <cmath>

#include "lab/sim/world.h"

namespace cw::sim {
namespace {

constexpr Nanos kWallAtStart = 1'800'000'000 * kSecond;

}  // namespace

Process::Process(World& world, std::string address, Boot boot)
    : world_(world),
      address_(std::move(address)),
      boot_(std::move(boot)),
      dice_(world.dice().next()),
      disk_(world.dice().next()),
      clock_base_(dice_.between(100 * kSecond, 100'000 * kSecond)),
      world_base_(world.now()),
      wall_offset_(kWallAtStart + world.now() - clock_base_) {}

Nanos Process::now() const {
  const Nanos passed = world_.now() - world_base_;
  return clock_base_ + passed + std::llround(static_cast<double>(passed) * drift_);
}

void Process::set_drift(double parts_per_million) {
  clock_base_ = now();
  world_base_ = world_.now();
  drift_ = parts_per_million * 1e-6;
}

void Process::after(Nanos delay, Task task) {
  // Rounded up, so that the process's own clock has moved by the whole delay.
  const bool exact = drift_ == 0 || delay <= 0;
  schedule(exact ? delay : std::llround(static_cast<double>(delay) / (1 + drift_)) + 2, std::move(task));
}

void Process::call(const std::string& address, Method method, std::string request, Nanos timeout,
                   Reply reply) {
  auto waiting = std::make_shared<Reply>(std::move(reply));
  after(timeout, [waiting, address] {
    if (*waiting) std::exchange(*waiting, nullptr)(fail(Code::kUnavailable, "{} did not answer", address));
  });
  Process* server = world_.find(address);
  if (server == nullptr) return;
  if (const Status allowed = check_callee(*server, method); !allowed) {
    return after(0, [waiting, error = Error{Code::kUnavailable, allowed.error().message}] {
      if (*waiting) std::exchange(*waiting, nullptr)(error);
    });
  }

  const Reply send_back = [this, server, method, waiting, life = life_](const Result<std::string>& answer) {
    const std::string_view bytes = answer ? *answer : answer.error().message;
    for (const Nanos delay : world_.network().route({server->address_, address_, method, true, bytes})) {
      world_.after(delay, [this, waiting, life, answer = answer]() mutable {
        run(life, [waiting, answer = std::move(answer)]() mutable {
          if (*waiting) std::exchange(*waiting, nullptr)(std::move(answer));
        });
      });
    }
  };
  for (const Nanos delay : world_.network().route({address_, address, method, false, request})) {
    world_.after(delay, [this, server, method, request, send_back]() mutable {
      server->receive(*this, method, std::move(request), send_back);
    });
  }
}

Status Process::check_callee(const Process& callee, Method method) const {
  if (gate_ == nullptr) return {};
  const Result<pb::Identity> standing = gate_->standing(callee.identity_);
  return standing ? gate_->check_callee(*standing, callee.address_, method) : standing.error();
}

void Process::receive(const Process& caller, Method method, std::string request, const Reply& reply) {
  if (!powered_) return;
  if (!up_) return reply(fail(Code::kUnavailable, "{} refused the connection", address_));
  // As in a TLS handshake.
  if (caller.editions_.own < editions_.cluster || editions_.own < caller.editions_.cluster)
    return reply(fail(Code::kUnavailable, "{} has no edition in common with its caller", address_));
  run(life_, [this, &caller, method, request = std::move(request), reply]() mutable {
    const auto handler = handlers_.find(method);
    if (handler == handlers_.end()) {
      return reply(fail(Code::kUnavailable, "{} does not serve method {}", address_, method));
    }
    const auto handle = [&](std::string bytes, Reply answer) {
      if (gate_ == nullptr) return handler->second(std::move(bytes), std::move(answer));
      const Result<pb::Identity> standing = gate_->standing(caller.identity_);
      if (!standing) return answer(standing.error());
      gate_->pass(*standing, method, std::move(bytes), std::move(answer), handler->second);
    };
    const Network::Watcher& watcher = world_.network().watchers[method];
    if (!watcher) return handle(std::move(request), reply);
    handle(request, [&watcher, request, reply](Result<std::string> answer) {
      if (answer) watcher(request, *answer);
      reply(std::move(answer));
    });
  });
}

void Process::hang_up(const std::string& address) {
  if (world_.network().on_hang_up) world_.network().on_hang_up(address_, address);
}

void Process::offload(Task work, Task done) {
  const Nanos wait = std::max<Nanos>(worker_free_at_ - world_.now(), 0);
  const Nanos length = dice_.between(disk_time_ / 2, disk_time_ * 3 / 2);
  worker_free_at_ = world_.now() + wait + length;
  schedule(wait + dice_.between(0, length), std::move(work));
  schedule(wait + length, std::move(done));
}

void Process::start() {
  if (up_) return;
  up_ = powered_ = true;
  editions_ = installed_;
  if (boot_) program_ = boot_(*this);
}

void Process::kill() {
  if (!up_) return;
  program_.reset();
  ++life_;
  up_ = paused_ = false;
  held_.clear();
  handlers_.clear();
  gate_ = nullptr;
  worker_free_at_ = 0;
  disk_.crash();
}

void Process::power_off() {
  kill();
  powered_ = false;
}

void Process::restart() {
  kill();
  start();
}

void Process::pause() {
  if (!std::exchange(paused_, true)) paused_at_ = now();
}

void Process::resume() {
  paused_ = false;
  while (!paused_ && !held_.empty()) {
    const Task task = std::move(held_.front());
    held_.pop_front();
    task();
  }
}

void Process::exit() {
  world_.after(0, [this, life = life_] {
    if (life == life_) kill();
  });
}

void Process::schedule(Nanos world_delay, Task task) {
  world_.after(world_delay,
               [this, life = life_, task = std::move(task)]() mutable { run(life, std::move(task)); });
}

void Process::run(uint64_t life, Task task) {
  if (life != life_ || !up_) return;
  if (paused_) return held_.push_back(std::move(task));
  task();
}

}  // namespace cw::sim
