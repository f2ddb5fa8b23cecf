#include "tap/envelope_codec.h"

#include <algorithm>
#include <utility>

namespace cw::tap {
namespace {

constexpr size_t kClearBytes = 2;
constexpr Envelope kUpperBytes = kHeaderMask | kUnpadded | kNoChecksum;

// How a stretch of equal envelopes differs from the stretch before it.
enum Change : uint8_t { kBackAgain, kNewTtl, kEarlierHeader, kNewHeader };

// The two latest stretches' envelopes, and the headers so far. Writer and reader keep the same.
struct History {
  Envelope last = 0;
  Envelope before_last = 0;
  std::vector<Envelope> headers;

  void add(Envelope envelope) { before_last = std::exchange(last, envelope); }
};

void write_stretch(Writer& out, History& history, Envelope envelope, size_t size) {
  const auto head = [&](Change change) { out.varint((size - 1) << 2 | change); };
  if (envelope == history.before_last) return head(kBackAgain);
  if ((envelope ^ history.last) <= kTtlMask) {
    head(kNewTtl);
    return out.fixed(envelope, 1);
  }
  const auto earlier = std::ranges::find(history.headers, envelope & kUpperBytes);
  if (earlier != history.headers.end()) {
    head(kEarlierHeader);
    out.varint(earlier - history.headers.begin());
  } else {
    head(kNewHeader);
    write_header(out, history.headers.emplace_back(envelope & kUpperBytes));
  }
  out.fixed(envelope, kClearBytes);
}

Envelope read_change(Reader& in, History& history, Change change) {
  if (change == kBackAgain) return history.before_last;
  if (change == kNewTtl) return (history.last & ~kTtlMask) | in.fixed(1);
  if (change == kNewHeader) history.headers.push_back(read_header(in));
  const uint64_t place = change == kNewHeader ? history.headers.size() - 1 : in.varint();
  if (place < history.headers.size()) return history.headers[place] | in.fixed(kClearBytes);
  in.fail();
  return 0;
}

}  // namespace

void write_envelopes(Writer& out, std::span<const Envelope> envelopes) {
  History history;
  for (auto at = envelopes.begin(); at != envelopes.end();) {
    const auto end = std::find_if(at, envelopes.end(), [&](Envelope next) { return next != *at; });
    write_stretch(out, history, *at, end - at);
    history.add(*std::exchange(at, end));
  }
}

std::vector<Envelope> read_envelopes(Reader& in, size_t count) {
  std::vector<Envelope> envelopes(count);
  History history;
  for (size_t done = 0; done < count && in.ok();) {
    const uint64_t head = in.varint();
    const uint64_t size = (head >> 2) + 1;
    history.add(read_change(in, history, static_cast<Change>(head & 3)));
    if (size > count - done) in.fail();
    if (in.ok()) std::fill_n(envelopes.begin() + std::exchange(done, done + size), size, history.last);
  }
  return envelopes;
}

void write_header(Writer& out, Envelope envelope) {
  out.fixed(envelope >> 8 * kClearBytes, kEnvelopeBytes - kClearBytes);
}

Envelope read_header(Reader& in) { return in.fixed(kEnvelopeBytes - kClearBytes) << 8 * kClearBytes; }

}  // namespace cw::tap
