// Traffic and a path for one chain of a cluster that is already running.
#include "base/text.h"
#include "cli/gateway_options.h"
#include "lab/commands/flags.h"
#include "lab/commands/live_commands.h"
#include "lab/live/experiment.h"
#include "packet/vxlan.h"

namespace cw::lab {
namespace {

constexpr Nanos kLongestGap = 5 * kSecond;

struct OneChain {
  uint32_t vni = 0;
  std::string tagger;
  std::string capture;
  Nanos length = 60 * kSecond;
  Workload workload{.rate = 1000};

  std::string listen = "127.0.0.1:7900";
  std::vector<std::string> taps;
  std::string chain;
  cli::GatewayOptions gateways;
  bool json = false;

  void add_traffic_flags(CLI::App& command) {
    command.add_option("--vni", vni, "The chain's VNI")->required()->check(CLI::Range(1U, packet::kMaxVni));
    command.add_option("--tagger", tagger, "The tagger's packet address, HOST:PORT");
    command.add_option("--rate", workload.rate, "Packets a second of the reference mix")
        ->check(CLI::Range(0, 10'000'000))
        ->capture_default_str();
    command.add_option("--capture", capture, "Send this capture's frames instead, inside VXLAN");
    add_seconds(command, length);
  }

  Result<StationSettings> station() const {
    StationSettings settings{
        .path = reference_path(workload.conditions), .tamper = workload.tamper, .seed = ~workload.seed};
    Route route{.vni = vni, .rate = workload.rate, .seed = workload.seed, .home = !tagger.empty()};
    std::vector<std::string> next = taps;
    next.resize(sink_stage(settings.path.functions.size()));
    next.push_back(tagger);
    for (const std::string& address : next) {
      const auto endpoint = address.empty() ? io::Endpoint() : io::Endpoint::resolve(address);
      if (!endpoint) return endpoint.error();
      route.stages[route.next.size()] = !address.empty();
      route.next.push_back({*endpoint});
    }
    if (!capture.empty()) {
      const auto recording = read_recording(capture, length, kLongestGap);
      if (!recording) return recording.error();
      route.recording = *recording;
    }
    settings.routes.push_back(std::move(route));
    return settings;
  }

  // Runs the station with no checker.
  Result<int> play(StationSettings settings, std::vector<StageSockets> sockets) const {
    StationRunner runner({workload.tick, workload.source_tick});
    runner.add(std::move(sockets));
    const Stage counted = tagger.empty() ? 0 : sink_stage(settings.path.functions.size());
    const auto& recording = settings.routes[0].recording;
    settings.start = lab_now();
    const Nanos stop = settings.stop = settings.start + (recording ? recording->duration() + 1 : length);
    const Status started = runner.start({std::move(settings)}, [](size_t, uint32_t, const Truth&) {});
    if (!started) return started.error();
    sleep_until(stop + kSecond / 5);
    runner.stop();
    fmt::print("{} {} packets\n", tagger.empty() ? "carried" : "sent", runner.totals(0, counted).sent);
    return 0;
  }

  Result<int> check(StationSettings settings, std::vector<StageSockets> sockets) const {
    auto client = gateways.connect();
    if (!client) return client.error();

    Experiment experiment;
    experiment.add_lone_station(std::move(settings), std::move(sockets),
                                {workload.tick, workload.source_tick}, {std::move(*client), {{chain, vni}}});
    if (Status current = experiment.wait_current(lab_now() + 10 * kSecond); !current) return current.error();
    if (Status started = experiment.start({.start = lab_now(), .length = length}); !started)
      return started.error();
    const Summary summary = experiment.finish();
    print_figures(figures_of(summary), json);
    return summary.right() ? 0 : 1;
  }

  Result<int> run() const {
    auto settings = station();
    if (!settings) return settings.error();
    const auto first = taps.empty() ? HostPort{"0.0.0.0", 0} : parse_host_port(listen);
    if (!first) return first.error();
    if (first->port > 65'535 - taps.size())
      return fail(Code::kInvalid, "--listen needs {} ports in a row", taps.size() + 1);
    if (tagger.empty() && workload.tamper.any())
      return fail(Code::kInvalid, "the lab tampers only with its own traffic; give --tagger");
    auto sockets = open_stages(settings->path.functions.size(), [&](Stage stage) -> Result<StageSockets> {
      const uint16_t port = first->port == 0 ? 0 : first->port + stage;
      auto socket = io::UdpSocket::open(format_host_port({first->host, port}));
      if (!socket) return socket.error();
      return StageSockets{std::move(*socket)};
    });
    if (!sockets) return sockets.error();
    return chain.empty() ? play(std::move(*settings), std::move(*sockets))
                         : check(std::move(*settings), std::move(*sockets));
  }
};

}  // namespace

void add_send_and_path(CLI::App& app) {
  auto sender = std::make_shared<OneChain>();
  CLI::App& send = *app.add_subcommand("send", "Send traffic to a running tagger");
  sender->add_traffic_flags(send);
  send.get_option("--tagger")->required();
  send.add_option("--seed", sender->workload.seed, "Makes the traffic");
  cli::on_run(send, [sender] { return sender->run(); });

  auto player = std::make_shared<OneChain>();
  CLI::App& path = *app.add_subcommand("path", "Play the links and functions of a running cluster's chain");
  player->add_traffic_flags(path);
  path.add_option("--listen", player->listen,
                  "The first of eight ports: link, firewall, link, ids, link, dpi, link, sink")
      ->capture_default_str();
  path.add_option("--taps", player->taps,
                  "Where those send: each witness's packet and return address, then the exit's")
      ->delimiter(',')
      ->expected(7)
      ->required();
  path.add_option("--check", player->chain, "Read this chain's verdicts and check them")
      ->type_name("CHAIN")
      ->needs("--tagger");
  path.add_flag("--json", player->json, "Print one JSON object");
  player->gateways.add_to(path);
  add_path_flags(path, player->workload);
  cli::on_run(path, [player] { return player->run(); });
}

}  // namespace cw::lab
