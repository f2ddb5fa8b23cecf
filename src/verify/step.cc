#include "verify/step.h"

#include "verify/outbox.h"

namespace cw::verify {

void VerdictCounts::add(const Verdict& verdict) {
  const auto count = [&](uint64_t& verdicts, uint64_t& their_packets) {
    ++verdicts;
    their_packets += verdict.packets;
  };
  if (verdict.outcome == Outcome::kClean) count(clean, clean_packets);
  if (verdict.outcome == Outcome::kTampered) count(tampered, tampered_packets);
  if (verdict.outcome == Outcome::kUnverifiable) count(unverifiable, unverifiable_packets);
  for (const Finding& found : verdict.findings)
    found_packets.at(static_cast<size_t>(found.kind)) += is_labelled(found) ? 0 : found.packets;
}

void VerdictCounts::add(const VerdictCounts& other) {
  clean += other.clean;
  tampered += other.tampered;
  unverifiable += other.unverifiable;
  clean_packets += other.clean_packets;
  tampered_packets += other.tampered_packets;
  unverifiable_packets += other.unverifiable_packets;
  counted_packets += other.counted_packets;
  std::ranges::transform(found_packets, other.found_packets, found_packets.begin(), std::plus());
}

Step Step::of(ChainVerifier& verifier, const Runtime& clock, Nanos longest, bool is_checkpoint_due,
              Edition edition) {
  const Nanos end = clock.now() + longest;
  verifier.set_edition(edition);
  Step step{verifier.advance(Outbox::kBatchBytes, [&] { return clock.now() >= end; })};
  for (const Verdict& verdict : step.verdicts) {
    step.bytes += bytes_at_most(verdict);
    step.counts.add(verdict);
  }
  if (!step.verdicts.empty() && (is_checkpoint_due || verifier.must_save_checkpoint()))
    step.checkpoint = verifier.checkpoint();
  step.bytes_held = verifier.bytes_held();
  return step;
}

}  // namespace cw::verify
