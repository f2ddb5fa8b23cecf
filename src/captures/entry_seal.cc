#include "captures/entry_seal.h"

#include "tap/records.h"

namespace cw::verify {

Error wrong_entry(std::string_view why) {
  return fail(Code::kInvalid, "the entry capture is not the one that tag wrote with this manifest: {}", why);
}

Result<EntrySeal> EntrySeal::of(const CaptureInput& input, const packet::Digester& digester) {
  EntrySeal seal;
  const Result<packet::CaptureGaps> read = for_each_frame(input, [&](const packet::CapturedFrame& frame) {
    const packet::Digested packet =
        digester.digest(covered_layer(layers_of(packet::parse(frame.bytes, frame.link))));
    ++seal.frames;
    seal.sum += packet.digest + tap::bound(static_cast<uint8_t>(packet.health), packet.digest);
  });
  if (!read) return read.error();
  return seal;
}

Status EntrySeal::check(const CaptureInput& entry, const packet::Digester& digester) const {
  const Result<EntrySeal> found = of(entry, digester);
  if (!found) return found.error();
  if (found->frames < frames)
    return wrong_entry(fmt::format("it ends early, after {} frames", found->frames));
  if (found->frames > frames) return wrong_entry(fmt::format("it has more than {} frames", frames));
  if (found->sum != sum) return wrong_entry("some of its frames differ");
  return {};
}

}  // namespace cw::verify
