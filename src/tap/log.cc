#include "tap/log.h"

#include <algorithm>
#include <cassert>

#include "tap/logs.h"
#include "tap/run_codec.h"

namespace cw::tap {

Log::Log(Logs& owner, LogKey key, LogStart start) : owner_(owner), key_(key), start_(start) {}

void Log::begin_run(Nanos time) {
  close();
  open_.first = time;
  touch();
}

void Log::mark_absent(const Sighting& sighting) {
  open_.absent.push_back(
      {open_.count - 1, sighting.digest, sighting.tag, sighting.health, sighting.envelope});
}

void Log::add_routed(const RoutedHeader& header, Nanos time) {
  if (!routed_) routed_ = std::make_unique<RoutedHeaders>();
  routed_->add(header, std::max(time, last_time_));
}

bool Log::add_marked(Marked frame, bool is_logged) {
  if (!marked_) marked_ = std::make_unique<MarkedQueue>();
  if (!is_logged) touch();
  frame.time = floor_to(frame.time, kMicrosecond);
  return marked_->add(frame, is_logged);
}

void Log::finish() {
  seal(kForever);
  settle_ = nullptr;
}

void Log::touch() { owner_.changed(key_); }

void Log::close() {
  if (open_.count > 0) close_with(open_packets_);
  open_packets_.clear();
}

void Log::append(Run run, const PackedPackets& packets) {
  open_ = std::move(run);
  close_with(packets);
  touch();
}

void Log::continue_from(const LogStart& start) {
  assert(open_run() == 0 && open_.count == 0);
  start_.log = start.log;
  start_.settings_version = start.settings_version;
  start_.instances_version = std::max(start_.instances_version, start.instances_version);
  quiet_since_ = start_.since = start.since;
  start_.blocks = start.blocks;
  first_run_ = first_detailed_ = start.run;
}

void Log::restore(const Run& run, const PackedPackets& packets, Sum digests) {
  store(run, run.first, run.last, packets, digests);
  touch();
}

void Log::close_with(const PackedPackets& packets) {
  const bool tagger = owner_.role() == Role::kTagger;
  const Sum digests = tagger ? packets.sum([](const Sighting& each) { return mac_term(each); }) : open_.sum;
  const Nanos first = open_.first;
  const Nanos last = open_.last;
  open_.link_talk = std::exchange(link_talk_, 0);
  open_.headers = std::exchange(headers_, {});
  if (marked_) {
    close_marks(first - kMicrosecond);
    open_.marked = marked_->take_for(packets, first, last);
  }
  summarize(packets);
  if (!aliases_.empty()) take_aliases(packets);
  if (routed_) open_.routed = routed_->take_for(packets);
  store(open_, first, last, packets, digests);
  open_ = {};
}

void Log::take_aliases(const PackedPackets& packets) {
  for (const Digest digest : packets.digests()) {
    if (const auto alias = aliases_.extract(digest)) open_.aliases.push_back(alias.mapped());
  }
  std::ranges::stable_sort(open_.aliases, {}, &Alias::packet);
}

void Log::store(const Run& run, Nanos first, Nanos last, const PackedPackets& packets, Sum digests) {
  const std::optional<Round>& round = run.manifest.round;
  const uint64_t blocks = round ? round->first_number + round->blocks.size() + round->pool.has_value()
                                : start_at(open_run()).blocks;
  const Nanos last_packet =
      std::max(quiet_since(open_run()), run.count > 0 || !run.marked.empty() ? last : kLongAgo);
  Stored& kept = runs_.emplace_back();
  kept.last_packet = last_packet;
  kept.blocks = blocks;
  kept.first = first;
  kept.last = last;
  kept.sum = digests & kSumMask;
  kept.packets = packets;  // A copy is sized to fit, and leaves the buffer for the next run.
  Writer out(kept.summary);
  RunCodec(run.first).write(out, run);
  if (run.manifest.round) {
    for (const Sum share : run.manifest.round->shares) out.fixed(share, kSumBytes);
  }
  kept.summary.shrink_to_fit();

  detail_bytes_ += kept.packets.bytes();
  summary_bytes_ += kept.summary_bytes();
  owner_.grew(kept.packets.bytes(), kept.summary_bytes());
}

// Leaves in the open run only what this role may show.
void Log::summarize(const PackedPackets& packets) {
  if (open_.unhealthy == open_.count) open_.unhealthy_sum = 0;
  open_.sum = owner_.role() == Role::kExit ? 0 : open_.sum & kSumMask;
  if (owner_.role() == Role::kTagger)
    open_.envelopes = packets.sum([](const Sighting& each) { return tagger_term(each); }) & kSumMask;
  if (owner_.role() == Role::kWitness) {
    open_.envelopes = packets.sum([](const Sighting& each) { return witness_term(each); }) & kSumMask;
    open_.unhealthy = open_.unhealthy_sum = 0;
    if (key_.side == Side::kIn) open_.header = packets.shared_header();
    std::ranges::sort(open_.unentered);
    if (!open_.ties.empty()) open_.ties.rank(packets.digests());
  }
  round_times(open_);
}

Nanos Log::seal(Nanos through) {
  const Nanos complete = settle_ ? settle_(through) : kForever;
  close();
  if (!marked_) return complete;
  close_marks(std::min(through, complete));
  return marked_->oldest() == kForever ? complete : std::min(complete, marked_->oldest() - kMicrosecond);
}

// Frames that were left out between runs get empty ones, since a reader takes a log for complete up to the
// start of its next run. Every later packet is past `through`.
void Log::close_marks(Nanos through) {
  while (marked_->oldest() <= through && marked_->oldest() < kForever) {
    const Nanos first = std::max(marked_->oldest(), start_at(open_run()).since);
    Run run{.first = first, .last = first};
    run.marked = marked_->take_for({}, through, std::min(through, first + kMaxRunTime));
    if (run.marked.empty()) return;
    const Nanos last = run.last = std::max(first, std::ranges::max(run.marked, {}, &Marked::time).time);
    round_times(run);
    store(run, first, last, {}, 0);
  }
}

void Log::round_times(Run& run) const {
  if (owner_.role() != Role::kWitness) return;
  run.first = floor_to(run.first, kMillisecond);
  run.last = ceil_to(run.last, kMillisecond);
}

void Log::set_instances_version(uint32_t version) {
  if (std::exchange(start_.instances_version, version) != version) owner_.changed(key_);
}

LogStart Log::start_at(uint64_t run) const {
  LogStart start = start_;
  start.run = run;
  if (run == first_run_) return start;
  start.since = std::max(start.since, stored(run - 1).last);
  start.blocks = stored(run - 1).blocks;
  return start;
}

Run Log::summary(uint64_t run) const {
  const Stored& source = stored(run);
  Reader in(source.summary);
  const bool rounded = owner_.role() == Role::kWitness;
  return RunCodec(rounded ? floor_to(source.first, kMillisecond) : source.first).read(in);
}

Run Log::read(uint64_t run) const {
  Run result = summary(run);
  if (owner_.role() == Role::kExit) result.sightings = stored(run).packets.sightings();
  return result;
}

Run Log::read_live(uint64_t run) const {
  Run result = read(run);
  if (owner_.role() != Role::kTagger || result.count == 0) return result;
  result.contents = stored(run).sum;
  result.sum = result.envelopes = result.manifest.marker = 0;
  return result;
}

std::vector<Sum> Log::shares(const Stored& run) {
  Reader in(run.summary);
  RunCodec(run.first).read(in);
  std::vector<Sum> shares(in.left() / kSumBytes);
  for (Sum& share : shares) share = in.fixed(kSumBytes);
  return shares;
}

Evidence Log::answer(const Question& question) const {
  Evidence evidence{.question = question};
  if (question.log != id() || question.run < first_run_ || question.run >= open_run()) return evidence;
  if (question.shares) {
    evidence.sums = shares(stored(question.run));
  } else if (question.sums == 0) {
    evidence.details = stored(question.run).packets.details();
  } else if (question.sums <= open_run() - question.run) {
    for (uint32_t i = 0; i < question.sums; ++i) evidence.sums.push_back(stored(question.run + i).sum);
  }
  return evidence;
}

void Log::release(uint64_t before_run) {
  while (first_run_ < before_run && !runs_.empty()) evict_run();
}

void Log::evict_details() {
  if (owner_.role() == Role::kExit) return evict_run();  // Its runs are nothing without their packets.
  drop_details(runs_[first_detailed_++ - first_run_]);
}

void Log::evict_run() {
  Stored& run = runs_.front();
  drop_details(run);
  summary_bytes_ -= run.summary_bytes();
  owner_.shrank(0, run.summary_bytes());
  start_.since = std::max(start_.since, run.last);
  quiet_since_ = run.last_packet;
  start_.blocks = run.blocks;
  runs_.pop_front();
  first_detailed_ = std::max(first_detailed_, ++first_run_);
}

void Log::drop_details(Stored& run) {
  detail_bytes_ -= run.packets.bytes();
  owner_.shrank(run.packets.bytes(), 0);
  run.packets = {};
}

}  // namespace cw::tap
