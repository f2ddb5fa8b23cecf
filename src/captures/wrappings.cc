#include "captures/wrappings.h"

#include <ranges>

namespace cw::verify {
namespace {

uint64_t ends_of(const Dissected& frame) {
  return hash_of(frame.inner.connection.src, frame.inner.connection.dest);
}

}  // namespace

void Wrappings::note(const Dissected& frame) {
  if (frame.wraps.empty() && frame.chatter != packet::Chatter::kNone) return;
  ++frames_;
  Wrapping* wrapping = slot(by_wrapping_, frame.wrapping);
  full_ |= wrapping == nullptr;
  if (full_) return;
  if (wrapping->frames++ == 0) wrapping->wraps = frame.wraps;
  if (frame.wraps.empty()) return;
  for (const uint64_t wrap : frame.wraps) ++by_wrap_[wrap];
  if (uint64_t* count = slot(by_route_, hash_of(ends_of(frame), frame.wrapping))) ++*count;
  if (uint64_t* count = slot(by_ends_, ends_of(frame))) ++*count;
}

OwnWraps::OwnWraps(const Wrappings& ours, const Wrappings& theirs) : ours_(ours), theirs_(theirs) {
  for (const auto& [key, wrapping] : ours.by_wrapping_)
    by_depth_[depth_of(wrapping.wraps)] += wrapping.frames;
}

size_t OwnWraps::depth_of(const Dissected::Wraps& wraps) const {
  return std::ranges::find_if(wraps, [&](uint64_t wrap) { return theirs_.by_wrap_.contains(wrap); }) -
         wraps.begin();
}

Likeness OwnWraps::of_depth(size_t depth) const {
  return likeness_of(value_of(by_depth_, depth), ours_.frames_);
}

// Among many tunnels, one that leads to a stranger shows by having few frames, or only some of a host's.
Likeness OwnWraps::of_route(const Dissected& frame, size_t depth) const {
  uint64_t fewest = ours_.frames_;
  for (const uint64_t wrap : frame.wraps | std::views::take(depth))
    fewest = std::min(fewest, value_of(ours_.by_wrap_, wrap));
  if (nearly_all(fewest, ours_.frames_)) return Likeness::kSame;
  const uint64_t of_ends = value_of(ours_.by_ends_, ends_of(frame));
  const uint64_t on_route = value_of(ours_.by_route_, hash_of(ends_of(frame), frame.wrapping));
  const bool rare = fewest < least_habit(ours_.frames_);
  if (of_ends == 0 || nearly_all(on_route, of_ends)) return rare ? Likeness::kDoubtful : Likeness::kSame;
  return rare && nearly_all(of_ends - on_route, of_ends) ? Likeness::kChanged : Likeness::kDoubtful;
}

bool OwnWraps::explain(const Dissected& frame) const {
  const size_t depth = frame.wraps.size();
  return depth == 0 || (depth_of(frame.wraps) == depth && of_depth(depth) == Likeness::kSame &&
                        value_of(ours_.by_wrap_, frame.wraps.back()) >= least_habit(ours_.frames_));
}

Likeness OwnWraps::compare(const Dissected& frame, const OwnWraps& later, const Dissected& original,
                           const OwnWraps& earlier) {
  if (frame.wrapping == original.wrapping) return Likeness::kSame;
  if (later.ours_.full_ || earlier.ours_.full_) return Likeness::kDoubtful;
  const size_t ours = later.depth_of(frame.wraps);
  const size_t theirs = earlier.depth_of(original.wraps);
  if (!std::ranges::equal(frame.wraps | std::views::drop(ours), original.wraps | std::views::drop(theirs))) {
    // Some packets kept this wrapping and some did not, which a link may have chosen.
    const bool many = later.ours_.count(frame.wrapping) >= earlier.ours_.count(frame.wrapping) + kHabit;
    return many ? Likeness::kDoubtful : Likeness::kChanged;
  }
  // The entry is trusted, so a packet that it holds bare is no oddity of the link's.
  return std::max({later.of_depth(ours), theirs == 0 ? Likeness::kSame : earlier.of_depth(theirs),
                   later.of_route(frame, ours)});
}

}  // namespace cw::verify
