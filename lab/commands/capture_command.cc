#include "lab/commands/capture_command.h"

#include "captures/capture.h"
#include "cli/commands.h"
#include "lab/traffic/frame.h"

namespace cw::lab {
namespace {

constexpr Nanos kFirstTime = 1'800'000'000 * kSecond;

struct CaptureOptions {
  std::string out;
  double rate = kReferenceChainRate;
  uint32_t packets = 10'000;
  uint64_t seed = 1;
  std::string traffic = "mix";
};

Result<int> write_capture(const CaptureOptions& options) {
  Result<io::CaptureWriter> writer = io::CaptureWriter::create(options.out, {});
  if (!writer) return writer.error();
  Mix mix(options.rate, options.seed, named_mixes().at(options.traffic));
  std::vector<uint8_t> frame;
  for (uint32_t serial = 0; serial < options.packets; ++serial) {
    const Offer offer = mix.next();
    frame.resize(offer.size);
    write_frame(offer, serial, frame.data());
    writer->write({kFirstTime + offer.time, frame, offer.size});
  }
  if (const Status finished = writer->finish(); !finished) return finished.error();
  return 0;
}

}  // namespace

void add_capture(CLI::App& app) {
  const auto options = std::make_shared<CaptureOptions>();
  CLI::App& command = *app.add_subcommand("capture", "Write made-up DNS, calls and TCP to a pcap file");
  command.add_option("OUT", options->out, "The file to write")->required();
  command.add_option("--rate", options->rate, "Packets a second")
      ->check(CLI::Range(1.0, 1e7))
      ->capture_default_str();
  command.add_option("--traffic", options->traffic)
      ->check(CLI::IsMember(named_mixes()))
      ->capture_default_str();
  command.add_option("--packets", options->packets)->capture_default_str();
  command.add_option("--seed", options->seed)->capture_default_str();
  cli::on_run(command, [options] { return write_capture(*options); });
}

}  // namespace cw::lab
