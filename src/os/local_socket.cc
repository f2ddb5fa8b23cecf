#include "os/local_socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstring>

namespace cw::io {
namespace {

// A message's length, which carries its descriptor.
struct Header {
  uint32_t size = 0;
  iovec part{&size, sizeof size};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

// An address holds only 107 bytes, so it names the folder by a descriptor.
bool at_path(int (*call)(int, const sockaddr*, socklen_t), int socket, const std::filesystem::path& path) {
  const Descriptor folder(open(path.parent_path().c_str(), O_PATH | O_CLOEXEC));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path, sizeof address.sun_path - 1, "/proc/self/fd/{}/{}", folder.get(),
                   path.filename().string());
  return TEMP_FAILURE_RETRY(call(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address)) == 0;
}

}  // namespace

// With a timeout, Linux ends a call with EINTR whenever the process is stopped and continued.
LocalSocket::LocalSocket(int fd) : fd_(fd) {
  const timeval patience{.tv_sec = kPatience / kSecond};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
    setsockopt(fd, SOL_SOCKET, option, &patience, sizeof patience);
}

std::optional<LocalSocket> LocalSocket::listen(const std::filesystem::path& path) {
  LocalSocket own(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  unlink(path.c_str());
  if (!at_path(bind, own.fd(), path) || ::listen(own.fd(), 1) != 0) return std::nullopt;
  return own;
}

std::optional<LocalSocket> LocalSocket::connect(const std::filesystem::path& path) {
  LocalSocket own(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!at_path(::connect, own.fd(), path)) return std::nullopt;
  return own;
}

std::optional<LocalSocket> LocalSocket::accept() const {
  LocalSocket accepted(static_cast<int>(TEMP_FAILURE_RETRY(accept4(fd(), nullptr, nullptr, SOCK_CLOEXEC))));
  if (accepted.fd() < 0) return std::nullopt;
  return accepted;
}

bool LocalSocket::send(std::string_view bytes, int descriptor) const {
  Header header{static_cast<uint32_t>(bytes.size())};
  cmsghdr* rights = CMSG_FIRSTHDR(&header.message);
  *rights = {CMSG_LEN(sizeof descriptor), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), &descriptor, sizeof descriptor);
  if (descriptor < 0) header.message.msg_controllen = 0;
  if (header.size != bytes.size() ||
      TEMP_FAILURE_RETRY(sendmsg(fd(), &header.message, MSG_NOSIGNAL)) != sizeof header.size)
    return false;
  while (!bytes.empty()) {
    const ssize_t sent = TEMP_FAILURE_RETRY(::send(fd(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
    if (sent <= 0) return false;
    bytes.remove_prefix(sent);
  }
  return true;
}

std::optional<LocalSocket::Message> LocalSocket::receive() const {
  Header header;
  if (TEMP_FAILURE_RETRY(recvmsg(fd(), &header.message, MSG_WAITALL | MSG_CMSG_CLOEXEC)) !=
      sizeof header.size)
    return std::nullopt;
  int descriptor = -1;
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&header.message))
    std::memcpy(&descriptor, CMSG_DATA(rights), sizeof descriptor);
  Message message{std::string(header.size, 0), Descriptor(descriptor)};
  for (size_t had = 0; had < header.size;) {
    const ssize_t got = TEMP_FAILURE_RETRY(recv(fd(), &message.bytes[had], header.size - had, 0));
    if (got <= 0) return std::nullopt;
    had += got;
  }
  return message;
}

}  // namespace cw::io
