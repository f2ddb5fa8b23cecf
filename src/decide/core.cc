#include "decide/core.h"

#include <boost/crc.hpp>

#include "decide/state.h"

namespace cw::decide {
namespace {

constexpr char kFormat = 1;
constexpr size_t kChecksumBytes = 4;

// It covers the chain's shape too, so that no other chain's state is taken for this one's.
uint32_t checksum(const Chain& chain, std::string_view bytes) {
  std::string shape;
  Writer writer(shape);
  for (const Hop& hop : chain) {
    writer.varint(hop.kind);
    for (const bool rule : {hop.rules.may_drop, hop.rules.may_send, hop.rules.rewrites}) writer.varint(rule);
  }
  boost::crc_32_type crc;
  crc.process_bytes(shape.data(), shape.size());
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

}  // namespace

Core::Core(const Chain& chain, Nanos start, Caps caps)
    : state_(std::make_unique<State>(chain, start, caps)) {}
Core::Core(Core&&) noexcept = default;
Core& Core::operator=(Core&&) noexcept = default;
Core::~Core() = default;

void Core::join(Source source, Nanos from) { state_->join(source, from); }
void Core::leave(Source source, Nanos until) { state_->log(source).leave(until); }
void Core::add(Source source, std::span<const Sighting> sightings) { state_->log(source).add(sightings); }
void Core::add(const Gap& gap) { state_->add(gap); }
void Core::reach(Source source, Nanos through) { state_->log(source).reach(std::min(through, kForever)); }
void Core::advance(Output& out) { state_->advance(out); }

Nanos Core::now() const { return state_->now; }
Place Core::taken(Source source) const { return state_->log(source).taken(); }
Place Core::added(Source source) const { return state_->log(source).added(); }
Place Core::decided(Source tagger) const { return state_->fates.first_unsettled(tagger); }

bool Core::is_decided(Source tagger, Place place) const {
  return place < taken(tagger) && state_->fates.ending(id_of(tagger, place)).has_value();
}

Nanos Core::told_through() const { return state_->told_through(); }
bool Core::idle() const { return state_->idle(); }
size_t Core::bytes() const { return state_->bytes(); }
void Core::rename(const std::function<void(Names&)>& rename) { state_->rename(rename); }

std::string Core::save(size_t most_bytes) const {
  const auto write = [](State& state) {
    std::string bytes(1, kFormat);
    Archive archive(bytes, state.now);
    state.transfer(archive);
    return bytes;
  };
  std::string bytes = write(*state_);
  if (size_t kept = state_->most_kept(); bytes.size() > most_bytes && kept > 0) {
    State smaller = *state_;
    while (bytes.size() > most_bytes && kept > 0) {
      kept = std::min(kept / 2, kept * most_bytes / bytes.size());
      smaller.shed(kept, kept);
      bytes = write(smaller);
    }
  }
  const uint32_t sum = checksum(state_->chain(), bytes);
  Writer(bytes).fixed(sum, kChecksumBytes);
  return bytes;
}

Result<Core> Core::load(const Chain& chain, Nanos now, std::string_view bytes, Caps caps) {
  if (bytes.size() <= kChecksumBytes || bytes.front() != kFormat) {
    return fail(Code::kInvalid, "the saved counts are of an unknown format");
  }
  const std::string_view body = bytes.substr(0, bytes.size() - kChecksumBytes);
  if (Reader(bytes.substr(body.size())).fixed(kChecksumBytes) != checksum(chain, body)) {
    return fail(Code::kInvalid, "the saved counts are damaged, or of a chain with other settings");
  }
  Core core(chain, now, caps);
  Archive archive(body.substr(1), now);
  core.state_->transfer(archive);
  if (!archive.ok() || !archive.done()) return fail(Code::kInvalid, "the saved counts are malformed");
  core.state_->fates.trim();
  return core;
}

}  // namespace cw::decide
