#include "tests/verify/reference.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/verdict_text.h"
#include "tests/verify/duties.h"

namespace cw::verify::histories {
namespace {

using Cause = Difference::Cause;

bool vouches(const Verdict& verdict) { return verdict.outcome == Outcome::kClean || verdict.intact; }

// A true thing to say, and the differences that it accounts for.
struct Statement {
  Kind kind;
  std::string where;
  const Difference* missing;
  const Difference* extra;
};

// One packet of a finding.
struct Claim {
  const Verdict* verdict;
  const Finding* finding;
  bool is_sequel;  // It may be of a deed that another claim is about.
};

class Reference {
 public:
  Reference(const std::vector<Verdict>& verdicts, const History& history, const Course& course,
            const TapLogs& logs, bool evidence_lost)
      : verdicts_(verdicts),
        layout_(history.layout),
        course_(course),
        blocks_(logs.blocks),
        duties_(history, course, evidence_lost) {}

  std::optional<Objection> object() {
    check_list();
    if (objection_) return objection_;
    check_blocks();
    check_strays();
    check_policy();
    check_findings();
    return objection_;
  }

 private:
  void object(const char* rule, const std::string& detail) {
    if (!objection_) objection_ = {rule, detail};
  }
  void object(const char* rule, const Verdict& verdict) { object(rule, format_line("", verdict, false)); }

  static bool is_of(const Verdict& verdict, const Block& block) {
    return !verdict.open_ended && verdict.log == block.log && verdict.flow == block.flow &&
           verdict.block == block.number;
  }

  const Verdict* verdict_of(const Block& block) const {
    const auto found =
        std::ranges::find_if(verdicts_, [&](const Verdict& verdict) { return is_of(verdict, block); });
    return found == verdicts_.end() ? nullptr : &*found;
  }

  const Block* block_of(const Verdict& verdict) const {
    const auto found =
        std::ranges::find_if(blocks_, [&](const Block& block) { return is_of(verdict, block); });
    return found == blocks_.end() ? nullptr : &*found;
  }

  const Block* block_of(const Flight& flight) const {
    const auto found = std::ranges::find_if(blocks_, [&](const Block& block) {
      return std::ranges::count(block.packets, flight.id, &Flight::id) > 0;
    });
    return found == blocks_.end() ? nullptr : &*found;
  }

  bool written_off(Nanos time) const {
    return std::ranges::any_of(verdicts_, [&](const Verdict& verdict) {
      return verdict.open_ended && verdict.first_time <= time && time <= verdict.last_time;
    });
  }

  // Promise 2.
  void check_list() {
    std::map<std::pair<LogId, uint64_t>, uint64_t> next;
    for (const Verdict& verdict : verdicts_) {
      if ((verdict.outcome == Outcome::kTampered) == verdict.findings.empty())
        object("findings go with tampered", verdict);
      if (verdict.open_ended) {
        if (vouches(verdict) || !course_.blindness || course_.blindness->tap != 0)
          object("only a lost tagger's log is written off", verdict);
        continue;
      }
      if (verdict.block != next[{verdict.log, verdict.flow}]++)
        object("blocks are told once, in order", verdict);
      if (verdict.flow == kStrayFlow) continue;
      const Block* block = block_of(verdict);
      if (block == nullptr || verdict.packets != block->packets.size() ||
          verdict.first_time != block->packets.front().time ||
          verdict.last_time != block->packets.back().time)
        object("a verdict is of a true block", verdict);
    }
    for (const Block& block : blocks_) {
      if (verdict_of(block) == nullptr &&
          !(written_off(block.packets.front().time) && written_off(block.packets.back().time)))
        object("every block has a verdict", fmt::format("flow {} block {}", block.flow, block.number));
    }
    for (const Flight& packet : course_.logged[0]) {
      if (block_of(packet) == nullptr && !written_off(packet.time))
        object("an open-ended record covers what was open", fmt::format("packet {}", packet.id));
    }
  }

  bool may_doubt(const Block& block) const {
    return std::ranges::any_of(block.packets,
                               [&](const Flight& packet) { return duties_.may_doubt(packet.id); }) ||
           std::ranges::any_of(course_.differences, [&](const Difference& extra) {
             return duties_.may_be_unproven_extra(extra) && may_hold(block, extra);
           });
  }

  bool may_hold(const Block& block, const Difference& extra) const {
    return (block.flow == kPoolFlow || extra.flight.connection == kOwnConnection) &&
           duties_.left_together(block.packets, extra);
  }

  // Promise 3, and that nothing is given up without cause.
  void check_blocks() {
    for (const Block& block : blocks_) {
      const Verdict* verdict = verdict_of(block);
      if (verdict == nullptr) continue;
      const bool must_doubt = std::ranges::any_of(
          block.packets, [&](const Flight& packet) { return duties_.must_doubt(packet.id); });
      if (vouches(*verdict) && must_doubt)
        object("a harmed or unseen packet's block is not vouched for", *verdict);
      if (verdict->outcome == Outcome::kUnverifiable && !vouches(*verdict) && !may_doubt(block))
        object("no block is unknown without cause", *verdict);
      for (const Verdict& other : verdicts_) {
        if (vouches(*verdict) && &other != verdict && in_range(other, block))
          object("no block in a range is vouched for", *verdict);
      }
    }
  }

  bool records(const Verdict& verdict, const PointLapse& given) const {
    return given.lapse.kind == tap::Lapse::Kind::kUnlogged && given.lapse.chain == kChain &&
           verdict.flow == kStrayFlow && verdict.reason == Reason::kTapOverflow &&
           verdict.where == layout_.tap_name(given.point);
  }

  void check_strays() {
    // A stray also tells what befell its own packets, which a tap may have lost, or has a budget for.
    const auto unproven = [&](const Difference& each) {
      return duties_.may_be_unproven_extra(each) ||
             (!each.flight.pristine && (each.cause == Cause::kTap || duties_.covered(each)));
    };
    const auto excusable = [&](const Difference& each) {
      return each.cause == Cause::kTap || duties_.covered(each);
    };
    for (const Verdict& verdict : verdicts_) {
      if (verdict.flow != kStrayFlow || verdict.outcome != Outcome::kUnverifiable || vouches(verdict) ||
          course_.blindness)
        continue;
      if (std::ranges::any_of(course_.lapses, [&](const PointLapse& each) { return records(verdict, each); }))
        continue;
      const auto is_kept = [&](const Difference& each) { return each.missing && duties_.lawful(each); };
      if (verdict.packets == 0 && verdict.reason == Reason::kFunctionSilent &&
          std::ranges::any_of(course_.differences, is_kept))
        continue;
      // Any other of no packets says that a tampered block had an excused loss too.
      const auto at_exit = [&](const PointLapse& each) { return duties_.fails_to_leave(each); };
      if (verdict.packets == 0 && std::ranges::any_of(course_.lapses, at_exit)) continue;
      if (verdict.packets == 0 ? std::ranges::none_of(course_.differences, excusable)
                               : std::ranges::none_of(course_.differences, unproven))
        object("no stray is unknown without cause", verdict);
    }
    for (const PointLapse& each : course_.lapses) {
      const auto is_its_record = [&](const Verdict& verdict) { return records(verdict, each); };
      if (each.victim && each.lapse.kind == tap::Lapse::Kind::kUnlogged &&
          std::ranges::none_of(verdicts_, is_its_record))
        object("what passes unlogged gets a record", "");
    }
    const auto shows = [&](const Difference& extra) { return duties_.must_show(extra); };
    if (std::ranges::any_of(course_.differences, shows) && std::ranges::all_of(verdicts_, vouches))
      object("an excused injection leaves a trace", "");
  }

  void check_policy() {
    size_t drops = 0;
    size_t sends = 0;
    for (const Verdict& verdict : verdicts_) {
      drops += verdict.policy_drops;
      sends += verdict.policy_sends;
      const Block* block = block_of(verdict);
      if (block == nullptr || !vouches(verdict)) continue;
      const auto count = [&](auto test) {
        return static_cast<size_t>(std::ranges::count_if(
            block->packets, [&](const Flight& packet) { return (duties_.*test)(packet.id); }));
      };
      if (verdict.policy_drops < count(&Duties::surely_blocked) ||
          verdict.policy_drops > count(&Duties::maybe_blocked))
        object("policy drops are counted", verdict);
      if (verdict.dropped_by.empty() != (verdict.policy_drops == 0))
        object("policy drops name their function", verdict);
    }
    if (!std::ranges::all_of(verdicts_, vouches)) return;
    const auto lawful = [&](bool missing) {
      return static_cast<size_t>(std::ranges::count_if(course_.differences, [&](const Difference& each) {
        return each.missing == missing && duties_.lawful(each);
      }));
    };
    if (drops > lawful(true) || sends > lawful(false))
      object("no policy count is made up", fmt::format("{} drops, {} sends", drops, sends));
    const auto deeds = std::ranges::count(course_.differences, Cause::kDeed, &Difference::cause);
    if (course_.differences.size() == 1 && deeds == 1 && course_.lapses.empty() && !course_.blindness &&
        drops + sends != 1)
      object("a lone policy act is counted", "");
  }

  // A deed is told as what it was. Where two deeds leave the same evidence as another would, so may that be.
  void list_statements() {
    for (const Difference& one : course_.differences) {
      if (duties_.is_harm(one) && duties_.may_stand_alone(one)) {
        statements_.push_back({one.missing ? Kind::kDrop : Kind::kInject, layout_.hop_name(one.hop),
                               one.missing ? &one : nullptr, one.missing ? nullptr : &one});
      }
      // A late packet may have been told as altered into another of its connection, or as a copy that was led
      // round, which leaves its arrival over.
      const auto takes_its_place = [&](const Difference& other) {
        return !other.missing && other.cause == Cause::kDeed && other.hop == one.hop &&
               other.flight.connection == one.flight.connection;
      };
      if (one.cause == Cause::kTurningUp &&
          (duties_.has_copies(one.flight) || std::ranges::any_of(course_.differences, takes_its_place)))
        statements_.push_back({Kind::kDrop, layout_.hop_name(one.hop), nullptr, &one});
      for (const Difference& extra : course_.differences) {
        if (!one.missing || extra.missing || one.cause == Cause::kTap || extra.cause == Cause::kTap) continue;
        if (!duties_.is_harm(one) && !duties_.is_harm(extra)) continue;
        if (one.hop == extra.hop && one.flight.connection == extra.flight.connection &&
            extra.cause == Cause::kDeed)
          statements_.push_back({Kind::kModify, layout_.hop_name(one.hop), &one, &extra});
        if (one.hop < extra.hop && one.flight.contents == extra.flight.contents &&
            extra.cause == Cause::kDeed)
          statements_.push_back({Kind::kReroute, layout_.skipped_names(one.hop, extra.hop), &one, &extra});
      }
    }
  }

  static bool in_range(const Verdict& verdict, const Block& block) {
    return !verdict.open_ended && verdict.log == block.log && verdict.flow == block.flow &&
           block.number + verdict.blocks_before >= verdict.block &&
           block.number <= verdict.block + verdict.blocks_after;
  }

  bool in_place(const Verdict& verdict, const Statement& statement) const {
    const Block* told_in = block_of(verdict);
    const bool fits_extra =
        statement.extra != nullptr && (told_in == nullptr || may_hold(*told_in, *statement.extra));
    if (statement.missing == nullptr) return fits_extra || may_doubt(*told_in);
    const Block* home = block_of(statement.missing->flight);
    if (home == nullptr || !duties_.must_doubt(statement.missing->flight.id) ||
        !statement.missing->flight.pristine)
      return told_in == nullptr || fits_extra || may_doubt(*told_in);
    if (in_range(verdict, *home)) return true;
    const Verdict* at_home = verdict_of(*home);
    // A loss among copies may be proven only after their blocks have had their verdicts.
    const Nanos sent = statement.missing->flight.time;
    if (told_in == nullptr && duties_.has_copies(statement.missing->flight) && verdict.first_time <= sent &&
        sent <= verdict.last_time)
      return at_home == nullptr || !vouches(*at_home);
    return (home->flow != verdict.flow || home->log != verdict.log) &&
           (at_home == nullptr || !vouches(*at_home)) &&
           (told_in != nullptr ? may_doubt(*told_in) || fits_extra
                               : course_.blindness || !course_.lapses.empty());
  }

  static bool says(const Finding& finding, const Statement& statement) {
    const Flight& flight = (statement.missing != nullptr ? statement.missing : statement.extra)->flight;
    return (finding.connection == connection_of(flight.connection) || !finding.connection) &&
           ((finding.kind == statement.kind && finding.where == statement.where) ||
            std::ranges::count(finding.others, Alternative{statement.kind, statement.where}) > 0);
  }

  // Tries every way to give each claim a statement of its own, until `enough` holds.
  bool assign(std::span<const Claim> claims, bool placed, const auto& enough) {
    if (claims.empty()) return enough();
    for (const Statement& statement : statements_) {
      const auto taken = [&](const Difference* each) {
        return each != nullptr && std::ranges::count(told_, each) > 0;
      };
      if ((!claims[0].is_sequel && (taken(statement.missing) || taken(statement.extra))) ||
          !says(*claims[0].finding, statement) || (placed && !in_place(*claims[0].verdict, statement)))
        continue;
      told_.insert(told_.end(), {statement.missing, statement.extra});
      const bool done = assign(claims.subspan(1), placed, enough);
      told_.resize(told_.size() - 2);
      if (done) return true;
    }
    return false;
  }

  // Promise 4.
  void check_findings() {
    list_statements();
    std::vector<Claim> claims;
    for (const Verdict& verdict : verdicts_) {
      for (const Finding& finding : verdict.findings)
        claims.insert(claims.end(), finding.packets, {&verdict, &finding, false});
    }
    for (const Verdict& verdict : verdicts_) {
      for (const Finding& finding : verdict.findings)
        claims.insert(claims.end(), finding.sequels, {&verdict, &finding, true});
    }
    const auto harm = [&](const Difference& each) { return duties_.is_harm(each); };
    if (!claims.empty() && std::ranges::none_of(course_.differences, harm))
      object("no finding is made where nobody tampered", *claims[0].verdict);
    const auto is_no_taps = [](const Difference& each) { return each.cause != Cause::kTap; };
    if (std::ssize(claims) > std::ranges::count_if(course_.differences, is_no_taps))
      object("each finding and sequel has a half of its own", "");
    const auto always = [] { return true; };
    if (assign(claims, true, [&] { return duties_.told_enough(told_); })) return;
    for (const Claim& claim : claims) {
      if (!assign({&claim, 1}, false, always))
        object("a finding's true kind and hop are stated", *claim.verdict);
    }
    if (!assign(claims, false, always)) object("a finding is told once", "");
    if (!assign(claims, true, always)) object("a finding is told in a block that may be its own", "");
    object("what no excuse covers is a finding", "");
  }

  const std::vector<Verdict>& verdicts_;
  const Layout& layout_;
  const Course& course_;
  const std::vector<Block>& blocks_;
  Duties duties_;
  std::vector<Statement> statements_;
  std::vector<const Difference*> told_;
  std::optional<Objection> objection_;
};

}  // namespace

std::optional<Objection> object_to(const std::vector<Verdict>& verdicts, const History& history,
                                   const Course& course, const TapLogs& logs, bool evidence_lost) {
  return Reference(verdicts, history, course, logs, evidence_lost).object();
}

}  // namespace cw::verify::histories
