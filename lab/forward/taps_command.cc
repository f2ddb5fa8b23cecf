#include <future>
#include <nlohmann/json.hpp>

#include "lab/check/histogram.h"
#include "lab/forward/command.h"
#include "lab/forward/tap_line.h"
#include "lab/traffic/frame.h"
#include "packet/vxlan.h"

namespace cw::lab {
namespace {

constexpr Nanos kSourceTick = 100 * kMicrosecond;
constexpr Nanos kTapsVerdictLimit = 10 * kSecond;
constexpr size_t kRememberedSends = 1 << 20;

struct TapsOptions {
  TapLineSettings line{.chains = 160};
  double rate = 100'000;
  double seconds = 10;
  uint32_t tick_us = 0;
};

struct Traffic {
  uint64_t sent = 0;
  uint64_t received = 0;
  Histogram transit;  // From the source to the sink, so with the carriers' delays.
  Nanos cpu = 0;
};

// Offers the reference mix, and times each packet until it is back.
Traffic offer_mix(const TapsOptions& options, io::UdpSocket& socket, const io::Endpoint& entrance) {
  io::sharpen_timers();
  std::vector<Mix> mixes;
  std::priority_queue<std::pair<Nanos, size_t>, std::vector<std::pair<Nanos, size_t>>, std::greater<>> due;
  const size_t chains = options.rate > 0 ? options.line.chains : 0;
  for (const double rate : chain_rates(chains, options.rate, options.line.seed)) {
    due.emplace(mixes.emplace_back(rate, options.line.seed + mixes.size()).next_time(), due.size());
  }

  Traffic traffic;
  io::UdpSender sender(socket);
  std::vector<Nanos> sent_at(kRememberedSends);
  std::vector<uint8_t> datagram;
  const Nanos start = io::monotonic_now();
  const Nanos end = start + static_cast<Nanos>(options.seconds * kSecond);
  for (Nanos now = start; now < end || (traffic.received < traffic.sent && now < end + kSecond);
       now = io::monotonic_now()) {
    while (now < end && !due.empty() && due.top().first <= now - start) {
      const size_t chain = due.top().second;
      const Offer offer = mixes[chain].next();
      due.pop();
      due.emplace(mixes[chain].next_time(), chain);
      datagram.resize(packet::kVxlanSize + offer.size);
      packet::write_vxlan(datagram.data(), chain + 1);
      write_frame(offer, traffic.sent, &datagram[packet::kVxlanSize]);
      sent_at[traffic.sent++ % kRememberedSends] = now;
      sender.add(entrance, datagram, offer.src);
    }
    sender.flush();
    for (const auto& [bytes, time, origin] : socket.receive()) {
      traffic.transit.add(time - sent_at[serial_of(bytes.subspan(packet::kVxlanSize)) % kRememberedSends]);
      ++traffic.received;
    }
    io::wait_readable({}, now + kSourceTick);
  }
  traffic.cpu = cpu_time();
  return traffic;
}

void turn_until(TapLine& line, const std::function<bool()>& done) {
  while (!done()) {
    line.turn();
    io::wait_readable({}, io::monotonic_now() + 2 * kMillisecond);
  }
}

Result<int> run(TapsOptions options) {
  options.line.tick = options.tick_us * kMicrosecond;
  Result<io::UdpSocket> socket = io::UdpSocket::open(kAnyLoopbackPort);
  if (!socket) return socket.error();
  const Result<std::unique_ptr<TapLine>> opened = TapLine::open(options.line, socket->local());
  if (!opened) return opened.error();
  TapLine& line = **opened;
  const Nanos subscribed = io::monotonic_now() + kSecond;
  turn_until(line, [&] { return io::monotonic_now() > subscribed; });

  const uint64_t turns_before = line.pump_totals().turns;
  const Nanos process_before = cpu_time(CLOCK_PROCESS_CPUTIME_ID) - line.function_cpu();
  const Nanos verifier_before = cpu_time();
  auto offering =
      std::async(std::launch::async, [&] { return offer_mix(options, *socket, line.entrance()); });
  turn_until(line, [&] { return offering.wait_for(std::chrono::seconds(0)) == std::future_status::ready; });
  const Traffic traffic = offering.get();
  const Nanos verifier_cpu = cpu_time() - verifier_before;
  const Nanos taps_cpu =
      cpu_time(CLOCK_PROCESS_CPUTIME_ID) - line.function_cpu() - process_before - traffic.cpu - verifier_cpu;

  const Nanos limit = io::monotonic_now() + kTapsVerdictLimit;
  turn_until(line, [&] { return line.tally().packets >= traffic.sent || io::monotonic_now() > limit; });
  const node::PumpStats pumps = line.pump_totals();
  const double packets = std::max<uint64_t>(traffic.sent, 1);
  const nlohmann::ordered_json fields{
      {"offered_pps", std::llround(traffic.sent / options.seconds)},
      {"tap_cores", taps_cpu / options.seconds / kSecond},
      {"verifier_cores", verifier_cpu / options.seconds / kSecond},
      {"pps_per_core", std::llround(1.0 * traffic.sent * kSecond / (taps_cpu + verifier_cpu))},
      {"clean_share", line.tally().clean_packets / packets},
      {"packets_per_message", 1.0 * pumps.sent / std::max<uint64_t>(pumps.sent_messages, 1)},
      {"turns_per_s", std::llround((pumps.turns - turns_before) / options.seconds)},
      {"transit_p10_us", traffic.transit.quantile(0.1) / kMicrosecond},
      {"transit_p50_us", traffic.transit.quantile(0.5) / kMicrosecond},
      {"transit_p75_us", traffic.transit.quantile(0.75) / kMicrosecond},
      {"transit_p99_us", traffic.transit.quantile(0.99) / kMicrosecond},
      {"lost", traffic.sent - traffic.received}};
  fmt::print("{}\n", fields.dump());
  const Status right = line.tally().check(traffic.sent);
  if (!right) fmt::print(stderr, "error: {}, with {} overflows\n", right.error().message, pumps.overflows);
  return right ? 0 : 1;
}

}  // namespace

void add_bench_taps(CLI::App& bench) {
  const auto options = std::make_shared<TapsOptions>();
  CLI::App& command =
      *bench.add_subcommand("taps", "The taps' own CPU and jitter on the reference mix, as JSON");
  command.option_defaults()->always_capture_default();
  command.add_option("--seed", options->line.seed, "Makes the packets and keys");
  command.add_option("--seconds", options->seconds, "How long to send")->check(CLI::Range(0.5, 3600.0));
  command.add_option("--rate", options->rate, "Packets a second, in all")->check(CLI::Range(0.0, 1e7));
  command.add_option("--chains", options->line.chains)->check(CLI::Range(1, 100'000));
  command
      .add_option("--tick-us", options->tick_us,
                  "Of the tagger and witnesses; 0 for the product's, 1 for none")
      ->check(CLI::Range(0, 10'000));
  command.add_flag("--linked", options->line.linked, "The functions link their witnesses");
  cli::on_run(command, [options] { return run(*options); });
}

}  // namespace cw::lab
