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

// The file that `tag` writes for `verify`: a tagger's log (docs/internals/timing.md). Its times are
// those of a verify::SteadyClock that reads the input; each round's wall offset turns them into the tagged
// capture's. Every error names the file.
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
