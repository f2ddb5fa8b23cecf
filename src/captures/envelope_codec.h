#pragma once

#include "captures/uncovered.h"
#include "tap/records.h"

namespace cw::verify {

// The uncovered parts of one packet, and its connection.
struct Enveloped {
  Tag tag = 0;
  std::shared_ptr<const Uncovered> envelope;
};

// Such a run has the list for all the packets since the last.
inline bool ends_round(const tap::Manifest& manifest) {
  return manifest.round && !manifest.round->unfinished;
}

// Puts a round's packets in the order of a manifest's list: by tag, and each connection's as they came.
// A reader has the packets too, so the list need not name them.
void sort_as_listed(std::span<Enveloped> packets);

// The lists of envelopes in a manifest (cli/manifest_file.h). One codec writes or reads all of a
// file's lists, in order. They hold no IP addresses.
class EnvelopeCodec {
 public:
  std::string write(std::span<const Enveloped> packets);

  // Passes on each packet's envelope, unless `each` is empty. False unless it is a list of so many packets.
  bool read(std::string_view list, size_t packets, const std::function<void(const Uncovered&)>& each);

 private:
  using Row = std::array<uint64_t, 18>;

  static constexpr size_t kMostRows = 1 << 14;

  std::vector<Row> rows_;                           // A reader's.
  boost::unordered_flat_map<Row, size_t> numbers_;  // A writer's.
  Row newest_{};
};

}  // namespace cw::verify
