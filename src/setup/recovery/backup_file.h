#pragma once

#include <sodium.h>

#include <filesystem>
#include <fstream>

#include "os/draft_file.h"
#include "raft.pb.h"
#include "raft/types.h"

// A backup on disk. docs/internals/file-formats.md has the format.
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
