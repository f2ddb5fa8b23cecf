#pragma once

#include <sys/socket.h>
#include <sys/types.h>

// Which process of this machine is at the other end of a connection.
namespace cw::lab {

// The inode of the IPv4 TCP socket at `own` that is connected to `peer`; 0 if there is none.
ino_t tcp_socket_inode(const sockaddr& own, const sockaddr& peer);

bool holds_socket(pid_t pid, ino_t inode);

}  // namespace cw::lab
