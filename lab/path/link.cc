#include "lab/path/link.h"

#include <algorithm>
#include <fstream>
#include <regex>

namespace cw::lab {

Result<std::shared_ptr<const Trace>> read_trace(const std::string& path) {
  std::ifstream file(path);
  if (!file) return fail(Code::kNotFound, "cannot open the delay trace {}", path);
  Trace trace;
  for (double delay_us = 0; file >> delay_us && delay_us >= 0 && delay_us < 1e9;) {
    trace.delays.push_back(std::llround(delay_us * kMicrosecond));
  }
  if (!file.eof() || trace.delays.empty()) {
    return fail(Code::kInvalid, "{}, line {}: expected a delay in microseconds", path,
                trace.delays.size() + 1);
  }
  if (std::smatch rate; std::regex_search(path, rate, std::regex(R"(_([1-9]\d{0,7})pps\.txt$)"))) {
    trace.spacing = kSecond / std::stol(rate[1]);
  }
  return std::make_shared<const Trace>(std::move(trace));
}

Link::Link(LinkSettings settings, uint64_t seed) : settings_(std::move(settings)), random_(seed) {
  if (settings_.stolen.share == 0) return;
  for (const std::optional<uint64_t>& shared : settings_.servers)
    servers_.emplace_back(settings_.stolen, shared.value_or(seed));
}

// Each shape is scaled to a standard deviation of 1, and is never negative.
Nanos Link::draw_jitter() {
  constexpr double kNormalReach = 4;
  constexpr double kParetoShape = 3;
  const auto deviation = static_cast<double>(settings_.jitter);
  switch (settings_.shape) {
    case JitterShape::kNormal:
      return deviation * std::max(0.0, kNormalReach + random_.normal());
    case JitterShape::kExponential:
      return random_.exponential(deviation);
    case JitterShape::kPareto:
      return deviation * (random_.pareto(1, kParetoShape) - 1) * 2 / std::numbers::sqrt3;
  }
  return 0;
}

Nanos Link::after_stall(Nanos time) {
  if (time > stall_end_) {
    stall_end_ = time + static_cast<Nanos>(random_.exponential(settings_.stall_every)) + settings_.stall_for;
  }
  return time >= stall_end_ - settings_.stall_for ? stall_end_ : time;
}

Nanos Link::after_bottleneck(Nanos time) {
  const Nanos elapsed = std::max<Nanos>(time - entered_, 0);
  entered_ += elapsed;
  const Nanos drained = std::llround(static_cast<double>(elapsed) * (1 - settings_.others));
  backlog_ = std::min(std::max<Nanos>(backlog_ - drained, 0) + settings_.packet_time, settings_.queue);
  return entered_ + backlog_;
}

Nanos Link::arrival(Nanos now, uint64_t connection) {
  if (now >= jitter_until_) {
    jitter_ = draw_jitter();
    jitter_until_ = now + 4 * settings_.jitter;
  }
  Nanos time = now;
  for (StolenCpu& server : servers_) time = server.pass(time);
  time += settings_.delay + jitter_;
  if (const Trace* trace = settings_.trace.get()) {
    time += trace->delays[static_cast<uint64_t>(now / trace->spacing) % trace->delays.size()];
  }
  if (settings_.jam > 0) time += static_cast<Nanos>(random_.below(settings_.jam));
  if (settings_.stall_every > 0) time = after_stall(time);
  if (settings_.packet_time > 0) time = after_bottleneck(time);
  last_arrival_ = std::max(last_arrival_, time);
  const auto path = static_cast<Nanos>(scramble(connection) % settings_.paths);
  return last_arrival_ + settings_.spread * path / std::max(settings_.paths - 1, 1U) +
         (random_.chance(settings_.reorder) ? settings_.reorder_by : 0);
}

}  // namespace cw::lab
