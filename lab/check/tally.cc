#include "lab/check/tally.h"

#include "lab/check/examples.h"

namespace cw::lab {
namespace {

constexpr Nanos kTimelineEnd = 3600 * kSecond;

uint64_t& in_second(std::vector<uint64_t>& seconds, Nanos time) {
  const auto second = static_cast<size_t>(std::clamp<Nanos>(time, 0, kTimelineEnd) / kSecond);
  if (second >= seconds.size()) seconds.resize(second + 1);
  return seconds[second];
}

void raise_to(uint64_t& most_ms, Nanos time) { most_ms = std::max<Nanos>(most_ms, time / kMillisecond); }

void merge(nlohmann::json& total, const nlohmann::json& part, bool greatest) {
  if (total.is_null()) {
    total = part;
  } else if (part.is_object()) {
    for (const auto& [name, value] : part.items())
      merge(total[name], value, greatest || name.starts_with("most_"));
  } else if (part.is_array() && !part.empty() && part[0].is_string()) {
    auto examples = total.get<std::vector<std::string>>();
    for (const nlohmann::json& example : part) keep_example(examples, example.get<std::string>());
    total = examples;
  } else if (part.is_array()) {
    for (size_t i = 0; i < part.size(); ++i) merge(total[i], part[i], greatest);
  } else if (greatest) {
    total = std::max(total, part);
  } else if (part.is_number_float()) {
    total = total.get<double>() + part.get<double>();
  } else {
    total = total.get<uint64_t>() + part.get<uint64_t>();
  }
}

}  // namespace

void Tally::violation(const std::string& name, const std::string& example, uint64_t count) {
  if (count == 0) return;
  keep_example(examples, name + ": " + example);
  violations[name] += count;
}

void Tally::add_packet(Nanos sent, bool in_time) {
  ++in_second(offered_by_second, sent);
  in_second(timely_by_second, sent) += in_time;
}

void Tally::add_timely(Nanos sent, uint64_t packets) { in_second(timely_by_second, sent) += packets; }

void Tally::add_delay(Nanos block_end, Nanos delay, bool late) {
  verdict_delay.add(delay);
  late_verdicts += late;
  ++in_second(verdicts_by_second, block_end);
  in_second(late_by_second, block_end) += late;
  raise_to(in_second(most_delay_ms_by_second, block_end), delay);
}

void Tally::add_behind(Nanos from, Nanos to) {
  from = std::max<Nanos>(from, 0);
  behind.add(to - from);
  raise_to(in_second(most_behind_ms_by_second, from), to - from);
  raise_to(in_second(most_behind_until_ms_by_second, from), to > from ? to : 0);
  for (Nanos time = from / kSecond * kSecond; time < std::min(to, kTimelineEnd); time += kSecond)
    ++in_second(behind_by_second, time);
}

uint64_t Tally::wrong() const { return sum_of(violations); }

uint64_t Tally::lost() const {
  uint64_t lost = 0;
  for (const char* name : {"block_skipped", "list_order", "verdict_lost"})
    lost += violations.contains(name) ? violations.at(name) : 0;
  return lost;
}

uint64_t sum_of(const Counts& counts) {
  uint64_t sum = 0;
  for (const auto& [name, count] : counts) sum += count;
  return sum;
}

void add_up(nlohmann::json& total, const nlohmann::json& part) { merge(total, part, false); }

}  // namespace cw::lab
