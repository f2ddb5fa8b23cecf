#include "lab/cloud/fabric.h"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if_arp.h>
#include <unistd.h>

#include "lab/live/station_runner.h"
#include "packet/bytes.h"

namespace cw::cloud {
namespace {

using lab::Frame;

constexpr size_t kUplink = 2;  // In `own_`.
constexpr size_t kSerialAt = 42;
constexpr size_t kLongestFrame = 1514;
constexpr uint64_t kConnections = 3;  // Of each guest.
constexpr int kSocketBytes = 64 << 20;
constexpr Nanos kPeerGoesOn = 300 * kMillisecond;
constexpr Nanos kLongestWait = 10 * kMillisecond;
constexpr Nanos kTimeToArrive = 500 * kMillisecond;

std::vector<Frame> read_frames(int file) {
  std::vector<Frame> frames;
  std::array<uint8_t, kLongestFrame> buffer{};
  // NOLINTNEXTLINE(clang-analyzer-unix.BlockInCriticalSection): it never blocks.
  for (ssize_t size = 0; (size = read(file, buffer.data(), buffer.size())) > 0;)
    frames.emplace_back(buffer.begin(), buffer.begin() + size);
  return frames;
}

// A frame that is refused never arrives, and so is known as lost.
void write_to(const Device& device, const Frame& frame) {
  std::ignore = ::write(device.file.get(), frame.data(), frame.size());
}

}  // namespace

Mac mac_of_guest(uint32_t guest) {
  return {0xfa,
          0x16,
          0x3e,
          static_cast<uint8_t>(guest >> 16),
          static_cast<uint8_t>(guest >> 8),
          static_cast<uint8_t>(guest)};
}

Result<std::unique_ptr<Fabric>> Fabric::start(uint64_t seed, double tampering) {
  std::vector<Device> own;
  for (const char* name : {"fw-a", "fw-b", "uplink"}) {
    auto device = Device::make(name, {2, 0, 0, 0, 1, static_cast<uint8_t>(own.size())});
    if (!device) return device.error();
    own.push_back(std::move(*device));
  }
  io::Descriptor line(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, htons(ETH_P_IP)));
  // Only Ethernet frames from the devices: the nodes' own talk on loopback must not reach the switch.
  std::array<sock_filter, 4> code{
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_HATYPE)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ARPHRD_ETHER, 0, 1), BPF_STMT(BPF_RET | BPF_K, kLongestFrame),
       BPF_STMT(BPF_RET | BPF_K, 0)}};
  const sock_fprog filter{code.size(), code.data()};
  if (setsockopt(line.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) != 0 ||
      setsockopt(line.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kSocketBytes, sizeof kSocketBytes) != 0)
    return fail(Code::kIo, "cannot open the switch's socket: {}", std::generic_category().message(errno));
  return std::unique_ptr<Fabric>(new Fabric(seed, tampering, std::move(own), std::move(line)));
}

Fabric::Fabric(uint64_t seed, double tampering, std::vector<Device> own, io::Descriptor socket)
    : tampering_(tampering),
      own_(std::move(own)),
      socket_(std::move(socket)),
      random_(seed),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Fabric::boot(uint32_t guest, Device device, double rate, Nanos at) {
  const std::scoped_lock lock(mutex_);
  Guest& booted = guests_[guest] = {
      .mean_gap = static_cast<Nanos>(kSecond / rate), .next = {at, at}, .until = {kForever, kForever}};
  booted.devices.push_back(std::move(device));
}

void Fabric::halt(uint32_t guest) {
  const std::scoped_lock lock(mutex_);
  guests_.at(guest).until = {kLongAgo, lab::lab_now() + kPeerGoesOn};
}

void Fabric::begin_move(uint32_t guest, Device device) {
  const std::scoped_lock lock(mutex_);
  guests_.at(guest).devices.push_back(std::move(device));
}

void Fabric::finish_move(uint32_t guest) {
  const std::scoped_lock lock(mutex_);
  guests_.at(guest).speaks_by = 1;
}

void Fabric::unplug(uint32_t guest) {
  std::optional<Device> oldest;  // Deleting it is slow, so that waits until the lock is free.
  const std::scoped_lock lock(mutex_);
  Guest& unplugged = guests_.at(guest);
  oldest = std::move(unplugged.devices.front());
  unplugged.devices.erase(unplugged.devices.begin());
  unplugged.speaks_by = 0;
}

Truth Fabric::finish() {
  {
    const std::scoped_lock lock(mutex_);
    for (auto& [number, guest] : guests_) guest.until = {kLongAgo, kLongAgo};
  }
  lab::sleep_until(lab::lab_now() + kTimeToArrive);
  thread_ = {};
  for (const Packet& packet : packets_) {
    if (packet.at) note_life(packet, Kind::kDrop, *packet.at);
  }
  return std::move(truth_);
}

void Fabric::run(const std::stop_token& stop) {
  io::sharpen_timers();
  io::raise_priority(10);  // As a switch in the kernel would not wait for other programs.
  for (Nanos wait = 0; !stop.stop_requested();) {
    io::wait_readable(std::array{socket_.get()}, io::monotonic_now() + wait);
    const std::scoped_lock lock(mutex_);
    for (Frame& frame : read_frames(socket_.get())) {
      const Place place = packet_of(frame).at == Place::kFirstLink ? Place::kFirstLink : Place::kLastLink;
      cross(place, std::move(frame));
    }
    wait = send_due();
  }
}

// Returns the time until the next is due.
Nanos Fabric::send_due() {
  const Nanos now = lab::lab_now();
  Nanos earliest = now + kLongestWait;
  for (auto& [number, guest] : guests_) {
    for (const bool inbound : {false, true}) {
      Nanos& next = guest.next.at(inbound ? 1 : 0);
      const Nanos until = guest.until.at(inbound ? 1 : 0);
      for (; next <= now && next < until; next += static_cast<Nanos>(random_.exponential(guest.mean_gap)))
        originate(number, inbound);
      if (next < until) earliest = std::min(earliest, next);
    }
  }
  return earliest - lab::lab_now();
}

void Fabric::originate(uint32_t guest, bool inbound) {
  Packet packet{.guest = guest, .inbound = inbound};
  Connection& ends = packet.connection;
  ends = lab::make_connection(packet::kUdp,
                              fmt::format("10.{}.{}.{}", guest >> 16, guest >> 8 & 255, guest & 255),
                              20'000 + random_.below(kConnections), "198.51.100.9", 443);
  if (inbound) {
    std::swap(ends.src, ends.dest);
    std::swap(ends.src_port, ends.dest_port);
  }
  packet.sent = lab::lab_now();
  if (random_.chance(tampering_)) {
    const auto kind = static_cast<Kind>(random_.below(4));
    const auto place = kind == Kind::kReroute ? Place::kFunction : static_cast<Place>(random_.below(3));
    packet.planned = {Harm::Cause::kDeed, kind, place, ends, packet.sent};
  }
  truth_.sent.push_back(packet.sent);
  const Guest& sender = guests_.at(guest);
  write_to(inbound ? own_[kUplink] : sender.devices.at(sender.speaks_by),
           make_frame(packet, Place::kFirstLink));
}

// Gives the packet its serial.
Frame Fabric::make_frame(const Packet& packet, Place place) {
  std::vector<uint8_t> payload(random_.chance(0.5) ? 20 + random_.below(100) : 1400);
  packet::store<uint32_t>(payload.data(), packets_.size());
  packet::store<uint64_t>(&payload[sizeof(uint32_t)], random_.bits());
  packets_.push_back(packet);
  Frame frame = lab::build_frame({.connection = packet.connection, .payload = payload});
  address(frame, packet, place);
  return frame;
}

// Gives a frame the Ethernet addresses that it has there. It leaves the firewall with the last link's.
void Fabric::address(Frame& frame, const Packet& packet, Place place) {
  std::array way{mac_of_guest(packet.guest), kFirewallMacs[0], kFirewallMacs[1], kRouterMac};
  if (packet.inbound) std::ranges::reverse(way);
  const size_t from = place == Place::kLastLink ? 2 : 0;
  std::ranges::copy(way.at(from + 1), frame.begin());
  std::ranges::copy(way.at(from), frame.begin() + ETH_ALEN);
}

Fabric::Packet& Fabric::packet_of(const Frame& frame) {
  return packets_.at(packet::load<uint32_t>(&frame.at(kSerialAt)));
}

// Does the deed that is planned here, unless it would need a receiver that has gone.
void Fabric::cross(Place place, Frame frame) {  // NOLINT(misc-no-recursion)
  Packet& packet = packet_of(frame);
  packet.at = place;
  const std::optional<Harm> deed = packet.planned;
  const bool is_reroute = deed && deed->kind == Kind::kReroute;
  if (!deed || place != (is_reroute ? Place::kFirstLink : deed->place) ||
      ((is_reroute || place == Place::kLastLink) && receivers_of(packet).empty()))
    return pass_on(place, frame);

  truth_.harms.push_back(*deed);
  packet.planned.reset();
  if (deed->kind == Kind::kDrop) return packet.at.reset();
  if (deed->kind == Kind::kInject) {
    Packet forged = packet;
    forged.done = deed;
    pass_on(place, frame);
    return pass_on(place, make_frame(forged, place));
  }
  packet.done = deed;
  if (is_reroute) {
    address(frame, packet, Place::kLastLink);
    return deliver(frame);
  }
  frame.back() ^= 1;
  lab::fix_checksums(frame);
  pass_on(place, frame);
}

void Fabric::pass_on(Place place, Frame frame) {  // NOLINT(misc-no-recursion)
  Packet& packet = packet_of(frame);
  if (place == Place::kLastLink) return deliver(frame);
  if (place == Place::kFunction) {
    packet.at = Place::kLastLink;
    address(frame, packet, Place::kLastLink);
    return write_to(own_[packet.inbound ? 0 : 1], frame);
  }
  for (Frame& entered : transmit(own_[packet.inbound ? 1 : 0], frame))
    cross(Place::kFunction, std::move(entered));
}

void Fabric::deliver(const Frame& frame) {
  for (const Device* device : receivers_of(packet_of(frame))) {
    for (const Frame& arrived : transmit(*device, frame)) {
      Packet& packet = packet_of(arrived);
      if (!std::exchange(packet.at, std::nullopt)) note_copy(packet);
    }
  }
}

std::vector<const Device*> Fabric::receivers_of(const Packet& packet) const {
  if (!packet.inbound) return {&own_[kUplink]};
  std::vector<const Device*> all;
  for (const Device& device : guests_.at(packet.guest).devices) all.push_back(&device);
  return all;
}

// Sends a frame out by the device, and returns what its holder then reads.
std::vector<Frame> Fabric::transmit(const Device& device, const Frame& frame) const {
  const sockaddr_ll to{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_IP), .sll_ifindex = device.index};
  sendto(socket_.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
  return read_frames(device.file.get());
}

// The copy of an altered or rerouted packet may be told as a second such.
void Fabric::note_copy(const Packet& packet) {
  note_life(packet, Kind::kInject, Place::kLastLink);
  if (packet.done && (packet.done->kind != Kind::kInject || packet.done->place != Place::kLastLink))
    note_life(packet, packet.done->kind, packet.done->place);
}

void Fabric::note_life(const Packet& packet, Kind kind, Place place) {
  truth_.harms.push_back(
      {packet.done ? Harm::Cause::kSequel : Harm::Cause::kLife, kind, place, packet.connection, packet.sent});
}

}  // namespace cw::cloud
