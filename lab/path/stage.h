#pragma once

#include <bitset>
#include <cstddef>

namespace cw::lab {

// The places where the lab holds a chain's packets, in order: link 0, function 0, link 1, ..., the last
// link, and the sink behind the exit. A tap stands before each of them.
using Stage = int;
using Stages = std::bitset<32>;

inline constexpr Stage kAtSource = -1;

constexpr Stage link_stage(size_t link) { return static_cast<Stage>(2 * link); }
constexpr Stage function_stage(size_t function) { return static_cast<Stage>(2 * function + 1); }
constexpr Stage sink_stage(size_t functions) { return function_stage(functions); }
constexpr bool is_link(Stage stage) { return stage % 2 == 0; }
constexpr size_t hop_of(Stage stage) { return stage / 2; }

// Both ends are included.
constexpr Stages stages_between(Stage first, Stage last) { return (2ULL << last) - (1ULL << first); }
constexpr Stages only(Stage stage) { return stages_between(stage, stage); }

}  // namespace cw::lab
