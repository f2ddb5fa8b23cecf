#pragma once

#include "base/text.h"
#include "lab/traffic/packet_builder.h"

// Frames for the tests of the parser and the digest.
namespace cw::test {

using lab::Frame;

inline constexpr size_t kIp = packet::kEthernetSize;

inline Connection v4(uint8_t proto) {
  return lab::make_connection(proto, "192.0.2.7", 1000, "198.51.100.9", 53);
}
inline Connection v6(uint8_t proto) {
  return lab::make_connection(proto, "2001:db8::7", 1000, "2001:db8::9", 53);
}

inline Connection without_ports(Connection connection) {
  connection.src_port = connection.dest_port = 0;
  return connection;
}

inline Connection in_vlans(Connection connection, Vlans vlans) {
  connection.vlans = vlans;
  return connection;
}

inline Frame payload(size_t size) {
  Frame bytes(size);
  for (size_t i = 0; i < size; ++i) bytes[i] = 37 * i + 11;
  return bytes;
}

inline Frame frame_of(const Connection& connection, size_t payload_size = 10) {
  return lab::build_frame({.connection = connection, .payload = payload(payload_size)});
}

inline Frame hex(std::string_view text) {
  const std::string raw = *parse_hex(text);
  return {raw.begin(), raw.end()};
}

// Replaces `count` bytes at `at`.
inline Frame splice(Frame frame, size_t at, size_t count, const Frame& with) {
  frame.insert(frame.erase(frame.begin() + at, frame.begin() + at + count), with.begin(), with.end());
  return frame;
}

inline Frame resized(Frame frame, size_t size, uint8_t fill = 0) {
  frame.resize(size, fill);
  return frame;
}

// Puts an extension header of `type`, whose first byte is filled in, after the IPv6 header.
inline Frame with_extension(Frame frame, uint8_t type, Frame header) {
  header[0] = std::exchange(frame[kIp + 6], type);
  frame[kIp + 5] += header.size();
  return splice(frame, kIp + packet::kIpv6Size, 0, header);
}

inline Frame arp() {
  return hex(
      "ffffffffffff0200000000010806"
      "0001080006040001020000000001c0000207000000000000c0000200");
}

}  // namespace cw::test
