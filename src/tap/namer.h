#pragma once

#include <memory>

#include "chain.pb.h"
#include "packet/enveloper.h"
#include "packet/field_code.h"
#include "packet/segmenter.h"
#include "packet/vxlan.h"

namespace cw::tap {

inline packet::LinkChanges link_changes_of(const pb::Chain& settings) {
  return {settings.new_dscp(), settings.new_padding()};
}

// Gives packets their digests, tags and envelopes under one key.
struct Namer {
  // `rewritten`: some function of the chain may rewrite the fields of a packet::FieldCode.
  Namer(const Key& key, bool rewritten, packet::LinkChanges link_changes)
      : field_code(rewritten ? std::make_unique<packet::FieldCode>(key) : nullptr),
        enveloper(key, link_changes),
        digester(key) {}

  packet::Parsed begin(Bytes datagram, packet::Digested& result) const {
    return digester.digest(datagram.subspan(packet::kVxlanSize), result);
  }

  // Takes what begin() gave. `routed` is as in packet::Enveloper.
  void finish(Bytes datagram, const packet::Parsed& parsed, bool routed, packet::Digested& result) {
    if (field_code) [[unlikely]]
      field_code->restate(digester, parsed, result);
    result.envelope = enveloper.envelope(datagram, parsed, result.health, routed);
  }

  // Makes `result`, which is of another segment of this plain TCP, that of this one. It copies no data.
  void name_segment(const packet::Segmenter& merged, size_t index, packet::Digested& result) const {
    std::array<uint8_t, packet::Segmenter::kLongestPlainHeader> room;
    const packet::Parsed header = merged.write_header(index, room);
    if (field_code) [[unlikely]]
      return field_code->restate(digester, header, result, merged.piece(index));
    result.digest = digester.digest_of(header, merged.piece(index));
  }

  std::unique_ptr<packet::FieldCode> field_code;
  packet::Enveloper enveloper;
  packet::Digester digester;
};

}  // namespace cw::tap
