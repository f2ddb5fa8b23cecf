// How an OwnedChain follows changes of its settings, up to its removal.
#include "verify/limits.h"
#include "verify/owned_chain.h"

namespace cw::verify {
namespace {

// How long a removed chain's last logs are waited for.
constexpr Nanos kClosingPatience = 120 * kSecond;
// The same once a tap has moved. It is enough for the last verdicts, should its former process still answer.
constexpr Nanos kLostTapPatience = 10 * kSecond;
static_assert(kLostTapPatience > kTroubleLingers + timing::kCarryLimit);
// Readers take a retired chain's list as whole, so a read from before its last record must by then be stale.
constexpr Nanos kClosingNotice = 2 * kSecond;

}  // namespace

void OwnedChain::set_settings(std::span<const pb::Chain> earlier, const pb::Chain& settings) {
  const Nanos now = host_.runtime.now();
  if (settings.removed() && !settings_.removed()) patient_since_ = now;
  settings_ = settings;
  resting_ = false;
  const bool has_changed = history_.learn(earlier, settings, {now, host_.runtime.wall(), host_.lease_end});
  if (history_.removal()) feeds_.set_removal(*history_.removal());
  if (!has_changed) return;
  if (coarse_) return rewind();
  verifier_ ? follow_history() : void(link_feeds());
}

// Takes the taps of the settings that a replay would now go through. No verifier may be running.
recover::Span OwnedChain::link_feeds() {
  const Nanos now = host_.runtime.now();
  const uint32_t finished = list_ && !list_->skipping() ? finished_version_ : UINT32_MAX;
  recover::Span span = list_ ? history_.span_from(list_->checkpoint(), list_->mark(), finished)
                             : history_.span_from({}, {}, finished);
  feeds_.link(span, host_.link_to, now);
  if (history_.removal()) feeds_.set_removal(*history_.removal());
  linked_ = span.changes().back().chain;
  next_path_.reset();
  is_outdated_ = false;
  logs_ended_at_ = kForever;
  if (const recover::Change* next = history_.after(*linked_)) {
    next_path_ = *next;
    feeds_.expect_end(settings_, now);
  }
  return span;
}

// Brings the running verifier to where a replay would be. Other instances take one, since they are other
// sources.
void OwnedChain::follow_history() {
  note_idle();
  stir();
  while (const recover::Change* next = history_.after(*linked_)) {
    if (!goes_on_under(*linked_, *next->chain)) {
      if (!next_path_) next_path_ = *next;
      return feeds_.expect_end(settings_, host_.runtime.now());
    }
    if (next->chain->version() == linked_->version()) return rewind();
    linked_ = next->chain;
    feeds_.add_settings(linked_->version());
    give([change = *next](ChainVerifier& verifier) { verifier.add_settings(change); });
  }
}

void OwnedChain::watch_end() {
  const Nanos now = host_.runtime.now();
  if (!next_path_ || logs_ended_at_ < kForever || !feeds_.have_ended(now)) return;
  logs_ended_at_ = now;
  for (size_t point = 0; point < feeds_.size(); ++point)
    give([point, end = feeds_.ended_at(point)](ChainVerifier& verifier) { verifier.progress(point, end); });
  give([now](ChainVerifier& verifier) { verifier.end_logs(now); });
}

// Taps that are cut off from the cluster log on under the old path, while its packets may have taken the new.
// Returns false while the end of a log may yet show that the old path lasted longer.
bool OwnedChain::date_next_path() {
  if (!next_path_ || is_outdated_) return true;
  const Nanos tap_heard = feeds_.first_ended();
  const bool is_dated = next_path_->is_dated_by(tap_heard);
  const bool heard_in_time = next_path_->vouched == next_path_->heard;
  if (!heard_in_time && !is_dated && logs_ended_at_ == kForever) return false;
  const Nanos from = heard_in_time ? next_path_->heard + recover::Change::kHeardWithin
                     : is_dated    ? next_path_->not_before(tap_heard) + recover::Change::kHeardWithin
                                   : next_path_->surely_after(tap_heard);
  give([from, now = host_.runtime.now()](ChainVerifier& verifier) { verifier.outdate(from, now); });
  return is_outdated_ = true;
}

// No verifier may be running.
void OwnedChain::finish_path() {
  finished_version_ = linked_->version();
  resume();
}

void OwnedChain::wind_up(bool tap_lost) {
  // A chain is shut only once its packets have had their time to leave.
  stopped_at_ = std::min(stopped_at_, host_.runtime.now() - (settings_.shut() ? kStallLimit : 0));
  if (tap_lost) tap_lost_at_ = std::min(tap_lost_at_, host_.runtime.now());
}

bool OwnedChain::finished() const {
  if (resting_ || !settings_.removed() || !all_saved()) return false;
  if (closed()) return host_.runtime.now() >= patient_since_ + kClosingNotice;
  return complete_through() - kStallLimit - timing::kCarryLimit >= stopped_at_;
}

void OwnedChain::watch_removal(Nanos now) {
  if (!settings_.removed()) return;
  if (!all_saved()) patient_since_ = now;
  const Nanos patience = now - kLostTapPatience >= tap_lost_at_ ? kLostTapPatience : kClosingPatience;
  if (now - patient_since_ < patience || closed() || finished()) return;
  set_aside();
  list_->close(settings_.version(), decided_);
  patient_since_ = now;
}

}  // namespace cw::verify
