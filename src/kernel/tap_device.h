#pragma once

#include "base/result.h"
#include "io/udp.h"

namespace cw::kernel {

// A tap device of this process's own, with no queueing discipline and with the offloads that Linux has for
// one. It goes when this does.
class TapDevice {
 public:
  // It is named `prefix` and a number, and errors call it `title`. It is down at first.
  static Result<TapDevice> make(const char* prefix, std::string title, int queue_length);
  Status bring_up() const;

  int fd() const { return fd_.get(); }
  int index() const { return index_; }
  uint8_t uncut() const { return uncut_; }  // The Record flags of the merged frames that it takes whole.
  bool is_up() const;

  Error failed_to(std::string_view what) const;  // With the cause in errno.

 private:
  explicit TapDevice(std::string title) : title_(std::move(title)) {}

  std::string title_;
  io::Descriptor fd_{-1};
  io::Descriptor control_{-1};
  int index_ = 0;
  uint8_t uncut_ = 0;
};

}  // namespace cw::kernel
