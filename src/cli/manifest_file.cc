#include "cli/manifest_file.h"

#include <zlib.h>

#include <cerrno>
#include <cstring>

namespace cw::cli {
namespace {

constexpr std::string_view kMagic = "CWMANIF";
constexpr uint8_t kVersion = 5;
constexpr uint8_t kFirstVersion = 1;
constexpr uint8_t kLastLegacyVersion = 3;
constexpr uint8_t kLastWithoutEnvelopes = 4;
constexpr size_t kKeyCheckSize = 8;

// Names the digests and tags of packet::Digester. Files that list no envelopes name none, and have these.
constexpr std::string_view kDigest = "aes-1";

// A record is its length, a CRC-32 of its bytes, and the bytes. An empty one ends the file.
constexpr size_t kFieldSize = 4;
constexpr size_t kMaxRecordSize = 64 << 20;  // Holds a round that closes the most flows a tagger can have.

std::string key_check(const Key& key) {
  return key.derive("manifest check").to_bytes().substr(0, kKeyCheckSize);
}

uint32_t checksum(std::string_view record) {
  return crc32_z(1, reinterpret_cast<const Bytef*>(record.data()), record.size());
}

void note_version(tap::Manifest& manifest, uint8_t version) {
  const auto note = [&](timing::legacy::Plan& plan) {
    plan.pulled = version < 2;
    plan.overtaken = version < 3;
  };
  if (manifest.round && manifest.round->legacy_plan) note(*manifest.round->legacy_plan);
  for (tap::Opened& opened : manifest.opened) {
    if (opened.own_lane) note(*opened.own_lane);
  }
}

}  // namespace

Result<ManifestWriter> ManifestWriter::create(const io::DraftFile& file, const ManifestHeader& header,
                                              const Key& key) {
  ManifestWriter writer;
  writer.path_ = file.name();
  writer.file_.open(file.path(), std::ios::binary);
  if (!writer.file_) return fail(Code::kIo, "cannot create {}: {}", file.name(), std::strerror(errno));
  writer.file_ << kMagic << kVersion;

  pb::Chain settings = header.chain;
  settings.clear_key();
  settings.clear_former_key();
  std::string record = key_check(key);
  Writer out(record);
  out.fixed(header.log, sizeof header.log);
  out.text(settings.SerializeAsString());
  out.fixed(static_cast<uint8_t>(header.identity), 1);
  out.text(kDigest);
  if (header.seal) {
    out.varint(header.seal->frames);
    out.fixed(header.seal->sum, sizeof header.seal->sum);
  }
  writer.write_record(record);
  return writer;
}

void ManifestWriter::write_record(std::string_view record) {
  std::string head;
  Writer out(head);
  out.fixed(record.size(), kFieldSize);
  out.fixed(checksum(record), kFieldSize);
  file_ << head << record;
}

void ManifestWriter::write(const tap::Run& run, std::string_view envelopes) {
  std::string record;
  Writer out(record);
  codec_.write(out, run);
  write_record(record.append(envelopes));
}

Status ManifestWriter::finish() {
  write_record("");
  file_.close();
  if (!file_) return fail(Code::kIo, "cannot write {}: {}", path_, std::strerror(errno));
  return {};
}

Result<ManifestReader> ManifestReader::open(const io::InputFile& file, const Key& key) {
  ManifestReader reader;
  reader.path_ = file.name;
  reader.file_.open(file.path, std::ios::binary);
  if (!reader.file_) return fail(Code::kIo, "cannot open {}: {}", file.name, std::strerror(errno));
  if (const Status read = reader.read_header(key); !read) return read.error();
  return reader;
}

Status ManifestReader::read_header(const Key& key) {
  std::string start(kMagic.size() + 1, '\0');
  if (!file_.read(start.data(), start.size()) || !start.starts_with(kMagic)) {
    return fail(Code::kInvalid, "{} is not a manifest; `chainwitness tag --manifest` writes one", path_);
  }
  version_ = start.back();
  if (version_ < kFirstVersion || version_ > kVersion) {
    return fail(Code::kInvalid, "{} is a manifest of version {}; this program reads up to version {}", path_,
                version_, kVersion);
  }

  codec_ = tap::RunCodec(0, version_ <= kLastLegacyVersion);

  const Result<std::string> record = read_record();
  if (!record) return record.error();
  Reader in(*record);
  const std::string_view check = in.take(kKeyCheckSize);
  header_.log = in.fixed(sizeof header_.log);
  if (!header_.chain.ParseFromString(std::string(in.text())) || !in.ok()) return damaged();
  header_.identity = in.done() ? verify::Identity::kOutermost : static_cast<verify::Identity>(in.fixed(1));
  const std::string_view digest = lists_envelopes() ? in.text() : kDigest;
  if (!in.done()) header_.seal = {.frames = in.varint(), .sum = in.fixed(sizeof header_.seal->sum)};
  if (!in.ok() || header_.identity > verify::Identity::kWrapped) return damaged();
  if (digest != kDigest)
    return fail(Code::kInvalid, "{} was made with a digest that this program does not have", path_);
  if (check != key_check(key)) return fail(Code::kDenied, "{} was made with another key", path_);

  // The file is not authenticated, so it must not be able to lower the bar for a clean block.
  if (header_.chain.mac_bits() < timing::kLeastMacBits) return damaged();
  header_.chain.set_key(key.to_bytes());
  return {};
}

bool ManifestReader::lists_envelopes() const { return version_ > kLastWithoutEnvelopes; }

Error ManifestReader::damaged() const { return fail(Code::kInvalid, "the manifest {} is damaged", path_); }

Result<std::string> ManifestReader::read_record() {
  const auto cut_short = [&] { return fail(Code::kInvalid, "the manifest {} is cut short", path_); };
  std::string head(2 * kFieldSize, '\0');
  if (!file_.read(head.data(), head.size())) return cut_short();
  Reader in(head);
  const size_t size = in.fixed(kFieldSize);
  if (size > kMaxRecordSize) return damaged();
  std::string record(size, '\0');
  if (!file_.read(record.data(), record.size())) return cut_short();
  if (in.fixed(kFieldSize) != checksum(record)) return damaged();
  return record;
}

Result<std::optional<verify::ManifestRun>> ManifestReader::next() {
  if (ended_) return std::optional<verify::ManifestRun>();
  const Result<std::string> record = read_record();
  if (!record) return record.error();
  ended_ = record->empty();
  if (ended_) return std::optional<verify::ManifestRun>();
  Reader in(*record);
  tap::Run run = codec_.read(in);
  if (!in.ok() || !(in.done() || (lists_envelopes() && verify::ends_round(run.manifest)))) return damaged();
  note_version(run.manifest, version_);
  return std::optional(verify::ManifestRun{std::move(run), std::string(in.take(in.left()))});
}

}  // namespace cw::cli
