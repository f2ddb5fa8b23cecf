#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "lab/cloud/device.h"
#include "lab/cloud/truth.h"
#include "lab/traffic/packet_builder.h"
#include "lab/traffic/random.h"

namespace cw::cloud {

inline constexpr Mac kRouterMac{2, 0, 0, 0, 0, 1};
inline constexpr std::array kFirewallMacs{Mac{2, 0, 0, 0, 0, 2}, Mac{2, 0, 0, 0, 0, 3}};  // At fw-a and fw-b.
Mac mac_of_guest(uint32_t guest);

// All that the taps watch, on one thread: guests, their peers, a firewall, and a switch that tampers.
//
//     guests' devices -- switch -- fw-a [firewall] fw-b -- switch -- uplink
//
// Every method may be called from any thread.
class Fabric {
 public:
  // In the calling thread's namespace. `tampering` is the share of packets that get a deed.
  static Result<std::unique_ptr<Fabric>> start(uint64_t seed, double tampering);

  // From `at`, the guest and its peer send each other UDP, each at `rate` packets a second on average.
  void boot(uint32_t guest, Device device, double rate, Nanos at);

  // The guest sends no more. Its peer cannot know, and goes on for a moment.
  void halt(uint32_t guest);

  // The switch delivers to this device as well as to the guest's own, as OVN does in a migration.
  void begin_move(uint32_t guest, Device device);
  void finish_move(uint32_t guest);  // The guest now sends by the new one.

  // Takes the guest's oldest device from the switch, and deletes it.
  void unplug(uint32_t guest);

  // Ends the traffic, and waits for what is under way.
  Truth finish();

 private:
  struct Guest {
    std::vector<Device> devices;  // Oldest first.
    size_t speaks_by = 0;
    Nanos mean_gap = 0;
    std::array<Nanos, 2> next{};  // When it sends, and when its peer does.
    std::array<Nanos, 2> until{};
  };

  struct Packet {
    uint32_t guest = 0;
    bool inbound = false;
    Connection connection;
    Nanos sent = 0;
    std::optional<Place> at = Place::kFirstLink;  // None once it has arrived, or a deed has dropped it.
    std::optional<Harm> planned;
    std::optional<Harm> done;
  };

  Fabric(uint64_t seed, double tampering, std::vector<Device> own, io::Descriptor socket);

  void run(const std::stop_token& stop);
  Nanos send_due();
  void originate(uint32_t guest, bool inbound);
  lab::Frame make_frame(const Packet& packet, Place place);
  static void address(lab::Frame& frame, const Packet& packet, Place place);
  void cross(Place place, lab::Frame frame);
  void pass_on(Place place, lab::Frame frame);
  void deliver(const lab::Frame& frame);
  std::vector<const Device*> receivers_of(const Packet& packet) const;
  std::vector<lab::Frame> transmit(const Device& device, const lab::Frame& frame) const;
  Packet& packet_of(const lab::Frame& frame);
  void note_copy(const Packet& packet);
  void note_life(const Packet& packet, Kind kind, Place place);

  const double tampering_;
  const std::vector<Device> own_;  // fw-a, fw-b and uplink.
  const io::Descriptor socket_;    // The switch's. It gets each IPv4 frame once the taps have let it in.
  std::mutex mutex_;
  lab::Random random_;
  std::map<uint32_t, Guest> guests_;
  std::deque<Packet> packets_;  // By the serial in their payloads.
  Truth truth_;
  std::jthread thread_;
};

}  // namespace cw::cloud
