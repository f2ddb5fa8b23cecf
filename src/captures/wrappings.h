#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "captures/dissection.h"

namespace cw::verify {

// The tunnels and mirrors that a capture's frames are in.
class Wrappings {
 public:
  void note(const Dissected& frame);

  // How many frames have this Dissected::wrapping.
  uint64_t count(uint64_t wrapping) const { return value_of(by_wrapping_, wrapping).frames; }

 private:
  friend class OwnWraps;

  struct Wrapping {
    uint64_t frames = 0;
    Dissected::Wraps wraps;
  };

  uint64_t frames_ = 0;  // Less the chatter that is in none.
  boost::unordered_flat_map<uint64_t, Wrapping> by_wrapping_;
  boost::unordered_flat_map<uint64_t, uint64_t> by_wrap_;
  boost::unordered_flat_map<uint64_t, uint64_t> by_ends_;   // The innermost addresses.
  boost::unordered_flat_map<uint64_t, uint64_t> by_route_;  // Those and the wrapping.
  bool full_ = false;
};

// The outer wraps that one capture has and another has nowhere. They are a way of capturing only if nearly
// every frame has as many.
class OwnWraps {
 public:
  OwnWraps(const Wrappings& ours, const Wrappings& theirs);

  // Whether the frame is in nothing but what the capture puts around every frame.
  bool explain(const Dissected& frame) const;

  // `frame` is of the capture that has `later`, and `original` of the one that has `earlier`.
  static Likeness compare(const Dissected& frame, const OwnWraps& later, const Dissected& original,
                          const OwnWraps& earlier);

 private:
  size_t depth_of(const Dissected::Wraps& wraps) const;
  Likeness of_depth(size_t depth) const;
  Likeness of_route(const Dissected& frame, size_t depth) const;

  const Wrappings& ours_;
  const Wrappings& theirs_;
  std::map<size_t, uint64_t> by_depth_;
};

}  // namespace cw::verify
