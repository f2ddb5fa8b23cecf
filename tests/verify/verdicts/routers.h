#pragma once

#include "base/verdict_text.h"
#include "lab/traffic/rewrite.h"
#include "tests/verify/verdicts/played_chain.h"

// A PlayedChain whose points name their receivers.
namespace cw::lab::routers {

using Datagram = PlayedChain::Datagram;

inline constexpr uint8_t kNobody = 0x77;
inline constexpr uint8_t kEveryone = 0xff;
inline constexpr uint16_t kOddPort = 137;
inline constexpr size_t kIds = 3;
inline constexpr size_t kDpi = 5;

inline Datagram changed(Datagram datagram, const std::function<Frame(const Frame&)>& change) {
  const Frame frame = change({datagram.begin() + packet::kVxlanSize, datagram.end()});
  datagram.resize(packet::kVxlanSize);
  datagram.insert(datagram.end(), frame.begin(), frame.end());
  return datagram;
}

inline Connection ends_of(const Datagram& datagram) {
  return packet::parse(Bytes(datagram).subspan(packet::kVxlanSize)).connection;
}

inline Datagram with(const Datagram& datagram, const std::function<void(Connection&)>& edit) {
  Connection ends = ends_of(datagram);
  edit(ends);
  return changed(datagram, [&](const Frame& frame) { return with_ends(frame, ends); });
}

inline Datagram to(uint8_t host, Datagram datagram) {
  const MacAddress mac =
      host == kEveryone ? MacAddress{255, 255, 255, 255, 255, 255} : MacAddress{2, 0, 0, 0, 0, host};
  std::ranges::copy(mac, datagram.begin() + packet::kVxlanSize);
  return datagram;
}

inline uint8_t host_of(const Datagram& datagram) { return datagram[packet::kVxlanSize + 5]; }
inline bool is_odd(const Datagram& datagram) { return ends_of(datagram).dest_port == kOddPort; }

// The firewall is router 1. The IDS is a bridge, the DPI is router 2, and host 3 is behind the exit.
struct Routers : PlayedChain {
  explicit Routers(const std::function<void(pb::Chain&)>& edit = [](pb::Chain&) {})
      : PlayedChain(1, {}, [&](pb::Chain& chain) {
          for (int stage = 1; const int host : {1, 2, 2, 3}) {
            pb::Tap& tap = *mutable_taps_at(chain, stage++).front();
            tap.add_points(fmt::format("in:tx mac 02:00:00:00:00:0{}", host));
            if (host != 3) tap.add_return_points("out:rx");
          }
          chain.set_edition(kEdition);
          edit(chain);
        }) {
    play = [this](size_t hop, const Datagram& datagram) {
      if (odd && is_odd(datagram) && odd(hop, datagram)) return true;
      if (hop != kFirewall && hop != kDpi) return false;
      const uint8_t own = hop == kFirewall ? 1 : 2;
      if (host_of(datagram) == own) deliver(hop, to(own + 1, datagram));
      return true;
    };
    if (is_in_kernel(0)) {
      every(10 * kMillisecond, 200 * kSecond, [this] {
        if (SimTap* tagger = tap(0).program<SimTap>())
          tagger->tap().watched_through(tap(0).now(), tap(0).now());
      });
    }
    world.run_for(35 * kSecond);  // Until nothing can be from before the witnesses' start.
  }

  // Sends 2,000 ordinary packets, and `each` odd ones after every `gap` of them.
  void run(const std::function<Datagram(Datagram)>& make_odd, uint32_t gap = 200, uint32_t each = 1) {
    began = tap(0).steady_wall();
    send(
        [&](uint32_t nth) {
          for (uint32_t count = 0; nth % gap == gap / 2 && count < each; ++count)
            send(make_odd(packet(100'000 + nth * each + count, kOddPort)));
          return to(1, packet(nth));
        },
        2 * kMillisecond, 4 * kSecond);
  }

  // The packets of unknown contents, by reason and place. Call findings() first.
  Counts doubts() {
    Counts counts;
    for (const Verdict& verdict : saved().verdicts) {
      if (verdict.outcome == Outcome::kUnverifiable && !verdict.intact && verdict.last_time >= began)
        counts[fmt::format("{} {}", name_of(verdict.reason), verdict.where)] += verdict.packets;
    }
    return counts;
  }

  // Each finding with the senders under its `or` and its label, as in "drop dpi>exit or dpi (minor)".
  std::set<std::string> blame() {
    findings();
    std::set<std::string> all;
    for (const Verdict& verdict : saved().verdicts) {
      for (const Finding& finding : verdict.findings) {
        std::string text = fmt::format("{} {}", name_of(finding.kind), finding.where);
        for (const Alternative& other : finding.others) {
          if (other.kind == Kind::kModify && other.where.find('>') == std::string::npos)
            text += " or " + other.where;
        }
        all.insert(text + (finding.switched ? " (minor)" : ""));
      }
    }
    return all;
  }

  uint64_t sound_packets() {
    uint64_t packets = 0;
    for (const Verdict& verdict : saved().verdicts)
      packets += verdict.outcome == Outcome::kClean || verdict.intact ? verdict.packets : 0;
    return packets;
  }

  std::function<bool(size_t hop, const Datagram&)> odd;  // As `play`, for the odd packets.
  Nanos began = 0;
};

inline Datagram to_nobody(Datagram datagram) { return to(kNobody, std::move(datagram)); }
inline Datagram to_router(Datagram datagram) { return to(1, std::move(datagram)); }

inline std::function<Datagram(Datagram)> broadcast_to(std::array<uint8_t, 4> address) {
  return [=](const Datagram& datagram) {
    return to(kEveryone,
              with(datagram, [&](Connection& ends) { std::ranges::copy(address, ends.dest.begin()); }));
  };
}

}  // namespace cw::lab::routers
