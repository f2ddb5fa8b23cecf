#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"

namespace cw::lab {

// Stands on loopback in front of nodes' TCP ports, and cuts nodes off from each other. It needs no
// privileges. As with TCP over a broken network, a cut closes nothing: the bytes wait, and come late once it
// is healed. Every method may be called from any thread.
class Relay {
 public:
  using Nodes = std::set<std::string>;

  static constexpr const char* kFront = "127.0.0.2";  // Where nodes are told that the others are.
  static constexpr const char* kBack = "127.0.0.1";   // Where they really listen.

  struct Options {
    std::vector<std::pair<std::string, uint16_t>> ports;  // By node.
    std::function<pid_t(const std::string& node)> pid;    // Tells whose a connection is. 0 if it is down.
  };

  static Result<std::unique_ptr<Relay>> open(Options options);
  virtual ~Relay() = default;

  // Holds all that `from` send to `to`, for as long as the returned value lives.
  virtual std::shared_ptr<void> cut(Nodes from, Nodes to) = 0;
};

}  // namespace cw::lab
