#include "packet/chosen_id.h"

#include "packet/bytes.h"
#include "packet/segmenter.h"

namespace cw::packet {
namespace {

constexpr size_t kFragmentIdAt = kIpv6Size + 4;

bool has_fragment_id(const Parsed& packet) {
  return packet.fragment && packet.connection.family == 6 && packet.connection.proto == kUdp &&
         packet.transport == kIpv6Size + kFragmentHeaderSize &&
         load<uint32_t>(&packet.body[kFragmentIdAt]) != 0;
}

}  // namespace

bool may_have_chosen_id(const Parsed& packet) {
  return has_fragment_id(packet) || (may_wrap(packet) && has_fragment_id(layers_of(packet).back()));
}

void restore_id(std::span<uint8_t> frame, RaisedId raised) {
  if (raised.by != 0) {
    store_be16(&frame[raised.at], load_be16(&frame[raised.at]) - raised.by);
  } else {
    const Bytes fragment = layers_of(parse(frame)).back().body;
    store<uint32_t>(&frame[fragment.data() - frame.data() + kFragmentIdAt], 0);
  }
  finish_checksums(frame);
}

}  // namespace cw::packet
