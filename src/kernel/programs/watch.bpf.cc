// A witness's or an exit's program. Every frame goes on to the interface's next filter.
#include "copy.h"

using namespace cw::kernel;

static CW_INLINE void copy_if_matched(__sk_buff* frame, const Match& match) {
  if (match.point != nullptr) copy(frame, match, [](__u64 /*time*/) { return 0; });
}

// The kernel wants a name for each parameter.
static long watch_datagram([[maybe_unused]] __u32 index, Walk* walk) {
  copy_if_matched(walk->frame, next_match(*walk));
  return has_ended(*walk) ? 1 : 0;
}

static CW_INLINE int watch(__sk_buff* frame, bool sent) {
  Walk walk;
  const Match whole = begin_walk(frame, sent, walk);
  copy_if_matched(frame, whole);
  if (whole.point == nullptr) copy_if_fragment(frame, sent);
  if (walk.step != 0) call(BPF_FUNC_loop, kMostInTrain, watch_datagram, &walk, 0);
  return TC_ACT_UNSPEC;
}

extern "C" CW_SECTION("tc") int on_rx(__sk_buff* frame) { return watch(frame, false); }
extern "C" CW_SECTION("tc") int on_tx(__sk_buff* frame) { return watch(frame, true); }
