#pragma once

#include <map>
#include <string>
#include <vector>

#include "net/link.h"

namespace cw::io {

// Holds each other server to a share of this node's connections and memory, however many links it opens.
class ServerShares {
 public:
  // Counts a link that has opened, and has its standing. Returns the one that its server must give up for it,
  // if any.
  Link* add(Link& link);
  void remove(Link& link);

  // Whether the link's server has had this node hold too much: messages half received, and answers unread.
  bool holds_too_much(const Link& link) const;

 private:
  // A server's name, and whether the certificate counts. An expelled one must take nothing from its
  // successor.
  using Share = std::pair<std::string, bool>;
  static Share share_of(const Link& link);

  std::map<Share, std::vector<Link*>> links_;  // Oldest first.
};

}  // namespace cw::io
