#pragma once

#include <functional>
#include <random>

#include "timing/reader.h"

// A gate and a reader with a made-up path between them. Times are in microseconds.
namespace cw::timing {

using Dice = std::mt19937_64;

inline constexpr Plan kSlowPlan{.cell_shift = 6, .hold_cells = 45, .levels = 4, .marks = 2000};
inline constexpr Plan kFastPlan{.cell_shift = 7, .hold_cells = 7, .levels = 1, .marks = 50};
inline constexpr Plan kFloodPlan{.cell_shift = 7, .hold_cells = 22, .levels = 4, .marks = 350};

struct Passed {
  int64_t came = 0;
  int64_t left = 0;
  std::optional<int64_t> exit;
  Tag tag = 0;
};

inline Mac random_mac(Dice& dice) { return {{dice(), dice()}}; }

inline Schedule schedule_of(const Mac& mac, const Plan& plan) {
  return {.key0 = mac.words[0], .key1 = mac.words[1], .until = INT64_MAX, .plan = plan};
}

// Packets at random times, as they leave the gate and cross a path with normal noise.
inline std::vector<Passed> send(const Mac& mac, const Plan& plan, double rate, size_t count, Dice& dice,
                                double noise = 200) {
  std::vector<Passed> packets;
  Gate gate;
  std::exponential_distribution<double> gap(rate / 1e6);
  std::normal_distribution<double> delay(7e8, noise);
  for (double now = 1e6; packets.size() < count; now += gap(dice)) {
    const auto came = static_cast<int64_t>(now);
    const int64_t left = gate.pass(schedule_of(mac, plan), came);
    packets.push_back({came, left, left + static_cast<int64_t>(delay(dice)), static_cast<Tag>(dice())});
  }
  return packets;
}

// Returns how many packets it took to confirm the MAC, or 0.
inline size_t read(Reader& reader, const Plan& plan, const std::vector<Passed>& packets) {
  int64_t last = 0;
  int64_t ahead = 0;
  for (size_t i = 0; i < packets.size(); ++i) {
    const Passed& packet = packets[i];
    reader.arrive(plan, plan.cell_start(packet.came), std::exchange(last, packet.came));
    if (packet.exit) reader.deliver({*packet.exit, std::exchange(ahead, *packet.exit), packet.tag});
    if (reader.confirmed()) return i + 1;
  }
  return 0;
}

inline size_t packets_to_confirm(const Mac& mac, const Plan& plan, const std::vector<Passed>& packets,
                                 double bits = 32) {
  Reader reader(mac, bits, {});
  return read(reader, plan, packets);
}

}  // namespace cw::timing
