#include "setup/recovery/backup_file.h"

#include <cstring>

#include "base/wire.h"

namespace cw::node {
namespace {

constexpr std::string_view kTitle = "ChainWitness backup ";
constexpr std::string_view kWhole = "1\n";  // The two versions.
constexpr std::string_view kIncremental = "2\n";
constexpr size_t kFrameHead = 8;
constexpr size_t kLargestChunk = 64 << 20;
constexpr size_t kSumBytes = 32;

void add_to(crypto_generichash_state& sum, std::string_view bytes) {
  crypto_generichash_update(&sum, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

std::string total_of(const crypto_generichash_state& so_far) {
  crypto_generichash_state sum = so_far;
  std::string total(kSumBytes, 0);
  crypto_generichash_final(&sum, reinterpret_cast<unsigned char*>(total.data()), total.size());
  return total;
}

}  // namespace

Status BackupWriter::open(const std::filesystem::path& path, Nanos made_at, const std::string& base_sum) {
  Result<io::DraftFile> draft = io::DraftFile::create_new(path);
  if (!draft) return draft.error();
  draft_ = std::move(*draft);
  out_.open(draft_.path(), std::ios::binary);
  crypto_generichash_init(&sum_, nullptr, 0, kSumBytes);
  std::string head = fmt::format("{}{}", kTitle, base_sum.empty() ? kWhole : kIncremental);
  Writer(head).fixed(made_at, sizeof made_at);
  return write(head + base_sum);
}

Status BackupWriter::add(raft::GroupId group, const raft::pb::Chunk& chunk) {
  std::string frame;
  Writer(frame).fixed(chunk.ByteSizeLong(), 4);
  Writer(frame).fixed(group, 4);
  chunk.AppendToString(&frame);
  return write(frame);
}

Result<uint64_t> BackupWriter::finish() {
  Status status = write(std::string(kFrameHead, 0));
  total_ = total_of(sum_);
  if (status) status = write(total_);
  if (status) status = draft_.publish();
  if (!status) return status.error();
  return static_cast<uint64_t>(out_.tellp());
}

Status BackupWriter::write(std::string_view bytes) {
  add_to(sum_, bytes);
  if (out_ << bytes << std::flush) return {};
  return fail(Code::kIo, "cannot write {}: {}", draft_.name(), std::strerror(errno));
}

Status BackupReader::open(const std::filesystem::path& path) {
  path_ = path;
  in_.open(path, std::ios::binary);
  if (!in_) return fail(Code::kNotFound, "cannot read {}: {}", path.string(), std::strerror(errno));
  return in_.seekg(0) ? Status()
                      : fail(Code::kInvalid, "{} must be a file, since it is read twice", path.string());
}

Result<BackupLabel> BackupReader::read(const ChunkVisitor& visit) {
  in_.seekg(0);
  crypto_generichash_state sum;
  crypto_generichash_init(&sum, nullptr, 0, kSumBytes);
  const auto take = [&](size_t size) {
    std::string bytes(size, 0);
    in_.read(bytes.data(), std::ssize(bytes));
    add_to(sum, bytes);
    return bytes;
  };
  const Error cut_off = fail(Code::kInvalid, "{} is cut off before its end", path_.string());
  const Error damaged = fail(Code::kInvalid, "{} is damaged", path_.string());
  if (take(kTitle.size()) != kTitle)
    return fail(Code::kInvalid, "{} is not a ChainWitness backup", path_.string());
  const std::string version = take(kWhole.size());
  if (version != kWhole && version != kIncremental)
    return in_ ? fail(Code::kInvalid, "{} is a backup of a later release, or was copied as text",
                      path_.string())
               : cut_off;
  const auto made_at = static_cast<Nanos>(Reader(take(sizeof(Nanos))).fixed(sizeof(Nanos)));
  const std::string base_sum = take(version == kWhole ? 0 : kSumBytes);

  while (in_) {
    const size_t size = Reader(take(4)).fixed(4);
    const raft::GroupId group = Reader(take(4)).fixed(4);
    if (size == 0) break;
    if (size > kLargestChunk) return damaged;
    const std::string bytes = take(size);
    if (!in_ || !visit) continue;
    const auto chunk = parse_message<raft::pb::Chunk>(bytes);
    if (!chunk) return damaged;
    if (Status used = visit(group, *chunk); !used) return used.error();
  }
  const std::string expected = total_of(sum);
  const bool same = take(kSumBytes) == expected;
  if (!in_) return cut_off;
  return same ? Result<BackupLabel>(BackupLabel{made_at, base_sum, expected}) : damaged;
}

}  // namespace cw::node
