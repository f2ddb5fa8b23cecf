#include "verify/assembler.h"

#include <bit>

#include "verify/shed_claims.h"
#include "verify/stand_ins.h"

namespace cw::verify {
namespace {

constexpr size_t kCheapSurvey = 32;
// In a long round, what was surveyed at its start would make the chain look nearly behind.
constexpr Nanos kStaleSurvey = 1200 * kMillisecond;

bool has_exit_time(const Trace& trace) { return !trace.is(Trace::kMissing | Trace::kNothing); }

}  // namespace

Assembler::Assembler(const pb::Chain& chain, const Parts& parts, Nanos wall_offset, FoldBoard* folds)
    : macs_(chain, folds),
      parts_(parts),
      in_flight_(parts.evidence, parts.notebook, parts.copies),
      wall_offset_(wall_offset) {}

void Assembler::start(LogId log, RunId first, Nanos since, uint64_t blocks) {
  manifests_.push({.id = first, .first = since, .new_log = log, .blocks_before = blocks});
  if (first.number > 0 && parts_.evidence.logs[0].trouble.blind(since - tap::kMaxBlockTime, since))
    unknown_until_ = since + tap::kMaxBlockTime + kClockError;
}

void Assembler::add(RunId id, tap::Run& run, Nanos offset, Nanos error) {
  waiting_ += run.count;
  manifests_.push({id, run.count, run.first, run.last, offset, error, 0, 0, std::move(run.manifest)});
}

void Assembler::advance(Nanos through) {
  while (!manifests_.empty() && step()) {
  }
  macs_.catch_up();
  if (own_.size() <= kCheapSurvey || own_last_ < read_ - kStaleSurvey) survey();
  if (manifests_.empty()) read_ = std::max(read_, through - offset_);
  listed_ = through - offset_;
  if (manifests_.empty() && through > kLongAgo) in_flight_.forget_before(through);
}

Nanos Assembler::dealt() const {
  if (manifests_.empty()) return parts_.evidence.logs[0].through();
  return manifests_.front().earliest(manifests_.front().first);
}

bool Assembler::step() {
  const Entry& entry = manifests_.front();
  TraceStream& sent = parts_.sent;
  if (entry.new_log != 0) {
    begin_log(entry);
  } else {
    offset_ = entry.offset;
    read_ = entry.first;
    if (entry.count > 0) {
      if (sent.empty()) return false;
      read_from_ = std::min(read_from_, entry.first);
      const std::span<const Trace> traces(&sent[sent.head()], sent.front().end - sent.head());
      if (!in_flight_.begin_run(sent.front(), traces)) return false;
      open(entry);
      deal(entry, traces);
      sent.pop_to(sent.front().end);
    } else {
      open(entry);
      macs_.read(entry.manifest, 0, entry.first, entry.last, {});
    }
    if (entry.manifest.round) close_part(entry);
  }
  waiting_ -= entry.count;
  manifests_.pop();
  return true;
}

void Assembler::begin_log(const Entry& entry) {
  Round lost = closing_ ? std::move(closing_->round) : Round();
  const auto add = [&](Open& block) {
    lost.start = std::min(lost.start, block.start);
    lost.blocks.push_back({.home = block.home, .closed = {.last = block.last_seen}});
  };
  if (pool_) add(*pool_);
  own_.for_each(add);
  for (ClosedBlock& block : lost.blocks) block.closed.last += offset_;
  lost.new_log = true;
  lost.log = entry.new_log;
  lost.first_number = entry.blocks_before;
  lost.whole = entry.id.number == 0;
  lost.reach = in_flight_.last_seen();
  lost.offset = 0;
  lost.wall_offset = wall_offset_;
  lost.last = entry.first;
  parts_.judge.open(std::move(lost));

  closing_.reset();
  pool_.reset();
  next_pool_block_ = entry.id.number == 0 ? 0 : Home::kUnnumbered;
  read_from_ = entry.id.number == 0 ? kLongAgo : kForever;
  own_.clear();
  survey();
  delivery_.reset();
  macs_.begin_log(entry.new_log);
  log_ = entry.new_log;
  read_ = kLongAgo;
  add_cut(entry.id);
}

void Assembler::add_cut(RunId run) {
  cuts_.push({run, in_flight_.last_seen()});
  parts_.copies.note_cut(run);
}

Assembler::Open& Assembler::block_of(Tag tag) {
  Open* own = own_.find(tag);
  return own != nullptr ? *own : *pool_;
}

void Assembler::open(const Entry& entry) {
  const Nanos start = entry.earliest(entry.first);
  for (const tap::Opened& opened : entry.manifest.opened) {
    Open& block = own_.put(opened.tag,
                           {.last_seen = entry.first,
                            .home = {parts_.notebook.new_serial(), opened.flow, opened.block, entry.id.life},
                            .start = start,
                            .began = entry.first});
    if (opened.block == 0 && pool_) parts_.sums.note_cut(in_flight_.last_seen());
    if (opened.connection) block.connection = std::make_unique<Connection>(*opened.connection);
    own_start_ = std::min(own_start_, start);
    own_last_ = std::min(own_last_, entry.first);
  }
}

void Assembler::deal(const Entry& entry, std::span<const Trace> traces) {
  const Segment& segment = parts_.sent.front();
  for (Cut& cut : cuts_ | std::views::reverse) {
    if (cut.next_first != kForever) break;
    cut.next_first = segment.first;
  }
  const bool had_pool = pool_.has_value();
  if (!had_pool) {
    pool_ = {.last_seen = entry.first,
             .home = {parts_.notebook.new_serial(), kPoolFlow, next_pool_block_, entry.id.life},
             .start = segment.first};
  }
  macs_.read(entry.manifest, entry.count, entry.first, entry.last, traces);
  const bool guessed = segment.certainty == Certainty::kGuessed;

  const SendingTimes times(entry.first, entry.last, traces);
  uint64_t sum = 0;
  for (const Trace& trace : traces) {
    Open& block = block_of(trace.tag);
    if (trace.flags != 0) [[unlikely]] {
      if (trace.is(Trace::kNothing)) continue;
      if (trace.is(Trace::kMissing))
        note_missing(std::bit_cast<Ref>(trace.exit_time), trace.last_seen(segment.last), block);
      if (trace.is(Trace::kChanged))
        parts_.notebook.of(block.home).add({.type = Ruling::Type::kPolicyChange}, std::nullopt);
    }
    if (trace.delivered()) {
      block.leaving_from = std::min(block.leaving_from, trace.exit_time);
      block.left_at = std::max(block.left_at, trace.exit_time);
      block.dark.pass(times, trace);
    } else if (std::bit_cast<Ref>(trace.exit_time).blocked) {
      block.dark.keep(times);
    }
    const uint64_t term = tap::mac_term(trace);
    sum += term;
    block.sum += term;
    if (!guessed) block.last_seen = entry.first;  // A guess may have put it in too late a run.
    block.guessed |= guessed;
    ++block.packets;
    in_flight_.add(trace, block.home);
  }
  in_flight_.end_run();
  spread_flood(segment, traces);
  for (auto& list = parts_.evidence.stand_ins; !list.empty() && list.front().first <= segment.run;
       list.pop()) {
    parts_.notebook.of(block_of(list.front().second).home)
        .add(stand_in_ruling(segment.first, segment.last, parts_.evidence), std::nullopt);
  }

  const auto backwards = traces | std::views::reverse;
  if (const auto last = std::ranges::find_if(backwards, has_exit_time); last != backwards.end())
    delivery_ = {entry.last, last->exit_time, last->last_seen(segment.last)};
  if (!had_pool && pool_->packets == 0) pool_.reset();
  if (segment.certainty != Certainty::kProven) parts_.sums.add(segment, sum);
}

void Assembler::note_missing(Ref ref, Nanos sent, Open& block) {
  if (ref.number == Ref::kNoRecord) return note_flood(ref.hop, sent, block);
  parts_.tally.set_home(ref, block.home);
  if (!parts_.evidence.find(ref)->shed) return;
  std::erase_if(last_shed_, [&](Ref earlier) { return earlier.hop == ref.hop; });
  last_shed_.push_back(ref);
}

void Assembler::note_flood(uint8_t hop, Nanos time, Open& block) {
  if (!std::exchange(block.flooded, true))
    parts_.notebook.of(block.home).add(shed_ruling(parts_.evidence, hop, time), std::nullopt);
}

// Shed packets are in no CopyGroup, so any packet that is sent while they are awaited may be a copy of one,
// and the one that was really lost.
void Assembler::spread_flood(const Segment& run, std::span<const Trace> traces) {
  const auto awaited_until = [&](Ref ref) {
    const Missing* record = parts_.evidence.find(ref);
    return record != nullptr ? parts_.evidence.limit(ref.hop, *record, false) : kLongAgo;
  };
  std::erase_if(last_shed_, [&](Ref ref) { return awaited_until(ref) < run.first; });
  if (last_shed_.empty()) return;
  const Ref ref = last_shed_.back();
  const Nanos sent = parts_.evidence.find(ref)->sent;
  for (const Trace& trace : traces) {
    if (!trace.is(Trace::kNothing)) note_flood(ref.hop, sent, block_of(trace.tag));
  }
}

void Assembler::close_part(const Entry& entry) {
  const tap::Round& part = *entry.manifest.round;
  if (!closing_) {
    closing_ = {.round = {.log = log_,
                          .start = entry.earliest(entry.first),
                          .first_number = part.first_number,
                          .last = kLongAgo}};
    closing_->round.blocks.reserve((part.unfinished ? own_.size() : part.blocks.size()) + 1);
  }

  parts_.sums.note_cut(in_flight_.last_seen());

  // Its blocks were leaving the chain until a packet sent at their end would have.
  Round& round = closing_->round;
  const Nanos since = delivery_ ? entry.last - delivery_->run_last + kOrderTolerance : 0;
  const Nanos leaving_until = delivery_ ? delivery_->exit_time + since : kLongAgo;
  round.reach =
      std::max({round.reach, in_flight_.last_seen(), delivery_ ? delivery_->seen + since : kLongAgo});
  const auto add = [&](Open&& block, const tap::Closed& record) {
    round.start = std::min(round.start, block.start);
    round.last = std::max(round.last, record.last);
    round.open_from = std::min(round.open_from, record.first);
    round.whole &= block.home.flow != ClosedBlock::kUnknownFlow;
    closing_->oldest_last = std::min(closing_->oldest_last, record.last);
    round.blocks.push_back(close(std::move(block), record, leaving_until));
  };

  for (size_t i = 0; i < part.blocks.size(); ++i) {
    if (const size_t ahead = i + TagMap<Open>::kAhead; ahead < part.blocks.size())
      own_.prefetch(part.blocks[ahead].tag);
    std::optional<Open> own = own_.take(part.blocks[i].tag);
    add(own ? std::move(*own) : Open{.home = {.flow = ClosedBlock::kUnknownFlow}}, part.blocks[i]);
  }
  if (part.unfinished) return;

  Open pool = pool_ ? std::move(*pool_) : Open{.home = {.flow = kPoolFlow}};
  pool_.reset();
  if (std::exchange(pool.home.number, part.pool_block) == Home::kUnnumbered) in_flight_.renumber(pool.home);
  next_pool_block_ = part.pool_block + (part.pool ? 1 : 0);
  if (part.pool) {
    if (part.pool->first < read_from_) pool.home.flow = ClosedBlock::kUnknownFlow;
    add(std::move(pool), *part.pool);
  } else if (pool.packets > 0) {
    // Packets in a pool that the tagger does not know of must still spoil the MAC.
    round.unlisted = pool.home.serial;
    close(std::move(pool), {}, leaving_until);
  }
  end_round(entry);
}

void Assembler::end_round(const Entry& entry) {
  const tap::Round& part = *entry.manifest.round;
  Round round = std::move(closing_->round);
  closing_.reset();
  round.offset = entry.offset;
  round.wall_offset = part.wall_offset;
  wall_offset_ = part.wall_offset - entry.offset;
  survey();
  const bool all_known = round.last + round.offset > unknown_until_;
  round.left_open_from = std::min(own_began_, round.last - (all_known ? 0 : tap::kMaxBlockTime));
  round.open_from = std::min(round.open_from, round.left_open_from);
  add_cut({entry.id.life, entry.id.number + 1});

  std::shared_ptr<Carry> carry = macs_.end_round(part, entry.id.number);
  if (round.blocks.empty()) return;
  if (!parts_.judge.saved(log_, round.first_number + round.blocks.size())) round.carry = std::move(carry);
  parts_.judge.open(std::move(round));
}

ClosedBlock Assembler::close(Open&& block, const tap::Closed& closed, Nanos leaving_until) {
  macs_.add_block(block.home.flow, block.home.number, block.packets, block.sum);
  if (block.packets != closed.packets || block.home.flow == ClosedBlock::kUnknownFlow) macs_.spoil_round();
  // A stall that held up only its round's later packets did not keep it in the chain.
  return {block.home,
          closed,
          {block.leaving_from, std::min(leaving_until, block.left_at + tap::kMaxBlockTime), block.start},
          std::move(block.connection),
          block.guessed,
          block.packets != closed.packets,
          block.dark};
}

std::optional<Home> Assembler::find(std::optional<Tag> tag, Passing packet) {
  const Open* block = tag ? own_.find(*tag) : pool_ ? &*pool_ : nullptr;
  if (block != nullptr && ExitSpan{block->leaving_from, kForever, block->start}.has(packet))
    return block->home;
  const auto place = closing_ ? closing_->round.find(tag, packet) : std::nullopt;
  return place ? std::optional(closing_->round.blocks[*place].home) : std::nullopt;
}

void Assembler::survey() {
  own_start_ = own_began_ = own_last_ = kForever;
  own_.for_each([&](const Open& block) {
    own_start_ = std::min(own_start_, block.start);
    own_began_ = std::min(own_began_, block.began);
    own_last_ = std::min(own_last_, block.last_seen);
  });
}

Nanos Assembler::oldest_start() const {
  return std::min({own_start_, pool_ ? pool_->start : kForever, closing_ ? closing_->round.start : kForever});
}

Nanos Assembler::oldest_last() const {
  Nanos oldest = pool_ ? pool_->last_seen + offset_ : kForever;
  if (closing_) oldest = std::min(oldest, closing_->oldest_last + offset_);
  return own_.empty() ? oldest : std::min(oldest, own_last_ + offset_);
}

}  // namespace cw::verify
