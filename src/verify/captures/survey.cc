#include "verify/captures/survey.h"

#include <algorithm>

#include "packet/bytes.h"
#include "verify/captures/steady_clock.h"

namespace cw::verify {
namespace {

// A table that is this full takes no new key, and excuses nothing that it might have left out.
constexpr size_t kMaxKeys = 1 << 16;

// After this many frames, one digest in kSampled is followed for how often it is seen.
constexpr uint64_t kUnsampled = 1 << 16;
constexpr uint64_t kSampled = 16;

template <typename Map>
auto* slot(Map& map, uint64_t key) {
  return map.size() < kMaxKeys || map.contains(key) ? &map[key] : nullptr;
}

uint64_t link_sender_of(const Dissected& frame) {
  return hash_of(frame.sender, frame.vantage, frame.inner.connection.proto, frame.inner.connection.family);
}

uint64_t address_of(const Dissected& frame) {
  return hash_of(frame.inner.connection.src, frame.inner.connection.proto);
}

// A first fragment shows its ports, though the parser gives it none.
bool begins_tunnel_packet(const packet::Parsed& packet) {
  if (!packet.fragment || packet.body.size() < packet.transport + packet::kUdpSize) return false;
  if (packet::fragment_of(packet).offset != 0) return false;
  packet::Parsed whole = packet;
  whole.fragment = false;
  if (whole.connection.proto == packet::kUdp) {
    whole.connection.dest_port = packet::load_be16(&whole.body[whole.transport + 2]);
    whole.payload += packet::kUdpSize;
  }
  return wrap_of(whole) != packet::Wrap::kNone;
}

}  // namespace

Result<packet::CaptureGaps> for_each_frame(const CaptureInput& input,
                                           const std::function<void(const packet::CapturedFrame&)>& visit) {
  const Result<std::unique_ptr<packet::FrameReader>> reader = input.open();
  if (!reader) return reader.error();
  while (true) {
    const Result<std::optional<packet::CapturedFrame>> frame = (*reader)->next();
    if (!frame) return frame.error();
    if (!*frame) return (*reader)->gaps();
    visit(**frame);
  }
}

Result<Survey> Survey::of(const CaptureInput& input, const packet::Digester& digester) {
  Survey survey;
  RepeatWindow window([&](const Repeats& repeats) { survey.depths.count(repeats); });
  SteadyClock clock;
  Nanos latest = 0;
  const Result<packet::CaptureGaps> gaps = for_each_frame(input, [&](const packet::CapturedFrame& captured) {
    Dissected frame(captured, digester);
    survey.note(captured, frame);
    latest = std::max(latest, captured.time);
    survey.disorder = std::max(survey.disorder, latest - captured.time);
    frame.clock = clock.read(frame.clock);
    if (survey.frames <= kUnsampled || frame.digest % kSampled == 0) window.add(frame);
  });
  if (!gaps) return gaps.error();
  window.end_before(kForever);
  survey.gaps = *gaps;
  survey.lost += gaps->lost;
  return survey;
}

void Survey::note(const packet::CapturedFrame& captured, const Dissected& frame) {
  ++frames;
  lost += frame.lost_before;
  cooked_v1 |= captured.link == packet::Link::kSll;
  if (captured.link == packet::Link::kUnknown) unknown_link_types.insert(captured.link_type);
  if (frame.snapped) ++snapped;
  if (frame.snapped && frame.inner.connection.family != 0)
    shortest_snapped = std::min(shortest_snapped, frame.inner.body.size());
  if (frame.opaque) {
    ++opaque;
    opaque_sizes.insert(frame.outer.body.size() + frame.outer.zeros);
  }
  if (uint64_t* count = slot(wrappings_, frame.wrapping)) ++*count;
  if (begins_tunnel_packet(frame.inner)) {
    const Connection& ends = frame.inner.connection;
    const uint64_t wrapping = hash_of(frame.wrapping, ends.src, ends.dest, packet::Wrap::kTunnel);
    if (uint64_t* count = slot(tunnel_fragments_, wrapping)) ++*count;
  }
  if (frame.inner.connection.family != 0 && !frame.inner.cut && !frame.inner.fragment) {
    for (Checksums* sums :
         {slot(by_link_sender_, link_sender_of(frame)), slot(by_address_, address_of(frame))}) {
      if (sums != nullptr) ++(frame.unfinished ? sums->unfinished : sums->finished);
    }
  }
  if (frame.chatter != packet::Chatter::kNone) {
    Hashes& heard = frame.chatter == packet::Chatter::kOneLink ? link_chatter_ : subnet_chatter_;
    if (heard.size() < kMaxKeys) heard.insert({frame.sender, frame.digest});
  }
}

uint64_t Survey::wrapped(uint64_t wrapping) const {
  const auto found = wrappings_.find(wrapping);
  if (found != wrappings_.end()) return found->second;
  return wrappings_.size() < kMaxKeys ? 0 : 1;
}

bool Survey::offloads(const Dissected& frame) const {
  const auto mostly = [](const auto& senders, uint64_t key, uint64_t least) {
    const auto found = senders.find(key);
    return found != senders.end() && found->second.unfinished >= std::max(least, found->second.finished);
  };
  // In a short capture, a few packets are all the habit that there can be.
  return mostly(by_link_sender_, link_sender_of(frame), std::min(kHabit, frames / kHabit + 1)) ||
         mostly(by_address_, address_of(frame), kHabit);
}

bool Survey::hears(const Dissected& chatter) const {
  const Hashes& heard = chatter.chatter == packet::Chatter::kOneLink ? link_chatter_ : subnet_chatter_;
  return heard.size() >= kMaxKeys || heard.contains(chatter.sender) || heard.contains(chatter.digest);
}

bool Survey::on_another_subnet_than(const Survey& other) const {
  const auto shared = [&](uint64_t heard) { return other.subnet_chatter_.contains(heard); };
  return !subnet_chatter_.empty() && !other.subnet_chatter_.empty() &&
         std::ranges::none_of(subnet_chatter_, shared);
}

bool Survey::has_tunnel_fragments_beyond(const Survey& other) const {
  return std::ranges::any_of(tunnel_fragments_, [&](const auto& entry) {
    return entry.second >= kHabit && other.wrapped(entry.first) == 0 &&
           !other.tunnel_fragments_.contains(entry.first);
  });
}

}  // namespace cw::verify
