#include "captures/survey.h"

#include <algorithm>

#include "captures/garbled_tags.h"
#include "captures/steady_clock.h"
#include "captures/uncovered.h"
#include "packet/bytes.h"

namespace cw::verify {
namespace {

// After this many frames, one digest in kSampled is followed for how often it is seen.
constexpr uint64_t kUnsampled = 1 << 16;
constexpr uint64_t kSampled = 16;

// The share of a capture from which a form is how it was made, and not what a link added or took.
constexpr uint64_t kFormShare = 4;

// Says that frames of these sizes fill the snap length.
class SnappedReader : public packet::FrameReader {
 public:
  SnappedReader(std::unique_ptr<FrameReader> file, std::set<size_t> sizes)
      : file_(std::move(file)), sizes_(std::move(sizes)) {}

  Result<std::optional<packet::CapturedFrame>> next() override {
    Result<std::optional<packet::CapturedFrame>> read = file_->next();
    if (read && *read) (*read)->fills_snap_length |= sizes_.contains((*read)->bytes.size());
    return read;
  }

  packet::CaptureGaps gaps() const override { return file_->gaps(); }

 private:
  std::unique_ptr<FrameReader> file_;
  std::set<size_t> sizes_;
};

size_t trailer_past_padding(const Dissected& frame) {
  constexpr size_t kPaddedBody = 46;
  const size_t body = frame.outer.body.size();
  return std::max(body + frame.trailer_size, kPaddedBody) - std::max(body, kPaddedBody);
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

// A frame that is shorter than its IP length was cut in capturing if no frame that came its way is longer.
Result<Survey> Survey::of(CaptureInput& input, const packet::Digester& digester) {
  Result<Survey> survey = read(input, digester);
  if (!survey) return survey;
  std::set<size_t> sizes;
  for (const auto& [key, longest] : survey->longest_) {
    if (longest.cut) sizes.insert(longest.size);
  }
  if (sizes.empty()) return survey;
  input.open = [open = input.open, sizes]() -> Result<std::unique_ptr<packet::FrameReader>> {
    Result<std::unique_ptr<packet::FrameReader>> file = open();
    if (!file) return file;
    return {std::make_unique<SnappedReader>(std::move(*file), sizes)};
  };
  return read(input, digester);
}

Result<Survey> Survey::read(const CaptureInput& input, const packet::Digester& digester) {
  Survey survey;
  RepeatWindow window([&](const Repeats& repeats) { survey.depths.count(repeats); });
  SteadyClock clock;
  Nanos latest = 0;
  Nanos last = 0;
  const Result<packet::CaptureGaps> gaps = for_each_frame(input, [&](const packet::CapturedFrame& captured) {
    Dissected frame(captured, digester);
    survey.note(captured, frame);
    latest = std::max(latest, captured.time);
    survey.disorder = std::max(survey.disorder, latest - captured.time);
    survey.falls += std::exchange(last, captured.time) - captured.time > SteadyClock::kMaxDisorder;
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
  garbled += has_garbled_tags(captured.bytes, captured.link);
  cooked_v1 |= captured.link == packet::Link::kSll;
  if (captured.link == packet::Link::kUnknown) unknown_link_types.insert(captured.link_type);
  if (frame.snapped) ++snapped;
  if (frame.snapped && frame.inner.connection.family != 0)
    shortest_snapped = std::min(shortest_snapped, frame.inner.body.size());
  if (frame.opaque) {
    ++opaque;
    opaque_sizes.insert(frame.outer.body.size() + frame.outer.zeros);
  }
  tails += frame.tail != 0 && !frame.partial;
  uncovered_sum += hash_of(frame.digest, Uncovered::of(frame, true).hash());
  in_mirrors_ += !frame.mirrors.empty();
  for (const Tunnel& mirror : frame.mirrors) {
    if (in_mirrors_ < kMaxHabitKeys) mirrored_[mirror.ends].insert(hash_of(frame.digest, mirror.whole));
  }
  if (frame.trailer_size != 0) {
    if (++trailers_ < kMaxHabitKeys) trailed_.insert(hash_of(frame.digest, frame.trailer));
    ++trailer_sizes_[trailer_past_padding(frame)];
  }
  offloads.note(frame);
  note_segment(frame);
  merges_segments |= frame.inner.connection.proto == packet::kTcp && is_oversized(frame.inner);
  if (frame.inner.connection.family != 0) ip_bytes_ += stated_size(frame.inner);
  if (frame.inner.connection.proto == packet::kUdp && !frame.inner.fragment) {
    ++all_datagrams_;
    ++datagrams_[stated_size(frame.inner)];
    if (looks_merged(frame)) ++merged_datagrams_[stated_size(frame.inner)];
  }
  if (const uint8_t proto = frame.inner.connection.proto;
      (proto == packet::kTcp || proto == packet::kUdp) && !frame.inner.fragment) {
    ++sizes_[proto][stated_size(frame.inner)];
    if (frame.snapped && frame.inner.cut && frame.inner.checksum == 0) headless_.insert(proto);
  }
  wrappings.note(frame);
  Longest* longest =
      slot(longest_, hash_of(captured.interface, frame.wraps.empty() ? 0 : frame.wraps.front()));
  if (const size_t size = captured.bytes.size(); longest != nullptr && size >= longest->size) {
    const bool cut = frame.inner.cut && !frame.snapped;
    *longest = {size, cut || (longest->cut && size == longest->size)};
  }
  const Connection& inner = frame.inner.connection;
  const uint16_t udp_port = inner.proto == packet::kUdp ? inner.dest_port : 0;
  udp_ports_[udp_port] = udp_port != 0;
  errors_ += inner.proto == packet::kIcmp || inner.proto == packet::kIcmp6;
  if (const Form form = form_of(frame); form.key != 0) {
    if (FormCount* count = slot(forms_, form.key)) *count = {form.name, count->frames + 1, udp_port};
  }
  if (begins_tunnel_packet(frame.inner)) {
    const uint64_t wrapping =
        hash_of(frame.wrapping, wrap_between(frame.inner.connection, packet::Wrap::kTunnel));
    if (uint64_t* count = slot(tunnel_fragments_, wrapping)) ++*count;
  }
  if (const Connection& ends = frame.inner.connection;
      ends.family != 0 && frame.chatter == packet::Chatter::kNone) {
    if (uint64_t* count = slot(ttls_, hash_of(ends.src, ends.dest, frame.inner.ttl))) ++*count;
  }
  if (frame.chatter != packet::Chatter::kNone) {
    Hashes& heard = frame.chatter == packet::Chatter::kOneLink ? link_chatter_ : subnet_chatter_;
    if (heard.size() < kMaxHabitKeys) heard.insert({frame.sender, frame.digest});
    if (uint64_t* copies = slot(chatter_copies_, frame.digest)) ++*copies;
  }
}

void Survey::note_segment(const Dissected& frame) {
  const packet::Parsed& packet = frame.inner;
  if (packet.connection.proto != packet::kTcp || packet.checksum == 0 || packet.payload == packet.body.size())
    return;
  const Segment now{hash_of(frame.tag, packet::load_be32(&packet.body[packet.transport + 4])), frame.vantage,
                    stated_size(packet)};
  const Segment before = std::exchange(segments_[now.start % segments_.size()], now);
  cut_twice += before.start == now.start && before.vantage != now.vantage && before.size != now.size;
}

bool Survey::shares(const Hashes& ours, const Hashes& theirs) {
  const uint64_t both = std::ranges::count_if(ours, [&](uint64_t each) { return theirs.contains(each); });
  return both != 0 && is_large(both, std::min(ours.size(), theirs.size()));
}

boost::unordered_flat_map<uint64_t, Likeness> Survey::compare_mirrors(const Survey& other) const {
  boost::unordered_flat_map<uint64_t, Likeness> meanings;
  for (const auto& [ends, ours] : mirrored_) {
    const auto theirs = other.mirrored_.find(ends);
    if (theirs == other.mirrored_.end()) continue;
    const uint64_t both =
        std::ranges::count_if(ours, [&](uint64_t each) { return theirs->second.contains(each); });
    const bool are_sessions = !shares(ours, theirs->second) && is_mirrored();
    meanings[ends] = nearly_all(both, std::min(ours.size(), theirs->second.size())) ? Likeness::kChanged
                     : are_sessions                                                 ? Likeness::kSame
                                                                                    : Likeness::kDoubtful;
  }
  return meanings;
}

const packet::Parsed* Survey::carrier_of(const Dissected& frame) const {
  const packet::Parsed* tunnel = frame.tunnels.empty() ? nullptr : &frame.outer;
  const size_t own = is_mirrored() ? 1 : 0;
  if (own >= frame.mirrors.size()) return tunnel;
  const packet::Parsed& mirror = frame.mirrors[own].packet;
  return tunnel != nullptr && tunnel->body.data() < mirror.body.data() ? tunnel : &mirror;
}

bool Survey::adds_trailers(const Survey& next) const {
  return nearly_all(trailers_, frames - snapped) && !shares(trailed_, next.trailed_);
}

// A short frame is padded either before it gets a tag, or after.
bool Survey::has_usual_trailer(const Dissected& frame) const {
  return std::ranges::any_of(trailer_sizes_, [&](const auto& each) {
    return trailer_past_padding(frame) <= each.first && is_large(each.second, trailers_);
  });
}

bool Survey::is_routed_from(const Survey& other) const {
  uint64_t all = 0;
  uint64_t changed = 0;
  for (const auto& [key, count] : ttls_) {
    all += count;
    changed += count - std::min(count, value_of(other.ttls_, key));
  }
  // Packets of one host may start with several TTLs, so some agree by chance.
  return 8 * (all - changed) < all;
}

bool Survey::has_datagrams_beyond(const Survey& other) const {
  uint64_t beyond = 0;
  uint64_t bytes = 0;
  for (const auto& [size, count] : datagrams_) {
    const uint64_t more = count - std::min(count, value_of(other.datagrams_, size));
    beyond += more;
    bytes += more * size;
  }
  return beyond >= least_habit(frames) && is_large(bytes, ip_bytes_);
}

bool Survey::may_hold_parts_of(const Survey& merged, bool lacks_some) const {
  const auto is_lacking = [&](const auto& each) {
    return value_of(merged.datagrams_, each.first) > value_of(datagrams_, each.first);
  };
  size_t longest = 0;
  for (const auto& each : merged.merged_datagrams_)
    longest = std::max(longest, is_lacking(each) ? each.first : 0);
  const auto may_be_part = [&](const auto& each) {
    return each.first < longest && each.second > value_of(merged.datagrams_, each.first);
  };
  return (lacks_some || all_datagrams_ > merged.all_datagrams_) &&
         std::ranges::any_of(datagrams_, may_be_part);
}

bool Survey::may_hide_recutting_of(const Survey& other) const {
  const auto has_more = [](const Counts& ours, const Counts& theirs) {
    return std::ranges::any_of(ours,
                               [&](const auto& each) { return each.second > value_of(theirs, each.first); });
  };
  return std::ranges::any_of(headless_, [&](uint8_t proto) {
    const auto theirs = other.sizes_.find(proto);
    return theirs != other.sizes_.end() && has_more(sizes_.at(proto), theirs->second) &&
           has_more(theirs->second, sizes_.at(proto));
  });
}

bool Survey::may_hold(const Dissected& frame) const {
  const packet::Parsed& packet = frame.inner;
  return packet.connection.proto != packet::kUdp || packet.fragment ||
         datagrams_.contains(stated_size(packet));
}

bool Survey::recuts_datagrams_of(const Survey& other) const {
  return has_datagrams_beyond(other) && other.has_datagrams_beyond(*this);
}

std::optional<std::string_view> Survey::form_beyond(const Survey& other) const {
  for (const auto& [key, form] : forms_) {
    // If the other has next to nothing in their place, they were dropped, rejected or added, and wrap none of
    // its frames.
    const uint64_t theirs = other.frames - (other.errors_ - std::min(errors_, other.errors_));
    const bool may_wrap = !other.udp_ports_[form.udp_port] &&
                          (form.frames == frames ||
                           theirs >= frames - form.frames + std::min(form.frames, theirs) / kFormShare);
    if (may_wrap && form.frames >= std::max(kHabit, frames / kFormShare) && !other.forms_.contains(key))
      return form.name;
  }
  return std::nullopt;
}

bool Survey::has_many_more(uint64_t form, const Survey& other) const {
  return value_of(forms_, form).frames >= value_of(other.forms_, form).frames + kHabit;
}

bool Survey::differs_in_forms_from(const Survey& other) const {
  return std::ranges::any_of(forms_, [&](const auto& entry) { return has_many_more(entry.first, other); }) ||
         std::ranges::any_of(other.forms_,
                             [&](const auto& entry) { return other.has_many_more(entry.first, *this); });
}

bool Survey::hears(const Dissected& chatter) const {
  const Hashes& heard = chatter.chatter == packet::Chatter::kOneLink ? link_chatter_ : subnet_chatter_;
  return heard.size() >= kMaxHabitKeys || heard.contains(chatter.sender) || heard.contains(chatter.digest);
}

bool Survey::on_another_subnet_than(const Survey& other) const {
  const auto shared = [&](uint64_t heard) { return other.subnet_chatter_.contains(heard); };
  return !subnet_chatter_.empty() && !other.subnet_chatter_.empty() &&
         std::ranges::none_of(subnet_chatter_, shared);
}

bool Survey::has_tunnel_fragments_beyond(const Survey& other) const {
  return std::ranges::any_of(tunnel_fragments_, [&](const auto& entry) {
    return entry.second >= kHabit && other.wrappings.count(entry.first) == 0 &&
           !other.tunnel_fragments_.contains(entry.first);
  });
}

}  // namespace cw::verify
