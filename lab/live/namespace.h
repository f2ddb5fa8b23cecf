#pragma once

#include <string>

#include "os/udp.h"

namespace cw::lab {

// A network namespace with no name, so it goes, with its devices, when the last process that uses it does.
class Namespace {
 public:
  // Keeps the calling thread in a namespace for as long as it lives. The sockets, threads and processes that
  // the thread makes meanwhile stay there.
  class Visit {
   public:
    explicit Visit(const Namespace& visited);
    ~Visit();
    Visit(const Visit&) = delete;
    Visit& operator=(const Visit&) = delete;

   private:
    io::Descriptor before_;
  };

  // It routes between its devices, accepts any source address, and speaks no IPv6. Needs root.
  static Result<Namespace> make();

  std::string path() const;  // By which `ip` knows it.

 private:
  explicit Namespace(io::Descriptor fd) : fd_(std::move(fd)) {}

  io::Descriptor fd_;
};

// Gives `commands`, one a line, to iproute2's `ip` or `bridge` in the calling thread's namespace.
Status run_batch(const std::string& program, const std::string& commands);

}  // namespace cw::lab
