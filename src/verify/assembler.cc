#include "verify/assembler.h"

#include "verify/limits.h"

namespace cw::verify {
namespace {

constexpr size_t kCheapSurvey = 32;
// In a long round, what was surveyed at its start would make the chain look nearly behind.
constexpr Nanos kStaleSurvey = 1200 * kMillisecond;

void add_note(std::unique_ptr<Notes>& notes, const Event& event,
              const std::optional<Connection>& connection) {
  if (!notes) notes = std::make_unique<Notes>();
  notes->add(event, connection);
}

}  // namespace

Assembler::Assembler(const pb::Chain& chain, TraceStream& sent, Stories& stories, Judge& judge,
                     SumCheck& sums, Nanos wall_offset)
    : keys_(chain),
      mac_bits_(chain.mac_bits()),
      sent_(sent),
      stories_(stories),
      judge_(judge),
      sums_(sums),
      wall_offset_(wall_offset) {}

void Assembler::start(LogId log, RunId first, Nanos since) {
  manifests_.push({.id = first, .first = since, .new_log = log});
}

void Assembler::add(RunId id, tap::Run& run, Nanos offset) {
  waiting_ += run.count;
  manifests_.push({id, run.count, run.first, run.last, offset, 0, std::move(run.manifest)});
}

void Assembler::advance(Nanos through) {
  while (step()) {
  }
  if (!any_open()) deal_loose();
  if (own_.size() <= kCheapSurvey || own_last_ < read_ - kStaleSurvey) survey();
  if (manifests_.empty()) read_ = std::max(read_, through - offset_);
  listed_ = through - offset_;
}

bool Assembler::step() {
  // A run with no packets goes ahead of any ghosts, so that their order does not depend on the clocks.
  const bool packetless = !manifests_.empty() && manifests_.front().count == 0;
  if (!packetless && !sent_.empty() && sent_.front().ghosts_only) {
    const Segment segment = sent_.front();
    loose_.push_back({segment, sent_.head(), {&sent_[sent_.head()], &sent_[segment.end - 1] + 1}});
    sent_.pop_to(segment.end);
    return true;
  }
  if (manifests_.empty()) return false;

  const Entry& entry = manifests_.front();
  if (entry.new_log != 0) {
    begin_log(entry);
  } else {
    offset_ = entry.offset;
    read_ = entry.first;
    if (!packetless && sent_.empty()) return false;
    last_run_ = entry.id;
    if (!packetless) deal_loose();
    open(entry);
    if (!packetless) deal(entry);
    if (entry.manifest.round) close_part(entry);
  }
  waiting_ -= entry.count;
  manifests_.pop();
  return true;
}

// What the evidence showed about the old log's open blocks would be lost with them, so it becomes strays.
void Assembler::begin_log(const Entry& entry) {
  deal_loose();
  const Place place{sent_.head(), last_run_};
  const auto rescue = [&](std::unique_ptr<Notes>& notes, Place start, Nanos time) {
    if (!notes || !notes->has_findings()) return;
    Case strays{.type = Case::Type::kRescued,
                .log = log_,
                .start = start,
                .end = place,
                .offset = offset_,
                .wall_offset = offset_ + wall_offset_};
    strays.blocks.push_back(
        {.flow = kStrayFlow, .closed = {.first = time, .last = time}, .notes = std::move(notes)});
    judge_.open(std::move(strays));
  };
  if (closing_) {
    for (ClosedBlock& block : closing_->round.blocks)
      rescue(block.notes, closing_->round.start, block.closed.last);
  }
  if (pool_) rescue(pool_->notes, pool_->start, pool_->last_seen);
  own_.for_each([&](Open& block) { rescue(block.notes, block.start, block.last_seen); });
  closing_.reset();
  pool_.reset();
  own_.clear();
  survey();
  shared_carry_.reset();
  path_ = {};
  log_ = entry.new_log;
  last_run_ = entry.id;
  read_ = kLongAgo;
  judge_.open({.type = Case::Type::kNewLog,
               .log = log_,
               .start = place,
               .end = place,
               .wall_offset = wall_offset_,
               .last = entry.first});
}

void Assembler::open(const Entry& entry) {
  const Place start{sent_.head(), entry.id};
  for (const tap::Opened& opened : entry.manifest.opened) {
    Open& block = own_.put(
        opened.tag, {.last_seen = entry.first, .flow = opened.flow, .number = opened.block, .start = start});
    if (opened.connection) block.connection = std::make_unique<Connection>(*opened.connection);
    block.own_lane = opened.own_lane.has_value();
    if (ClosedBlock* previous =
            block.own_lane ? judge_.unconfirmed(opened.flow, opened.block - 1) : nullptr) {
      previous->own_carry = block.carry =
          std::make_shared<Carry>(keys_, previous->mac, *opened.own_lane, timing::own_lane_bits(mac_bits_),
                                  path_.usual_delay(), false);
    }
    if (!own_start_) own_start_ = start;
    own_last_ = std::min(own_last_, entry.first);
  }
  for (const Tag tag : entry.manifest.recalled) {
    if (Open* block = own_.find(tag)) block->own_lane = false;
  }
}

void Assembler::deal(const Entry& entry) {
  const Segment segment = sent_.front();
  const uint64_t start = sent_.head();
  const bool had_pool = pool_.has_value();
  if (!had_pool) pool_ = {.last_seen = entry.first, .flow = kPoolFlow, .start = {start, entry.id}};
  Carry* shared = shared_carry_ && !shared_carry_->over() ? shared_carry_.get() : nullptr;

  std::vector<Trace> ghosts;
  uint64_t sum = 0;
  for (const Trace& trace : std::span(&sent_[start], segment.end - start)) {
    if (trace.is(Trace::kGhost)) [[unlikely]] {
      ghosts.push_back(trace);
      continue;
    }
    Open* own = own_.find(trace.tag);
    Open& block = own != nullptr ? *own : *pool_;
    sum += trace.digest;
    block.sum += trace.digest;
    if (!segment.guessed) block.last_seen = entry.first;  // A guess may have put it in too late a run.
    ++block.packets;
    last_tag_ = trace.tag;
    if (trace.flags != 0 || trace.story != 0) [[unlikely]]
      note(trace, block);
    if (Carry* lane = block.own_lane ? block.carry.get() : shared) lane->offer(trace, entry.first);
  }

  if (const Trace& last = sent_[segment.end - 1]; last.delivered() && !last.is(Trace::kGhost)) {
    path_.observe(entry.last, last.exit_time);
  }
  if (!had_pool && pool_->packets == 0) pool_.reset();
  if (!segment.checked) sums_.add(entry.id, sum, segment.guessed);
  deal_ghosts(segment, start, ghosts);
  sent_.pop_to(segment.end);
}

void Assembler::note(const Trace& trace, Open& block) {
  if (trace.is(Trace::kBlocked)) ++block.policy_drops;
  if (trace.story == 0) return;
  const Story story = stories_.take(trace.story);
  for (const Event& event : story.events) add_note(block.notes, event, story.connection);
}

void Assembler::deal_loose() {
  for (const Loose& loose : std::exchange(loose_, {})) deal_ghosts(loose.segment, loose.start, loose.ghosts);
}

// A ghost goes to its connection's open block, else to the pool's. A function's own packet is an answer to
// another, so failing those it goes with the last one dealt.
Assembler::Open* Assembler::block_for(const Trace& ghost) {
  if (Open* own = own_.find(ghost.tag)) return own;
  if (pool_) return &*pool_;
  return ghost.is(Trace::kMade) ? own_.find(last_tag_) : nullptr;
}

void Assembler::deal_ghosts(const Segment& segment, uint64_t start, std::span<const Trace> ghosts) {
  ClosedBlock strays{.flow = kStrayFlow, .closed = {.first = segment.first, .last = segment.last}};
  // One that overtook a stall is far later than the blocks among whose packets it came.
  const bool in_time = segment.first <= read_ + offset_ + tap::kMaxBlockTime + kClockError;
  for (const Trace& ghost : ghosts) {
    Open* block = in_time ? block_for(ghost) : nullptr;
    if (ghost.is(Trace::kMade)) ++(block != nullptr ? block->policy_sends : strays.policy_sends);

    Story story = stories_.take(ghost.story);
    if (story.arrival && story.arrival->excuse != Reason::kNone) {
      // It keeps the block from being clean, and is counted as a stray, since a finding there would hide it.
      if (block != nullptr) add_note(std::exchange(block, nullptr)->notes, *story.arrival, std::nullopt);
      story.events.clear();  // It may be a packet that has its verdict.
    }
    if (story.of_no_block) block = nullptr;
    if (story.arrival) story.events.push_back(*story.arrival);
    if (block == nullptr && story.events.empty() && ghost.is(Trace::kMade)) ++strays.closed.packets;
    if (story.events.empty()) continue;
    if (judge_.reported().is_repeat(ghost.digest, segment.first)) {
      // It was a stray the first time, unless this is another copy.
      if (block != nullptr)
        add_note(block->notes, {.excuse = Reason::kLateOrInjected, .point = story.events.back().point},
                 std::nullopt);
      continue;
    }
    std::unique_ptr<Notes>& notes = block != nullptr ? block->notes : strays.notes;
    for (const Event& event : story.events) add_note(notes, event, story.connection);
    if (story.events.back().excuse == Reason::kNone) notes->add_ghost(ghost.digest);
    if (block == nullptr) ++strays.closed.packets;
  }
  if (!strays.notes && strays.closed.packets == 0) return;
  if (!strays.notes) strays.notes = std::make_unique<Notes>();

  Case found{.type = Case::Type::kStrays,
             .log = log_,
             .start = {start, last_run_},
             .end = {segment.end, last_run_},
             .wall_offset = wall_offset_};
  found.blocks.push_back(std::move(strays));
  judge_.open(std::move(found));
}

void Assembler::close_part(const Entry& entry) {
  const tap::Round& part = *entry.manifest.round;
  const Place end{next_undealt(), entry.id};
  if (!closing_) {
    closing_ = {.round = {.log = log_, .start = end, .first_number = part.first_number, .last = kLongAgo}};
    closing_->round.blocks.reserve((part.unfinished ? own_.size() : part.blocks.size()) + 1);
  }
  Case& round = closing_->round;
  round.end = end;
  const auto add = [&](Open&& block, const tap::Closed& record) {
    if (block.carry) block.carry->end();
    round.start = std::min(round.start, block.start);
    round.last = std::max(round.last, record.last);
    round.whole &= block.flow != ClosedBlock::kUnknownFlow;
    closing_->oldest_last = std::min(closing_->oldest_last, record.last);
    closing_->mac.add(round.blocks.emplace_back(close(std::move(block), record)).mac);
  };

  for (size_t i = 0; i < part.blocks.size(); ++i) {
    if (const size_t ahead = i + TagMap<Open>::kAhead; ahead < part.blocks.size())
      own_.prefetch(part.blocks[ahead].tag);
    std::optional<Open> own = own_.take(part.blocks[i].tag);
    add(own ? std::move(*own) : Open{.flow = ClosedBlock::kUnknownFlow, .start = end}, part.blocks[i]);
  }
  if (part.unfinished) return;

  // Packets in a pool that the tagger does not know of must still spoil the MAC.
  Open pool = pool_ ? std::move(*pool_) : Open{.flow = kPoolFlow, .start = end};
  pool_.reset();
  pool.number = part.pool_block;
  if (part.pool) {
    add(std::move(pool), *part.pool);
  } else if (pool.packets > 0) {
    closing_->mac.add(close(std::move(pool), {}).mac);
  }
  end_round(entry);
}

void Assembler::end_round(const Entry& entry) {
  const tap::Round& part = *entry.manifest.round;
  const timing::Mac mac = closing_->mac.finish(keys_);
  Case round = std::move(closing_->round);
  closing_.reset();
  round.offset = entry.offset;
  round.wall_offset = part.wall_offset;
  wall_offset_ = part.wall_offset - entry.offset;
  survey();

  if (shared_carry_) std::exchange(shared_carry_, nullptr)->end();
  if (judge_.saved(log_, round.first_number + 1)) judge_.forget_queued_strays();
  if (round.blocks.empty() || judge_.saved(log_, round.first_number + round.blocks.size())) return;
  shared_carry_ = round.carry = std::make_shared<Carry>(keys_, mac, part.plan, timing::round_bits(mac_bits_),
                                                        path_.usual_delay(), true);
  judge_.open(std::move(round));
}

ClosedBlock Assembler::close(Open&& block, const tap::Closed& closed) const {
  return {block.flow,
          block.number,
          closed,
          block.policy_drops,
          block.policy_sends,
          timing::block_mac(keys_, log_, block.flow, block.number, block.packets, block.sum),
          std::move(block.connection),
          std::move(block.notes),
          nullptr,
          block.packets != closed.packets};
}

void Assembler::survey() {
  own_start_.reset();
  own_last_ = kForever;
  own_.for_each([&](const Open& block) {
    own_start_ = std::min(own_start_.value_or(block.start), block.start);
    own_last_ = std::min(own_last_, block.last_seen);
  });
}

Place Assembler::oldest_start() const {
  Place oldest{next_undealt(), last_run_};
  if (pool_) oldest = std::min(oldest, pool_->start);
  if (closing_) oldest = std::min(oldest, closing_->round.start);
  return std::min(oldest, own_start_.value_or(oldest));
}

Nanos Assembler::oldest_last() const {
  Nanos oldest = kForever;
  for (const Loose& loose : loose_) oldest = std::min(oldest, loose.segment.first);
  if (pool_) oldest = std::min(oldest, pool_->last_seen + offset_);
  if (closing_) oldest = std::min(oldest, closing_->oldest_last + offset_);
  return own_.empty() ? oldest : std::min(oldest, own_last_ + offset_);
}

}  // namespace cw::verify
