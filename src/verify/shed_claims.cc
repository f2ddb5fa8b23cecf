#include "verify/shed_claims.h"

namespace cw::verify {
namespace {

constexpr uint64_t kMostRecordsTried = 16;

const Missing* open_record(Evidence& evidence, uint8_t hop, const Shed::Batch& batch) {
  const Missing* record = evidence.find({batch.record, hop, false});
  return record != nullptr && record->fate == Missing::Fate::kOpen ? record : nullptr;
}

}  // namespace

bool claim_shed_arrival(Evidence& evidence, uint8_t hop, const Extra& extra) {
  const auto fits = [&](const Shed::Batch& batch, const Shed::Packet& packet) {
    const Missing* record = open_record(evidence, hop, batch);
    const Shed::Packet arrived{
        .digest = extra.digest, .health = extra.health, .envelope = Shed::fold(extra.envelope)};
    return !packet.arrived && batch.sent <= extra.seen_by && record != nullptr &&
           extra.arrived <= evidence.limit(hop, *record, false) &&
           same_packet(packet, arrived, !Layout::is_function(hop));
  };
  const Shed::Found found = evidence.hops[hop].shed.find(extra.digest, fits);
  if (found.packet == nullptr) return false;
  found.packet->arrived = found.packet->spared = true;
  return true;
}

bool claim_shed_stray(Evidence& evidence, uint8_t hop, Extra& extra) {
  for (uint8_t left = hop + 1; left-- > (evidence.layout.may_send(hop) ? hop : 0);) {
    const auto fits = [&](const Shed::Batch& batch, const Shed::Packet& packet) {
      return !packet.arrived && (left == hop || !packet.seen_below) && batch.sent <= extra.seen &&
             (extra.arrived <= batch.kept_until() || open_record(evidence, left, batch) != nullptr);
    };
    const Shed::Found found = evidence.hops[left].shed.find(extra.digest, fits);
    if (found.packet == nullptr) continue;
    // One that is seen further down may be a copy, so its own hop may still deliver it.
    found.packet->seen_below = true;
    found.packet->arrived = left == hop;
    found.packet->spared |= open_record(evidence, left, *found.batch) != nullptr;
    extra.was_shed = {left, found.batch->sent};
    return true;
  }
  return false;
}

bool claim_shed_place(Evidence& evidence, uint8_t hop, const Extra& extra, uint64_t slack) {
  Differences& differences = evidence.hops[hop];
  if (differences.shed.empty()) return false;
  const MissingList& list = differences.missing;
  const auto open = std::views::iota(list.open, list.end());
  const auto passed = [&](uint64_t number) { return list[number].position + slack < extra.position; };
  const std::ranges::subrange near(std::ranges::partition_point(open, passed), open.end());
  for (const uint64_t number : near | std::views::take(kMostRecordsTried)) {
    const Missing& record = list[number];
    if (!record.shed || record.first_position > extra.position + slack || record.sent > extra.seen) continue;
    for (Shed::Packet& packet : differences.shed.of_record(number).packets) {
      if (packet.tag != extra.tag || packet.spared) continue;
      packet.spared = true;
      return true;
    }
  }
  return false;
}

void claim_shed_chatter(Evidence& evidence, uint8_t hop, const Extra& extra) {
  const auto fits = [&](const Shed::Batch& batch, const Shed::Packet& packet) {
    return !packet.spared && batch.sent_by >= extra.arrived;
  };
  for (Differences& below : evidence.hops | std::views::drop(hop + 1)) {
    if (Shed::Packet* packet = below.shed.find(extra.digest, fits).packet) {
      packet->spared = true;
      return;
    }
  }
}

Ruling shed_ruling(const Evidence& evidence, uint8_t hop, Nanos time) {
  const uint8_t down = hop + 1;
  const Trouble& trouble = evidence.logs[down].trouble;
  const auto [from, to] = std::pair(time - kClockError, time + kClockError);
  if (trouble.blind(from, to)) return {.reason = Reason::kTapBlind, .where = down};
  const bool on_sending = !trouble.missed(from, to) && evidence.logs[hop].trouble.failed_to_send(from, to);
  return {.reason = Reason::kTapOverflow, .where = on_sending ? hop : down};
}

}  // namespace cw::verify
