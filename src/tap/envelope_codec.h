#pragma once

#include <span>
#include <vector>

#include "base/wire.h"
#include "packet/sighting.h"

// Lists of envelopes (run_codec.h has the bytes). A repeat costs nothing, and a new TTL two bytes.
namespace cw::tap {

void write_envelopes(Writer& out, std::span<const Envelope> envelopes);

// Returns `count` envelopes, even if the list is malformed and fails the Reader.
std::vector<Envelope> read_envelopes(Reader& in, size_t count);

// Only the keyed bits of an envelope.
void write_header(Writer& out, Envelope envelope);
Envelope read_header(Reader& in);

}  // namespace cw::tap
