#pragma once

#include <CLI/CLI.hpp>

#include "base/result.h"
#include "base/time.h"
#include "chain.pb.h"

namespace cw::lab {

struct CoreTaggerOptions {
  uint64_t seed = 1;
  double seconds = 5;  // Of CPU time, measured after every connection has become live.
  size_t connections = 500'000;
  size_t chains = 100;
  double rate = 10e6;  // Packets a second of simulated time, each on a connection picked at random.
  uint16_t frame_size = 128;
  pb::FlowPolicy flows = pb::FLOWS_AUTO;
};

struct CoreTaggerFigures {
  double packets_per_second = 0;  // Of one core's time.
  uint64_t packets = 0;
  uint64_t blocks = 0;
  Nanos longest_tick = 0;  // The most CPU time that one batch took, as when a round closes.
};

// Times a whole tagger without its sockets: parsing, digests, holds, flows, MACs, manifests and the log.
// Fails if a packet was lost or repeated.
Result<CoreTaggerFigures> measure_core_tagger(const CoreTaggerOptions& options);

// `bench tagger`: the same on its own, with every option.
void add_bench_tagger(CLI::App& bench);

}  // namespace cw::lab
