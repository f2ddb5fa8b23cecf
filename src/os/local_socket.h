#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "os/udp.h"

namespace cw::io {

// A Unix socket, by which two processes pass messages and descriptors. Its folder's permissions say who may
// connect, and its path may be of any length. Calls block, for `kPatience` at most while nothing moves.
class LocalSocket {
 public:
  static constexpr Nanos kPatience = 10 * kSecond;

  struct Message {
    std::string bytes;
    Descriptor descriptor{-1};
  };

  static std::optional<LocalSocket> listen(
      const std::filesystem::path& path);  // In place of any that is there.
  static std::optional<LocalSocket> connect(const std::filesystem::path& path);
  std::optional<LocalSocket> accept() const;

  bool send(std::string_view bytes, int descriptor = -1) const;
  std::optional<Message> receive() const;

  int fd() const { return fd_.get(); }

 private:
  explicit LocalSocket(int fd);

  Descriptor fd_;
};

}  // namespace cw::io
