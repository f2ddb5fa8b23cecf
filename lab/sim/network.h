#pragma once

#include <array>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "lab/sim/dice.h"

namespace cw::sim {

// What happens to each request and each reply.
struct Weather {
  Nanos delay = 200 * kMicrosecond;
  Nanos jitter = 100 * kMicrosecond;  // Up to this much more, so neighbours can swap.
  double lost = 0;
  double repeated = 0;
  double late = 0;  // The share that is held for up to `lateness`, even past a restart or a partition.
  Nanos lateness = 2 * kSecond;
};

struct Packet {
  const std::string& from;
  const std::string& to;
  Method method = 0;
  bool is_reply = false;
  std::string_view bytes;
};

// Decides the fate of messages between processes.
class Network {
 public:
  // Returns the extra delay for a message, or kForever to lose it.
  using Filter = std::function<Nanos(const Packet&)>;
  using Watcher = std::function<void(std::string request, std::string answer)>;

  explicit Network(uint64_t seed) : dice_(seed) {}

  Weather weather;
  Filter filter;                      // For scripted schedules, and for counting traffic.
  std::array<Watcher, 256> watchers;  // By method. Each sees every answer as its server gives it.

  std::function<void(const std::string& from, const std::string& to)> on_hang_up;

  // Loses what `from` sends to `to`, and nothing the other way.
  void cut(const std::string& from, const std::string& to) { cuts_.emplace(from, to); }
  void partition(const std::vector<std::string>& side, const std::vector<std::string>& other_side);
  // Cuts `address` off from everyone, both ways.
  void isolate(const std::string& address) { isolated_.insert(address); }
  void rejoin(const std::string& address) { isolated_.erase(address); }
  // Ends every cut, partition and isolation.
  void heal();

  // The delay of each copy of the message that arrives.
  std::vector<Nanos> route(const Packet& packet);

 private:
  Nanos draw_delay();

  Dice dice_;
  std::set<std::pair<std::string, std::string>> cuts_;
  std::set<std::string> isolated_;
};

}  // namespace cw::sim
