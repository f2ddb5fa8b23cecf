#include "os/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <iterator>
#include <memory>
#include <sstream>
#include <system_error>

#include "base/text.h"

namespace cw::io {
namespace {

namespace fs = std::filesystem;

struct Closer {
  void operator()(FILE* file) const { std::fclose(file); }
};
using File = std::unique_ptr<FILE, Closer>;

Error failure(std::string_view action, const fs::path& path) {
  const int cause = errno;
  return fail(cause == ENOENT ? Code::kNotFound : Code::kIo, "cannot {} {}: {}", action, path.string(),
              std::generic_category().message(cause));
}

Status sync_path(const fs::path& path) {
  const File file(std::fopen(path.empty() ? "." : path.c_str(), "re"));
  if (!file || fsync(fileno(file.get())) != 0) return failure("sync", path);
  return {};
}

constexpr size_t kSpareBytes = 4096;

fs::path spare_of(const fs::path& path) { return fs::path(path) += ".spare"; }

// It truncates only afterward, so the file keeps its blocks.
Status overwrite(const fs::path& path, std::string_view contents) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600);
  const File file(descriptor < 0 ? nullptr : fdopen(descriptor, "w"));
  const bool written = file &&
                       ::write(descriptor, contents.data(), contents.size()) == std::ssize(contents) &&
                       ftruncate(descriptor, std::ssize(contents)) == 0 && fsync(descriptor) == 0;
  return written ? Status() : failure("write", path);
}

}  // namespace

Result<std::string> read_file(const fs::path& path) {
  const File file(std::fopen(path.c_str(), "re"));
  if (!file) return failure("read", path);
  std::string contents;
  std::array<char, 16 << 10> piece;
  while (!std::feof(file.get())) {
    contents.append(piece.data(), std::fread(piece.data(), 1, piece.size(), file.get()));
    if (std::ferror(file.get())) return failure("read", path);
  }
  return contents;
}

Result<std::string> read_trimmed(const fs::path& path) {
  auto contents = read_file(path);
  if (contents) *contents = std::string(trim(*contents));
  return contents;
}

Result<std::vector<std::string>> read_words(const fs::path& path) {
  const auto contents = read_trimmed(path);
  if (!contents) return contents.error();
  std::istringstream words(*contents);
  return std::vector<std::string>(std::istream_iterator<std::string>(words), {});
}

Result<std::shared_ptr<void>> lock_file(const fs::path& path) {
  if (Status made = make_folders(path.parent_path()); !made) return made.error();
  File file(std::fopen(path.c_str(), "ae"));
  // A tap must forward from a disk that has turned read-only. NFS locks only a file that is open for writing.
  if (!file && errno == EROFS) file.reset(std::fopen(path.c_str(), "re"));
  if (!file) return failure("open", path);
  if (flock(fileno(file.get()), LOCK_EX | LOCK_NB) == 0) return std::shared_ptr<void>(std::move(file));
  if (errno != EWOULDBLOCK) return failure("lock", path);
  return fail(Code::kConflict, "another process is using {}", path.parent_path().string());
}

Status rename_synced(const fs::path& from, const fs::path& to) {
  if (Status synced = sync_path(from); !synced) return synced;
  return std::rename(from.c_str(), to.c_str()) == 0 ? sync_path(to.parent_path()) : failure("write", to);
}

Status keep_spare(const fs::path& path) {
  std::error_code unread;
  const size_t size = fs::file_size(path, unread);
  return overwrite(spare_of(path), std::string(unread ? kSpareBytes : size, '\n'));
}

Status replace_through_spare(const fs::path& path, std::string_view contents) {
  const fs::path spare = spare_of(path);
  const fs::path former = fs::path(path) += ".former";
  if (Status written = overwrite(spare, contents); !written) return written;
  std::error_code ignored;
  fs::remove(former, ignored);
  fs::create_hard_link(path, former, ignored);  // Without it there is only no spare for the next time.
  if (Status renamed = rename_synced(spare, path); !renamed) return renamed;
  fs::rename(former, spare, ignored);
  (void)keep_spare(path);
  return {};
}

Status make_folders(const fs::path& path) {
  std::error_code ignored;
  if (path.empty() || fs::is_directory(path, ignored)) return {};
  if (Status made = make_folders(path.parent_path()); !made) return made;
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) return failure("make the folder", path);
  return {};
}

Status write_file(const fs::path& path, std::string_view contents, Sync sync) {
  if (Status made = make_folders(path.parent_path()); !made) return made;
  const std::string draft = path.string() + ".new";
  const int descriptor = open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC | O_NOFOLLOW, 0600);
  const File file(descriptor < 0 ? nullptr : fdopen(descriptor, "w"));
  const bool written = file &&
                       std::fwrite(contents.data(), 1, contents.size(), file.get()) == contents.size() &&
                       std::fflush(file.get()) == 0 && (sync == Sync::kNo || fsync(descriptor) == 0);
  if (!written || std::rename(draft.c_str(), path.c_str()) != 0) return failure("write", path);
  return sync == Sync::kYes ? sync_path(path.parent_path()) : Status();
}

}  // namespace cw::io
