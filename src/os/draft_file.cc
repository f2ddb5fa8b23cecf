#include "os/draft_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "base/key.h"
#include "os/files.h"

namespace cw::io {

namespace fs = std::filesystem;

struct DraftFile::Open {
  Open() = default;
  Open(const Open&) = delete;
  Open& operator=(const Open&) = delete;
  ~Open() {
    if (fd >= 0) close(fd);
    if (named) unlink(hidden.c_str());
  }

  int fd = -1;
  fs::path hidden;  // Its name on the way to the real one.
  bool named = false;
  bool only_new = false;
};

namespace {

Status check_absent(const std::string& name) {
  std::error_code ignored;
  return fs::exists(name, ignored) ? fail(Code::kInvalid, "{} exists already", name) : Status();
}

}  // namespace

fs::path real_path(const fs::path& path) {
  constexpr int kMostLinks = 40;
  std::error_code ignored;
  fs::path real = fs::absolute(path, ignored);
  for (int links = 0; links < kMostLinks && fs::is_symlink(real, ignored); ++links)
    real = real.parent_path() / fs::read_symlink(real, ignored);
  return fs::weakly_canonical(real, ignored);
}

Result<DraftFile> DraftFile::in_folder(const fs::path& folder, const std::string& name, mode_t mode) {
  uint64_t unique = 0;
  std::memcpy(&unique, Key::generate().bytes.data(), sizeof unique);
  auto file = std::make_shared<Open>();
  file->hidden = folder / fmt::format(".chainwitness-{:016x}", unique);
  file->fd = open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, mode);
  // NFS and FAT have no files without names.
  if (file->fd < 0 && errno == EOPNOTSUPP) {
    file->fd = open(file->hidden.c_str(), O_CREAT | O_EXCL | O_RDWR | O_CLOEXEC, mode);
    file->named = file->fd >= 0;
  }
  if (file->fd < 0) return fail(Code::kIo, "cannot create {}: {}", name, std::strerror(errno));
  DraftFile draft(name);
  draft.path_ = fmt::format("/proc/self/fd/{}", file->fd);
  draft.open_ = std::move(file);
  return draft;
}

Result<DraftFile> DraftFile::create(const std::string& name) {
  struct stat earlier{};
  const bool exists = stat(name.c_str(), &earlier) == 0;
  if (exists && !S_ISREG(earlier.st_mode)) return DraftFile(name);
  if (exists ? access(name.c_str(), W_OK) != 0 : errno != ENOENT)
    return fail(Code::kIo, "cannot create {}: {}", name, std::strerror(errno));
  Result<DraftFile> draft = in_folder(real_path(name).parent_path(), name, 0666);
  if (draft && exists) fchmod(draft->open_->fd, earlier.st_mode);
  return draft;
}

Result<DraftFile> DraftFile::create_new(const std::string& name) {
  const fs::path folder = real_path(name).parent_path();
  Status status = check_absent(name);
  if (status) status = make_folders(folder);
  Result<DraftFile> draft = status ? in_folder(folder, name, 0600) : status.error();
  if (draft) draft->open_->only_new = true;
  return draft;
}

Result<DraftFile> DraftFile::temporary() {
  const char* set = std::getenv("TMPDIR");
  const std::string folder = set != nullptr && *set != 0 ? set : "/tmp";
  return in_folder(folder, "a temporary file in " + folder, 0600);
}

Status DraftFile::publish() const {
  if (!open_) return {};
  const auto failure = [&] { return fail(Code::kIo, "cannot write {}: {}", name_, std::strerror(errno)); };
  // Its other name is to be seen only for a moment.
  if (open_->only_new && fsync(open_->fd) != 0) return failure();
  const char* hidden = open_->hidden.c_str();
  open_->named = open_->named || linkat(AT_FDCWD, path_.c_str(), AT_FDCWD, hidden, AT_SYMLINK_FOLLOW) == 0;
  if (!open_->named) return failure();
  if (open_->only_new) {
    Status status = check_absent(name_);
    if (status) status = rename_synced(open_->hidden, real_path(name_));
    if (!status) return status;
  } else if (rename(hidden, real_path(name_).c_str()) != 0) {
    return failure();
  }
  open_->named = false;
  return {};
}

}  // namespace cw::io
