#include "verify/tally.h"

#include "verify/shed_claims.h"
#include "verify/stand_ins.h"

namespace cw::verify {
namespace {

constexpr size_t kMostRemembered = 65'536;     // Lost packets, for each hop.
constexpr size_t kMostKeptForARestart = 1024;  // Blocked ones that their witness still remembers.
constexpr size_t kMostKeptAfterARestart =
    8192;  // Those that it has forgotten, and all that queue behind them.
constexpr Nanos kSpansApart = 100 * kMillisecond;

Nanos first_open(const MissingList& list) { return list.open < list.end() ? list[list.open].sent : kForever; }
Nanos first_untold(const MissingList& list) {
  return list.told < list.end() ? list[list.told].sent : kForever;
}

// Whether a NAT above may have changed it, and its witness did not see what it entered as.
bool may_be_translated(const Evidence& evidence, size_t hop, const Missing& missing) {
  const Nanos first_seen = std::min(missing.origin, missing.sent);
  for (size_t above = 0; missing.foreign && above < hop; ++above) {
    if (evidence.layout.may_translate(above) &&
        evidence.logs[above].trouble.blind(first_seen - kStallLimit, first_seen))
      return true;
  }
  return false;
}

}  // namespace

void Tally::advance(Nanos listed) {
  // Telling spends budgets, so it keeps in step with the pairing, however the logs were read.
  while (pairing_.step(listed)) tell_all();
  tell_all();
  const Nanos resolved_was = std::exchange(resolved_, listed);
  for (uint8_t hop = 0; hop < static_cast<uint8_t>(evidence_.hops.size()); ++hop) {
    const Differences& differences = evidence_.hops[hop];
    forget_missing(hop, false, resolved_was);
    forget_missing(hop, true, resolved_was);
    evidence_.hops[hop].mended.forget_before(resolved_was);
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
  note_followers();
  copies_.forget_before(resolved_);
  if (resolved_ > kLongAgo) chatter_.forget_before(resolved_ - kLateLimit - kStallLimit);
}

// A packet's home comes from further up, so the hops are taken in the packets' direction.
void Tally::tell_all() {
  for (uint8_t hop = 0; hop < static_cast<uint8_t>(evidence_.hops.size()); ++hop) {
    if (evidence_.hops[hop].settled()) continue;
    tell_missing(hop, false);
    tell_missing(hop, true);
    tell_extras(hop);
  }
}

void Tally::tell_missing(uint8_t hop, bool blocked) {
  MissingList& list = evidence_.hops[hop].list(blocked);
  list.pass_decided();
  for (; list.told < list.open && list[list.told].home; ++list.told) {
    Missing& missing = list[list.told];
    if (missing.fate != Missing::Fate::kLost || missing.origin < missing.sent)
      add_span(missing.origin, std::max(missing.sent_by, missing.found_until));
    // Copies may join its group until then, and a replay must know of them.
    if (!blocked) add_span(missing.origin, evidence_.limit(hop, missing, false));
    if (missing.shed_at)
      note_homes(missing, shed_ruling(evidence_, *missing.shed_at, missing.found_until), std::nullopt,
                 missing.found_at);
    if (missing.shed) {
      tell_shed(hop, missing);
    } else if (missing.fate != Missing::Fate::kArrived &&
               !(missing.chatter && missing.fate == Missing::Fate::kLost)) {
      Ruling ruling = proof_.of_missing(hop, missing, blocked);
      const bool found = ruling.type == Ruling::Type::kFinding;
      const bool policy = ruling.type == Ruling::Type::kPolicyDrop;
      missing.excused = ruling.type == Ruling::Type::kUnknown;
      missing.accused = found;
      if (ruling.shares_from != kForever && missing.fate == Missing::Fate::kLost)
        list.count_as_told(ruling.shares_from - kStallLimit);
      if (!policy) copies_.harm(missing);
      Tag tag = missing.tag;
      std::optional<Connection> connection = missing.connection;
      if (found)
        evidence_.name_as_sent(hop, std::min(missing.origin, missing.sent) - kStallLimit, missing.sent_by,
                               tag, connection);
      if (found && connection == missing.connection && may_be_translated(evidence_, hop, missing))
        connection.reset();
      if (found && !is_news(missing, ruling))
        ruling = {.reason = copies_.window(missing).group != nullptr ? Reason::kIdenticalCopies
                                                                     : Reason::kNoEvidence};
      if (found && ruling.type != Ruling::Type::kFinding && missing.home->flow != kStrayFlow &&
          missing.home->serial != Home::kNobody)
        notebook_.of(*missing.home).retold = true;
      const bool old_stray =
          found && ruling.type != Ruling::Type::kFinding && missing.home->flow == kStrayFlow;
      if ((!policy || !(missing.foreign || missing.is_sibling)) && !old_stray)
        note_homes(missing, ruling, connection, missing.found_at);
      // A replay may pair copies in another way, and must not tell the other half again.
      if (found && missing.fate != Missing::Fate::kLost)
        place(*missing.home, missing.rejoined + 1, missing.found_in, missing.found_run_last);
    }
    note_in_wake(missing, blocked, evidence_);
    if (may_have_late_stand_in(missing, evidence_))
      note_homes(missing, stand_in_ruling(missing.sent, missing.found_at, evidence_), std::nullopt,
                 missing.found_at);
    // It came too late for the function that lowered its TTL to be held to its death.
    if (missing.lowered && missing.found_dead && missing.fate == Missing::Fate::kArrived)
      note_homes(missing, {.reason = Reason::kNoEvidence}, std::nullopt, missing.found_at);
    // A window may reach along many short groups, none of which is too long to be vouched for.
    const bool outlasted =
        !blocked && missing.fate == Missing::Fate::kArrived &&
        missing.found_at > std::max(evidence_.limit(hop, missing, false) + tap::kMaxRunTime,
                                    missing.sent_by + kLongestCopies);
    if (CopyGroup* group =
            outlasted ? copies_.group_at(missing.digest, missing.found_at, missing.found_at) : nullptr)
      group->harmed = true;
    if (missing.crossed || outlasted) {
      copies_.harm(missing);
      note_homes(missing, {.reason = Reason::kIdenticalCopies}, std::nullopt, missing.found_at);
    }
    // Its group stays open though it has arrived, and a copy that joins may yet bring a finding.
    if (missing.group && missing.fate == Missing::Fate::kArrived && missing.home->serial != Home::kNobody) {
      Nanos& reach = notebook_.of(*missing.home).reach;
      reach = std::max(reach, blocked ? kLongAgo : evidence_.limit(hop, missing, false));
    }
    // The checkpoint has listed those that the first pass lost. Any other is still awaited.
    const auto is_listed = [](const Missing& other) { return other.sent == kLongAgo && !other.due; };
    if (!blocked && missing.run < evidence_.logs[hop].first_new_run &&
        (missing.fate != Missing::Fate::kLost ||
         list.find(missing.digest, list.begin(), list.told, is_listed))) {
      list.turned_up(list.told);
      missing.fate = Missing::Fate::kArrived;
    }
    missing.group.reset();
  }
}

void Tally::forget_missing(uint8_t hop, bool blocked, Nanos resolved) {
  MissingList& list = evidence_.hops[hop].list(blocked);
  const PointLog& log = evidence_.logs[hop];
  const Nanos expired = log.trouble.stalled_from(resolved - kStallLimit, resolved) - kStallLimit;
  while (list.begin() < list.told) {
    const Missing& oldest = list[list.begin()];
    // A witness says which blocked packets have come out after all, unless it has restarted since.
    const size_t most = oldest.run >= log.life_began() ? kMostKeptForARestart : kMostKeptAfterARestart;
    const bool make_room = blocked && list.told - list.begin() > most;
    if (oldest.sent_by >= expired - (make_room ? 0 : kLateLimit)) {
      if (list.told - list.begin() <= kMostRemembered) break;
      if (oldest.fate != Missing::Fate::kArrived && !oldest.came_late_in) {
        list.forgotten_at = std::max(list.forgotten_at, oldest.sent_by);
        if (oldest.accused && !blocked) list.forgotten_drops.add({oldest.sent_by, 1});
      }
    }
    list.forget_oldest();
  }
}

bool Tally::was_told(const Half& half) {
  if (!notebook_.told.awaits_any()) return false;
  Differences& hop = evidence_.hops[half.point - (half.missing ? 0 : 1)];
  size_t untold = half.missing ? 0 : half.paired;
  for (uint64_t each = hop.missing.told; half.missing && each < hop.missing.end(); ++each)
    untold += hop.missing[each].digest == half.digest && hop.missing[each].fate != Missing::Fate::kArrived;
  for (uint64_t each = hop.extra.begin(); !half.missing && each < hop.extra.end(); ++each)
    untold += hop.extra[each].digest == half.digest && !hop.extra[each].paired && !hop.extra[each].expected;
  return notebook_.told.take(half, untold > 1);
}

// Lists a finding's halves in its notes, unless an earlier owner has told of them.
bool Tally::is_news(const Missing& missing, const Ruling& ruling) {
  const Copies::Window window = copies_.window(missing);
  const Nanos since = std::min(window.since, missing.sent);
  const Nanos until = std::max({window.closes, missing.sent_by, missing.found_at});
  boost::container::small_vector<Half, 2> halves{
      {missing.digest, missing.hop, true, missing.fate != Missing::Fate::kLost, since, until}};
  if (missing.fate != Missing::Fate::kLost) {
    halves.push_back({missing.found_as, static_cast<uint8_t>(missing.rejoined + 1), false, true,
                      std::min(since, missing.found_at), until});
  }
  const bool invented = missing.fate != Missing::Fate::kLost &&
                        missing.found_in < evidence_.logs[missing.rejoined + 1].first_new_run;
  if (std::ranges::count_if(halves, [&](const Half& half) { return was_told(half); }) > 0 || invented)
    return false;
  // It may have blamed another of the packets that share these budgets.
  if (ruling.shares_from != kForever &&
      notebook_.told.take({Half::kAnyDigest, missing.hop, true, false, ruling.shares_from - kOvertakenLimit,
                           ruling.shares_until}))
    return false;
  for (const Half& half :
       missing.home->serial != Home::kNobody ? std::span(halves.data(), halves.size()) : std::span<Half>())
    notebook_.of(*missing.home).add(half);
  return true;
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
  for (const Shed::Packet& packet :
       proof_.spend_on_shed(hop, record, differences.shed.of_record(differences.missing.told))) {
    each.digest = packet.digest;
    each.tag = packet.tag;
    each.connection = packet.tag == record.tag ? record.connection : std::nullopt;
    note(*record.home, proof_.of_missing(hop, each, false), each.connection, kLongAgo);
    if (record.home->serial != Home::kNobody) notebook_.of(*record.home).unlisted_until = record.sent_by;
  }
}

// An extra packet is left alone once nothing that it could be the altered form of is open.
void Tally::tell_extras(uint8_t hop) {
  Differences& differences = evidence_.hops[hop];
  ExtraList& list = differences.extra;
  const Nanos open_from = std::min(first_open(differences.missing), first_open(differences.blocked));
  for (; list.begin() < list.tried; list.pop()) {
    const Extra& extra = list[list.begin()];
    if (waits_for_chatter(hop, extra)) break;
    if (extra.paired) {
      tell_late_chatter(hop, extra);
      list.retried = std::max(list.retried, list.begin() + 1);
      continue;
    }
    if (list.begin() == list.retried ||
        pairing_.may_be_altered_until(hop, extra) >= std::min(open_from, pairing_.now()))
      break;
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

  // Its block has told of it, so only what befalls it from here on is news. The checkpoint lists no loss
  // that an old one accounts for.
  const std::optional<Proof::Lost> lost =
      extra.old && !extra.expected ? std::nullopt : pairing_.claim_lost(hop, extra);
  if (lost && lost->hop == hop && !lost->excused) {
    tell_late_chatter(hop, extra);
    return lead(extra.follower ? notebook_.stray_home(point, extra) : Home());
  }

  Tag tag = extra.tag;
  std::optional<Connection> connection = extra.connection;
  evidence_.name_as_sent(hop, extra, tag, connection);
  const std::optional<Home> block =
      extra.exit_time ? find_block_(tag, {extra.seen, *extra.exit_time}) : std::nullopt;

  // Neither is news unless harm befalls it further on.
  const bool stayed_inside = extra.chatter() && (extra.follower || extra.shed_at) && keep_chatter(hop, extra);
  if (Missing* absorbed = stayed_inside && extra.follower ? evidence_.find(*extra.follower) : nullptr)
    absorbed->chatter = true;
  if (stayed_inside || extra.tie == packet::TieKind::kPiece) {
    if (!extra.follower || (!stayed_inside && lead_to_whole(hop, extra))) return;
    return lead(block && !stayed_inside ? *block : notebook_.stray_home(point, extra));
  }
  CopyGroup* group = copies_.group_at(extra.digest, extra.arrived, extra.seen);
  if (group != nullptr && !evidence_.layout.may_send(hop)) group->harmed = true;
  const Copies::Window window = copies_.window(hop, extra);
  const Half half{extra.digest,
                  point,
                  false,
                  false,
                  std::min(window.since, extra.arrived),
                  std::max(window.closes, extra.seen)};
  const bool strays_told = extra.segment.run < notebook_.untold_from(point);
  if (!block && strays_told) {
    // What was told of it must not answer for a later copy.
    if (extra.segment.run >= evidence_.logs[point].first_new_run) was_told(half);
    return lead({});
  }

  Ruling ruling = proof_.of_extra(hop, extra, lost);
  const bool excused = ruling.type == Ruling::Type::kUnknown;
  if (ruling.type == Ruling::Type::kFinding) {
    if (was_told(half) || extra.segment.run < evidence_.logs[point].first_new_run) return lead({});
    // The earlier owner was keeping it for this block.
    if (strays_told && notebook_.told.knows_all_from(extra.arrived)) ruling.of_no_block = false;
    const Home home = block && !ruling.of_no_block ? *block : notebook_.stray_home(point, extra);
    if (home.serial != Home::kNobody) notebook_.of(home).add(half);
  }

  // An excused one keeps its block from being clean, and is counted as a stray, where no finding hides it.
  if (block && !ruling.of_no_block) {
    if (group != nullptr && group->blocks.size() > 1 && ruling.type == Ruling::Type::kFinding)
      group->widen(ruling, *block, extra.seen);
    note(*block, ruling, connection, extra.segment.last);
    if (!excused) {
      place(*block, point, extra.segment.run, extra.segment.last);
      return lead(ruling.type == Ruling::Type::kFinding || !extra.follower
                      ? *block
                      : notebook_.stray_home(point, extra));
    }
  }
  const Home strays = notebook_.stray_home(point, extra);
  note(strays, ruling, connection, kLongAgo);
  // One that was missing has its block, which counts it.
  const bool may_be_counted =
      excused && ruling.reason == Reason::kTapBlind && (lost || extra.arrived < judged_until_);
  if (strays.serial != Home::kNobody && !may_be_counted) ++notebook_.of(strays).extras;
  // Unless a lapse accounts for it, it may be a packet that has its verdict.
  lead(excused && ruling.reason != Reason::kTapOverflow && extra.arrived < began_ ? Home() : strays);
}

// A replay must read it again for as long as a later hop may hold it.
bool Tally::keep_chatter(uint8_t hop, const Extra& extra) {
  add_span(extra.arrived, extra.last_seen + kStallLimit);
  return chatter_.keep(evidence_.names.of(extra.digest), extra.arrived, proof_.of_chatter(hop, extra));
}

// Chatter must have been kept before its late arrival is looked at.
bool Tally::waits_for_chatter(uint8_t hop, const Extra& extra) const {
  if (extra.follower || extra.shed_at) return false;
  for (uint8_t function = 1; function < hop; function += 2) {
    const ExtraList& above = evidence_.hops[function].extra;
    if (above.size() > 0 && above[above.begin()].arrived <= extra.seen && above.begin() < above.tried)
      return true;
  }
  return false;
}

// The extra packet is one that had been missing at that hop.
void Tally::tell_late_chatter(uint8_t hop, const Extra& extra) {
  if (chatter_.empty() || extra.follower || extra.shed_at) return;
  const std::optional<Ruling> ruling = chatter_.take(evidence_.names.of(extra.digest), extra.seen);
  const Home strays = ruling ? notebook_.stray_home(hop + 1, extra) : Home();
  if (strays.serial == Home::kNobody) return;
  note(strays, *ruling, extra.connection, kLongAgo);
  ++notebook_.of(strays).extras;
}

void Tally::note(const Home& home, const Ruling& ruling, const std::optional<Connection>& connection,
                 Nanos reach) {
  if (home.serial == Home::kNobody) return;
  Notes& notes = notebook_.of(home);
  notes.add(ruling, connection);
  notes.reach = std::max(notes.reach, reach);
}

// Each block whose bytes a joined packet held has suffered the same. A range is of the first one's flow.
void Tally::note_homes(const Missing& missing, Ruling ruling, const std::optional<Connection>& connection,
                       Nanos reach) {
  note(*missing.home, ruling, connection, reach);
  ruling.first_block = ruling.last_block = std::nullopt;
  for (const Home& home : missing.other_homes) {
    if (home.flow != kStrayFlow) note(home, ruling, connection, reach);
  }
}

// A piece that went missing further down has its packet's home. It has heard it unless that packet has yet to
// leave whole. Returns false if that has been told already.
bool Tally::lead_to_whole(uint8_t hop, const Extra& piece) {
  const Missing* follower = evidence_.find(*piece.follower);
  MissingList& list = evidence_.hops[hop].missing;
  const auto whole = list.find(piece.piece_of, list.told, list.end(),
                               [](const Missing& each) { return each.home.has_value(); });
  if (whole) pairing_.set_home(*piece.follower, *list[*whole].home, list[*whole].foreign, list[*whole].sent);
  return follower == nullptr || follower->home;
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
