#include "os/key_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <fstream>

namespace cw::io {

Result<Key> read_key_file(const std::string& path) {
  std::array<char, 256> text{};  // A capture named by mistake is not read whole.
  std::ifstream file(path);
  if (file) file.read(text.data(), text.size());
  if (!file.is_open() || file.bad()) {
    return fail(Code::kIo, "cannot read the key file {}: {}", path, std::strerror(errno));
  }
  Result<Key> key = Key::from_hex(std::string_view(text.data(), file.gcount()));
  if (key) return key;
  return fail(Code::kInvalid, "{} is not a key file: {}, as `chainwitness keygen` writes", path,
              key.error().message);
}

Status create_key_file(const std::string& path, const Key& key) {
  const int file = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (file < 0 && errno == EEXIST)
    return fail(Code::kConflict, "{} exists, and keygen never overwrites", path);
  if (file < 0) return fail(Code::kIo, "cannot create {}: {}", path, std::strerror(errno));

  const std::string line = key.to_hex() + "\n";
  Status status;
  if (::write(file, line.data(), line.size()) != std::ssize(line) || fsync(file) != 0) {
    status = fail(Code::kIo, "cannot write {}: {}", path, std::strerror(errno));
    unlink(path.c_str());
  }
  close(file);
  return status;
}

}  // namespace cw::io
