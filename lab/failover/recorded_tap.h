#pragma once

#include <set>

#include "lab/failover/tape.h"
#include "tap/tap.h"

namespace cw::lab {

// Datagrams end to end.
class Datagrams {
 public:
  std::span<uint8_t> add(size_t size) {
    bytes_.resize(bytes_.size() + size);
    ends_.push_back(bytes_.size());
    return std::span(bytes_).last(size);
  }
  std::span<uint8_t> add(Bytes datagram) {
    bytes_.insert(bytes_.end(), datagram.begin(), datagram.end());
    ends_.push_back(bytes_.size());
    return std::span(bytes_).last(datagram.size());
  }

  size_t size() const { return ends_.size(); }
  Bytes operator[](size_t index) const {
    const size_t begin = index == 0 ? 0 : ends_[index - 1];
    return {bytes_.data() + begin, ends_[index] - begin};
  }

 private:
  std::vector<uint8_t> bytes_;
  std::vector<size_t> ends_;
};

// A real tap whose logs are pulled onto a tape.
class RecordedTap final : private tap::Outlet {
 public:
  RecordedTap(tap::Role role, const std::string& node, uint64_t seed);

  Status add_chain(const pb::Chain& chain, bool keep_details);

  // Returns what the tap sends on.
  Datagrams handle(tap::Side side, const Datagrams& datagrams, Nanos arrived, Nanos now);

  // Adds a frame to the tape.
  Status pull(Nanos now);

  Tape take_tape() { return std::move(tape_); }

 private:
  Route route(tap::Side /*side*/, const std::string& /*address*/) override { return 0; }
  void send(Route /*route*/, uint64_t /*order*/, Bytes datagram) override;

  Result<tap::PullAnswer> exchange(Nanos now);
  Result<tap::Evidence> evidence_for(const tap::Subscribe& run, Nanos now);

  std::string node_;
  std::unique_ptr<tap::Tap> tap_;
  Tape tape_;
  Datagrams sent_;
  tap::Pull next_pull_;
  std::map<tap::LogKey, tap::Subscribe> cursors_;
  std::set<ChainId> detailed_;
};

}  // namespace cw::lab
