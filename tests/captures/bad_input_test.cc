#include <sys/stat.h>
#include <sys/wait.h>
#include <zlib.h>

#include <fstream>
#include <ranges>

#include "cli/manifest_file.h"
#include "os/files.h"
#include "os/key_file.h"
#include "tests/captures/fixture.h"

namespace cw::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::IsEmpty;

class BadInput : public CaptureTest {
 protected:
  void SetUp() override {
    CaptureTest::SetUp();
    tagged_ = tag(call_and_queries());
  }

  void expect_refused(std::string_view cause, const std::vector<FunctionTraces>& functions = {}) {
    const Verified verified = verify(tagged_, functions);
    EXPECT_THAT(verified.error, HasSubstr(std::string(cause)));
    EXPECT_THAT(verified.blocks(Outcome::kTampered), IsEmpty());
  }

  std::string gzip(const std::string& file) const {
    const std::string bytes = *io::read_file(file);
    gzFile out = gzopen(path("packed.gz").c_str(), "wb");
    gzwrite(out, bytes.data(), bytes.size());
    gzclose(out);
    return path("packed.gz");
  }

  // Runs the program itself in the test's folder. Its output goes to the files "out" and "err".
  int run(std::string_view arguments) const {
    const std::string line =
        fmt::format("cd '{}' && '" CW_BINARY_DIR "/chainwitness' {} >out 2>err", path(""), arguments);
    const int status = std::system(line.c_str());
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }

  Trace tagged_;
};

TEST_F(BadInput, WrongKey) {
  ASSERT_TRUE(io::create_key_file(path("other"), Key::generate()));
  verify_options_.key = path("other");
  expect_refused("key");
}

TEST_F(BadInput, KeyFileIsSomethingElse) {
  verify_options_.key = path("tagged");
  expect_refused("is not a key file");
}

TEST_F(BadInput, EntryIsAnotherCapture) {
  verify_options_.entry = write("other", call_and_queries(12 * kSecond, 150, 2));
  expect_refused("the entry capture is not the one");
}

TEST_F(BadInput, EntryHasOneChangedFrame) {
  const Trace sent = tagged_;
  for (const size_t at : {sent[1001].bytes.size() - 1, size_t{24}}) {
    tagged_ = sent;
    tagged_[1001].bytes[at] ^= 1;
    verify_options_.entry = write("entry", tagged_);
    expect_refused("the entry capture is not the one");
  }
}

TEST_F(BadInput, APipeWithNoTemporaryFolderIsAnError) {
  const std::string line = fmt::format("cd '{}' && cat tagged | TMPDIR=absent '" CW_BINARY_DIR
                                       "/chainwitness' verify /dev/stdin --key key --manifest manifest 2>err",
                                       path(""));
  const int status = std::system(line.c_str());
  EXPECT_EQ(WEXITSTATUS(status), 2);
  EXPECT_THAT(*io::read_file(path("err")), HasSubstr("a temporary file in absent"));
}

// The index is a pipe too small for it, so `tag` is still writing when the pipe's reader ends it.
TEST_F(BadInput, ASignalLeavesNoOutputOfTag) {
  write("input", call_and_queries(12 * kSecond, 2000));
  ASSERT_EQ(mkfifo(path("pipe").c_str(), S_IRWXU), 0);
  const std::string line = fmt::format(
      "cd '{}'; '" CW_BINARY_DIR
      "/chainwitness' tag input --key key --out new "
      "--manifest new-manifest --index pipe & exec 3<pipe; read -r row <&3 && kill -KILL $! && wait",
      path(""));
  ASSERT_EQ(std::system(line.c_str()), 0);
  EXPECT_FALSE(fs::exists(path("new")));
  EXPECT_FALSE(fs::exists(path("new-manifest")));
}

TEST_F(BadInput, EntryIsShortOrLong) {
  Trace entry = tagged_;
  entry.pop_back();
  verify_options_.entry = write("entry", entry);
  expect_refused("ends early");
  entry.insert(entry.end(), 2, tagged_.back());
  write("entry", entry);
  expect_refused("has more than");
}

TEST_F(BadInput, ManifestOfAnotherCaptureWithoutEntry) {
  tag(call_and_queries(12 * kSecond, 150, 2));
  verify_options_.entry.clear();
  const Verified verified = verify(tagged_);
  EXPECT_THAT(verified.blocks(Outcome::kClean), IsEmpty());
  EXPECT_THAT(verified.findings(), IsEmpty());
  EXPECT_GE(verified.exit_code, 2);
}

TEST_F(BadInput, H1004_AManifestWhoseLastRunsAreYearsLaterIsRefusedAtOnce) {
  const Key key = Key().derive("test");
  Result<cli::ManifestReader> reader = cli::ManifestReader::open({path("manifest"), path("manifest")}, key);
  std::vector<verify::ManifestRun> runs;
  while (std::optional<verify::ManifestRun> next = *reader->next()) runs.push_back(std::move(*next));
  constexpr Nanos kYears = kSecond * 20 * 365 * 86400;
  for (auto& [run, envelopes] : runs | std::views::reverse) {
    run.first += kYears;
    run.last += kYears;
    if (run.count != 0) break;
  }
  Result<io::DraftFile> file = io::DraftFile::create(path("manifest"));
  Result<cli::ManifestWriter> writer = cli::ManifestWriter::create(*file, reader->header(), key);
  for (const auto& [run, envelopes] : runs) writer->write(run, envelopes);
  ASSERT_TRUE(writer->finish() && file->publish());
  tagged_.erase(tagged_.begin() + 110);
  for (const std::string& entry : {path("tagged"), std::string()}) {
    verify_options_.entry = entry;
    alarm(20);
    EXPECT_THAT(verify(tagged_).error, HasSubstr("no tagger could have written"));
    alarm(0);
  }
}

TEST_F(BadInput, ManifestCutShort) {
  fs::resize_file(path("manifest"), fs::file_size(path("manifest")) / 2);
  expect_refused(path("manifest"));
}

TEST_F(BadInput, WhatACutOffCaptureLacksIsUnknownAndNoDrop) {
  Trace exit = tagged_;
  exit.erase(exit.begin() + 100);
  for (const std::string& file : {write("cut", exit), write_pcapng("cut-ng", exit), gzip(path("cut"))}) {
    SCOPED_TRACE(file);
    fs::resize_file(file, fs::file_size(file) / 8 * 4 + 1);
    const Verified verified = verify_file(file);
    EXPECT_THAT(verified.warnings, HasSubstr(file + " is cut off"));
    EXPECT_THAT(verified.findings(), testing::ElementsAre(testing::Pair("drop at tagger>exit", 1)));
    EXPECT_GT(verified.clean_share(tagged_), 0.2);
    EXPECT_FALSE(verified.verdicts.back().intact);
  }
  verify_options_.functions = {fmt::format("ids={},{}", write("whole", exit), path("cut"))};
  EXPECT_THAT(verify(exit).findings(), testing::ElementsAre(testing::Pair("drop at tagger>ids", 1)));
}

TEST_F(BadInput, H817_N2420_AFileThatEndsInZerosIsRefused) {
  for (const size_t into_last_frame : {0, 10}) {
    const std::string file = write("zeroed", tagged_);
    fs::resize_file(file, fs::file_size(file) - into_last_frame);
    fs::resize_file(file, fs::file_size(file) + 4096);
    const Verified verified = verify_file(file);
    EXPECT_THAT(verified.error, HasSubstr("zeros in place of a frame"));
    EXPECT_THAT(verified.findings(), IsEmpty());
  }
}

TEST_F(BadInput, GzipIsReadAndItsCorruptionSeen) {
  verify_options_.entry = gzip(path("tagged"));
  EXPECT_EQ(verify(tagged_).exit_code, 0);
  std::string packed = *io::read_file(verify_options_.entry);
  packed[packed.size() - 6] ^= 1;
  std::ofstream(verify_options_.entry, std::ios::binary) << packed;
  expect_refused("gzip data is corrupt");
}

TEST_F(BadInput, ADamagedPcapngIsNamedOrRead) {
  const std::string whole = *io::read_file(write_pcapng("whole", {tagged_.begin(), tagged_.begin() + 3}));
  size_t refused = 0;
  for (size_t at = 0; at < whole.size(); ++at) {
    std::string damaged = whole;
    damaged[at] ^= 0xf1;
    std::ofstream(path("damaged"), std::ios::binary) << damaged;
    const Result<io::CaptureFormat> format = io::CaptureFile::open(path("damaged"))->format();
    if (format) continue;
    ++refused;
    EXPECT_THAT(format.error().message, HasSubstr(path("damaged")));
  }
  EXPECT_GT(refused, 40);
}

TEST_F(BadInput, ACaptureMayComeThroughAPipe) {
  const std::string line =
      fmt::format("cd '{}' && cat tagged | '" CW_BINARY_DIR
                  "/chainwitness' verify /dev/stdin --key key --manifest manifest --entry /dev/stdin >out",
                  path(""));
  EXPECT_EQ(std::system(line.c_str()), 0);
}

TEST_F(BadInput, NotACapture) {
  verify_options_.entry = path("index");
  expect_refused("is not a pcap or pcapng capture");
  verify_options_.entry = path("absent");
  expect_refused("No such file");
}

TEST_F(BadInput, FunctionOptions) {
  expect_refused("already has a tap named 'ids'", {{"ids", {}, {}}, {"ids", {}, {}}});
  verify_options_.may_drop = {"firewal"};
  expect_refused("--may-drop firewal: no --function", {{"firewall", {}, {}}});
  verify_options_.functions = {"ids=only-one"};
  expect_refused("is not NAME=IN,OUT");
}

TEST_F(BadInput, KeygenIsPrivateAndNeverOverwrites) {
  ASSERT_EQ(run("keygen new"), 0);
  EXPECT_EQ(fs::status(path("new")).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  const Key first = *io::read_key_file(path("new"));
  EXPECT_EQ(run("keygen new"), 2);
  EXPECT_TRUE(*io::read_key_file(path("new")) == first);
}

TEST_F(BadInput, ExitCodesOfTheProgram) {
  const std::string command = "verify --key key --manifest manifest --entry tagged --json ";
  EXPECT_EQ(run(command + "--function ids=tagged,tagged --may-drop ids tagged"), 0);
  EXPECT_THAT(*io::read_file(path("out")), HasSubstr(R"("verdict":"clean")"));
  write("empty", {});
  EXPECT_EQ(run(command + "empty"), 1);
  EXPECT_EQ(run(command + "absent"), 2);
  EXPECT_THAT(*io::read_file(path("err")), HasSubstr("cannot open absent"));
  EXPECT_EQ(run(command + "input"), 3);
}

}  // namespace
}  // namespace cw::test
