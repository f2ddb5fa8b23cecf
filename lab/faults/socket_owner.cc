#include "lab/faults/socket_owner.h"

#include <fmt/format.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>

#include <bit>
#include <filesystem>

#include "os/udp.h"

namespace cw::lab {

ino_t tcp_socket_inode(const sockaddr& own, const sockaddr& peer) {
  const auto from = std::bit_cast<sockaddr_in>(own);
  const auto to = std::bit_cast<sockaddr_in>(peer);
  struct Question {
    nlmsghdr header;
    inet_diag_req_v2 body;
  };
  const Question question{
      {.nlmsg_len = sizeof(Question), .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
      {.sdiag_family = AF_INET,
       .sdiag_protocol = IPPROTO_TCP,
       .idiag_states = ~0U,
       .id = {.idiag_sport = from.sin_port,
              .idiag_dport = to.sin_port,
              .idiag_src = {from.sin_addr.s_addr},
              .idiag_dst = {to.sin_addr.s_addr},
              .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } answer{};
  const io::Descriptor kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (kernel.get() < 0 || send(kernel.get(), &question, sizeof question, 0) < 0 ||
      recv(kernel.get(), &answer, sizeof answer, 0) < 0)
    return 0;
  return answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY ? answer.body.idiag_inode : 0;
}

bool holds_socket(pid_t pid, ino_t inode) {
  namespace fs = std::filesystem;
  const fs::path wanted = fmt::format("socket:[{}]", inode);
  std::error_code error;
  for (fs::directory_iterator file(fmt::format("/proc/{}/fd", pid), error); file != fs::directory_iterator();
       file.increment(error)) {
    if (fs::read_symlink(*file, error) == wanted) return true;
  }
  return false;
}

}  // namespace cw::lab
