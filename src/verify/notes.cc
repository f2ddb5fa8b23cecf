#include "verify/notes.h"

#include <algorithm>
#include <cassert>
#include <utility>

#include "base/permissions.h"

namespace cw::verify {
namespace {

// A finding's flags.
constexpr uint8_t kHasConnection = 1;
constexpr uint8_t kIsCongestion = 2;
constexpr uint8_t kIsSwitched = 4;

enum NotePart : uint8_t {
  kNotedFindings = 1,
  kBlocked = 2,
  kDoubt = 4,
  kHarmed = 8,
  kCounts = 16,
  kSuspect = 32
};

// What a checkpoint may hold, so that the ledger takes every verdict that is made from it.
constexpr size_t kLongestPlace = 1024;
constexpr size_t kMostOthers = 512;
constexpr size_t kMostFindings = 4 * kMaxFindings;

// Copies only share another's doubt. Among the rest the order is fixed, so that it does not matter which came
// first.
auto rank(Reason reason, std::string_view where) {
  return std::tuple(reason == Reason::kNone, reason == Reason::kIdenticalCopies, reason, where);
}

std::string read_place(Reader& in) {
  const std::string_view place = in.text();
  if (place.size() > kLongestPlace) in.fail();
  return std::string(place);
}

template <typename Enum>
Enum read_enum(Reader& in, Enum last) {
  const uint64_t value = in.fixed(1);
  if (value <= static_cast<uint8_t>(last)) return static_cast<Enum>(value);
  in.fail();
  return last;
}

}  // namespace

void read_as_late(Finding& injection) {
  assert(injection.kind == Kind::kInject && injection.packets == 0);
  injection.kind = Kind::kDrop;
  std::erase(injection.others, Alternative{Kind::kDrop, injection.where});
  injection.others.insert(injection.others.begin(), {Kind::kInject, injection.where});
}

void write_finding(Writer& out, const Finding& finding) {
  out.fixed(static_cast<uint8_t>(finding.kind), 1);
  out.varint(finding.packets);
  out.text(finding.where);
  out.fixed((finding.connection ? kHasConnection : 0) | (finding.congestion ? kIsCongestion : 0) |
                (finding.switched ? kIsSwitched : 0),
            1);
  if (finding.connection) write(out, *finding.connection);
  out.fixed(finding.explained_by, 1);
  out.varint(finding.sequels);
  out.varint(finding.others.size());
  for (const Alternative& other : finding.others) {
    out.fixed(static_cast<uint8_t>(other.kind), 1);
    out.text(other.where);
  }
}

Finding read_finding(Reader& in) {
  Finding finding{read_enum(in, Kind::kReroute), static_cast<uint32_t>(in.varint()), read_place(in)};
  const uint64_t flags = in.fixed(1);
  finding.congestion = (flags & kIsCongestion) != 0;
  finding.switched = (flags & kIsSwitched) != 0;
  if ((flags & kHasConnection) != 0) finding.connection = read_connection(in);
  if (finding.connection && finding.connection->family != 0 && finding.connection->address_size() == 0)
    in.fail();
  finding.explained_by = in.fixed(1) & kAllPermissions;
  finding.sequels = in.varint();
  for (size_t left = in.count(); left > 0 && in.ok(); --left)
    finding.others.push_back({read_enum(in, Kind::kReroute), read_place(in)});
  if (finding.others.size() > kMostOthers) in.fail();
  return finding;
}

void Notes::add(Finding finding) {
  std::tuple key(finding.kind, finding.where, finding.connection, finding.congestion, finding.switched);
  if (findings_.size() >= kMaxFindings && !findings_.contains(key)) std::get<2>(key).reset();
  Finding& sum =
      findings_.try_emplace(key, Finding{finding.kind, 0, finding.where, std::get<2>(key)}).first->second;
  sum.congestion = finding.congestion;
  sum.switched = finding.switched;
  sum.packets += finding.packets;
  sum.sequels += finding.sequels;
  sum.explained_by |= finding.explained_by;
  for (Alternative& other : finding.others) {
    const bool is_itself = other.kind == sum.kind && other.where == sum.where;
    if (!is_itself && std::ranges::count(sum.others, other) == 0) sum.others.push_back(std::move(other));
  }
}

void Notes::add(const Notes& other) {
  for (const auto& [key, finding] : other.findings_) add(finding);
  widen(other.before_, other.after_);
  for (const auto& [function, packets] : other.blocked_) blocked_[function] += packets;
  doubt(other.reason_, other.where_);
  harmed_ |= other.harmed_;
  is_suspect |= other.is_suspect;
  extras += other.extras;
  policy_sends += other.policy_sends;
  silenced += other.silenced;
}

Notes Notes::only_findings() const {
  Notes notes;
  notes.findings_ = findings_;
  return notes;
}

Notes Notes::take_findings() {
  Notes notes;
  notes.findings_.swap(findings_);
  harmed_ |= notes.has_findings();
  return notes;
}

Notes Notes::only_doubt() const {
  Notes notes;
  notes.doubt(reason_, where_);
  return notes;
}

void Notes::widen(uint32_t before, uint32_t after) {
  before_ = std::max(before_, before);
  after_ = std::max(after_, after);
}

void Notes::doubt(Reason reason, std::string_view where) {
  if (rank(reason, where) >= rank(reason_, where_)) return;
  reason_ = reason;
  where_ = where;
}

void Notes::count_blocked(std::string_view function) {
  const auto found = blocked_.find(function);
  ++(found != blocked_.end() ? found : blocked_.emplace(function, 0).first)->second;
}

void Notes::tell_policy(Verdict& verdict) const {
  uint32_t most = 0;
  for (const auto& [function, packets] : blocked_) {
    verdict.policy_drops += packets;
    if (packets > std::exchange(most, std::max(most, packets))) verdict.dropped_by = function;
  }
  verdict.policy_sends = policy_sends;
  verdict.silenced = silenced;
}

void Notes::tell_findings(Verdict& verdict) const {
  verdict.outcome = Outcome::kTampered;
  for (const auto& [key, finding] : findings_) verdict.findings.push_back(finding);
  if (verdict.flow == kStrayFlow) return;
  verdict.blocks_before = std::min<uint64_t>(before_, verdict.block);
  verdict.blocks_after = after_;
  if (reason_ != Reason::kFunctionSilent) return;
  verdict.reason = reason_;  // Not shown, but the ledger makes blackouts of it.
  verdict.where = where_;
}

void Notes::tell_doubt(Verdict& verdict) const {
  verdict.outcome = Outcome::kUnverifiable;
  verdict.reason = reason_ != Reason::kNone ? reason_ : Reason::kNoEvidence;
  verdict.where = where_;
  verdict.suspect = is_suspect;
}

void Notes::write(Writer& out) const {
  const bool counts = extras > 0 || policy_sends > 0 || silenced > 0;
  out.fixed((has_findings() ? kNotedFindings : 0) | (blocked_.empty() ? 0 : kBlocked) |
                (reason_ != Reason::kNone ? kDoubt : 0) | (harmed_ ? kHarmed : 0) | (counts ? kCounts : 0) |
                (is_suspect ? kSuspect : 0),
            1);
  if (has_findings()) {
    out.varint(before_);
    out.varint(after_);
    out.varint(findings_.size());
    for (const auto& [key, finding] : findings_) write_finding(out, finding);
  }
  if (!blocked_.empty()) out.varint(blocked_.size());
  for (const auto& [function, packets] : blocked_) {
    out.text(function);
    out.varint(packets);
  }
  if (reason_ != Reason::kNone) {
    out.fixed(static_cast<uint8_t>(reason_), 1);
    out.text(where_);
  }
  if (!counts) return;
  for (const uint32_t count : {extras, policy_sends, silenced}) out.varint(count);
}

Notes Notes::read(Reader& in) {
  Notes notes;
  const uint64_t parts = in.fixed(1);
  notes.harmed_ = (parts & kHarmed) != 0;
  notes.is_suspect = (parts & kSuspect) != 0;
  if ((parts & kNotedFindings) != 0) {
    notes.before_ = in.varint();
    notes.after_ = in.varint();
    for (size_t left = in.count(); left > 0 && in.ok(); --left) {
      Finding finding = read_finding(in);
      if (notes.findings_.size() == kMostFindings) in.fail();
      notes.findings_[{finding.kind, finding.where, finding.connection, finding.congestion,
                       finding.switched}] = finding;
    }
  }
  for (size_t left = (parts & kBlocked) != 0 ? in.count() : 0; left > 0 && in.ok(); --left) {
    const std::string function = read_place(in);
    notes.blocked_[function] = in.varint();
  }
  if ((parts & kDoubt) != 0) {
    notes.reason_ = read_enum(in, Reason::kMisaddressed);
    notes.where_ = read_place(in);
  }
  if ((parts & kCounts) == 0) return notes;
  for (uint32_t* count : {&notes.extras, &notes.policy_sends, &notes.silenced}) *count = in.varint();
  return notes;
}

}  // namespace cw::verify
