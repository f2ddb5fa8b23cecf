#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "base/rehearsal.h"
#include "base/text.h"
#include "control/token.h"
#include "os/files.h"
#include "tests/editions/samples.h"

namespace cw::golden {

std::string line_of(std::string_view label, std::string_view bytes) {
  constexpr size_t kShown = 48;
  if (bytes.size() <= kShown) return fmt::format("{}: {}\n", label, format_hex(bytes));
  return fmt::format("{}: {}... {} bytes, {}\n", label, format_hex(bytes.substr(0, kShown / 2)), bytes.size(),
                     format_hex(control::hash_token(bytes).substr(0, 8)));
}

namespace {

constexpr std::string_view kAdvice =
    "A stored or sent format has changed. If this edition has been released, its nodes may misread that: "
    "write "
    "the new form only in the next edition, as src/base/README.md says. Otherwise run `make golden`.";

std::string first_difference(const std::string& golden, const std::string& written) {
  std::istringstream theirs(golden);
  std::istringstream ours(written);
  for (std::string was, is; theirs || ours; was.clear(), is.clear()) {
    std::getline(theirs, was);
    std::getline(ours, is);
    if (was != is) return fmt::format("was: {}\nis:  {}", was, is);
  }
  return "";
}

void expect_golden(const char* name, std::string (*sample)(Edition)) {
  spdlog::set_level(spdlog::level::err);
  for (const Edition edition : std::set{kPreviousEdition, kEdition, rehearsal::kNext}) {
    const std::filesystem::path file =
        fmt::format(CW_SOURCE_DIR "/tests/editions/golden/{}/{}.txt", edition, name);
    const std::string written = sample(edition);
    if (std::getenv("CW_WRITE_GOLDEN") != nullptr) {  // NOLINT(concurrency-mt-unsafe)
      ASSERT_TRUE(io::make_folders(file.parent_path()) && io::write_file(file, written));
    }
    const auto golden = io::read_file(file);
    const std::string difference = first_difference(golden ? *golden : "", written);
    EXPECT_TRUE(difference.empty()) << file << "\n" << difference << "\n" << kAdvice;
  }
}

TEST(EachEditionKeeps, ItsFieldsAndCalls) { expect_golden("fields", sample_fields); }
TEST(EachEditionKeeps, WhatTapsLog) { expect_golden("taps", sample_taps); }
TEST(EachEditionKeeps, ItsPulls) { expect_golden("pulls", sample_pulls); }
TEST(EachEditionKeeps, ItsCheckpoints) { expect_golden("checkpoints", sample_checkpoints); }
TEST(EachEditionKeeps, WhatCommandsDoToGroup0) { expect_golden("control", sample_control); }
TEST(EachEditionKeeps, WhatCommandsDoToVerdictGroups) { expect_golden("ledger", sample_ledger); }

TEST(TheRehearsedEdition, ChangesEverySample) {
  for (const auto sample :
       {sample_fields, sample_taps, sample_pulls, sample_checkpoints, sample_control, sample_ledger})
    EXPECT_NE(sample(kEdition), sample(rehearsal::kNext));
}

}  // namespace
}  // namespace cw::golden
