#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <set>

#include "captures/capture.h"
#include "cli/tag.h"
#include "cli/verify.h"
#include "lab/traffic/packet_builder.h"
#include "os/temp_folder.h"

namespace cw::test {

struct Packet {
  Nanos time = 0;
  lab::Frame bytes;
  uint32_t bytes_cut = 0;
  std::string block;       // Its row of the index, once it has been tagged.
  uint32_t interface = 0;  // These are written only by write_pcapng().
  uint32_t lost_before = 0;
};

using Trace = std::vector<Packet>;

inline constexpr Nanos kStart = 1'800'000'000 * kSecond;

Connection call();

// A call of 50 packets a second, and DNS queries at random times, from kStart on.
Trace call_and_queries(Nanos duration = 12 * kSecond, double queries_a_second = 150, uint64_t seed = 1);

// A packet that no other is equal to.
Packet made_up(Nanos time, uint64_t number);

void sort_by_time(Trace& trace);
void shift(Trace& trace, size_t from, Nanos by);

// The packets as they reach the exit of the reference path, with none lost.
Trace cross_reference_path(Trace trace);

// How many a test of random cases tries. For a longer run, set CHAINWITNESS_SEEDS.
uint64_t seeds();

struct FunctionTraces {
  std::string name;
  Trace in;
  Trace out;
};

struct Verified {
  int exit_code = 0;
  std::string error;
  std::string warnings;
  std::vector<std::string> excuses;
  std::vector<Verdict> verdicts;

  std::set<std::string> blocks(Outcome outcome) const;

  // The verdict on that block in a word: clean, tampered, intact or unknown.
  std::string of(const std::string& block) const;

  // Each as "drop at tagger>exit", with its packets summed over all verdicts.
  std::map<std::string, uint32_t> findings() const;

  // Of the packets of `tagged`, its last 2 s aside.
  double clean_share(const Trace& tagged) const;
};

// Runs `tag` and `verify` on files in a folder of its own.
class CaptureTest : public testing::Test {
 protected:
  void SetUp() override;

  std::string path(std::string_view name) const { return folder_.path() / name; }
  std::string write(std::string_view name, const Trace& trace) const;
  // With an interface of each link type. `lost` is the count in the last statistics.
  std::string write_pcapng(std::string_view name, const Trace& trace,
                           const std::vector<uint16_t>& link_types = {1}, uint32_t lost = 0) const;
  Trace read(const std::string& file);

  Trace tag_file(const std::string& file);
  Trace tag(const Trace& input) { return tag_file(write("input", input)); }

  // Also checks that no block is skipped, repeated or out of order in its flow.
  Verified verify(const Trace& exit, const std::vector<FunctionTraces>& functions = {}) const;

  Verified verify_file(const std::string& exit, const std::vector<FunctionTraces>& functions = {}) const;

  // With one payload byte of exit[index] flipped, that packet's block and no other is `modify`.
  void expect_flip_caught(Trace exit, size_t index, const std::vector<FunctionTraces>& functions = {}) const;

  cli::TagOptions tag_options_;
  cli::VerifyOptions verify_options_;
  io::CaptureFormat format_;  // Of the last file read, and so of those written.

 private:
  io::TempFolder folder_;
  std::map<std::string, uint32_t> block_sizes_;
};

}  // namespace cw::test
