#pragma once

#include "packet/bytes.h"
#include "tests/captures/fixture.h"
#include "tests/packet/frames.h"

// Traffic, and what links and ways of capturing do to it.
namespace cw::test {

using Change = std::function<Trace(Trace)>;

inline constexpr size_t kMss = 1200;
inline constexpr size_t kVictim = 301;

Trace call_traffic();
Frame numbered_bytes(size_t from, size_t size);

// One connection's packets of kMss bytes, in bursts of three.
std::function<Trace()> bulk(Connection connection, size_t size = kMss);

Change each(const std::function<Frame(Frame)>& change);
Change each_into(const std::function<std::vector<Frame>(const Frame&)>& change);
Change then(const Change& first, const Change& second);
Trace unchanged(Trace trace);
Change wrapped(lab::Wrapping wrapping, uint32_t id = 42);
Change header(size_t at, size_t count, const std::string& with);
Change snapped(size_t size);
Frame offloaded(Frame frame);
Frame finished(Frame frame);

// As GRO does it: a packet joins the one before if it follows on from it.
Change merged(size_t most);

Change split(size_t size);

// Last fragment first. It keeps the packet's checksum, right or wrong.
Change fragmented(size_t size);

std::string sll2(int interface);
Change twice(const std::string& first, const std::string& second);
Change logged(const std::vector<int>& hooks);
Change with_chatter(const Frame& chatter, uint8_t sender);
Frame lldp();
Trace without_chatter(Trace trace);
Frame routed(Frame frame);

// Like `mergecap -a` on the captures of two interfaces.
Trace joined(Trace trace);

class Captured : public CaptureTest {
 protected:
  Trace tag_and_cross(const Trace& input = call_traffic()) { return cross_reference_path(tag(input)); }

  // With trace[index] replaced by what `change` makes of it.
  static Trace with_one(Trace trace, const Change& change, size_t index = kVictim) {
    const Trace changed = change({trace[index]});
    trace.insert(trace.erase(trace.begin() + index), changed.begin(), changed.end());
    return trace;
  }
};

}  // namespace cw::test
