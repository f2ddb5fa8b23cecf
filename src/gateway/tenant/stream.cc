#include "gateway/tenant/stream.h"

#include <ranges>

#include "gateway/tenant/limits.h"

namespace cw::node::tenant {
namespace {

// Streams take turns, so that thousands of status lines do not hold up the thread in one burst.
constexpr Nanos kTurn = 10 * kMillisecond;
constexpr Nanos kTickEvery = StreamAllowance::kTick;
constexpr uint64_t kTurnsPerTick = kTickEvery / kTurn;
constexpr uint64_t kTurnsPerPoll = kPollEvery / kTurn;
constexpr size_t kFewStreams = 500;  // So many take those turns at once, unless a status is running out.
constexpr uint64_t kTicksPerStatus = 4;
constexpr Nanos kRenewAhead = 100 * kMillisecond;

constexpr size_t kFlushesAtOnce = 8;  // For each tenant.

}  // namespace

bool Stream::blocked() const {
  return backlog_ > (use_->backlog > kTenantBacklogBytes ? 0 : kStreamBacklogBytes) ||
         use_->allowance.is_spent();
}

const control::Directory& Stream::directory() const { return streams_->directory_; }

void Stream::begin() {
  if (std::exchange(begun_, true)) return;
  responder_->begin({.content_type = "application/x-ndjson", .headers = {{"cache-control", "no-store"}}});
}

void Stream::write(std::string_view lines) {
  if (lines.empty() || closed()) return;
  if (unflushed_.empty()) use_->unflushed.push_back(shared_from_this());
  unflushed_ += lines;
  backlog_ += lines.size();
  use_->backlog += lines.size();
  spend(lines.size());
  streams_->flush_soon();
}

void Stream::flush() {
  if (closed()) return;
  const size_t size = unflushed_.size();
  responder_->write(std::exchange(unflushed_, {}), [weak = weak_from_this(), size] {
    const auto self = weak.lock();
    if (!self || self->closed()) return;
    self->backlog_ -= size;
    self->use_->backlog -= size;
    if (self->on_written) self->on_written();
  });
}

void Stream::end(const Error& error) {
  if (closed()) return;
  if (begun_) {
    write(dump({{"error", error.message}}) + '\n');
    flush();
    responder_->end();
  } else {
    respond(*responder_, error);
  }
  ended_ = true;
}

void Stream::end_if_freed(ChainId chain) {
  if (directory().find_chain(chain) == nullptr)
    end(fail(Code::kUnavailable, "chain {} was removed, and retention has erased all of it", chain));
}

Nanos Stream::least_current(Nanos now) const {
  return ledger::is_behind(complete_at(), now) ? kForever : complete_at();
}

void Stream::tick(Nanos now) {
  const bool due = ++ticks_ % kTicksPerStatus == 0;
  // The ledger gets a moment in which to answer, so that a new stream does not open with a false alarm.
  const bool is_new = now - admitted_at_ < kTickEvery * static_cast<Nanos>(kTicksPerStatus);
  if (!is_new && begins_unanswered()) begin();
  if (!begun_) return;
  const Nanos complete = complete_at();
  if (said_behind_ == ledger::is_behind(complete, now) && !due) return;
  if (complete == kLongAgo && is_new) return;
  write_status(now);
}

// Readers go on counting the age of the last status. Before that runs out they get a newer one, or are told
// of each chain that has fallen behind.
void Stream::renew_status(Nanos now) {
  const Nanos ahead = said_behind_ == false ? kRenewAhead : 0;
  if (ledger::is_behind(vouched_, now + ahead) && least_current(now) != vouched_) write_status(now);
}

// The elapsed time shows a reader how long the line waited for it. Any time that it left out would be added
// to every age for as long as the stream lasts.
void Stream::write_status(Nanos now) {
  if (backlog_ > kStreamBacklogBytes) return;
  const Nanos complete = complete_at();
  said_behind_ = ledger::is_behind(complete, now);
  vouched_ = least_current(now);
  write(fmt::format(R"({{"status":{{{},"freshness":{},"elapsed_ms":{}}}}}{})", status(now),
                    freshness_text(complete, now), (now - asked_at_) / kMillisecond, '\n'));
}

Streams::Streams(LedgerAccess& ledger)
    : ledger_(ledger),
      runtime_(ledger.runtime()),
      directory_(ledger.directory()),
      next_turn_(runtime_.now()) {
  ledger.on_withdrawal = [this] {
    for (const auto& stream : streams_) {
      if (const Status allowed = ledger_.allows(stream->share().tenant); !allowed)
        stream->end(allowed.error());
    }
  };
  take_turn(0);
}

Status Streams::tokens_known() const {
  if (!directory_.loaded()) return fail(Code::kUnavailable, "this gateway has not yet reached the cluster");
  if (directory_.went_back())
    return fail(Code::kUnavailable, "the ledger has gone back in time, and waits for its operator");
  if (synced_at() >= runtime_.now() - kTokenTrust) return {};
  return fail(Code::kUnavailable,
              "this gateway has lost touch with the cluster and cannot check tokens; try another");
}

Status Streams::absence_known() const {
  if (!ledger::is_behind(synced_at(), runtime_.now())) return {};
  return fail(
      Code::kUnavailable,
      "this gateway is out of touch with the cluster, and knows of no such token or chain; try another");
}

Status Streams::admit(const std::shared_ptr<Stream>& stream, Nanos asked_at) {
  StreamUse& use = use_[stream->share().tenant];
  if (use.streams >= kMaxStreamsPerTenant) {
    return fail(Code::kLimit, "a tenant may have {} streams open on one gateway", kMaxStreamsPerTenant);
  }
  if (use.chains + stream->chains() > kMaxFollowedChainsPerTenant) {
    return fail(Code::kLimit, "a tenant's streams on one gateway may follow {} chains in all",
                kMaxFollowedChainsPerTenant);
  }
  if (streams_.size() >= kMaxStreams) make_room(use);
  if (streams_.size() >= kMaxStreams) {
    return fail(Code::kUnavailable, "this gateway has its limit of {} streams open; try another",
                kMaxStreams);
  }
  ++use.streams;
  use.chains += stream->chains();
  stream->streams_ = this;
  stream->use_ = &use;
  stream->asked_at_ = asked_at;
  stream->admitted_at_ = runtime_.now();
  stream->turn_ = admitted_ % kTurnsPerTick;
  stream->ticks_ = admitted_++ / kTurnsPerTick;
  streams_.push_back(stream);
  return {};
}

void Streams::make_room(const StreamUse& asking) {
  const StreamUse& most =
      std::ranges::max_element(use_, {}, [](const auto& entry) { return entry.second.streams; })->second;
  if (most.streams <= asking.streams + 1) return;
  const auto newest = std::ranges::find(streams_ | std::views::reverse, &most, &Stream::use_);
  (*newest)->end(
      fail(Code::kUnavailable, "this gateway is full, and this tenant has the most streams; try another"));
  drop_closed();
}

// Writing to a socket is most of what a stream costs. Between a few writes, the thread answers other
// requests.
void Streams::flush_soon() {
  if (std::exchange(flushing_, true)) return;
  runtime_.after(kMicrosecond, [this] {
    flushing_ = false;
    for (auto& [tenant, use] : use_) {
      for (size_t i = 0; i < kFlushesAtOnce && !use.unflushed.empty(); ++i, use.unflushed.pop_front()) {
        use.unflushed.front()->flush();
      }
      if (!use.unflushed.empty()) flush_soon();
    }
  });
}

void Streams::take_turn(uint64_t turn) {
  if (turn == 0) {
    if (!streams_.empty()) end_unauthorised();
    drop_closed();
    for (auto& [tenant, use] : use_) use.allowance.end_tick(use.streams > 0);
  }
  const Nanos now = runtime_.now();
  if (now >= next_check_ && ledger::is_behind(synced_at(), now)) {
    next_check_ = now + kCheckTokensEvery;
    ledger_.check_tokens();
  }
  const bool is_quiet =
      streams_.size() <= kFewStreams && std::ranges::none_of(streams_, [&](const auto& stream) {
        return ledger::is_behind(stream->vouched_, now + kPollEvery + kRenewAhead);
      });
  const uint64_t end = streams_.empty() ? kTurnsPerTick
                       : is_quiet       ? turn - turn % kTurnsPerPoll + kTurnsPerPoll
                                        : turn + 1;
  for (const auto& stream : streams_) {
    if (turn <= stream->turn_ && stream->turn_ < end) stream->tick(now);
    stream->renew_status(now);
  }

  // Turns keep to the clock, so that a busy thread does not stretch the time between statuses.
  next_turn_ = std::max(next_turn_ + static_cast<Nanos>(end - turn) * kTurn, now - kTickEvery);
  if (end == kTurnsPerTick) next_turn_ -= next_turn_ % kPollEvery;
  runtime_.after(std::max<Nanos>(next_turn_ - now, 0),
                 [this, next = end % kTurnsPerTick] { take_turn(next); });
}

void Streams::drop_closed() {
  std::erase_if(streams_, [&](const auto& stream) {
    if (!stream->closed()) return false;
    StreamUse& use = *stream->use_;
    use.backlog -= stream->backlog_;
    --use.streams;
    use.chains -= stream->chains();
    return true;
  });
}

void Streams::end_unauthorised() {
  const Status known = tokens_known();
  const std::pair present(directory_.revision(), runtime_.wall() / kSecond);
  if (known && std::exchange(checked_, present) == present) return;
  for (const auto& stream : streams_) {
    if (!known) stream->end(known.error());
    if (!directory_.authenticate(stream->token(), runtime_.wall()))
      stream->end(fail(Code::kDenied, "the token is no longer valid"));
  }
}

}  // namespace cw::node::tenant
