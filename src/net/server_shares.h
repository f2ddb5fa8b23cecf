#pragma once

#include <string>
#include <unordered_map>
#include <vector>

#include "net/link.h"

namespace cw::io {

// Holds each other server to a share of this node's connections and memory, however many links it opens.
class ServerShares {
 public:
  // Counts a link that has opened. Returns the one that its server must give up for it, if any.
  Link* add(Link& link);
  void remove(Link& link);

  // Whether the link's server has had this node hold too much: messages half received, and answers unread.
  bool holds_too_much(const Link& link) const;

 private:
  std::unordered_map<std::string, std::vector<Link*>> links_;  // By server, oldest first.
};

}  // namespace cw::io
