#include "verify/notes.h"

namespace cw::verify {

void Notes::add(const Ruling& ruling, const std::optional<Connection>& connection) {
  switch (ruling.type) {
    case Ruling::Type::kPolicyDrop:
      ++policy_drops_[ruling.where];
      return;
    case Ruling::Type::kPolicySend:
      ++policy_sends_;
      return;
    case Ruling::Type::kPolicyChange:
      ++policy_changes_;
      return;
    case Ruling::Type::kUnknown:
      silenced_ += ruling.reason == Reason::kFunctionSilent ? 1 : 0;
      // The least of them, so that it does not depend on which came first. Copies only share another's doubt.
      excuse_ = std::min(excuse_.value_or(std::pair(ruling.reason, ruling.where)),
                         {ruling.reason, ruling.where}, [](const auto& one, const auto& other) {
                           return std::pair(one.first == Reason::kIdenticalCopies, one) <
                                  std::pair(other.first == Reason::kIdenticalCopies, other);
                         });
      return;
    case Ruling::Type::kFinding:
      break;
  }
  Key key{ruling.harms.front(), ruling.nameless ? std::nullopt : connection};
  if (packets_.size() >= kMaxFindings && !packets_.contains(key)) std::get<1>(key).reset();
  Count& count = packets_[key];
  ++count.packets;
  count.lacks |= ruling.lacks;
  count.others.insert(ruling.harms.begin() + 1, ruling.harms.end());
  first_block_ = std::min(first_block_, ruling.first_block.value_or(UINT64_MAX));
  last_block_ = std::max(last_block_, ruling.last_block.value_or(0));
}

void Notes::add(const Half& half) {
  if (halves.size() < kMostHalves) return halves.push_back(half);
  unlisted_until = std::max(unlisted_until, half.until);
}

Nanos Notes::earliest() const {
  return halves.empty() ? kForever : std::ranges::min(halves, {}, &Half::since).since;
}

Nanos Notes::latest() const {
  return halves.empty() ? reach : std::max(reach, std::ranges::max(halves, {}, &Half::until).until);
}

void Notes::doubt_tagger(bool reroutes_too) {
  const auto on_first_link = [&](const auto& finding) {
    const Harm& harm = std::get<0>(finding.first);
    return harm.hop == 0 && (reroutes_too || harm.kind != Kind::kReroute);
  };
  if (std::erase_if(packets_, on_first_link) > 0) add(Ruling(), std::nullopt);
}

void Notes::count_policy(const Layout& layout, Verdict& verdict) const {
  uint32_t most = 0;
  for (const auto& [hop, packets] : policy_drops_) {
    verdict.policy_drops += packets;
    if (packets > std::exchange(most, std::max(most, packets))) verdict.dropped_by = layout.tap_name(hop);
  }
  verdict.policy_sends = policy_sends_;
  verdict.policy_changes = policy_changes_;
  verdict.silenced = silenced_;
}

bool Notes::decide(const Layout& layout, Verdict& verdict) const {
  for (const auto& [key, count] : packets_) {
    const auto& [harm, connection] = key;
    Finding& finding =
        verdict.findings.emplace_back(Finding{harm.kind, count.packets, layout.where(harm), connection});
    finding.explained_by = count.lacks;
    for (const Harm& each : count.others) {
      Alternative other{each.kind, layout.where(each)};
      const bool told =
          other == Alternative{finding.kind, finding.where} || std::ranges::count(finding.others, other) > 0;
      if (!told) finding.others.push_back(std::move(other));
    }
  }
  if (has_findings()) {
    verdict.outcome = Outcome::kTampered;
    if (excuse_ &&
        excuse_->first == Reason::kFunctionSilent) {  // Not shown, but the ledger makes blackouts of it.
      verdict.reason = Reason::kFunctionSilent;
      verdict.where = layout.tap_name(excuse_->second);
    }
    if (verdict.flow == kStrayFlow) return true;
    verdict.blocks_before = verdict.block - std::min(first_block_, verdict.block);
    verdict.blocks_after = std::max(last_block_, verdict.block) - verdict.block;
  } else if (excuse_) {
    tell_doubt(layout, verdict);
  }
  return has_findings() || excuse_;
}

void Notes::tell_doubt(const Layout& layout, Verdict& verdict) const {
  const auto [reason, where] = *excuse_;
  verdict.outcome = Outcome::kUnverifiable;
  verdict.reason = reason;
  if (reason == Reason::kLateOrInjected) {
    verdict.where = layout.hop_name(where);
  } else if (reason != Reason::kIdenticalCopies) {
    verdict.where = layout.tap_name(where);
  }
}

}  // namespace cw::verify
