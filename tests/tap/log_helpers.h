#pragma once

#include <gmock/gmock.h>

#include "tap/pull_service.h"

namespace cw::tap {

inline Sighting sighting(Digest digest, Nanos time, Health health = Health::kHealthy) {
  return {digest, time, static_cast<Tag>(digest % 7), health};
}

// Adds `runs` full runs, a microsecond a packet, and returns the time after them.
inline Nanos fill(Log& log, size_t runs, Nanos time) {
  for (size_t i = 0; i < runs * kMaxRunPackets; ++i, time += kMicrosecond) log.add(sighting(i + 1, time), {});
  log.close();
  return time;
}

// One session, whose every pull and answer goes through the codec.
class Puller {
 public:
  explicit Puller(PullService& service, uint64_t session = 1) : service_(service), session_(session) {}

  PullAnswer pull(Nanos through, const Pull& contents = {}) {
    Pull request = contents;
    request.session = session_;
    request.sequence = sequence_++;
    const Result<PullAnswer> answer = service_.pull(*decode_pull(encode(request)), through, through);
    EXPECT_TRUE(answer) << answer.error().message;
    const std::string bytes = encode(*answer);
    last_size = bytes.size();
    EXPECT_EQ(*decode_pull_answer(bytes), *answer);
    return *answer;
  }

  PullAnswer subscribe(const std::vector<LogKey>& keys, Nanos through = 0) {
    Pull request;
    for (const LogKey& key : keys) request.subscribe.push_back({.key = key});
    return pull(through, request);
  }

  size_t last_size = 0;

 private:
  PullService& service_;
  uint64_t session_;
  uint64_t sequence_ = 0;
};

}  // namespace cw::tap
