#include <zlib.h>

#include <fstream>

#include "os/files.h"
#include "packet/bytes.h"
#include "tests/captures/fixture.h"

namespace cw::test {
namespace {

using testing::HasSubstr;

class Tag : public CaptureTest {
 protected:
  void SetUp() override {
    CaptureTest::SetUp();
    tag_options_.input = write("input", call_and_queries(3 * kSecond));
  }

  static std::string error_of(const cli::TagOptions& options) {
    const Status status = cli::tag(options);
    return status ? "" : status.error().message;
  }
};

TEST_F(Tag, ABackwardStepIsTakenOutAndAHugeGapKept) {
  constexpr Nanos kYear = 365 * 24 * 3600 * kSecond;
  for (const Nanos step : {-5 * kSecond, kYear}) {
    Trace input = call_and_queries();
    const Nanos end = input.back().time + std::max<Nanos>(step, 0);
    shift(input, input.size() / 2, step);
    const Trace tagged = tag(input);
    ASSERT_EQ(tagged.size(), input.size());
    EXPECT_TRUE(std::ranges::is_sorted(tagged, {}, &Packet::time));
    EXPECT_LT(std::abs(tagged.back().time - end), 100 * kMillisecond);
    EXPECT_GT(verify(tagged).blocks(Outcome::kClean).size(), 20);
    EXPECT_THAT(verify(tagged).findings(), testing::IsEmpty());
  }
}

TEST_F(Tag, AnEmptyCaptureGivesEmptyFiles) {
  EXPECT_TRUE(tag({}).empty());
  EXPECT_EQ(*io::read_file(tag_options_.index), "flow,block\n");
}

TEST_F(Tag, BadOptionsAreNamed) {
  for (const auto& [option, value, error] : {std::tuple{&cli::TagOptions::flows, "all", "not a flow policy"},
                                             {&cli::TagOptions::max_delay, "3", "--max-delay"},
                                             {&cli::TagOptions::max_delay, "1h", "--max-delay must be from"},
                                             {&cli::TagOptions::jitter, "lots", "--jitter"}}) {
    cli::TagOptions options = tag_options_;
    options.*option = value;
    EXPECT_THAT(error_of(options), HasSubstr(error));
  }
}

TEST_F(Tag, NeverOverwritesItsInputOrItsKey) {
  for (const std::string& file : {tag_options_.input, tag_options_.key}) {
    const std::string before = *io::read_file(file);
    cli::TagOptions options = tag_options_;
    options.manifest = file;
    EXPECT_THAT(error_of(options), HasSubstr("are the same file"));
    EXPECT_EQ(*io::read_file(file), before);
  }
}

TEST_F(Tag, ACutOffLastRecordGetsAWarning) {
  const size_t frames = read(tag_options_.input).size();
  std::filesystem::resize_file(tag_options_.input, std::filesystem::file_size(tag_options_.input) - 5);
  std::string warnings;
  ASSERT_TRUE(cli::tag(tag_options_, [&](std::string_view warning) { warnings += warning; }));
  EXPECT_THAT(warnings, HasSubstr("is cut off"));
  EXPECT_EQ(read(tag_options_.out).size(), frames - 1);
}

TEST_F(Tag, LeavesNoOutputAfterAnError) {
  std::ofstream(tag_options_.input, std::ios::app) << std::string(100, '\x7f');
  EXPECT_THAT(error_of(tag_options_), HasSubstr(tag_options_.input));
  for (const std::string& file : {tag_options_.out, tag_options_.manifest, tag_options_.index}) {
    EXPECT_FALSE(std::filesystem::exists(file)) << file;
  }
}

TEST_F(Tag, AnErrorLeavesEarlierOutputsWhole) {
  tag_file(tag_options_.input);
  const std::string before = *io::read_file(tag_options_.out);
  tag_options_.index = path("absent/index");
  EXPECT_THAT(error_of(tag_options_), HasSubstr(tag_options_.index));
  EXPECT_TRUE(io::read_file(tag_options_.out) && *io::read_file(tag_options_.out) == before);
}

TEST_F(Tag, ADanglingLinkDoesNotMakeTwoOutputsOne) {
  std::filesystem::create_symlink("tagged", tag_options_.manifest);
  EXPECT_THAT(error_of(tag_options_), HasSubstr("are the same file"));
}

TEST_F(Tag, WritesThroughALinkAndToADevice) {
  std::filesystem::create_symlink("elsewhere", tag_options_.out);
  tag_options_.index = "/dev/null";
  EXPECT_EQ(error_of(tag_options_), "");
  EXPECT_TRUE(std::filesystem::is_symlink(tag_options_.out));
  EXPECT_EQ(read(path("elsewhere")).size(), read(tag_options_.input).size());
}

TEST_F(Tag, AnyLinkTypeAndAnyLengthOfFrameCanBeVerified) {
  Trace input = call_and_queries();
  for (const uint16_t link_type : {14, 290, 100}) {
    tag_file(write_pcapng("input", input, {link_type}));
    EXPECT_EQ(verify_file(tag_options_.out).exit_code, 0) << link_type;
  }
  input[7].bytes.resize(300'000);
  tag_file(write_pcapng("input", input, {147}));
  EXPECT_EQ(verify_file(tag_options_.out).exit_code, 0);
}

TEST_F(Tag, AManifestOfAnotherDigestIsRefused) {
  const Trace tagged = tag_file(tag_options_.input);
  std::string manifest = *io::read_file(tag_options_.manifest);
  manifest.replace(manifest.find("aes-1"), 5, "other");
  auto* record = reinterpret_cast<uint8_t*>(&manifest[8]);
  packet::store<uint32_t>(record + 4, crc32(1, record + 8, packet::load<uint32_t>(record)));
  std::ofstream(tag_options_.manifest, std::ios::binary) << manifest;
  EXPECT_THAT(verify(tagged).error, HasSubstr("a digest that this program does not have"));
}

TEST_F(Tag, ADamagedManifestIsAnError) {
  const Trace tagged = tag_file(tag_options_.input);
  const std::string manifest = *io::read_file(tag_options_.manifest);
  for (size_t at = 0; at < manifest.size(); at += 7) {
    std::string damaged = manifest;
    damaged[at] ^= 0x10;
    std::ofstream(tag_options_.manifest, std::ios::binary) << damaged;
    ASSERT_THAT(verify(tagged).error, HasSubstr(tag_options_.manifest)) << at;
  }
}

class SnapLength : public CaptureTest {};

TEST_F(SnapLength, H818_AFrameThatIsLongerThanItsFileSaysIsTaggedWhole) {
  const Trace input = call_and_queries(kSecond);
  format_.snap_size = 60;
  const std::string file = write("short", input);
  const Trace tagged = tag_file(file);
  EXPECT_EQ(std::filesystem::file_size(verify_options_.entry), std::filesystem::file_size(file));
  EXPECT_TRUE(std::ranges::equal(tagged, input, {}, &Packet::bytes, &Packet::bytes));
}

}  // namespace
}  // namespace cw::test
