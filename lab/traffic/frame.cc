#include "lab/traffic/frame.h"

#include <netinet/in.h>
#include <nmmintrin.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "packet/vxlan.h"

namespace cw::lab {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;
using boost::endian::store_big_u16;
using boost::endian::store_big_u32;

constexpr size_t kIp = 14;
constexpr size_t kTransport = kIp + 20;
constexpr size_t kStampSize = 8;  // A mark and the serial. In a bare ACK they are TCP's two timestamps.
constexpr uint32_t kMark = 0x43574c42;
constexpr size_t kSource = 6;
constexpr uint8_t kCopysSource = 6;  // Its first byte.
constexpr std::array<uint8_t, kIp> kEthernet = {2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, 1, 8, 0};

uint32_t add_words(const uint8_t* data, size_t size) {
  uint32_t sum = 0;
  for (size_t i = 0; i < size; i += 2) sum += load_big_u16(data + i);
  return sum;
}

uint16_t checksum(uint32_t sum) {
  sum = (sum & 0xffff) + (sum >> 16);
  return ~(sum + (sum >> 16));
}

void write_ip(const Offer& offer, uint32_t serial, uint8_t* ip) {
  ip[0] = 0x45;
  store_big_u16(ip + 2, offer.size - kIp);
  store_big_u16(ip + 4, serial);
  ip[6] = 0x40;  // Don't fragment.
  ip[8] = 64;
  ip[9] = offer.application == Application::kTcp ? IPPROTO_TCP : IPPROTO_UDP;
  store_big_u32(ip + 12, offer.src);
  store_big_u32(ip + 16, offer.dest);
  store_big_u16(ip + 10, checksum(add_words(ip, 20)));
}

// These two return the size of what they wrote.
size_t write_tcp(const Offer& offer, uint8_t* tcp) {
  tcp[12] = 0x80;
  tcp[13] = offer.last ? 0x11 : 0x10;
  store_big_u16(tcp + 14, 0xffff);
  store_big_u32(tcp + 20, 0x0101080a);  // The timestamps option.
  return 24;
}

size_t write_udp(const Offer& offer, uint8_t* udp) {
  store_big_u16(udp + 4, offer.size - kTransport);
  if (offer.application == Application::kRtp) udp[8] = 0x80;
  return 10;
}

}  // namespace

void write_frame(const Offer& offer, uint32_t serial, uint8_t* out) {
  std::memset(out, 0, offer.size);
  std::ranges::copy(kEthernet, out);
  write_ip(offer, serial, out + kIp);

  uint8_t* transport = out + kTransport;
  store_big_u16(transport, offer.src_port);
  store_big_u16(transport + 2, offer.dest_port);
  const bool tcp = offer.application == Application::kTcp;
  const size_t header = tcp ? write_tcp(offer, transport) : write_udp(offer, transport);

  uint8_t* stamp = out + offer.size - kStampSize;
  store_big_u32(stamp, kMark);
  store_big_u32(stamp + 4, serial);

  const uint32_t pseudo_header = add_words(out + kIp + 12, 8) + out[kIp + 9] + offer.size - kTransport;
  const uint16_t sum = checksum(pseudo_header + add_words(transport, header) + add_words(stamp, kStampSize));
  store_big_u16(transport + (tcp ? 16 : 6), sum == 0 && !tcp ? 0xffff : sum);
}

void number_copy(std::span<uint8_t> frame, uint32_t serial) {
  frame[kSource] = kCopysSource;
  store_big_u32(&frame[kSource + 2], serial);
}

uint32_t serial_of(Bytes frame) { return load_big_u32(frame.last(4).data()); }

uint32_t own_serial_of(Bytes frame) {
  return frame.size() > kIp && frame[kSource] == kCopysSource ? load_big_u32(&frame[kSource + 2])
                                                              : serial_of(frame);
}

Offer offer_of(Bytes frame) {
  const uint16_t dest_port = load_big_u16(&frame[kTransport + 2]);
  const Application over_udp = dest_port == 53 ? Application::kDns : Application::kRtp;
  return {.src = load_big_u32(&frame[kIp + 12]),
          .dest = load_big_u32(&frame[kIp + 16]),
          .src_port = load_big_u16(&frame[kTransport]),
          .dest_port = dest_port,
          .size = static_cast<uint16_t>(frame.size()),
          .application = frame[kIp + 9] == IPPROTO_TCP ? Application::kTcp : over_udp};
}

void alter_frame(std::span<uint8_t> frame) {
  const auto mark = frame.last(kStampSize).begin();
  std::swap_ranges(mark, mark + 2, mark + 2);
}

void alter_envelope(std::span<uint8_t> datagram, uint64_t choice) {
  uint8_t* frame = &datagram[packet::kVxlanSize];
  if (choice % 3 == 0) {
    datagram[packet::kVxlanSize - 1] ^= 1;
  } else if (choice % 3 == 1) {
    frame[kSource - 1] ^= 0x40;
  } else {
    frame[kIp + 8] -= 1 + choice / 3 % 50;
    store_big_u16(frame + kIp + 10, 0);
    store_big_u16(frame + kIp + 10, checksum(add_words(frame + kIp, 20)));
  }
}

uint32_t fingerprint(Bytes frame) {
  uint64_t crc = frame.size();
  for (; frame.size() >= 8; frame = frame.subspan(8)) {
    crc = _mm_crc32_u64(crc, boost::endian::load_little_u64(frame.data()));
  }
  for (const uint8_t byte : frame) crc = _mm_crc32_u8(crc, byte);
  return crc;
}

}  // namespace cw::lab
