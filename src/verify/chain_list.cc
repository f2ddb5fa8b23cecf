#include "verify/chain_list.h"

#include <spdlog/spdlog.h>

#include <cassert>

#include "base/rehearsal.h"
#include "verify/entry.h"

namespace cw::verify {
namespace {

// A checkpoint costs more bytes than a slow chain's verdicts, and such a chain replays in no time.
constexpr Nanos kCheckpointEvery = 1 * kSecond;
constexpr Nanos kSlowCheckpointEvery = 20 * kSecond;
constexpr uint64_t kPacketsWorthACheckpoint = 2000;
constexpr uint64_t kPacketsWorthAByte = 4;
constexpr uint64_t kPacketsWorthAVerdict = 10;  // In the time that a replay takes.

// A note of the clocks dates the mark to a thousandth of its age. Idle chains take turns to save one.
constexpr Nanos kOldestNote = 120 * kSecond;
constexpr ChainId kNoteTurns = 30;
constexpr int64_t kLeastStepMs = 50;

// A tagger may stay away for good, so a chain's age is not saved beyond this.
constexpr Nanos kOldestSaved = 60 * kSecond;
constexpr Nanos kAgeWorthSaving = 300 * kMillisecond;

Mark first_mark(const pb::Chain& settings) {
  return {.settings_version = 1, .last_time = settings.added_at() / kMillisecond * kMillisecond};
}

}  // namespace

std::unique_ptr<ChainList> ChainList::open(Runtime& runtime, VerdictSink& sink, const pb::Chain& settings,
                                           const SavedChain& saved, Outbox::Hooks hooks) {
  // The last owner may have been a thief, so nothing that it saved may stop the chain.
  Result<Mark> mark = decode_mark(saved.mark);
  if (mark && mark->next_block == Mark::kAllBlocks && !settings.removed())
    mark = fail(Code::kInvalid, "the saved mark says that it was removed");
  const Edition edition = rehearsal::edition_of(saved.checkpoint, runtime.editions());
  const Result<Checkpoint> checkpoint = decode_checkpoint(rehearsal::from_edition(edition, saved.checkpoint));
  for (const Error* error : {mark ? nullptr : &mark.error(), checkpoint ? nullptr : &checkpoint.error()}) {
    if (error != nullptr)
      spdlog::error("chain {} goes on from the present: {}", settings.id(), error->message);
  }
  const Nanos note_every = kOldestNote - settings.id() % kNoteTurns * kSecond;
  std::unique_ptr<ChainList> list(
      new ChainList(runtime, {sink, settings.id(), saved, std::move(hooks), runtime.editions()}, note_every));
  list->mark_ = mark && *mark != Mark() ? *mark : first_mark(settings);
  if (!mark) list->forget_mark(settings);
  list->added_by_ -= list->mark_.age_ms * kMillisecond;
  if (saved.after_loss) {
    // The records that close the old log must not take the names of blocks whose verdicts were lost.
    const auto renumber = [&](Mark& each) {
      each.next_pool_block = (each.stands_in() ? Mark::kSpareBlocks : 0) + saved.next_sequence;
      each.next_stray_block = saved.next_sequence;
    };
    renumber(list->mark_);
    std::ranges::for_each(list->mark_.others, renumber);
  }
  if (mark && checkpoint) list->checkpoint_ = *checkpoint;
  list->clocks_ = list->checkpoint_.clocks;
  list->saved_readings_ = list->clocks_.taps.size();
  if (!checkpoint) list->forget_checkpoint();
  return list;
}

// No earlier verdict can have had these numbers, since there were not so many.
void ChainList::forget_mark(const pb::Chain& settings) {
  mark_ = first_mark(settings);
  mark_.next_pool_block = Mark::kSpareBlocks + outbox_.next_sequence();
  mark_.next_stray_block = outbox_.next_sequence();
  forget_checkpoint();
}

void ChainList::forget_checkpoint() {
  checkpoint_ = {};
  skip();
}

bool ChainList::add(Step step, ChainVerifier& verifier, const Progress& progress) {
  std::vector<Verdict>& verdicts = step.verdicts;
  const Mark before = std::exchange(mark_, verifier.mark());
  const bool new_log =
      mark_.log != before.log || !std::ranges::equal(mark_.others, before.others, {}, &Mark::log, &Mark::log);
  const bool moved =
      new_log || mark_.next_block != before.next_block ||
      !std::ranges::equal(mark_.others, before.others, {}, &Mark::next_block, &Mark::next_block);
  mark_.wasted_seconds = moved ? 0 : before.wasted_seconds;
  mark_.harm = before.harm;
  mark_.age_ms = mark_.log == 0 ? before.age_ms : 0;
  skipping_ &= verdicts.empty();  // The first of them tells of the gap, and has a checkpoint from after it.
  const bool owed = runtime_.now() >= note_due() && !skipping_ && outbox_.empty() && checkpoint_due(progress);
  const bool new_doubt = doubt_until_ != last_.doubt_until && !skipping_;
  const bool has_caught_up = verifier.take_caught_up() && !skipping_;
  if (verdicts.empty() && !new_log && !new_doubt && !owed && !has_caught_up) return moved;
  Outbox::Item item{std::move(verdicts), mark_, std::nullopt, progress.decided, step.bytes};
  // The next owner compares the mark's date with the note, so they must be by the same wall clock.
  const int64_t behind = clocks_.taps.empty() ? 0 : clocks_.taps.front().behind;
  const bool has_stepped = behind >= last_.behind + kLeastStepMs;
  // It may hear only from the replicas that had not answered when the last note was taken.
  const bool has_more_clocks = clocks_.taps.size() > saved_readings_;
  if (step.checkpoint || new_log || new_doubt || has_caught_up || has_stepped || has_more_clocks ||
      verifier.must_save_checkpoint() || checkpoint_due(progress)) {
    item.checkpoint = checkpoint_ = step.checkpoint ? std::move(*step.checkpoint) : verifier.checkpoint();
    item.checkpoint->clocks = clocks_;
    saved_readings_ = clocks_.taps.size();
    last_ = {
        runtime_.now(), progress.packets, outbox_.next_sequence(), encode(checkpoint_).size(), doubt_until_,
        behind};
  }
  outbox_.add(std::move(item));
  return moved;
}

void ChainList::add_count(std::optional<Verdict> verdict, std::vector<Counted> counted,
                          std::span<const Counted> continuing, ToldDrops told_drops, Nanos decided,
                          std::vector<EnteredCount> entered) {
  assert(mark_.log != 0 && !skipping_);
  std::vector<Verdict> verdicts;
  if (verdict) {
    verdict->log = mark_.log;
    verdict->block = mark_.next_stray_block++;
    verdicts.push_back(std::move(*verdict));
  }
  checkpoint_.counted = std::move(counted);
  for (const Counted& each : continuing) checkpoint_.place.move_on(each.source, each.log, each.run);
  checkpoint_.told_drops = std::move(told_drops);
  checkpoint_.clocks = clocks_;
  outbox_.add({std::move(verdicts), mark_, checkpoint_, decided, 0, std::move(entered)});
}

bool ChainList::checkpoint_due(const Progress& progress) const {
  const Nanos now = runtime_.now();
  const uint64_t verdicts = outbox_.next_sequence() - last_.sequence;
  const uint64_t work = progress.packets - last_.packets + verdicts * kPacketsWorthAVerdict;
  const bool is_worth_it = work >= std::max(kPacketsWorthACheckpoint, kPacketsWorthAByte * last_.bytes);
  return now >= last_.time + (is_worth_it ? kCheckpointEvery : kSlowCheckpointEvery);
}

void ChainList::set_wasted(uint32_t seconds, Nanos decided) {
  if (seconds == mark_.wasted_seconds || !outbox_.empty()) return;
  mark_.wasted_seconds = seconds;
  outbox_.add({{}, mark_, std::nullopt, decided});
}

void ChainList::note_harm(timing::Harm harm, uint32_t max_delay_us) {
  mark_.harm = harm_expiry_.next(mark_.harm, harm, max_delay_us, runtime_.now());
}

void ChainList::save_age(Nanos decided) {
  const Nanos age = std::min(runtime_.now() - added_by_, kOldestSaved);
  const bool is_news = age >= mark_.age_ms * kMillisecond + kAgeWorthSaving;
  if (mark_.log != 0 || !is_news || closed() || !outbox_.empty()) return;
  mark_.age_ms = age / kMillisecond;
  outbox_.add({{}, mark_, std::nullopt, decided});
}

void ChainList::set_clocks(ClockNote clocks, Nanos doubt_until) {
  clocks_ = std::move(clocks);
  doubt_until_ = doubt_until;
}

Nanos ChainList::note_due() const { return std::max(last_.time, claimed_at_) + note_every_; }

void ChainList::close(uint32_t settings_version, Nanos decided) {
  std::vector records{closing_record(mark_, settings_version, runtime_.wall(), Reason::kChainRemoved)};
  for (const Mark& other : std::exchange(mark_.others, {})) {
    if (other.log != 0)
      records.push_back(closing_record(other, settings_version, runtime_.wall(), Reason::kChainRemoved));
  }
  mark_.next_block = Mark::kAllBlocks;
  outbox_.add({std::move(records), mark_, std::nullopt, decided});
}

}  // namespace cw::verify
