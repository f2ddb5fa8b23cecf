#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/point.h"
#include "os/udp.h"
#include "packet/bytes.h"

// The interfaces of this thread's network namespace, and the news of their changes.
namespace cw::kernel {

struct Link {
  int index = 0;
  std::string name;  // The primary one.
  bool is_ethernet = false;
  bool is_up = false;
  bool is_running = false;  // It is up, and has a carrier.
  MacAddress address{};

  // What it shows of the guest behind it: a veth's peer's address, or a tap device's own. Nothing for a card,
  // a bridge or a tunnel, which lead to no one guest.
  std::optional<MacAddress> guest;
  bool has_peer = false;  // Then its guest may be able to change that.

  // That may be what every guest with this name shows. It is so for an address that udev derives from a name,
  // and for a tap device's that is not of libvirt's form.
  bool is_anonymous = false;

  std::vector<std::string> marks;  // The alternative names that taps have given it.
  std::optional<int32_t> space;  // The id of its namespace, if that is another. Then `index` is of that too.
};

bool is_running(unsigned flags);  // As in Link, by an interface's flags.

// Whether it shows a guest that has this address.
bool shows(const Link& link, const MacAddress& guest);
bool shows_one_of(const Link& link, const auto& guests) {
  return std::ranges::any_of(guests, [&](const MacAddress& guest) { return shows(link, guest); });
}

// kNotFound only if Linux says that there is none. A name may be an alternative one.
Result<Link> find_link(int index, std::optional<int32_t> space = {});
Result<Link> find_link(const std::string& name);
inline bool is_missing(const Result<Link>& link) { return !link && link.error().code == Code::kNotFound; }

// With those of every namespace that this one has an id for. Linux gives one to where an interface moves.
Result<std::vector<Link>> list_links();

// Linux uses names, addresses and indexes again. A mark is random, and goes only with its interface. It also
// records a name that the interface has had. An interface needs only one for each name, whichever tap gave
// it.
std::optional<std::string> mark_of(const Link& link, const std::string& name);
Result<std::string> add_mark(const Link& link, const std::string& name);

// These wait for no lock.
std::string name_of_link(int index);                 // For a message.
Result<int> index_of_link(const std::string& name);  // As for find_link().
std::optional<MacAddress> address_of_link(int index);

// Linux has then closed it, though a program may still have a frame of it. This waits for no lock.
bool has_gone(int interface);

// All that an interface has passed, by its own counts.
struct LinkCounts {
  struct Passed {
    uint64_t frames = 0;
    uint64_t bytes = 0;
  };

  Passed received;
  Passed sent;
  uint64_t unsent = 0;  // Frames that it has dropped instead.

  const Passed& of(Point::Direction direction) const {
    return direction == Point::Direction::kRx ? received : sent;
  }
};
LinkCounts counts_in(Bytes stats);  // An rtnl_link_stats64.

// But for those that have gone. This waits for no lock either, but reads every interface's counts. Nothing if
// interfaces changed meanwhile.
std::optional<std::map<int, LinkCounts>> counts_of_links(const std::set<int>& interfaces);

// What may have changed.
struct LinkNews {
  std::set<int> interfaces;
  std::set<int> refiltered;         // Those of them whose qdiscs or filters have,
  std::set<int> deleted;            // those that have left the namespace,
  std::set<int> moved;              // and those of these that live on in another.
  std::set<int> ran;                // Those that were running at some time.
  std::set<int> made;               // Those that have just come into being here.
  std::map<int, Link> tap_devices;  // Those that still exist, as last told of.

  struct Addressed {
    LinkCounts counts;  // When the address was first told of.
    bool was_up = false;
    bool is_latest = false;
  };
  std::map<int, std::map<MacAddress, Addressed>> addresses;  // That each has had.

  // Each name that was told of, the interfaces that have had it, and whether each was up meanwhile.
  std::map<std::string, std::map<int, bool>> names;

  bool anything = false;       // Something has changed that is no one interface's,
  bool is_incomplete = false;  // or some news was lost.

  // It was read just now, so it answers for the tap devices that it tells of. To ask Linux takes its lock.
  bool is_current = false;
  Result<Link> find(int index) const;
  Result<Link> find(const std::string& name) const;

  // What each tap device had passed before it got the address that it has now, or before this news.
  std::map<int, LinkCounts> counts_as_addressed() const;

  bool concerns(int interface) const { return anything || interfaces.contains(interface); }
};

Result<io::Descriptor> listen_to_links();         // It can be read once there is news.
bool read_link_news(int socket, LinkNews& news);  // Adds to it. Returns whether there was any.

}  // namespace cw::kernel
