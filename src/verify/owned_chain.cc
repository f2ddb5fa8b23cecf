#include "verify/owned_chain.h"

#include <spdlog/spdlog.h>

#include "verify/limits.h"

namespace cw::verify {
namespace {

// Past either of these the verifier is set aside, and the taps' logs hold the backlog instead.
constexpr Nanos kPatience = 10 * kSecond;
constexpr size_t kMostUnsavedBytes = 32 << 20;

// A chain that is catching up decides faster than the ledger saves. Past this it waits, for so long at most.
constexpr size_t kEnoughUnsavedBytes = kMostUnsavedBytes - 2 * Outbox::kBatchBytes;
constexpr Nanos kLongestWaitToSave = 2 * kSecond;

// Past this it reads no more from the exit until it has caught up. To begin again would meet the same
// backlog.
constexpr size_t kMostBacklog = 4'000'000;

// Tampering on the first link tends to go on, and a rewind for each block would be slow.
constexpr Nanos kEagerFor = 30 * kSecond;

// A checkpoint costs more bytes than a slow chain's verdicts, and such a chain replays in no time.
constexpr Nanos kCheckpointEvery = 1 * kSecond;
constexpr Nanos kSlowCheckpointEvery = 10 * kSecond;
constexpr uint64_t kPacketsWorthACheckpoint = 2000;
constexpr uint64_t kPacketsWorthAVerdict = 10;  // In the time that a replay takes.

// A chain this fast fills a run between two polls, so polling it less often would save few bytes.
constexpr double kFastRate = 2000;

// Packets that were between two taps at a poll can hold a chain's verdicts up for several more.
constexpr Nanos kUnsettledAge = 1200 * kMillisecond;

// A chain this far behind waits for a tap or a core, and more polls would only add to the load.
constexpr Nanos kHopelessAge = 2500 * kMillisecond;

// Then other tenants get a turn. A quiet chain's verdict has about 150 ms to spare, and several trips through
// the runtime's thread to make in them.
constexpr Nanos kLongestStep = 5 * kMillisecond;
constexpr Nanos kLongestSideStep = 50 * kMillisecond;

// Some parts of a step cannot be cut short, and take seconds after a great loss. They come only after a burst
// of so many packets, counted at every point, or with so much in memory, or after a step that ran out of
// time.
constexpr uint64_t kHeavyPackets = 32'000;
constexpr size_t kHeavyBytes = 4 << 20;
constexpr Nanos kHeavyFor = kTroubleLingers;

constexpr Nanos kClaimRetry = 2 * kSecond;

// How long a removed chain's last logs are waited for.
constexpr Nanos kClosingPatience = 120 * kSecond;
// Readers take a retired chain's list as whole, so a read from before its last record must by then be stale.
constexpr Nanos kClosingNotice = 2 * kSecond;

constexpr Nanos kAllTapsSilent = 2 * kSecond;

// A verifier allows for half of kClockError in the times of a tap's troubles.
Nanos excess_error(const TapLink& link) {
  return std::max<Nanos>(std::max(link.clock_error(), link.placing_error()) - kClockError / 2, 0);
}

std::vector<Verdict> advance(ChainVerifier& verifier, const Runtime& clock, Nanos longest) {
  const Nanos end = clock.now() + longest;
  return verifier.advance(Outbox::kBatchBytes, [&] { return clock.now() >= end; });
}

void count(const Verdict& verdict, Counters& counters) {
  const auto add = [&](uint64_t& verdicts, uint64_t& packets) {
    ++verdicts;
    packets += verdict.packets;
  };
  if (verdict.outcome == Outcome::kClean) add(counters.clean, counters.clean_packets);
  if (verdict.outcome == Outcome::kTampered) add(counters.tampered, counters.tampered_packets);
  if (verdict.outcome == Outcome::kUnverifiable) add(counters.unverifiable, counters.unverifiable_packets);
  for (const Finding& found : verdict.findings)
    counters.found_packets.at(static_cast<size_t>(found.kind)) += found.packets;
}

}  // namespace

OwnedChain::OwnedChain(Host& host, const pb::Chain& settings, uint32_t group, uint64_t assignment)
    : host_(host), settings_(settings), group_(group), assignment_(assignment) {
  link_points();
  claim();
}

OwnedChain::~OwnedChain() {
  set_aside();
  host_.sink.release(settings_.id());
}

void OwnedChain::link_points() {
  std::vector<Point> points;
  const auto add = [&](const pb::Tap& tap, int function, tap::Side side) {
    points.push_back(
        {host_.link_to(tap, points.size()), {settings_.id(), static_cast<uint8_t>(function), side}});
  };
  add(settings_.tagger(), 0, tap::Side::kIn);
  for (int function = 0; function < settings_.functions_size(); ++function) {
    add(settings_.functions(function).witness(), function, tap::Side::kIn);
    add(settings_.functions(function).witness(), function, tap::Side::kOut);
  }
  add(settings_.exit(), 0, tap::Side::kIn);
  points_ = std::move(points);
  links_.clear();
  for (const Point& point : points_) {
    if (point.key.side == tap::Side::kIn) links_.push_back(point.link.get());
  }
  linked_at_ = host_.runtime.now();
}

void OwnedChain::claim() {
  claim_again_at_.reset();
  set_aside();
  host_.sink.release(settings_.id());
  outbox_.reset();
  decided_ = kLongAgo;
  host_.sink.claim(
      settings_.id(), group_, assignment_, [this] { return complete_through(); },
      [this](Result<SavedChain> saved) {
        if (saved) return take_saved(*saved);
        spdlog::info("chain {} was not claimed: {}", settings_.id(), saved.error().message);
        claim_again_at_ = host_.runtime.now() + kClaimRetry;
      });
}

void OwnedChain::take_saved(const SavedChain& saved) {
  const Result<Mark> mark = decode_mark(saved.mark);
  const Result<Checkpoint> checkpoint = decode_checkpoint(saved.checkpoint);
  for (const Error* error : {mark ? nullptr : &mark.error(), checkpoint ? nullptr : &checkpoint.error()}) {
    if (error == nullptr) continue;
    const bool newer = error->code == Code::kLimit;
    spdlog::error("chain {} {}: {}", settings_.id(),
                  newer ? "cannot be verified" : "goes on from the present", error->message);
    if (newer) return;
  }
  const Mark first{.settings_version = 1, .last_time = settings_.added_at() / kMillisecond * kMillisecond};
  mark_ = mark && *mark != Mark() ? *mark : first;
  if (!mark) {
    // No earlier record can have had these numbers, since there were not so many.
    mark_.next_pool_block = Mark::kSpareBlocks + saved.next_sequence;
    mark_.next_stray_block = saved.next_sequence;
  }
  skip_ = !mark || !checkpoint;
  checkpoint_ = skip_ ? Checkpoint() : *checkpoint;
  catch_up_ = {};
  claimed_at_ = host_.runtime.now();
  patient_since_ = host_.runtime.now();
  outbox_.emplace(host_.sink, settings_.id(), saved,
                  Outbox::Hooks{.saved = [this](const Checkpoint& stored) { release_logs(stored); },
                                .refused =
                                    [this](const Error& error) {
                                      spdlog::info("chain {} was taken over: {}", settings_.id(),
                                                   error.message);
                                      claim_again_at_ = host_.runtime.now() + kClaimRetry;
                                      set_aside();
                                    }});
  resume();
}

void OwnedChain::set_settings(const pb::Chain& settings) {
  const auto addresses = [](const pb::Chain& chain) {
    std::string all = chain.tagger().rpc_address() + " " + chain.exit().rpc_address();
    for (const pb::Function& function : chain.functions()) all += " " + function.witness().rpc_address();
    return all;
  };
  if (settings.removed() && !settings_.removed()) {
    settings_.set_removed(true);
    patient_since_ = host_.runtime.now();
    resting_ = false;
  }
  if (settings.version() == settings_.version() && addresses(settings) == addresses(settings_)) return;
  set_aside();
  settings_ = settings;
  link_points();
  if (outbox_ && !claim_again_at_) resume();
}

void OwnedChain::wind_up() { stopped_at_ = std::min(stopped_at_, host_.runtime.now()); }

bool OwnedChain::finished() const {
  if (resting_ || !settings_.removed() || !outbox_ || !outbox_->empty()) return false;
  if (closed()) return host_.runtime.now() >= patient_since_ + kClosingNotice;
  return complete_through() - kStallLimit - timing::kCarryLimit >= stopped_at_;
}

void OwnedChain::watch_removal(Nanos now) {
  if (!settings_.removed()) return;
  if (!outbox_ || !outbox_->empty()) patient_since_ = now;
  if (now - patient_since_ >= kClosingPatience && !closed() && !finished()) close_list(now);
}

void OwnedChain::close_list(Nanos now) {
  set_aside();
  const Nanos until = host_.runtime.wall() / kMicrosecond * kMicrosecond;
  const Verdict record{.log = mark_.log,
                       .flow = kPoolFlow,
                       .block = mark_.next_pool_block,
                       .first_time = std::min(mark_.last_time == 0 ? until : mark_.last_time, until),
                       .last_time = until,
                       .settings_version = settings_.version(),
                       .reason = Reason::kChainRemoved,
                       .open_ended = true};
  mark_.next_block = Mark::kAllBlocks;
  outbox_->add({{record}, mark_, std::nullopt, decided_});
  patient_since_ = now;
}

bool OwnedChain::unreached() const {
  const Nanos now = host_.runtime.now();
  const auto silence = [&](const Point& point) {
    return now - std::max(linked_at_, point.link->last_heard());
  };
  const auto [least, most] = std::ranges::minmax_element(points_, {}, silence);
  return !closed() && (silence(*least) > kAllTapsSilent || silence(*most) > kPatience);
}

void OwnedChain::resume() {
  if (closed()) return;
  const Nanos now = host_.runtime.now();
  const bool has_cut =
      checkpoint_.settings_version == settings_.version() && checkpoint_.cursors.size() == points_.size();
  for (size_t index = 0; index < points_.size(); ++index) {
    Point& point = points_[index];
    point.feed = {this, index, settings_.version(), {point.key}};
    if (has_cut)
      point.feed.next = {point.key, checkpoint_.cursors[index].log, checkpoint_.cursors[index].run};
    if (skip_) point.feed.next.run = tap::Subscribe::kNextRun;
    point.lapses_read = 0;
    point.moved_at = now;
    point.link->subscribe(point.feed);
  }
  verifier_ = std::make_shared<ChainVerifier>(
      settings_, ChainVerifier::Options{.eager = now < eager_until_,
                                        .wall_offset = host_.runtime.wall() - now,
                                        .began = now,
                                        .called_complete = std::max(claimed_at_, decided_),
                                        .doubt_until = doubt_until_,
                                        .folds = &host_.folds,
                                        .mark = mark_,
                                        .checkpoint = checkpoint_});
  first_sequence_ = outbox_->next_sequence();
  ++host_.counters.replays;
  host_.schedule.set_due(settings_.id(), kLongAgo);
}

void OwnedChain::set_aside() {
  if (!verifier_) return;
  decided_ = decided_through();
  resting_ = idle_ = awake_ = clock_jumped_ = backed_up_ = false;
  if (!away()) checkpoint_ = verifier_->checkpoint();
  if (std::exchange(heavy_, nullptr)) {
    host_.side_threads.discard(std::move(verifier_));
    host_.memory.set(tenant(), settings_.id(), 0);
  }
  verifier_.reset();
  unworked_packets_ = 0;
  host_.schedule.set_due(settings_.id(), kForever);
  for (const Point& point : points_) point.link->unsubscribe(point.feed);
}

void OwnedChain::give(auto input) {
  if (!heavy_) return input(*verifier_);
  heavy_->inputs.emplace_back(std::move(input));
}

void OwnedChain::on_start(size_t point, const tap::LogStart& start, Nanos offset) {
  stir();
  feed_progress(point);
  tap::LogStart placed = start;
  if (start.since > kLongAgo) placed.since += excess_error(*points_[point].link);
  give([=](ChainVerifier& verifier) { verifier.start(point, placed, offset); });
  started_at_ = host_.runtime.now();
}

void OwnedChain::on_runs(size_t point, std::vector<tap::Run> runs, Nanos offset) {
  stir();
  const Nanos now = host_.runtime.now();
  const Nanos error = points_[point].link->placing_error();
  for (const tap::Run& run : runs) {
    packets_ += run.sightings.size();
    host_.counters.packets += run.sightings.size();
    unworked_packets_ += run.count;
    if (heavy_) heavy_->waiting += run.sightings.size();
  }
  give([=, runs = std::move(runs)](ChainVerifier& verifier) mutable {
    for (tap::Run& run : runs) {
      // The clocks may have drifted since an old run was written.
      const Nanos drift = std::max<Nanos>(now - (run.first + offset), 0) / TapClock::kDriftDivisor;
      verifier.add(point, std::move(run), offset, error + drift);
    }
  });
}

void OwnedChain::on_evidence(size_t point, tap::Evidence evidence) {
  give([point, evidence = std::move(evidence)](ChainVerifier& verifier) mutable {
    verifier.answer(point, std::move(evidence));
  });
  host_.wake_now(settings_.id());
}

void OwnedChain::on_hurried(size_t point) {
  if (point + 1 == points_.size()) host_.wake_now(settings_.id());
}

void OwnedChain::hurry() {
  if (!verifier_) return;
  for (const Point& point : points_) point.link->hurry(point.feed);
}

void OwnedChain::set_reading(bool reading) {
  reading_ = reading;
  pause_feeds();
}

void OwnedChain::pause_feeds() {
  if (!verifier_) return;
  for (Point& point : points_) {
    const bool reads = reading_ && !(backed_up_ && &point == &points_.back());
    reads ? point.link->unpause(point.feed) : point.link->pause(point.feed);
  }
}

void OwnedChain::on_clock_jump() {
  stir();
  clock_jumped_ = true;
  doubt_until_ = host_.runtime.now();
}

void OwnedChain::expect_runs(size_t point) const {
  prefetch_object(&packets_);
  prefetch_object(&awake_);
  if (point == 0) prefetch_items(points_);
  if (!heavy_) verifier_->prefetch_for_add(point);
}

void OwnedChain::prefetch(int depth) const {
  if (depth == 0) {
    prefetch_object(this);
  } else if (depth == 1) {
    prefetch_items(points_);
    prefetch_object(verifier_.get());
  } else if (verifier_ && !heavy_) {
    verifier_->prefetch_for_advance(depth - 2);
  }
}

// The exit is polled last, so its answer is when most can be decided.
void OwnedChain::stir() {
  decided_ = decided_through();
  resting_ = idle_ = false;
  if (!std::exchange(awake_, true)) host_.wake_after_sweep(settings_.id(), points_.back().link.get());
}

void OwnedChain::feed_progress(size_t index) {
  Point& point = points_[index];
  point.link->lapses().read(point.lapses_read, [&](tap::Lapse lapse) {
    lapse.from -= excess_error(*point.link);
    lapse.to += excess_error(*point.link);
    if (lapse.side == point.key.side || lapse.kind == tap::Lapse::Kind::kStall)
      give([=](ChainVerifier& verifier) { verifier.add(index, lapse, 0); });
  });
  give([index, through = point.link->through(point.feed), error = point.link->clock_error()](
           ChainVerifier& verifier) { verifier.progress(index, through, error); });
}

void OwnedChain::work() {
  resting_ = awake_ = false;
  if (!verifier_) return;
  if (std::exchange(unworked_packets_, 0) >= kHeavyPackets) make_heavy();
  for (size_t point = 0; point < points_.size(); ++point) feed_progress(point);
  give([until = old_packets_until_, offset = points_[0].link->wall_offset(),
        error = std::max(points_[0].link->clock_error(), points_[0].link->placing_error()),
        eager = host_.runtime.now() < eager_until_](ChainVerifier& verifier) {
    verifier.expect_old_packets(until);
    if (offset) verifier.set_wall_offset(*offset, error);
    if (!eager) verifier.stop_being_eager();
  });
  if (clock_jumped_) return rewind();
  if (heavy_) return step_aside();
  end_step(advance(*verifier_, host_.runtime, kLongestStep));
}

void OwnedChain::make_heavy() {
  if (!heavy_) heavy_ = std::make_shared<Heavy>();
  heavy_->until = host_.runtime.now() + kHeavyFor;
}

void OwnedChain::step_aside() {
  watch_memory(heavy_->backlog + heavy_->waiting);
  if (heavy_->away) return;
  if (outbox_->unsaved_bytes() > kEnoughUnsavedBytes) {
    heavy_->saving_since = std::min(heavy_->saving_since, host_.runtime.now());
    return host_.runtime.now() < heavy_->saving_since + kLongestWaitToSave ? stir() : set_aside();
  }
  heavy_->saving_since = kForever;
  heavy_->away = true;
  heavy_->backlog += std::exchange(heavy_->waiting, 0);
  struct Step {
    std::vector<Verdict> verdicts;
    Nanos took = 0;
  };
  const auto step = std::make_shared<Step>();
  host_.side_threads.run(
      tenant(),
      [verifier = verifier_, inputs = std::exchange(heavy_->inputs, {}), step,
       &runtime = host_.runtime]() mutable {
        const Nanos began = runtime.now();
        for (const Input& input : std::exchange(inputs, {})) input(*verifier);
        step->verdicts = advance(*verifier, runtime, kLongestSideStep);
        step->took = runtime.now() - began;
        verifier.reset();
      },
      [this, wanted = std::weak_ptr(heavy_), step] {
        if (wanted.expired()) return;
        if (clock_jumped_) return rewind();  // From before this step, whose verdicts are dropped.
        heavy_->away = false;
        heavy_->backlog = verifier_->backlog();
        if (step->took >= kLongestStep) make_heavy();
        end_step(std::move(step->verdicts));
      });
}

void OwnedChain::rewind() {
  eager_until_ = host_.runtime.now() + kEagerFor;
  set_aside();
  resume();
}

void OwnedChain::end_step(std::vector<Verdict> verdicts) {
  const bool unfinished = verifier_->unfinished() || bytes_at_most(verdicts) >= Outbox::kBatchBytes;
  emit(std::move(verdicts));
  if (verifier_->must_rewind()) return rewind();

  for (const auto& [point, question] : verifier_->take_questions()) {
    points_[point].link->ask(points_[point].feed, question);
    ++host_.counters.questions;
  }
  if (host_.folds.has_woken()) host_.fold_alarm.ring_within(0);
  const Feedback feedback = verifier_->take_feedback();
  points_[0].link->report(settings_.id(), feedback.reports, feedback.urgent);
  if (outbox_->unsaved_bytes() > kMostUnsavedBytes) return set_aside();
  watch_memory(verifier_->backlog() + (heavy_ ? heavy_->waiting : 0));

  const size_t bytes = verifier_->bytes_held();
  if (unfinished || bytes >= kHeavyBytes) make_heavy();
  const bool more = unfinished || (heavy_ && !heavy_->inputs.empty());
  if (heavy_ && host_.runtime.now() >= heavy_->until) {
    for (const Input& input : heavy_->inputs) input(*verifier_);
    heavy_.reset();
    host_.memory.set(tenant(), settings_.id(), 0);
  } else if (heavy_) {
    host_.memory.set(tenant(), settings_.id(), bytes);
    // What piles up while a tap is away can be read again when it is back.
    if (host_.memory.must_give_up(tenant(), settings_.id()))
      return all_taps_give() ? skip_backlog("has more than its tenant's share of memory") : set_aside();
  }
  idle_ = !more && !heavy_ && verifier_->idle();
  if (!idle_) stir();
  plan_poll();
  if (more && heavy_) step_aside();
}

void OwnedChain::watch_memory(size_t backlog) {
  if ((backlog > kMostBacklog / (backed_up_ ? 2 : 1)) == backed_up_) return;
  backed_up_ = !backed_up_;
  pause_feeds();
}

// Sweeps serve a chain well until its oldest block has waited as long for its MAC as it may.
void OwnedChain::plan_poll() {
  const Nanos now = host_.runtime.now();
  if (const Nanos time = now - metered_at_; time >= PollSchedule::kSweepEvery / 2) {
    fast_ = (packets_ - std::exchange(metered_packets_, packets_)) * 1e9 >= kFastRate * time;
    metered_at_ = now;
  }
  Nanos due = decided_ + (verifier_->backlog() > 0 ? kUnsettledAge : timing::kCarryLimit);
  if (now > decided_ + kHopelessAge) due = now + kSecond;
  // What a tap may have missed before its log began is excused by whole runs, so those are kept short.
  if (fast_ || now < started_at_ + kStallLimit) due = kLongAgo;
  host_.schedule.set_due(settings_.id(), idle_ ? kForever : due);
}

void OwnedChain::emit(std::vector<Verdict> verdicts) {
  for (const Verdict& verdict : verdicts) count(verdict, host_.counters);
  for (Explanation& explanation : verifier_->take_explanations()) {
    explanation.first_verdict += first_sequence_;
    host_.explanations.add(settings_.id(), std::move(explanation));
  }
  const bool new_log = verifier_->mark().log != mark_.log;
  mark_ = verifier_->mark();
  skip_ &= verdicts.empty();  // The first of them tells of the gap, and has a checkpoint from after it.
  if (!verdicts.empty() || new_log) {
    const bool must_save = new_log || verifier_->must_save_checkpoint();
    Outbox::Item item{std::move(verdicts), mark_, std::nullopt, decided_};
    if (must_save || checkpoint_due()) {
      item.checkpoint = checkpoint_ = verifier_->checkpoint();
      checkpoint_at_ = host_.runtime.now();
      checkpoint_packets_ = packets_;
      checkpoint_sequence_ = outbox_->next_sequence();
    }
    outbox_->add(std::move(item));
  }
  decided_ = std::max(decided_, verifier_->complete_through());
}

bool OwnedChain::checkpoint_due() const {
  const Nanos now = host_.runtime.now();
  const uint64_t verdicts = outbox_->next_sequence() - checkpoint_sequence_;
  const bool busy =
      packets_ - checkpoint_packets_ + verdicts * kPacketsWorthAVerdict >= kPacketsWorthACheckpoint;
  const bool in_doubt = now - kSlowCheckpointEvery < old_packets_until_;  // A new owner would prolong it.
  return now >= checkpoint_at_ + (busy || in_doubt ? kCheckpointEvery : kSlowCheckpointEvery);
}

void OwnedChain::release_logs(const Checkpoint& saved) {
  if (saved.settings_version != settings_.version()) return;
  for (size_t point = 0; point < saved.cursors.size(); ++point) {
    points_[point].link->release({points_[point].key, saved.cursors[point].log, saved.cursors[point].run});
  }
}

void OwnedChain::tend() {
  if (resting_) return;
  const Nanos now = host_.runtime.now();
  watch_removal(now);
  if (claim_again_at_) {
    if (now >= *claim_again_at_) claim();
  } else if (verifier_) {
    watch_backlog(now);
    if (!idle_ && stuck(now)) set_aside();
    resting_ = now >= eager_until_ && can_rest();
  } else if (outbox_ && outbox_->empty()) {
    const auto answers = [&](const Point& point) { return point.link->last_heard() > now - kSecond; };
    if (std::ranges::all_of(points_, answers)) resume();
  }
}

bool OwnedChain::all_taps_give() const {
  return std::ranges::all_of(points_, [since = host_.runtime.now() - kAllTapsSilent](const Point& point) {
    return point.feed.started && point.link->last_heard() > since;
  });
}

void OwnedChain::watch_backlog(Nanos now) {
  // Waits for packets that may yet come can also keep a chain far behind, and those end in verdicts.
  const bool overworked = (away() || backed_up_ || !reading_) && all_taps_give();
  if (catch_up_.hopeless(now, decided_through(), overworked)) skip_backlog("cannot catch up");
}

void OwnedChain::skip_backlog(std::string_view why) {
  spdlog::warn("chain {} {}, so its backlog is left unverifiable", settings_.id(), why);
  ++host_.counters.backlogs_skipped;
  set_aside();
  skip_ = true;
  resume();
}

bool OwnedChain::can_rest() const {
  const auto keeps_up = [](const Point& point) { return point.link->keeps_up(point.feed); };
  return idle_ && !settings_.removed() && outbox_->empty() && std::ranges::all_of(points_, keeps_up);
}

// Whether some tap has told us nothing new for a long time.
bool OwnedChain::stuck(Nanos now) {
  bool stuck = false;
  for (Point& point : points_) {
    const Nanos through = point.link->through(point.feed);
    const bool paused = point.feed.state == TapLink::Feed::State::kPaused;
    if (std::exchange(point.tended_through, through) != through || paused) point.moved_at = now;
    stuck |= now - point.moved_at > kPatience;
  }
  return stuck;
}

// An idle chain is complete as far as its taps are, which costs nothing to keep up.
Nanos OwnedChain::decided_through() const {
  if (!idle_) return decided_;
  Nanos through = kForever;
  for (const Point& point : points_) through = std::min(through, point.link->through(point.feed));
  return std::max(decided_, through);
}

Nanos OwnedChain::complete_through() const {
  Nanos through = kForever;
  Nanos clock_error = 0;
  for (const TapLink* link : links_) {
    through = std::min(through, link->through());
    clock_error = std::max(clock_error, link->clock_error());
  }
  if (!resting_) through = outbox_ ? std::min(decided_through(), outbox_->complete_through()) : kLongAgo;
  return std::max(kLongAgo, through - clock_error);
}

}  // namespace cw::verify
