#include "lab/commands/flags.h"
#include "lab/commands/live_commands.h"
#include "lab/commands/local_run.h"

namespace cw::lab {
namespace {

constexpr Nanos kLongestReplayedGap = 5 * kSecond;

struct Replay {
  std::string capture;
  Nanos limit = 3600 * kSecond;
  Workload workload{.names = {"replay"}};
  LocalRun local;

  Result<int> run() {
    const auto recording = read_recording(capture, limit, kLongestReplayedGap);
    if (!recording) return recording.error();
    const Nanos duration = (*recording)->duration() + 1;
    workload.rates = {static_cast<double>((*recording)->packets.size()) * kSecond /
                      std::max(duration, kSecond)};
    const auto testbed = Testbed::start_local({}, workload, local.data_dir);
    if (!testbed) return testbed.error();
    (*testbed)->plan().chains[0].route.recording = *recording;

    // Nothing follows the last packets to carry their MAC, so a long capture's end is left out of the
    // figures.
    const Nanos lead_out = duration > 2 * kTimely ? kTimely : kSecond / 10;
    const Nanos length = duration > 2 * kTimely ? duration - kTimely : duration + kSecond / 10;
    return local.run(**testbed, {.length = length, .lead_in = 0, .lead_out = lead_out},
                     {{"packets", (*recording)->packets.size()}});
  }
};

}  // namespace

void add_replay(CLI::App& app) {
  auto options = std::make_shared<Replay>();
  CLI::App& command =
      *app.add_subcommand("replay", "Carry a capture through a local cluster and check the verdicts");
  command
      .add_option("CAPTURE", options->capture,
                  "A pcap or pcapng file. Its frames travel only inside VXLAN, on loopback")
      ->required();
  add_seconds(command, options->limit);
  options->local.add_to(command);
  add_chain_flags(command, options->workload);
  add_path_flags(command, options->workload);
  cli::on_run(command, [options] { return options->run(); });
}

}  // namespace cw::lab
