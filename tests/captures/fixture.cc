#include "tests/captures/fixture.h"

#include <fstream>

#include "base/verdict_text.h"
#include "lab/path/path.h"
#include "lab/traffic/random.h"
#include "os/key_file.h"
#include "packet/bytes.h"

namespace cw::test {
namespace {

Packet numbered(Nanos time, const Connection& connection, uint64_t number, size_t size) {
  lab::Frame payload(size, 0x55);
  packet::store(payload.data(), number);
  return {time, lab::build_frame({.connection = connection, .payload = payload})};
}

std::string block_of(const Verdict& verdict) {
  return fmt::format("{},{}", format_flow({verdict.log, verdict.flow}), verdict.block);
}

}  // namespace

Connection call() { return lab::make_connection(packet::kUdp, "192.0.2.7", 16384, "198.51.100.9", 20000); }

Trace call_and_queries(Nanos duration, double queries_a_second, uint64_t seed) {
  Trace trace;
  for (Nanos time = 0; time < duration; time += 20 * kMillisecond) {
    trace.push_back(numbered(kStart + time, call(), lab::scramble(seed, trace.size()), 172));
  }
  lab::Random random(seed);
  Connection query = lab::make_connection(packet::kUdp, "192.0.2.8", 1024, "198.51.100.53", 53);
  for (Nanos time = kMillisecond; time < duration; time += random.exponential(kSecond / queries_a_second)) {
    ++query.src_port;
    trace.push_back(numbered(kStart + time, query, random.bits(), 12));
  }
  sort_by_time(trace);
  return trace;
}

Packet made_up(Nanos time, uint64_t number) {
  return numbered(time, lab::make_connection(packet::kUdp, "203.0.113.6", 666, "198.51.100.9", 666), number,
                  12);
}

void sort_by_time(Trace& trace) { std::ranges::stable_sort(trace, {}, &Packet::time); }

void shift(Trace& trace, size_t from, Nanos by) {
  for (Packet& packet : std::span(trace).subspan(from)) packet.time += by;
}

Trace cross_reference_path(Trace trace) {
  if (trace.empty()) return trace;
  lab::Path path(lab::reference_path({.loss = 0, .firewall_drops = 0}), 200, 1);
  const Nanos start = trace.front().time;
  for (Packet& packet : trace) packet.time = start + path.cross(packet.time - start).times.back();
  return trace;
}

uint64_t seeds() {
  const char* count = std::getenv("CHAINWITNESS_SEEDS");
  return count != nullptr ? std::stoull(count) : 100;
}

std::set<std::string> Verified::blocks(Outcome outcome) const {
  std::set<std::string> found;
  for (const Verdict& verdict : verdicts) {
    if (verdict.outcome == outcome) found.insert(block_of(verdict));
  }
  return found;
}

std::string Verified::of(const std::string& block) const {
  const auto verdict = std::ranges::find(verdicts, block, block_of);
  if (verdict == verdicts.end()) return "none: " + error;
  if (verdict->outcome == Outcome::kUnverifiable) return verdict->intact ? "intact" : "unknown";
  return verdict->outcome == Outcome::kClean ? "clean" : "tampered";
}

std::map<std::string, uint32_t> Verified::findings() const {
  std::map<std::string, uint32_t> found;
  for (const Verdict& verdict : verdicts) {
    for (const Finding& finding : verdict.findings) {
      found[fmt::format("{} at {}", name_of(finding.kind), finding.where)] += finding.packets;
    }
  }
  return found;
}

double Verified::clean_share(const Trace& tagged) const {
  const std::set<std::string> clean = blocks(Outcome::kClean);
  const auto end = std::ranges::lower_bound(tagged, tagged.back().time - 2 * kSecond, {}, &Packet::time);
  const auto count =
      std::count_if(tagged.begin(), end, [&](const Packet& packet) { return clean.contains(packet.block); });
  return static_cast<double>(count) / (end - tagged.begin());
}

void CaptureTest::SetUp() {
  ASSERT_TRUE(io::create_key_file(path("key"), Key().derive("test")));
  tag_options_ = {
      .key = path("key"), .out = path("tagged"), .manifest = path("manifest"), .index = path("index")};
  tag_options_.log = 1;
  verify_options_ = {.key = path("key"), .manifest = path("manifest"), .entry = path("tagged")};
  verify_options_.link_changes = {"marks,tags,trailers,ttl"};
}

std::string CaptureTest::write(std::string_view name, const Trace& trace) const {
  Result<io::CaptureWriter> writer = io::CaptureWriter::create(path(name), format_);
  for (const Packet& packet : trace) {
    writer->write({packet.time, packet.bytes, static_cast<uint32_t>(packet.bytes.size()) + packet.bytes_cut});
  }
  EXPECT_TRUE(writer->finish());
  return path(name);
}

std::string CaptureTest::write_pcapng(std::string_view name, const Trace& trace,
                                      const std::vector<uint16_t>& link_types, uint32_t lost) const {
  std::ofstream file(path(name), std::ios::binary);
  const auto block = [&](uint32_t type, const std::vector<uint64_t>& head, lab::Frame data = {},
                         const std::vector<uint64_t>& options = {}) {
    data.resize((data.size() + 3) / 4 * 4);
    const size_t size = 12 + 4 * (head.size() + options.size()) + data.size();
    std::string bytes;
    Writer out(bytes);
    out.fixed(type | size << 32, 8);
    for (const uint64_t word : head) out.fixed(word, 4);
    bytes.append(data.begin(), data.end());
    for (const uint64_t word : options) out.fixed(word, 4);
    out.fixed(size, 4);
    file << bytes;
  };
  block(0x0a0d0d0a, {0x1a2b3c4d, 1, UINT32_MAX, UINT32_MAX});
  for (const uint64_t& link_type : std::vector<uint64_t>(link_types.begin(), link_types.end()))
    block(1, {link_type, 65535 + link_type}, {}, {0x10009, 9, 0});
  for (const Packet& packet : trace) {
    const uint64_t time = packet.time;
    block(6,
          {packet.interface, time >> 32, time, packet.bytes.size(), packet.bytes.size() + packet.bytes_cut},
          packet.bytes, {0x80004, packet.lost_before, 0, 0});
  }
  block(5, {0, 0, 0}, {}, {0x80005, lost, 0, 0});
  return path(name);
}

Trace CaptureTest::read(const std::string& file) {
  Result<io::CaptureReader> reader = io::CaptureReader::open(file);
  format_ = reader->format();
  Trace trace;
  while (const std::optional<io::CapturedFrame> frame = *reader->next()) {
    const uint32_t bytes_cut = frame->wire_size - frame->bytes.size();
    trace.push_back({frame->time, {frame->bytes.begin(), frame->bytes.end()}, bytes_cut});
  }
  return trace;
}

Trace CaptureTest::tag_file(const std::string& file) {
  tag_options_.input = file;
  const Status status = cli::tag(tag_options_);
  EXPECT_TRUE(status) << status.error().message;
  Trace tagged = read(tag_options_.out);
  std::ifstream index(tag_options_.index);
  std::string header;
  std::getline(index, header);
  block_sizes_.clear();
  for (Packet& packet : tagged) {
    std::getline(index, packet.block);
    ++block_sizes_[packet.block];
  }
  return tagged;
}

Verified CaptureTest::verify(const Trace& exit, const std::vector<FunctionTraces>& functions) const {
  return verify_file(write("exit", exit), functions);
}

Verified CaptureTest::verify_file(const std::string& exit,
                                  const std::vector<FunctionTraces>& functions) const {
  cli::VerifyOptions options = verify_options_;
  options.exit = exit;
  for (const auto& [name, in, out] : functions) {
    options.functions.push_back(
        fmt::format("{}={},{}", name, write(name + "-in", in), write(name + "-out", out)));
  }
  Verified verified;
  std::map<uint64_t, uint64_t> next_block;
  std::map<std::string, uint32_t> block_sizes;
  const auto summary = cli::verify_files(
      options,
      [&](std::string_view, const Verdict& verdict) {
        EXPECT_EQ(verdict.block, next_block[verdict.flow]++) << "flow " << verdict.flow;
        if (verdict.flow != kStrayFlow) block_sizes[block_of(verdict)] = verdict.packets;
        verified.verdicts.push_back(verdict);
      },
      [&](std::string_view warning) { verified.warnings += warning; });
  verified.exit_code = summary ? summary->exit_code() : 2;
  if (summary) verified.excuses = summary->excuses;
  if (summary) {
    EXPECT_EQ(block_sizes, block_sizes_);
  } else {
    verified.error = summary.error().message;
  }
  return verified;
}

void CaptureTest::expect_flip_caught(Trace exit, size_t index,
                                     const std::vector<FunctionTraces>& functions) const {
  lab::Frame& frame = exit[index].bytes;
  const packet::Parsed parsed = packet::parse(frame, format_.link());
  const size_t size = parsed.body.size();
  const size_t flipped = parsed.checksum + 2 == size ? parsed.checksum - 1 : size - 1;
  frame[&parsed.body[flipped] - frame.data()] ^= 0x40;
  const Verified twin = verify(exit, functions);
  const std::string link = (functions.empty() ? "tagger" : functions.back().name) + ">exit";
  EXPECT_THAT(twin.blocks(Outcome::kTampered), testing::ElementsAre(exit[index].block)) << "packet " << index;
  EXPECT_THAT(twin.findings(), testing::ElementsAre(testing::Pair("modify at " + link, 1)))
      << "packet " << index;
  EXPECT_EQ(twin.exit_code, 1);
}

}  // namespace cw::test
