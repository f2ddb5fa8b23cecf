#pragma once

#include <sodium.h>

#include <filesystem>
#include <fstream>

#include "os/draft_file.h"
#include "raft.pb.h"
#include "raft/types.h"

// A backup on disk.
//
// A whole backup has version 1, and one taken `--since` another has version 2. Numbers are little-endian.
//
// Part | Form:
// - Title | `ChainWitness backup `, the version and a line feed
// - Time | 8 bytes: nanoseconds since 1970
// - Base | In version 2: the last 32 bytes of the backup that has the rows which the chunks name as
//   `left_out`
// - Pieces | For each, its length and its group in 4 bytes each, then a `Chunk` of `proto/raft.proto`. Groups
//   may alternate. A chunk numbered 0 begins its group again, and only the last copy of a group counts.
// - End | 8 zero bytes, then the 32-byte BLAKE2b of all before
//
// The command reads the pieces from `GET /v1/operator/backup/GROUP/COPY/PIECE`, where `COPY` is any number
// that names this copy. To leave rows out, it POSTs a `ChunkRequest` for piece 0.
namespace cw::node {

struct BackupLabel {
  Nanos made_at = 0;     // When it was begun.
  std::string base_sum;  // Of the backup that has what this one leaves out. Empty if it is whole.
  std::string sum;
};

class BackupWriter {
 public:
  // The file has no name until it is finished, and only its owner may read it.
  Status open(const std::filesystem::path& path, Nanos made_at, const std::string& base_sum = {});

  // A chunk numbered 0 begins its group again.
  Status add(raft::GroupId group, const raft::pb::Chunk& chunk);
  // Gives the file's size.
  Result<uint64_t> finish();
  const std::string& sum() const { return total_; }  // Once it is finished.

 private:
  Status write(std::string_view bytes);

  io::DraftFile draft_{""};
  std::ofstream out_;
  crypto_generichash_state sum_{};
  std::string total_;
};

using ChunkVisitor = std::function<Status(raft::GroupId group, const raft::pb::Chunk& chunk)>;

// Opening is apart from reading, so that one user can open what another could not.
class BackupReader {
 public:
  Status open(const std::filesystem::path& path);

  std::string name() const { return path_.string(); }

  // Damage may be found only after `visit` has seen it, so read once with no visitor first.
  Result<BackupLabel> read(const ChunkVisitor& visit = {});

 private:
  std::filesystem::path path_;
  std::ifstream in_;
};

}  // namespace cw::node
