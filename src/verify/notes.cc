#include "verify/notes.h"

namespace cw::verify {

void Notes::add(const Event& event, const std::optional<Connection>& connection) {
  if (event.excuse != Reason::kNone) {
    if (!excuse_) excuse_ = event;
    return;
  }
  Key key{event.kind, event.point, event.missed, connection};
  if (packets_.size() >= kMaxFindings && !packets_.contains(key)) std::get<3>(key).reset();
  ++packets_[key];
}

void Notes::doubt_tagger(bool reroutes_too) {
  const auto on_first_link = [&](const auto& finding) {
    return (reroutes_too || std::get<0>(finding.first) != Kind::kReroute) && std::get<1>(finding.first) == 0;
  };
  if (std::erase_if(packets_, on_first_link) > 0) add({.excuse = Reason::kNoEvidence}, std::nullopt);
}

bool Notes::decide(const Layout& layout, Verdict& verdict) const {
  for (const auto& [key, packets] : packets_) {
    const auto& [kind, point, missed, connection] = key;
    verdict.findings.push_back(
        {kind, packets, layout.where({.kind = kind, .point = point, .missed = missed}), connection});
  }
  if (has_findings()) {
    verdict.outcome = Outcome::kTampered;
  } else if (excuse_) {
    verdict.outcome = Outcome::kUnverifiable;
    verdict.reason = excuse_->excuse;
    verdict.where =
        excuse_->excuse == Reason::kLateOrInjected ? layout.where(*excuse_) : layout.tap_name(excuse_->point);
  }
  return has_findings() || excuse_;
}

}  // namespace cw::verify
