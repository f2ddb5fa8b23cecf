#pragma once

#include <fstream>
#include <optional>
#include <string>

#include "base/key.h"
#include "captures/driver.h"
#include "captures/entry_seal.h"
#include "captures/input_file.h"
#include "chain.pb.h"
#include "os/draft_file.h"
#include "tap/run_codec.h"

// The file that `tag` writes for `verify`: a tagger's log. Its times are
// those of a verify::SteadyClock that reads the input; each round's wall offset turns them into the tagged
// capture's. Every error names the file.
//
// It begins with `CWMANIF` and the version byte 5. Records follow, each a 4-byte length, a
// CRC-32 (started from 1) and that many bytes. Numbers are little-endian.
//
// Older versions are still read. They name no digest and list no envelopes, and 1 to 3 have another timing
// code.
//
// Record | Holds:
// - First | 8 bytes derived from the key, to tell a wrong one; the 8-byte log id; a varint length and the
//   chain's settings (`proto/chain.proto`), without the key; a byte 1, absent up to 0.2.0, which says that
//   digests leave out MPLS, PPPoE and switch tags and that flows are inner connections; a varint length and
//   the name of the digest, `aes-1`; and, absent in older files, a varint count of the tagged capture's
//   frames and an 8-byte keyed sum of their digests and health
// - Each run | The run as in run_codec.h, with times coded against 0. If it ends a round, the round's
//   envelopes follow.
// - Last | Nothing. A file without it was cut short.
//
// An envelope is what the digest leaves out. A round's are listed by rising tag, and each connection's in the
// order sent. The list names no packet or connection.
//
//   list = (var row number, new row?, var packets)*
//   new row = var mask, var column*      the columns that differ from the last new row's
//
// A row is new if its number is the next unused one. After 16,384 rows, the numbers start again. A column is
// 0 if the frame lacks that part, and else its value plus 1. The 18 columns are TTL, the tunnel's TTL, DSCP,
// ECN, the tunnel's traffic class, VLANs, both link addresses (twice), the link header, its labels, sender
// and receiver; and padding, trailer and trailer size, as padded before and after tagging. From the VLANs on,
// all but the sizes are CRC-32s (`src/captures/uncovered.cc`). The lists add up to 1.5 bytes a packet on the
// public captures, and next to nothing where all packets have one envelope.
namespace cw::cli {

struct ManifestHeader {
  pb::Chain chain;  // The settings that it was tagged with. The key is never written.
  LogId log = 0;
  verify::Identity identity = verify::Identity::kWrapped;
  std::optional<verify::EntrySeal> seal;
};

class ManifestWriter {
 public:
  static Result<ManifestWriter> create(const io::DraftFile& file, const ManifestHeader& header,
                                       const Key& key);

  void write(const tap::Run& run, std::string_view envelopes = {});

  // Marks the file complete, and reports any write that failed. Call it last.
  Status finish();

 private:
  ManifestWriter() = default;
  void write_record(std::string_view record);

  std::string path_;
  std::ofstream file_;
  tap::RunCodec codec_{0};
};

class ManifestReader {
 public:
  // kDenied if the file was made with another key.
  static Result<ManifestReader> open(const io::InputFile& file, const Key& key);

  // Its chain has the key filled in.
  const ManifestHeader& header() const { return header_; }

  bool lists_envelopes() const;

  // The runs from 0 on, then nothing. A file that is damaged or cut short is an error.
  Result<std::optional<verify::ManifestRun>> next();

 private:
  ManifestReader() = default;
  Result<std::string> read_record();
  Status read_header(const Key& key);
  Error damaged() const;

  std::string path_;
  std::ifstream file_;
  ManifestHeader header_;
  tap::RunCodec codec_{0};
  uint8_t version_ = 0;
  bool ended_ = false;
};

}  // namespace cw::cli
