#pragma once

#include <fstream>
#include <span>

#include "captures/block_map.h"
#include "os/draft_file.h"

namespace cw::cli {

// The CSV file of `tag --index`: the flow and block of each packet, named as in the verdicts.
class IndexWriter {
 public:
  static Result<IndexWriter> create(const io::DraftFile& file, LogId log);

  // Call it with every run of the log, in order.
  void write(const tap::Manifest& manifest, std::span<const tap::Detail> packets);

  // Reports any write that failed. Call it last.
  Status finish();

 private:
  IndexWriter() = default;

  std::string path_;
  std::ofstream file_;
  LogId log_ = 0;
  verify::BlockMap blocks_;
};

}  // namespace cw::cli
