#include "lab/live/wires.h"

#include <fmt/format.h>

namespace cw::lab {
namespace {

constexpr uint32_t kWires = 0x0a000000;    // 10.0.0.0/8, with 32 addresses for each server.
constexpr uint32_t kOverlay = 0xac100000;  // 172.16.0.0/12

std::string dotted(uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, address >> 16 & 255, address >> 8 & 255, address & 255);
}

}  // namespace

std::string Wire::device() const { return fmt::format("s{}-{}", server + 1, number); }
std::string Wire::switch_address() const { return dotted(kWires + 32 * server + 2 * number + 2); }
std::string Wire::far_address() const { return dotted(kWires + 32 * server + 2 * number + 3); }
std::string Wire::servers_address() const { return dotted(kWires + 32 * server + 1); }
std::string Wire::servers_subnet() const { return dotted(kWires + 32 * server) + "/27"; }

std::string overlay_address(size_t host) { return dotted(kOverlay + 1 + host); }

}  // namespace cw::lab
