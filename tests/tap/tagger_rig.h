#pragma once

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "tap/tagger_replay.h"
#include "tap/tagger_settings.h"

namespace cw::tap {

// Runs one chain through a tagger, and checks every run against the rules of records.h as it is written.
class TaggerRig : RunSink {
 public:
  struct Block {
    uint64_t flow = 0;
    uint64_t number = 0;
    uint32_t packets = 0;
    Nanos first = 0;
    Nanos last = 0;
    Nanos closed = 0;
  };

  struct Departure {
    uint64_t serial = 0;
    Nanos arrived = 0;
    Nanos left = 0;
    packet::Digested packet;
  };

  explicit TaggerRig(pb::FlowPolicy flows = pb::FLOWS_AUTO, const TaggerOptions& options = {.tick = 0});

  // Connections with the same `connection / 1000` are between the same two hosts. A multiple of 1000 is
  // their fragments.
  // Packets with the same `contents` are identical; without, each is unlike any other.
  void send(uint32_t connection, Nanos now, std::optional<Digest> contents = std::nullopt);
  void send_steadily(uint32_t first_connection, uint32_t connections, Nanos gap, Nanos from, Nanos to);
  void wait_until(Nanos now) { replay_.run_until(now); }
  void finish(Nanos now);

  Tagger tagger;
  TaggedChain& chain;
  std::vector<Departure> departures;
  std::vector<Block> blocks;  // As they closed.
  std::vector<Run> runs;

 private:
  void append(ChainId id, Run run, const PackedPackets& packets) override;
  void open(const Opened& opened);
  void close(Block& block, const Closed& closed, Nanos now);

  TaggerReplay<Departure> replay_;
  std::mt19937_64 digests_;
  uint64_t sent_ = 0;
  size_t logged_ = 0;
  Block pool_;
  std::map<Tag, Block> open_;
  std::map<uint64_t, uint64_t> next_block_;  // By flow.
};

}  // namespace cw::tap
