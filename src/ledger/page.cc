#include "ledger/page.h"

#include "base/permissions.h"
#include "ledger/quick_varint.h"

namespace cw::ledger {
namespace {

// A verdict's first byte: its outcome, and which optional parts follow.
constexpr uint8_t kOutcomeMask = 0x03;
constexpr uint8_t kHasSource = 0x04;
constexpr uint8_t kHasPolicy = 0x08;
constexpr uint8_t kHasReason = 0x10;
constexpr uint8_t kHasConnection = 0x20;
constexpr uint8_t kHasFindings = 0x40;
constexpr uint8_t kHasRareParts = 0x80;

// The same byte of a preface.
constexpr uint8_t kIsPreface = kOutcomeMask;
constexpr uint8_t kHasTagger = 0x04;
constexpr uint8_t kHasSkew = 0x08;
constexpr uint8_t kSuspect = 0x10;

// The byte that says which rare parts follow.
constexpr uint8_t kHasRange = 0x01;
constexpr uint8_t kHasDropper = 0x02;
constexpr uint8_t kHasChanges = 0x04;
constexpr uint8_t kCarriedByNeighbour = 0x08;  // Nothing follows for it.
constexpr uint8_t kHasSilenced = 0x10;
constexpr uint8_t kHasDarkHead = 0x20;
constexpr uint8_t kHasDarkTail = 0x40;
constexpr uint8_t kHasRarerParts = 0x80;

// And the byte that says which of those follow, after them.
constexpr uint8_t kHasTrailers = 0x01;
constexpr uint8_t kHasLinkTalk = 0x02;
constexpr uint8_t kMixed = 0x04;            // Nothing follows for it.
constexpr uint8_t kHasExplanations = 0x08;  // Each finding ends with a byte that has all its `explained_by`.
constexpr uint8_t kHasService = 0x10;
constexpr uint8_t kHasWaits = 0x20;
constexpr uint8_t kHasLabels = 0x40;  // A byte for each finding follows the findings.
constexpr uint8_t kLabelCongestion = 1;
constexpr uint8_t kLabelSwitched = 2;
constexpr uint8_t kDatesUnknown = 0x80;  // Nothing follows for it.

// The byte that holds a reason holds these too.
constexpr uint8_t kReasonMask = 0x1f;
constexpr uint8_t kIntact = 0x20;
constexpr uint8_t kOpenEnded = 0x40;
constexpr uint8_t kHasWhere = 0x80;

// And a finding's first byte, beside its kind.
constexpr uint8_t kKindMask = 0x03;
constexpr int kExplainedShift = 2;
constexpr uint8_t kHasSequels = 0x20;
constexpr uint8_t kHasOthers = 0x40;
constexpr uint8_t kNamesConnection = 0x80;

// Differences wrap, so that every value survives.
uint64_t to_microseconds(Nanos time) { return static_cast<uint64_t>(time / kMicrosecond); }
Nanos to_nanos(uint64_t microseconds) { return static_cast<Nanos>(microseconds * kMicrosecond); }
int64_t difference(uint64_t value, uint64_t base) { return static_cast<int64_t>(value - base); }

uint8_t rarer_parts_of(const Verdict& verdict) {
  const auto needs_room = [](const Finding& finding) { return finding.explained_by > kPacketPermissions; };
  return (verdict.trailers != 0 ? kHasTrailers : 0) | (verdict.link_talk != 0 ? kHasLinkTalk : 0) |
         (verdict.mixed ? kMixed : 0) | (verdict.service != 0 ? kHasService : 0) |
         (verdict.waits != Waits() ? kHasWaits : 0) | (verdict.dates_unknown ? kDatesUnknown : 0) |
         (std::ranges::any_of(verdict.findings, is_labelled) ? kHasLabels : 0) |
         (std::ranges::any_of(verdict.findings, needs_room) ? kHasExplanations : 0);
}

uint8_t rare_parts_of(const Verdict& verdict, const PageContext& context) {
  return (verdict.blocks_before != 0 || verdict.blocks_after != 0 ? kHasRange : 0) |
         (verdict.policy_changes != 0 ? kHasChanges : 0) | (verdict.silenced != 0 ? kHasSilenced : 0) |
         (verdict.carried_by_neighbour ? kCarriedByNeighbour : 0) |
         (verdict.dark_head != DarkEnd() ? kHasDarkHead : 0) |
         (verdict.dark_tail != DarkEnd() ? kHasDarkTail : 0) |
         (verdict.policy_drops != 0 && verdict.dropped_by != context.dropped_by ? kHasDropper : 0) |
         (rarer_parts_of(verdict) != 0 ? kHasRarerParts : 0);
}

void write_dark_end(Writer& out, DarkEnd end) {
  out.varint(end.packets);
  out.varint(end.microseconds);
}

DarkEnd read_dark_end(Reader& in) {
  return {static_cast<uint32_t>(in.varint()), static_cast<uint32_t>(in.varint())};
}

void write_rare_parts(Writer& out, const Verdict& verdict, PageContext& context) {
  const uint8_t parts = rare_parts_of(verdict, context);
  out.fixed(parts, 1);
  if ((parts & kHasRange) != 0) {
    out.varint(verdict.blocks_before);
    out.varint(verdict.blocks_after);
  }
  if ((parts & kHasDropper) != 0) out.text(context.dropped_by = verdict.dropped_by);
  if ((parts & kHasChanges) != 0) out.varint(verdict.policy_changes);
  if ((parts & kHasSilenced) != 0) out.varint(verdict.silenced);
  if ((parts & kHasDarkHead) != 0) write_dark_end(out, verdict.dark_head);
  if ((parts & kHasDarkTail) != 0) write_dark_end(out, verdict.dark_tail);
  const uint8_t rarer = rarer_parts_of(verdict);
  if (rarer != 0) out.fixed(rarer, 1);
  if ((rarer & kHasTrailers) != 0) out.varint(verdict.trailers);
  if ((rarer & kHasLinkTalk) != 0) out.varint(verdict.link_talk);
  if ((rarer & kHasService) != 0) out.fixed(verdict.service, sizeof verdict.service);
  if ((rarer & kHasWaits) != 0) {
    out.varint(verdict.waits.first);
    out.varint(verdict.waits.last);
  }
}

void write_preface(Writer& out, const Verdict& verdict, PageContext& context) {
  const uint8_t parts = (verdict.tagger != context.tagger ? kHasTagger : 0) |
                        (verdict.skew_ms != context.skew_ms ? kHasSkew : 0) |
                        (verdict.suspect ? kSuspect : 0);
  if (parts == 0) return;
  out.fixed(kIsPreface | parts, 1);
  if ((parts & kHasTagger) != 0) out.fixed(context.tagger = verdict.tagger, 1);
  if ((parts & kHasSkew) != 0) out.zigzag(context.skew_ms = verdict.skew_ms);
}

uint8_t flags_of(const Verdict& verdict, const PageContext& context) {
  auto flags = static_cast<uint8_t>(verdict.outcome);
  if (verdict.log != context.log || verdict.settings_version != context.settings_version) flags |= kHasSource;
  if (verdict.policy_drops != 0 || verdict.policy_sends != 0) flags |= kHasPolicy;
  if (verdict.reason != Reason::kNone || verdict.intact || verdict.open_ended || !verdict.where.empty()) {
    flags |= kHasReason;
  }
  if (verdict.connection) flags |= kHasConnection;
  if (!verdict.findings.empty()) flags |= kHasFindings;
  if (rare_parts_of(verdict, context) != 0) flags |= kHasRareParts;
  return flags;
}

void write_reason(Writer& out, const Verdict& verdict) {
  out.fixed(static_cast<uint8_t>(verdict.reason) | (verdict.intact ? kIntact : 0) |
                (verdict.open_ended ? kOpenEnded : 0) | (verdict.where.empty() ? 0 : kHasWhere),
            1);
  if (!verdict.where.empty()) out.text(verdict.where);
}

void write_others(Writer& out, const std::vector<Alternative>& others) {
  out.varint(others.size());
  for (const Alternative& other : others) {
    out.fixed(static_cast<uint8_t>(other.kind), 1);
    out.text(other.where);
  }
}

[[gnu::noinline]] void write_findings(Writer& out, const std::vector<Finding>& findings,
                                      bool with_explanations) {
  out.varint(findings.size());
  for (const Finding& finding : findings) {
    out.fixed(static_cast<uint8_t>(finding.kind) |
                  (finding.explained_by & kPacketPermissions) << kExplainedShift |
                  (finding.connection ? kNamesConnection : 0) | (finding.others.empty() ? 0 : kHasOthers) |
                  (finding.sequels > 0 ? kHasSequels : 0),
              1);
    out.varint(finding.packets);
    if (finding.sequels > 0) out.varint(finding.sequels);
    out.text(finding.where);
    if (finding.connection) write(out, *finding.connection);
    if (!finding.others.empty()) write_others(out, finding.others);
    if (with_explanations) out.fixed(finding.explained_by, 1);
  }
}

}  // namespace

std::string pack(const PageContext& context) {
  std::string bytes;
  Writer out(bytes);
  out.fixed(context.log, sizeof(LogId));
  for (const uint64_t number : {context.flow, context.block, context.first_time_us}) out.varint(number);
  out.varint(context.settings_version);
  const bool had_preface = context.tagger != 0 || context.skew_ms != 0;
  if (!context.dropped_by.empty() || had_preface) out.text(context.dropped_by);
  if (had_preface) {
    out.fixed(context.tagger, 1);
    out.zigzag(context.skew_ms);
  }
  return bytes;
}

PageContext unpack_context(std::string_view bytes) {
  Reader in(bytes);
  return {in.fixed(sizeof(LogId)),
          in.varint(),
          in.varint(),
          in.varint(),
          static_cast<uint32_t>(in.varint()),
          std::string(in.done() ? "" : in.text().substr(0, kMaxPlaceBytes)),
          static_cast<uint8_t>(in.done() ? 0 : in.fixed(1)),
          in.done() ? 0 : in.zigzag()};
}

void drop_preface(Verdict& verdict) {
  verdict.tagger = 0;
  verdict.skew_ms = 0;
  verdict.suspect = false;
}

[[gnu::flatten]] void PageWriter::add(const Verdict& verdict) {
  Writer out(bytes_);
  if (count_++ == 0) out.fixed(kPageVersion, 1);
  write_preface(out, verdict, context_);
  const uint8_t flags = flags_of(verdict, context_);
  const uint64_t first_time_us = to_microseconds(verdict.first_time);
  std::array<char, 1 + sizeof(LogId) + 6 * kVarintRoom> head;
  char* end = head.data();
  *end++ = static_cast<char>(flags);
  if ((flags & kHasSource) != 0) {
    std::memcpy(end, &verdict.log, sizeof(LogId));
    end = put_varint(end + sizeof(LogId), verdict.settings_version);
  }
  end = put_zigzag(end, difference(verdict.flow, context_.flow));
  end = put_zigzag(end, difference(verdict.block, context_.block));
  end = put_varint(end, verdict.packets);
  end = put_zigzag(end, difference(first_time_us, context_.first_time_us));
  end = put_zigzag(end, difference(to_microseconds(verdict.last_time), first_time_us));
  out.raw(head.data(), end - head.data());
  if ((flags & kHasRareParts) != 0) write_rare_parts(out, verdict, context_);
  if ((flags & kHasPolicy) != 0) {
    out.varint(verdict.policy_drops);
    out.varint(verdict.policy_sends);
  }
  if ((flags & kHasReason) != 0) write_reason(out, verdict);
  if ((flags & kHasConnection) != 0) write(out, *verdict.connection);
  if ((flags & kHasFindings) != 0)
    write_findings(out, verdict.findings, (rarer_parts_of(verdict) & kHasExplanations) != 0);
  if (std::ranges::any_of(verdict.findings, is_labelled)) {
    for (const Finding& finding : verdict.findings)
      out.fixed((finding.congestion ? kLabelCongestion : 0) | (finding.switched ? kLabelSwitched : 0), 1);
  }
  context_.log = verdict.log;
  context_.flow = verdict.flow;
  context_.block = verdict.block;
  context_.first_time_us = first_time_us;
  context_.settings_version = verdict.settings_version;
}

PageReader::PageReader(std::string_view page, PageContext context) : in_(page), context_(std::move(context)) {
  if (!page.empty()) version_ = in_.fixed(1);
  if (version_ == 0 || version_ > kPageVersion) in_.fail();
}

std::string_view PageReader::read_place() {
  const std::string_view place = in_.text();
  cut_down_ |= place.size() > kMaxPlaceBytes;
  return place.substr(0, kMaxPlaceBytes);
}

template <typename Item>
void PageReader::add_within(size_t limit, std::vector<Item>& items, Item item) {
  cut_down_ |= items.size() == limit;
  if (items.size() < limit) items.push_back(std::move(item));
}

void PageReader::read_reason(uint8_t byte, Verdict& verdict) {
  verdict.reason = static_cast<Reason>(byte & kReasonMask);
  verdict.intact = (byte & kIntact) != 0;
  verdict.open_ended = (byte & kOpenEnded) != 0;
  verdict.where.clear();
  if ((byte & kHasWhere) != 0) verdict.where = read_place();
}

void PageReader::read_others(std::vector<Alternative>& others) {
  for (size_t left = in_.count(); left > 0 && in_.ok(); --left)
    add_within(kMaxAlternatives, others,
               {static_cast<Kind>(in_.fixed(1) & kKindMask), std::string(read_place())});
}

[[gnu::noinline]] void PageReader::read_findings(std::vector<Finding>& findings, bool with_explanations) {
  for (size_t left = in_.count(); left > 0 && in_.ok(); --left) {
    Finding finding;
    const uint64_t byte = in_.fixed(1);
    finding.kind = static_cast<Kind>(byte & kKindMask);
    finding.explained_by = byte >> kExplainedShift & kPacketPermissions;
    finding.packets = in_.varint();
    if ((byte & kHasSequels) != 0) finding.sequels = in_.varint();
    finding.where = read_place();
    if ((byte & kNamesConnection) != 0) finding.connection = read_connection(in_);
    if ((byte & kHasOthers) != 0) read_others(finding.others);
    if (with_explanations) finding.explained_by = in_.fixed(1) & kAllPermissions;
    add_within(kMaxPageFindings, findings, std::move(finding));
  }
}

// Returns the verdict's flags.
uint64_t PageReader::read_preface(Verdict& verdict) {
  const uint64_t first = in_.fixed(1);
  const uint64_t parts = (first & kOutcomeMask) == kIsPreface ? first : 0;
  if ((parts & ~(kIsPreface | kHasTagger | kHasSkew | kSuspect)) != 0 || parts == kIsPreface) in_.fail();
  if ((parts & kHasTagger) != 0) context_.tagger = in_.fixed(1);
  if ((parts & kHasSkew) != 0) context_.skew_ms = in_.zigzag();
  verdict.tagger = context_.tagger;
  verdict.skew_ms = context_.skew_ms;
  verdict.suspect = (parts & kSuspect) != 0;
  return parts == 0 ? first : in_.fixed(1);
}

// Returns the byte of the rarer parts.
uint8_t PageReader::read_rare_parts(Verdict& verdict) {
  const uint64_t parts = in_.fixed(1);
  if (version_ == 1) in_.fail();
  verdict.carried_by_neighbour = (parts & kCarriedByNeighbour) != 0;
  if ((parts & kHasRange) != 0) {
    verdict.blocks_before = in_.varint();
    verdict.blocks_after = in_.varint();
  }
  if ((parts & kHasDropper) != 0) context_.dropped_by = read_place();
  if ((parts & kHasChanges) != 0) verdict.policy_changes = in_.varint();
  if ((parts & kHasSilenced) != 0) verdict.silenced = in_.varint();
  if ((parts & kHasDarkHead) != 0) verdict.dark_head = read_dark_end(in_);
  if ((parts & kHasDarkTail) != 0) verdict.dark_tail = read_dark_end(in_);
  const uint8_t rarer = (parts & kHasRarerParts) != 0 ? in_.fixed(1) : 0;
  if ((rarer & kHasTrailers) != 0) verdict.trailers = in_.varint();
  if ((rarer & kHasLinkTalk) != 0) verdict.link_talk = in_.varint();
  if ((rarer & kHasService) != 0) verdict.service = in_.fixed(sizeof verdict.service);
  if ((rarer & kHasWaits) != 0) verdict.waits = {in_.varint(), in_.varint()};
  verdict.mixed = (rarer & kMixed) != 0;
  verdict.dates_unknown = (rarer & kDatesUnknown) != 0;
  return rarer;
}

[[gnu::flatten]] bool PageReader::next(Verdict& verdict) {
  if (in_.done()) return false;
  const uint64_t flags = read_preface(verdict);
  if ((flags & kOutcomeMask) > static_cast<uint8_t>(Outcome::kUnverifiable)) {
    in_.fail();
    return false;
  }
  verdict.outcome = static_cast<Outcome>(flags & kOutcomeMask);
  if ((flags & kHasSource) != 0) {
    context_.log = in_.fixed(sizeof(LogId));
    context_.settings_version = in_.varint();
  }
  verdict.log = context_.log;
  verdict.settings_version = context_.settings_version;
  verdict.flow = context_.flow += in_.zigzag();
  verdict.block = context_.block += in_.zigzag();
  verdict.packets = in_.varint();
  verdict.first_time = to_nanos(context_.first_time_us += in_.zigzag());
  verdict.last_time = to_nanos(context_.first_time_us + in_.zigzag());
  verdict.blocks_before = verdict.blocks_after = verdict.policy_changes = verdict.silenced = 0;
  verdict.dark_head = verdict.dark_tail = {};
  verdict.trailers = verdict.link_talk = verdict.service = 0;
  verdict.waits = {};
  verdict.carried_by_neighbour = verdict.mixed = verdict.dates_unknown = false;
  const uint8_t rarer = (flags & kHasRareParts) != 0 ? read_rare_parts(verdict) : 0;
  verdict.policy_drops = (flags & kHasPolicy) != 0 ? in_.varint() : 0;
  verdict.policy_sends = (flags & kHasPolicy) != 0 ? in_.varint() : 0;
  verdict.dropped_by.clear();
  if (verdict.policy_drops != 0) verdict.dropped_by = context_.dropped_by;
  read_reason((flags & kHasReason) != 0 ? in_.fixed(1) : 0, verdict);
  verdict.connection.reset();
  if ((flags & kHasConnection) != 0) verdict.connection = read_connection(in_);
  verdict.findings.clear();
  if ((flags & kHasFindings) != 0) read_findings(verdict.findings, (rarer & kHasExplanations) != 0);
  for (Finding& finding : verdict.findings) {
    const uint64_t labels = (rarer & kHasLabels) != 0 ? in_.fixed(1) : 0;
    finding.congestion = (labels & kLabelCongestion) != 0;
    finding.switched = (labels & kLabelSwitched) != 0;
  }
  return in_.ok();
}

std::string encode_page(std::span<const Verdict> verdicts) {
  PageContext none;
  return encode_page(verdicts, none);
}

std::string encode_page(std::span<const Verdict> verdicts, PageContext& context) {
  PageWriter page(context);
  for (const Verdict& verdict : verdicts) page.add(verdict);
  context = page.context();
  return page.bytes();
}

Result<std::vector<Verdict>> decode_page(std::string_view page) {
  std::vector<Verdict> verdicts;
  PageReader reader(page);
  for (Verdict verdict; reader.next(verdict);) verdicts.push_back(verdict);
  if (!reader.ok()) return fail(Code::kInvalid, "a page of verdicts is malformed, or of an unknown version");
  return verdicts;
}

}  // namespace cw::ledger
