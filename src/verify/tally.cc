#include "verify/tally.h"

#include "verify/shed_claims.h"

namespace cw::verify {
namespace {

constexpr size_t kMostRemembered = 65'536;  // Lost packets, for each hop.
constexpr Nanos kSpansApart = 100 * kMillisecond;

Nanos first_open(const MissingList& list) { return list.open < list.end() ? list[list.open].sent : kForever; }
Nanos first_untold(const MissingList& list) {
  return list.told < list.end() ? list[list.told].sent : kForever;
}

}  // namespace

// A packet's home comes from further up, so the hops are taken in the packets' direction.
void Tally::advance(Nanos listed) {
  pairing_.advance(listed);
  const Nanos resolved_was = std::exchange(resolved_, listed);
  for (uint8_t hop = 0; hop < static_cast<uint8_t>(evidence_.hops.size()); ++hop) {
    const Differences& differences = evidence_.hops[hop];
    tell_missing(hop, false, resolved_was);
    tell_missing(hop, true, resolved_was);
    tell_extras(hop);
    evidence_.hops[hop].exposure.forget_before(resolved_was);
    MissingList& returned = evidence_.hops[hop].returned;
    while (returned.size() > 0 && returned[returned.begin()].sent_by + 2 * kStallLimit < resolved_was)
      returned.forget_oldest();
    for (Shed& shed = evidence_.hops[hop].shed; !shed.empty() &&
                                                shed.oldest().record < differences.missing.told &&
                                                shed.oldest().kept_until() < resolved_was;)
      shed.forget_oldest();
    resolved_ = std::min({resolved_, first_untold(differences.missing), first_untold(differences.blocked)});
    if (const ExtraList& extra = differences.extra; extra.size() > 0)
      resolved_ = std::min(resolved_, extra[extra.begin()].segment.first);
  }
  for (const Accounts::Statement& statement : accounts_.settle(resolved_)) {
    const Home home = notebook_.dated_stray_home(statement.from, statement.to);
    for (const Ruling& finding : statement.findings) note(home, finding, statement.connection, kLongAgo);
  }
  note_followers();
  copies_.forget_before(resolved_);
}

void Tally::tell_missing(uint8_t hop, bool blocked, Nanos resolved) {
  MissingList& list = evidence_.hops[hop].list(blocked);
  for (; list.told < list.open && list[list.told].home; ++list.told) {
    Missing& missing = list[list.told];
    if (missing.fate != Missing::Fate::kLost || missing.origin < missing.sent)
      add_span(missing.origin, std::max(missing.sent_by, missing.found_until));
    // Copies may join its group until then, and a replay must know of them.
    if (!blocked) add_span(missing.origin, evidence_.limit(hop, missing, false));
    if (missing.shed_at)
      note(*missing.home, shed_ruling(evidence_, *missing.shed_at, missing.found_until), std::nullopt,
           missing.found_at);
    if (missing.shed) {
      tell_shed(hop, missing);
    } else if (missing.fate != Missing::Fate::kArrived &&
               !(missing.chatter && missing.fate == Missing::Fate::kLost)) {
      const Ruling ruling = rule_on(hop, missing, blocked);
      const bool policy = ruling.type == Ruling::Type::kPolicyDrop;
      missing.excused = ruling.type == Ruling::Type::kUnknown;
      if (ruling.covers_excused_from) list.count_as_told(*ruling.covers_excused_from);
      if (missing.group && !policy) missing.group->harmed = true;
      Tag tag = missing.tag;
      std::optional<Connection> connection = missing.connection;
      if (ruling.type == Ruling::Type::kFinding)
        evidence_.name_as_sent(hop, std::min(missing.origin, missing.sent) - kStallLimit, missing.sent_by,
                               tag, connection);
      if (!policy || !missing.foreign) note(*missing.home, ruling, connection, missing.found_at);
      // A replay may pair copies in another way, and must not tell the other half again.
      if (ruling.type == Ruling::Type::kFinding && missing.fate != Missing::Fate::kLost)
        place(*missing.home, missing.rejoined + 1, missing.found_in, missing.found_run_last);
    }
    // Its group stays open though it has arrived, and a copy that joins may yet bring a finding.
    if (missing.group && missing.fate == Missing::Fate::kArrived && missing.home->serial != Home::kNobody) {
      Nanos& reach = notebook_.of(*missing.home).reach;
      reach = std::max(reach, blocked ? kLongAgo : evidence_.limit(hop, missing, false));
    }
    missing.group.reset();
  }

  const Nanos expired = resolved - (blocked ? 2 * kStallLimit : kLateLimit + 2 * kStallLimit);
  while (list.begin() < list.told) {
    const Missing& oldest = list[list.begin()];
    if (oldest.sent_by >= expired) {
      if (list.told - list.begin() <= kMostRemembered) break;
      if (oldest.fate != Missing::Fate::kArrived)
        list.forgotten_at = std::max(list.forgotten_at, oldest.sent_by);
    }
    list.forget_oldest();
  }
}

Ruling Tally::rule_on(uint8_t hop, const Missing& missing, bool blocked) {
  Ruling ruling = proof_.of_missing(hop, missing, blocked);
  if (ruling.type != Ruling::Type::kFinding || missing.fate != Missing::Fate::kLost ||
      !evidence_.tangled(missing.digest))
    return ruling;
  accounts_.add(missing.digest, hop, true, missing.sent_by, missing.connection);
  MissingList& list = evidence_.hops[hop].list(blocked);
  list.turned_up(list.told);
  return {.reason = Reason::kIdenticalCopies};
}

// What the lapses do not cover is ruled on packet by packet, and told in the block of the batch's last.
void Tally::tell_shed(uint8_t hop, Missing& record) {
  Differences& differences = evidence_.hops[hop];
  record.excused = true;
  if (record.group) record.group->harmed = true;
  differences.missing.forgotten_at = std::max(differences.missing.forgotten_at, record.sent_by);
  note(*record.home, shed_ruling(evidence_, hop, record.sent), std::nullopt, kLongAgo);

  Missing each = record;
  each.group.reset();
  each.follows_exposed = true;
  for (const Shed::Packet& packet :
       proof_.spend_on_shed(hop, record, differences.shed.of_record(differences.missing.told))) {
    each.digest = packet.digest;
    each.tag = packet.tag;
    each.connection = packet.tag == record.tag ? record.connection : std::nullopt;
    note(*record.home, rule_on(hop, each, false), each.connection, kLongAgo);
  }
}

// An extra packet is left alone once nothing that it could be the altered form of is open.
void Tally::tell_extras(uint8_t hop) {
  Differences& differences = evidence_.hops[hop];
  ExtraList& list = differences.extra;
  const Nanos open_from = std::min(first_open(differences.missing), first_open(differences.blocked));
  for (; list.begin() < list.tried; list.pop()) {
    const Extra& extra = list[list.begin()];
    if (extra.paired) {
      list.retried = std::max(list.retried, list.begin() + 1);
      continue;
    }
    if (list.begin() == list.retried || evidence_.retry_time(hop, extra) >= open_from) break;
    list.unpaired.erase({extra.tag, extra.position, list.begin()});
    tell_extra(hop, extra);
  }
}

void Tally::tell_extra(uint8_t hop, const Extra& extra) {
  const uint8_t point = hop + 1;
  add_span(extra.arrived, extra.last_seen);
  const auto lead = [&](const Home& home) {
    if (extra.follower) pairing_.set_home(*extra.follower, home, true, extra.arrived);
  };

  // Its block has told of it, so only what befalls it from here on is news.
  const std::optional<Proof::Lost> lost = pairing_.claim_lost(hop, extra);
  if (lost && lost->hop == hop && !lost->excused)
    return lead(extra.follower ? notebook_.stray_home(point, extra) : Home());

  // A replay has the ties of this long before.
  Tag tag = extra.tag;
  std::optional<Connection> connection = extra.connection;
  evidence_.name_as_sent(hop, extra.arrived - kOvertakenLimit, extra.seen, tag, connection);
  const std::optional<Home> block =
      extra.exit_time ? find_block_(tag, {extra.seen, *extra.exit_time}) : std::nullopt;

  // Neither is news unless harm befalls it further on.
  const bool stayed_inside = extra.chatter() && (extra.follower || extra.shed_at);
  if (Missing* absorbed = stayed_inside && extra.follower ? evidence_.find(*extra.follower) : nullptr)
    absorbed->chatter = true;
  if (stayed_inside || extra.tie == packet::TieKind::kPiece) {
    if (!extra.follower) return;
    return lead(block && !stayed_inside ? *block : notebook_.stray_home(point, extra));
  }
  CopyGroup* group = copies_.group_at(extra.digest, extra.arrived, extra.seen);
  if (group != nullptr && !evidence_.layout.may_send(hop)) group->harmed = true;
  if (!block && extra.segment.run < notebook_.untold_from(point)) return lead({});

  Ruling ruling = proof_.of_extra(hop, extra, lost, group);
  if (ruling.type == Ruling::Type::kFinding && evidence_.tangled(extra.digest)) {
    accounts_.add(extra.digest, hop, false, extra.seen, connection);
    ruling = {.reason = Reason::kIdenticalCopies};
  }
  const bool excused = ruling.type == Ruling::Type::kUnknown;

  // An excused one keeps its block from being clean, and is counted as a stray, where no finding hides it.
  if (block && !ruling.of_no_block) {
    if (group != nullptr && group->blocks.size() > 1 && ruling.type == Ruling::Type::kFinding)
      group->widen(ruling, block->flow, extra.seen);
    note(*block, ruling, connection, extra.segment.last);
    if (!excused) {
      place(*block, point, extra.segment.run, extra.segment.last);
      return lead(*block);
    }
  }
  const Home strays = notebook_.stray_home(point, extra);
  note(strays, ruling, connection, kLongAgo);
  if (strays.serial != Home::kNobody) ++notebook_.of(strays).extras;
  // Unless a lapse accounts for it, it may be a packet that has its verdict.
  lead(excused && ruling.reason != Reason::kTapOverflow && extra.arrived < began_ ? Home() : strays);
}

void Tally::note(const Home& home, const Ruling& ruling, const std::optional<Connection>& connection,
                 Nanos reach) {
  if (home.serial == Home::kNobody) return;
  Notes& notes = notebook_.of(home);
  notes.add(ruling, connection);
  notes.reach = std::max(notes.reach, reach);
}

// Once the home has its verdict, the strays of that run count as told. So it waits for them.
void Tally::place(const Home& home, uint8_t point, RunId run, Nanos run_last) {
  if (home.serial == Home::kNobody) return;
  Notes& notes = notebook_.of(home);
  notes.placed_from[point] = std::max(notes.placed_from[point], run);
  notes.reach = std::max(notes.reach, run_last);
}

// A home must wait for a record that is later than its own packets.
void Tally::note_followers() {
  for (const auto& [home, time] : pairing_.followed) {
    if (home.serial != Home::kNobody) notebook_.of(home).reach = std::max(notebook_.of(home).reach, time);
  }
  pairing_.followed.clear();
}

void Tally::add_span(Nanos from, Nanos until) {
  if (spans_.empty() || from < spans_.back().from || from > spans_.back().from + kSpansApart)
    spans_.push_back({from, until});
  spans_.back().until = std::max(spans_.back().until, until);
}

Nanos Tally::last_seen_of(Nanos time) const {
  Nanos last = kLongAgo;
  for (const Span& span : spans_) {
    if (span.from <= time) last = std::max(last, span.until);
  }
  return last;
}

void Tally::forget_spans_through(Nanos time) {
  std::erase_if(spans_, [&](const Span& span) { return span.from <= time; });
}

}  // namespace cw::verify
