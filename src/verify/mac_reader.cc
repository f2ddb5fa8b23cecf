#include "verify/mac_reader.h"

namespace cw::verify {
namespace {

// Older ones tell a tagger nothing that it needs, and with capture files no one takes them.
constexpr size_t kMostReports = 8;

}  // namespace

void MacReader::begin_log(LogId log) {
  finish();
  log_ = log;
  last_ = kLongAgo;
  mac_ = {};
  path_.reset();
  last_showed_ = false;
  legacy_.reset();
  feedback_ = {};
}

void MacReader::read(const tap::Manifest& manifest, uint32_t count, Nanos first, Nanos last,
                     std::span<const Trace> traces) {
  if (!legacy_ && manifest.round && manifest.round->legacy_plan)
    legacy_ = std::make_unique<LegacyLanes>(mac_bits_);
  if (legacy_) return legacy_->read(manifest, first, last, traces);
  if (count == 0) return;
  const Nanos before = std::exchange(last_, last);
  if (!carry_) return;
  carry_->read({before, first, count, manifest.arrivals ? &*manifest.arrivals : nullptr, traces});
  if (carry_->report().final) finish();
}

void MacReader::add_block(uint64_t flow, uint64_t number, uint32_t packets, uint64_t digest_sum) {
  const timing::Mac mac = timing::block_mac(keys_, log_, flow, number, packets, digest_sum);
  mac_.add(mac);
  if (legacy_) legacy_->add_block(flow, mac);
}

std::shared_ptr<Carry> MacReader::end_round(const tap::Round& round) {
  const timing::Mac mac = std::exchange(mac_, {}).finish(keys_);
  if (legacy_) return legacy_->end_round(mac, round.legacy_plan.value_or(timing::legacy::Plan()));
  finish();
  if (!path_) path_ = std::make_unique<timing::PathModel>();
  warned_ = false;
  return carry_ =
             std::make_shared<SpellCarry>(mac, timing::round_bits(mac_bits_), round.first_number, *path_);
}

void MacReader::finish() {
  if (!carry_) return;
  // One MAC that showed nothing may have been the wrong one, and so have taught nonsense. If the one before
  // showed nothing either, it is likelier that the path is not as it was thought to be.
  const bool showed = carry_->report().read_bits > 0;
  if (!std::exchange(last_showed_, showed) || showed) *path_ = carry_->path();
  carry_->finish();
  note_report();
  carry_.reset();
}

void MacReader::note_report() {
  if (!carry_->worth_reporting() || carry_->report() == reported_) return;
  if (feedback_.reports.size() == kMostReports) feedback_.reports.erase(feedback_.reports.begin());
  feedback_.reports.push_back(reported_ = carry_->report());
}

Feedback MacReader::take_feedback() {
  if (carry_) {
    note_report();
    feedback_.urgent = carry_->falls_short() && !std::exchange(warned_, true);
  }
  return std::exchange(feedback_, {});
}

}  // namespace cw::verify
