#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "lab/path/stolen_cpu.h"
#include "lab/traffic/random.h"

namespace cw::lab {

enum class JitterShape : uint8_t { kNormal, kExponential, kPareto };

// Measured delays, played in a loop against the clock.
struct Trace {
  std::vector<Nanos> delays;
  Nanos spacing = kMillisecond;
};

// Reads one delay a line, in microseconds. A name that ends like `_10000pps.txt` gives the spacing.
Result<std::shared_ptr<const Trace>> read_trace(const std::string& path);

struct LinkSettings {
  Nanos delay = 0;   // The least.
  Nanos jitter = 0;  // Standard deviation.
  JitterShape shape = JitterShape::kNormal;
  std::shared_ptr<const Trace> trace;  // Adds to the jitter.

  double loss = 0;
  double reorder = 0;  // The share of packets that are held for `reorder_by`, while others pass.
  Nanos reorder_by = 500 * kMicrosecond;
  Nanos stall_every = 0;  // The mean time between stalls; 0 for none.
  Nanos stall_for = 0;
  Nanos jam = 0;  // Each packet is held up to this long at random, to wipe out the timing.

  // The servers at its ends lose time. A seed names one that other chains share; without, it is the link's
  // own.
  StolenCpu::Settings stolen;
  std::vector<std::optional<uint64_t>> servers;

  // Each connection takes one of `paths` ways, whose delays are evenly spread over this.
  Nanos spread = 0;
  uint32_t paths = 4;

  // A bottleneck, if `packet_time` is set: each packet takes that long to send, and senders keep its queue no
  // longer than `queue`. Other traffic takes `others` of its time, and keeps the queue full too.
  Nanos packet_time = 0;
  Nanos queue = 0;
  double others = 0;

  // In a station: each packet is held until this long after its source sent it, which undoes the tagger's
  // holds.
  Nanos restamp = 0;
};

// The timing and losses of one link. It keeps packets in order, but for those that it reorders or sends
// by different paths.
//
// A jitter draw lasts for four standard deviations. A fresh draw for every packet, with order kept, would
// give a busy link the highest of many draws, which hardly varies.
class Link {
 public:
  Link(LinkSettings settings, uint64_t seed);

  // When a packet that enters at `now` arrives. Call it in the order that packets enter.
  Nanos arrival(Nanos now, uint64_t connection = 0);

  // Whether to lose the next packet.
  bool loses() { return random_.chance(settings_.loss); }

 private:
  Nanos draw_jitter();
  Nanos after_bottleneck(Nanos time);
  Nanos after_stall(Nanos time);

  LinkSettings settings_;
  Random random_;
  std::vector<StolenCpu> servers_;
  Nanos jitter_ = 0;
  Nanos jitter_until_ = kLongAgo;
  Nanos entered_ = 0;  // The bottleneck's last packet.
  Nanos backlog_ = 0;  // Its wait there.
  Nanos stall_end_ = kLongAgo;
  Nanos last_arrival_ = kLongAgo;
};

}  // namespace cw::lab
