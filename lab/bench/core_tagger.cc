#include "lab/bench/core_tagger.h"

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "lab/rig/timed_runtime.h"
#include "lab/traffic/frame.h"
#include "packet/vxlan.h"
#include "tap/tagger_settings.h"
#include "tap/tap.h"

namespace cw::lab {
namespace {

constexpr Nanos kTick = 100 * kMicrosecond;
constexpr Nanos kTaggerWarmUp = 2 * kSecond;  // Simulated. The auto policy has then given out its flows.

// Adds up the serial numbers of what the tagger sends.
class CountingOutlet : public tap::Outlet {
 public:
  Route route(tap::Side /*side*/, const std::string& /*address*/) override { return 0; }
  void send(Route /*route*/, uint64_t /*order*/, Bytes datagram) override {
    ++packets;
    serials += packet::load<uint32_t>(&datagram[datagram.size() - sizeof(uint32_t)]);
  }

  uint64_t packets = 0;
  uint64_t serials = 0;
};

// Makes each tick's datagrams.
class Batches {
 public:
  explicit Batches(const CoreTaggerOptions& options)
      : options_(options),
        random_(options.seed),
        size_(packet::kVxlanSize + options.frame_size),
        arrivals_(std::max<size_t>(1, options.rate * kTick / kSecond)),
        bytes_(arrivals_.size() * size_) {}

  std::span<const tap::Arrival> next(Nanos now) {
    constexpr uint32_t kBenchmarkNet = 0xc6120000;
    uint8_t* datagram = bytes_.data();
    for (tap::Arrival& arrival : arrivals_) {
      const uint32_t connection = random_.below(options_.connections);
      const Offer offer{.src = kBenchmarkNet + (connection >> 15),
                        .dest = kBenchmarkNet + 0x10000,
                        .src_port = static_cast<uint16_t>(connection | 0x8000),
                        .dest_port = 20000,
                        .size = options_.frame_size,
                        .application = Application::kRtp};
      packet::write_vxlan(datagram, 1 + connection % options_.chains);
      write_frame(offer, made.packets++, datagram + packet::kVxlanSize);
      made.serials += packet::load<uint32_t>(datagram + size_ - sizeof(uint32_t));
      arrival = {{datagram, size_}, now};
      datagram += size_;
    }
    return arrivals_;
  }

  CountingOutlet made;

 private:
  const CoreTaggerOptions& options_;
  Random random_;
  size_t size_;
  std::vector<tap::Arrival> arrivals_;
  std::vector<uint8_t> bytes_;
};

Status add_chains(tap::Tap& tagger, const CoreTaggerOptions& options) {
  for (ChainId id = 1; id <= options.chains; ++id) {
    pb::Chain chain = tap::default_chain(id, Key{}.derive(fmt::format("{} {}", options.seed, id)));
    chain.set_vni(id);
    chain.set_flows(options.flows);
    chain.mutable_tagger()->set_node("tagger");
    if (const Status added = tagger.set_chain(chain, 0); !added) return added;
  }
  return {};
}

}  // namespace

Result<CoreTaggerFigures> measure_core_tagger(const CoreTaggerOptions& options) {
  CountingOutlet sent;
  const auto tagger =
      tap::Tap::make({.role = tap::Role::kTagger, .node = "tagger", .seed = options.seed}, sent);
  if (const Status added = add_chains(*tagger, options); !added) return added.error();

  Batches batches(options);
  Nanos now = 0;
  for (; now < kTaggerWarmUp; now += kTick) tagger->handle(tap::Side::kIn, batches.next(now), now);

  const tap::TapStats before = tagger->stats();
  CoreTaggerFigures figures;
  Nanos busy = 0;
  for (; busy < options.seconds * kSecond; now += kTick) {
    const std::span<const tap::Arrival> arrivals = batches.next(now);
    const Nanos start = thread_cpu_time();
    tagger->handle(tap::Side::kIn, arrivals, now);
    const Nanos took = thread_cpu_time() - start;
    busy += took;
    figures.longest_tick = std::max(figures.longest_tick, took);
  }
  figures.packets = tagger->stats().packets - before.packets;
  figures.blocks = tagger->stats().blocks - before.blocks;
  figures.packets_per_second = static_cast<double>(figures.packets) * kSecond / busy;

  tagger->handle(tap::Side::kIn, {}, now + kSecond);
  if (sent.packets != batches.made.packets || sent.serials != batches.made.serials) {
    return fail(Code::kInvalid, "the tagger was given {} packets and sent {}, or other ones",
                batches.made.packets, sent.packets);
  }
  return figures;
}

void add_bench_tagger(CLI::App& bench) {
  const auto options = std::make_shared<CoreTaggerOptions>();
  const auto flows = std::make_shared<std::string>("auto");
  CLI::App& command = *bench.add_subcommand("tagger", "The tagger without its sockets; prints JSON");
  command.option_defaults()->always_capture_default();
  command.add_option("--seed", options->seed);
  command.add_option("--seconds", options->seconds)->check(CLI::PositiveNumber);
  command.add_option("--connections", options->connections)->check(CLI::Range(1, 1 << 30));
  command.add_option("--chains", options->chains)->check(CLI::Range(1, 100'000));
  command.add_option("--frame-size", options->frame_size)->check(CLI::Range(64, 1500));
  command.add_option("--flows", *flows, "auto, connection or chain");
  cli::on_run(command, [options, flows]() -> Result<int> {
    const Result<pb::FlowPolicy> policy = tap::parse_flow_policy(*flows);
    if (!policy) return policy.error();
    options->flows = *policy;
    const Result<CoreTaggerFigures> figures = measure_core_tagger(*options);
    if (!figures) return figures.error();
    const nlohmann::ordered_json report = {{"tagger_pps_per_core", std::llround(figures->packets_per_second)},
                                           {"packets", figures->packets},
                                           {"blocks", figures->blocks},
                                           {"longest_tick_us", figures->longest_tick / kMicrosecond}};
    fmt::print("{}\n", report.dump());
    return 0;
  });
}

}  // namespace cw::lab
