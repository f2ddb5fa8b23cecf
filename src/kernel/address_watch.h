#pragma once

#include <map>

#include "kernel/bindings.h"
#include "kernel/reader.h"

namespace cw::kernel {

// A tap device may outlast its guest. The program goes by its index, and so logs the next guest's frames for
// the last one's chain until the tap has acted. But Linux tells of the device's new address before that guest
// can run. So if the news is read after the ring is closed, and is shown to this before the ring is read, no
// such frame is given to the chain, however late the tap is.
class AddressWatch {
 public:
  explicit AddressWatch(const Bindings& bindings) : bindings_(bindings) {}

  // Call the first before the program has the point, and the second once it no longer has.
  void begin(Reader::PointId point, const Bindings::Key& key);
  void end(Reader::PointId point);
  void forget(uint32_t slot);  // As it is closed.

  // Hides what was logged from `since` on, at each device that has had another address. Repeat it before each
  // reading of the ring, until the news is acted on, since points may begin meanwhile.
  void hear(const LinkNews& news, Nanos since, Reader& reader);

  // The news has been acted on. The points that are left are shown again from now on.
  void settle(const LinkNews& news, Reader& reader);

 private:
  struct Watched {
    Bindings::Key key;
    std::optional<MacAddress> address;  // If the point depends on it.
    Nanos ended_at = kForever;
    bool is_hidden = false;
  };

  const Bindings& bindings_;
  std::map<std::pair<int, Reader::PointId>, Watched> points_;  // By interface.
  std::map<Reader::PointId, int> interfaces_;                  // Of those that have not ended.
};

}  // namespace cw::kernel
