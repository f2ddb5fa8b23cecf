#include "tests/fuzz/targets.h"

#include <sys/mman.h>
#include <unistd.h>

#include "captures/driver.h"
#include "cli/manifest_file.h"
#include "os/files.h"
#include "tap/pull.h"
#include "tap/tagger_replay.h"
#include "tap/tagger_settings.h"
#include "tests/fuzz/http_requests.h"
#include "tests/fuzz/ledger_commands.h"
#include "tests/fuzz/outside_services.h"
#include "tests/packet/frames.h"

namespace cw::test {
namespace {

const packet::Digester& digester() {
  static const packet::Digester digester{Key()};
  return digester;
}

// The first byte picks the link type.
bool run_packet(std::string_view input) {
  if (input.empty()) return false;
  const auto link = static_cast<packet::Link>(static_cast<uint8_t>(input[0]) % 6);
  Frame frame(input.begin() + 1, input.end());
  const packet::Parsed parsed = packet::parse(frame, link);
  require(parsed.transport <= parsed.payload && parsed.payload <= parsed.body.size(),
          "offsets are in the body");
  const Digest digest = digester().digest(frame, link).digest;
  lab::fix_checksums(frame, link);
  const packet::Digested fixed = digester().digest(frame, link);
  require(fixed.digest == digest, "checksums are not digested");
  require(parsed.cut || parsed.ttl <= 8 || fixed.health == Health::kHealthy, "right checksums are healthy");
  return parsed.connection.family != 0;
}

std::vector<std::string> packet_seeds() {
  std::vector<std::string> seeds;
  for (const Frame& frame :
       {frame_of(v4(packet::kUdp)), frame_of(v4(packet::kTcp), 300), frame_of(v6(packet::kIcmp6)),
        with_extension(frame_of(v6(packet::kTcp)), 43, resized(hex("00020401"), 24)),
        lab::build_fragments({.connection = v6(packet::kUdp), .vlan = 7}, 8)[0]}) {
    seeds.push_back('\0' + std::string(frame.begin(), frame.end()));
  }
  return seeds;
}

// Two seconds of tagged traffic: a call, and single packets.
struct Tagged : tap::RunSink {
  Tagged() {
    tap::Tagger tagger(*this, {.tick = 0});
    tap::TaggedChain& tagged = tagger.open(chain, 1);
    tap::TaggerReplay<int> replay(tagger, [&](int, const packet::Digested& sent, Nanos time) {
      packets.push_back({.digested = sent, .clock = time, .envelope = envelope});
    });
    for (uint16_t i = 0; i < 300; ++i) {
      Connection connection = v4(packet::kUdp);
      if (i % 2 == 0) connection.src_port = i;
      const Nanos now = i * 7 * kMillisecond;
      replay.run_until(now);
      replay.arrive(tagged, digester().digest(lab::build_frame({.connection = connection, .ip_id = i})), 0,
                    now);
    }
    tagger.close(tagged, std::max(3 * kSecond, replay.drain()));
  }

  void append(ChainId /*chain*/, tap::Run run, const tap::PackedPackets& /*packets*/) override {
    runs.push_back(std::move(run));
  }

  pb::Chain chain = tap::default_chain(1, Key());
  std::shared_ptr<const verify::Uncovered> envelope = std::make_shared<verify::Uncovered>();
  std::vector<tap::Run> runs;
  std::vector<verify::CapturedPacket> packets;
};

const Tagged& tagged() {
  static const Tagged tagged;
  return tagged;
}

const std::string& scratch_file() {
  static const std::string path = fmt::format("/proc/self/fd/{}", memfd_create("manifest", 0));
  return path;
}

bool verify_scratch_manifest(bool with_entry) {
  Result<cli::ManifestReader> reader = cli::ManifestReader::open({"manifest", scratch_file()}, Key());
  if (!reader) return false;
  const verify::Stream<verify::CapturedPacket> packets = [next = tagged().packets.begin()]() mutable {
    return next == tagged().packets.end() ? std::nullopt : std::optional(*next++);
  };
  verify::EnvelopeCheck envelopes([] { return verify::LinkHabits(); });
  const verify::Recording recording{.chain = reader->header().chain,
                                    .log = reader->header().log,
                                    .manifest = [&] { return reader->next(); },
                                    .entry = with_entry ? packets : nullptr,
                                    .captures = {{"exit", packets}},
                                    .envelopes = with_entry ? nullptr : &envelopes};
  return static_cast<bool>(verify::verify_recording(recording, [](const Verdict&) {}));
}

void write_scratch_manifest(const std::vector<tap::Run>& runs) {
  Result<cli::ManifestWriter> writer =
      cli::ManifestWriter::create(scratch_file(), {tagged().chain, 1}, Key());
  verify::EnvelopeCodec codec;
  std::vector<verify::Enveloped> round;
  for (const tap::Run& run : runs) {
    round.insert(round.end(), std::min(run.count, tap::kMaxRunPackets), {0, tagged().envelope});
    writer->write(run, verify::ends_round(run.manifest) ? codec.write(std::exchange(round, {})) : "");
  }
  require(static_cast<bool>(writer->finish()), "the manifest is written");
}

bool run_manifest(std::string_view input) {
  std::ofstream(scratch_file()) << input;
  return verify_scratch_manifest(true);
}

std::vector<std::string> manifest_seeds() {
  write_scratch_manifest(tagged().runs);
  return {*io::read_file(scratch_file())};
}

// A manifest's checksums stop nearly every mutation. This one gets right ones, and so reaches the verifier.
bool run_runs(std::string_view input) {
  Reader in(input);
  tap::RunCodec codec(0);
  std::vector<tap::Run> runs;
  while (!in.done()) runs.push_back(codec.read(in));
  if (!in.ok()) return false;
  write_scratch_manifest(runs);
  const bool without_entry = verify_scratch_manifest(false);
  return verify_scratch_manifest(true) && without_entry;
}

std::vector<std::string> runs_seeds() {
  std::string bytes;
  Writer out(bytes);
  tap::RunCodec codec(0);
  for (const tap::Run& run : tagged().runs) codec.write(out, run);
  return {bytes};
}

template <auto decode>
bool run_decoder(std::string_view input) {
  const auto message = decode(input);
  if (!message) return false;
  require(static_cast<bool>(decode(tap::encode(*message))), "what was decoded can be sent again");
  return true;
}

Result<tap::PullAnswer> decode_answer(std::string_view input) {
  return tap::decode_pull_answer(input, 1 << 16);
}

const tap::LogKey kKey{7, 1, tap::Side::kOut};
const tap::Question kQuestion{kKey, 9, 100, 0};

std::vector<std::string> pull_seeds() {
  return {
      tap::encode(tap::Pull{1, 2, false, {kKey}, {{kKey, 9, 3}}, {{kKey, 9, 2}}, {kQuestion}, {{7, {200}}}})};
}

std::vector<std::string> answer_seeds() {
  const tap::Run receipt{.count = 3, .first = kSecond, .last = kSecond, .sum = 5, .absent = {{1, 2, 3}}};
  const tap::Run seen{.count = 1, .first = kSecond, .last = kSecond, .sightings = {{4, kSecond, 5}}};
  const tap::Evidence details{kQuestion, {{seen.sightings[0], v6(packet::kTcp)}}};
  return {
      tap::encode(tap::PullAnswer{.now = 4 * kSecond, .news = {{kKey, tap::LogStart{9, 1}, tagged().runs}}}),
      tap::encode(tap::PullAnswer{.lapses = {{.to = kSecond, .packets = 3}},
                                  .news = {{.key = kKey, .runs = {receipt, seen}, .through = kSecond}},
                                  .evidence = {details, {.question = {kKey, 9, 1, 2}, .sums = {5, 6}}}})};
}

}  // namespace

void require(bool holds, std::string_view property) {
  if (holds) return;
  fmt::print(stderr, "does not hold: {}\n", property);
  std::abort();
}

std::span<const FuzzTarget> fuzz_targets() {
  static constexpr auto kTargets = std::to_array<FuzzTarget>({
      {"packet", packet_seeds, run_packet},
      {"manifest", manifest_seeds, run_manifest},
      {"runs", runs_seeds, run_runs},
      {"pull", pull_seeds, run_decoder<tap::decode_pull>},
      {"answer", answer_seeds, run_decoder<decode_answer>},
      {"http", http_request_seeds, run_http_request},
      {"ledger", ledger_command_seeds, run_ledger_commands},
      {"push", push_seeds, run_push},
      {"sign_in", sign_in_seeds, run_sign_in},
  });
  return kTargets;
}

}  // namespace cw::test
