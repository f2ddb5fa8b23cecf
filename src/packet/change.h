#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <vector>

#include "base/permissions.h"
#include "packet/parser.h"

// What each permission allows a function to do to one packet. packet/interior.h holds it to the same for a
// whole connection.
//
//  - nat: the addresses, the ports and an ICMP echo's id, also where an ICMP error quotes them.
//  - normalize: the TCP options, the IP id, the sequence numbers, and where segments and fragments are cut.
//  - reject: to send a reset or an ICMP error that answers the packet.
namespace cw::packet {

inline constexpr uint8_t kTcpSyn = 0x02;
inline constexpr uint8_t kTcpRst = 0x04;
inline constexpr uint8_t kTcpAck = 0x10;

// An IP packet, split into what some permission lets change and what none does. It points into the packet.
struct Shape {
  explicit Shape(const Parsed& packet);

  // Without VLANs. A first fragment has its ports, and an ICMP echo has its id as both.
  Connection ends;
  std::optional<Connection> quoted;  // By an ICMP error. The members below are then of the quoted packet.

  uint32_t id = 0;
  uint32_t seq = 0;
  uint32_t ack = 0;  // 0 unless the flags say that it counts.
  Bytes options;

  // The headers with zeros for all other members, the checksums, and the fields that any hop may change.
  boost::container::small_vector<uint8_t, 64> rest;
  uint8_t flags = 0;
  uint32_t size = 0;  // Of the data, as the IP header states it.
  Bytes data;

 private:
  Connection split(const Parsed& packet, bool is_quote);
  void split_tcp(Bytes segment, size_t header_size);
};

Connection reversed(Connection connection);

// What a function needs to turn one packet into the other. Nothing if no permission allows it.
std::optional<Permissions> needed_for(const Shape& entered, const Shape& left);

// Whether two TCP segments' headers differ only as cutting one stream in other places makes them.
bool cut_alike(const Shape& entered, const Shape& left);

// An IP packet or fragment as a part of its datagram.
struct DatagramPart {
  // Nothing if it has IP options or extension headers, which not every fragment repeats.
  static std::optional<DatagramPart> of(const Parsed& packet);

  uint32_t offset = 0;
  bool last = false;
  uint32_t label = 0;  // What else its fragments share.

  // Translating the datagram leaves these as they are: the ports are zeros, and the checksum does not count
  // them or the addresses.
  std::vector<uint8_t> bytes;
};

enum class Answer : uint8_t { kNone = 0, kToSender = 1, kToReceiver = 2 };

// Whether `left` is a reset or an ICMP error that says that `dropped` was refused.
Answer answer_to(const Shape& dropped, const Shape& left);

}  // namespace cw::packet
