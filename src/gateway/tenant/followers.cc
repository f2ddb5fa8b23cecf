#include "gateway/tenant/followers.h"

#include "gateway/tenant/limits.h"
#include "gateway/tenant/lost_time.h"
#include "gateway/tenant/params.h"
#include "ledger/filter.h"
#include "raft/tuning.h"

namespace cw::node::tenant {
namespace {

constexpr Nanos kLookForGroupsEvery = 200 * kMillisecond;

// A leader that is asked to confirm that it leads sends a message to every replica. That is needed to call a
// retired chain's list whole, but only now and then. One that is cut off stops answering by itself.
constexpr uint64_t kConfirmEvery = 4;

// After a slower answer, the next poll is confirmed too. A leader whose machine stood still does not know for
// how long, and may have been deposed meanwhile.
constexpr Nanos kPromptAnswer = raft::kLoyaltyTicks * raft::kTick;

// A group's chains are polled in parts, so that reads do not wait, here or on the leader, for the news of
// all.
constexpr size_t kLeastInPart = 500;
constexpr size_t kMostParts = 10;

constexpr uint32_t kCatchUpVerdicts = 2'000;
constexpr size_t kCatchUpBytes = 420 << 10;  // By bytes_at_most(). Its JSON is under twice that.
constexpr size_t kCatchUpReads = 6;          // For one stream, at once.
constexpr size_t kMostEndsAhead = 40;        // An older one would be behind anyway.
constexpr size_t kUsualLineBytes = 420;
constexpr size_t kBytesPerLook = 16;  // What it costs to match a verdict against a filter.

// A poll's news of one chain. Each line is written once, however many streams get it.
class News {
 public:
  explicit News(const pb::VerdictSlice& slice) : slice_(slice) {}

  void give(VerdictStream& stream, VerdictStream::Place& place) {
    if (place.reading || stream.blocked() || place.next < slice_.from() || place.next >= slice_.to()) return;
    const pb::VerdictFilter& filter = stream.filter_at(place);
    if (has_period(filter)) return;  // Only the ledger can place one.
    if (verdicts_.empty() && !decode()) return;
    stream.spend(verdicts_.size() * kBytesPerLook);
    for (size_t i = 0; i < verdicts_.size(); ++i) {
      const auto& [sequence, verdict] = verdicts_[i];
      if (sequence < place.next) continue;
      place.lost |= verdict.reason == Reason::kVerdictsLost;
      if (ledger::matches(filter, verdict)) stream.write(line(i, place.chain));
    }
    place.advance_to(slice_.to());
  }

 private:
  struct Line {
    size_t begin = 0;
    size_t size = 0;
  };

  bool decode() {
    auto verdicts = verdicts_of(slice_);
    if (!verdicts) return false;
    verdicts_ = std::move(*verdicts);
    lines_.resize(verdicts_.size());
    text_.reserve(verdicts_.size() * kUsualLineBytes);
    return true;
  }

  std::string_view line(size_t index, const ChainRef& chain) {
    Line& line = lines_[index];
    if (line.size == 0) {
      line.begin = text_.size();
      append_verdict(text_, chain, verdicts_[index]);
      text_ += '\n';
      line.size = text_.size() - line.begin;
    }
    return std::string_view(text_).substr(line.begin, line.size);
  }

  const pb::VerdictSlice& slice_;
  std::vector<NumberedVerdict> verdicts_;
  std::vector<Line> lines_;
  std::string text_;
};

bool is_whole(const pb::PollAnswer& answer) {
  return !answer.lost() && answer.steps_size() == answer.next_sequences_size() &&
         answer.steps_size() == answer.ages_size();
}

// The ledger bounds a read by its own work, which for verdicts with many findings is megabytes of JSON.
void cut_to_size(VerdictRange& range) {
  size_t bytes = 0;
  const auto rest = std::ranges::find_if(range.verdicts, [&](const NumberedVerdict& each) {
    return std::exchange(bytes, bytes + bytes_at_most(each.verdict)) > kCatchUpBytes;
  });
  if (rest == range.verdicts.end()) return;
  range.to = rest->sequence;
  range.more = true;
  range.cut_short = false;
  range.verdicts.erase(rest, range.verdicts.end());
}

void give(const VerdictRange& range, VerdictStream& stream, VerdictStream::Place& place) {
  std::string lines;
  lines.reserve(range.verdicts.size() * kUsualLineBytes);
  for (const NumberedVerdict& numbered : range.verdicts) {
    append_verdict(lines, place.chain, numbered);
    lines += '\n';
  }
  stream.write(lines);
  place.advance_to(range.to);
  place.note_gaps(range);
  place.caught_up |= !range.more;
  if (!range.more) place.complete_at = std::max(place.complete_at, range.complete_at);
}

}  // namespace

void VerdictStream::Place::note_end(uint64_t end, Nanos moment) {
  caught_up |= end == next;
  if (end == next) complete_at = std::max(complete_at, moment);
  if (end <= next) return;
  if (ahead.size() == kMostEndsAhead) ahead.erase(ahead.begin());
  ahead.emplace_back(end, moment);
}

void VerdictStream::Place::advance_to(uint64_t sequence) {
  next = sequence;
  const auto passed = [&](const auto& end) { return end.first <= next; };
  for (const auto& end : ahead) {
    if (passed(end)) complete_at = std::max(complete_at, end.second);
  }
  std::erase_if(ahead, passed);
}

void VerdictStream::Place::note_cut_short() { lost |= !std::exchange(cut_short, true); }

void VerdictStream::Place::note_gaps(const VerdictRange& range) {
  expired |= range.expired;
  if (range.cut_short) return note_cut_short();
  lost |= range.lost;
}

Nanos VerdictStream::complete_at() const {
  return std::ranges::min(places, {}, &Place::complete_at).complete_at;
}

Nanos VerdictStream::least_current(Nanos now) const {
  Nanos least = kForever;
  for (const Place& place : places) {
    if (!ledger::is_behind(place.complete_at, now)) least = std::min(least, place.complete_at);
  }
  return least;
}

std::string VerdictStream::status(Nanos now) {
  std::vector<std::string> behind;
  std::vector<std::string> expired;
  std::vector<std::string> lost;
  std::vector<std::string> replaced;
  for (Place& place : places) {
    if (ledger::is_behind(place.complete_at, now)) behind.push_back(dump(place.chain.name));
    if (std::exchange(place.expired, false)) expired.push_back(dump(place.chain.name));
    if (std::exchange(place.lost, false)) lost.push_back(dump(place.chain.name));
    if (replacement_of(directory(), place.chain.id)) replaced.push_back(dump(place.chain.name));
  }
  const std::string cursor =
      places.size() == 1 ? R"("cursor":")" + format_cursor(places[0].chain, places[0].next) + "\"," : "";
  const std::string others =
      behind.empty() || behind.size() == places.size()
          ? ""
          : fmt::format(R"("others_age_ms":{},)", ledger::age_of(least_current(now), now));
  return fmt::format(
      R"({}{}{}"behind_chains":[{}],"expired_chains":[{}],"lost_chains":[{}],"replaced_chains":[{}])", cursor,
      others, std::ranges::any_of(places, &Place::silent) ? R"("all_groups_answer":false,)" : "",
      fmt::join(behind, ","), fmt::join(expired, ","), fmt::join(lost, ","), fmt::join(replaced, ","));
}

void Followers::add(const std::shared_ptr<VerdictStream>& stream) {
  stream->begin();
  stream->news_filter = for_news(stream->filter, ledger_.runtime().wall());
  stream->on_written = [this, weak = std::weak_ptr(stream)] { read_lagging(weak.lock()); };
  std::vector<VerdictStream::Place*> places;
  for (VerdictStream::Place& place : stream->places) {
    places.push_back(&place);
    if (untold_loss(ledger_.directory(), place.chain.id, stream->filter, place.next, UINT64_MAX).reached)
      place.note_cut_short();
  }
  join_groups(stream, std::move(places));
}

void Followers::join_groups(const std::shared_ptr<VerdictStream>& stream,
                            std::vector<VerdictStream::Place*> places) {
  std::erase_if(places, [&](VerdictStream::Place* place) {
    stream->end_if_freed(place->chain.id);
    if (stream->closed()) return true;
    place->chain.group = ledger_.group_of(*ledger_.directory().find_chain(place->chain.id));
    if (place->chain.group == 0) return false;
    const auto [group, is_new] = groups_.try_emplace(place->chain.group);
    Feed& feed = group->second.feeds.try_emplace(place->chain.id, Feed{{place->next}}).first->second;
    feed.followers.push_back({stream, place});
    if (is_new) ledger_.runtime().after(0, [this, id = group->first] { begin_round(id); });
    return true;
  });
  if (places.empty() || stream->closed()) return;
  ledger_.runtime().after(kLookForGroupsEvery,
                          [this, stream, places = std::move(places)] { join_groups(stream, places); });
}

void Followers::begin_round(uint32_t id) {
  Group& group = groups_.at(id);
  group.confirming = group.rounds++ % kConfirmEvery == 0;
  group.round_began = ledger_.runtime().now();
  if (group.confirming) drop_closed(group);
  if (!group.feeds.empty()) return poll(id, 0);
  groups_.erase(id);
}

void Followers::drop_closed(Group& group) {
  for (auto entry = group.feeds.begin(); entry != group.feeds.end();) {
    std::vector<Follower>& followers = entry->second.followers;
    for (const Follower& follower : followers) follower.stream->end_if_freed(entry->first);
    std::erase_if(followers, [](const Follower& follower) { return follower.stream->closed(); });
    if (followers.empty()) group.dropped.push_back(entry->first);
    entry = followers.empty() ? group.feeds.erase(entry) : std::next(entry);
  }
}

Followers::Part Followers::next_part(Group& group, ChainId from) {
  if (group.session == 0) {
    group.session = ledger_.runtime().random() | 1;
    group.previous = 0;
    group.watched_since.reset();
  }
  Part part;
  pb::PollQuery& query = part.query;
  query.set_unconfirmed(group.is_prompt);
  query.set_session(group.session);
  query.set_previous(group.previous);
  query.set_first_chain(from);
  for (const ChainId id : std::exchange(group.dropped, {})) query.add_dropped(id);

  const size_t size = std::max(kLeastInPart, group.feeds.size() / kMostParts + 1);
  auto entry = group.feeds.lower_bound(from);
  for (; entry != group.feeds.end() && part.feeds.size() < size; ++entry) {
    auto& [id, feed] = *entry;
    part.feeds.emplace_back(id, &feed);
    const pb::ChainRecord* record = group.confirming ? ledger_.directory().find_chain(id) : nullptr;
    feed.list_end = record == nullptr ? 0 : record->list_end();
    if (record != nullptr && record->retired()) query.set_unconfirmed(false);
    if (std::exchange(feed.session, group.session) == group.session) continue;
    query.add_chains(id);
    query.add_from(feed.watch.next);
  }
  if (entry != group.feeds.end()) query.set_end_chain(entry->first);
  return part;
}

void Followers::poll(uint32_t id, ChainId from) {
  Group& group = groups_.at(id);
  const auto part = std::make_shared<Part>(next_part(group, from));
  ledger_.read_now<pb::PollAnswer>(
      id, ledger::kPoll, part->query, [=, this, &group](const auto& answer, Nanos asked_at) {
        const bool in_step = answer && is_whole(*answer) && keeps_watch(group, answer->watch());
        Runtime& runtime = ledger_.runtime();
        group.is_prompt = in_step && runtime.now() - asked_at < kPromptAnswer;
        if (!answer || group.confirming) note_silence(*part, !answer);
        if (in_step) deliver(id, *part, *answer, asked_at);
        if (in_step) group.previous = answer->now();
        if (!in_step) group.session = 0;
        if (answer && answer->lost() && part->query.previous() != 0) return poll(id, from);
        if (part->query.end_chain() != 0) return poll(id, part->query.end_chain());
        const Nanos next = group.round_began - group.round_began % kPollEvery + kPollEvery;
        const Nanos pause = std::max(next - runtime.now(), kPollEvery / 2);
        runtime.after(pause, [this, id] { begin_round(id); });
      });
}

// A session remembers ages, which hold only for the watch of the leader's clock under which they were given.
bool Followers::keeps_watch(Group& group, const pb::ClockWatch& reading) {
  if (!reading.has_since()) return true;
  return std::exchange(group.watched_since, reading.since()).value_or(reading.since()) == reading.since();
}

void Followers::note_silence(const Part& part, bool silent) {
  for (const auto& [id, feed] : part.feeds) {
    for (const Follower& follower : feed->followers) follower.place->silent = silent;
  }
}

void Followers::deliver(uint32_t group, const Part& part, const pb::PollAnswer& answer, Nanos asked_at) {
  auto slice = answer.slices().begin();
  int listed = 0;
  ChainId last_listed = 0;
  for (const auto& [id, feed] : part.feeds) {
    if (slice != answer.slices().end() && slice->chain() == id) {
      News news(*slice++);
      for (const Follower& follower : feed->followers) news.give(*follower.stream, *follower.place);
    }
    if (listed < answer.steps_size() && last_listed + answer.steps(listed) / 2 == id) {
      feed->watch.hear(answer, listed++);
      last_listed = id;
    }
    // Only a confirmed leader's list of a retired chain is known to be whole.
    const ledger::Age age = ledger_.checked(group, feed->watch.age(answer), answer, asked_at);
    const Nanos complete_at =
        part.query.unconfirmed() ? ledger::moment_of(age, asked_at) : ledger_.complete_at(id, age, asked_at);
    for (const Follower& follower : feed->followers) {
      // One that is ahead has just read for itself, or has a cursor that the read refuses.
      if (follower.place->next != feed->watch.next) catch_up(follower);
      if (feed->list_end > feed->watch.next) follower.place->note_cut_short();
      follower.place->note_end(feed->watch.next, complete_at);
    }
  }
}

void Followers::catch_up(const Follower& follower) {
  if (!std::exchange(follower.place->reading, true)) follower.stream->lagging.push_back(follower.place);
  read_lagging(follower.stream);
}

void Followers::read_lagging(const std::shared_ptr<VerdictStream>& stream) {
  while (!stream->lagging.empty() && stream->reads < kCatchUpReads && !stream->blocked() &&
         !stream->closed()) {
    VerdictStream::Place& place = *stream->lagging.front();
    if (!ledger_.has_room(stream->share(), place.chain.group)) return;
    stream->lagging.pop_front();
    ++stream->reads;
    pb::VerdictQuery query;
    query.set_chain(place.chain.id);
    query.set_from(place.next);
    query.set_limit(kCatchUpVerdicts);
    *query.mutable_filter() = stream->filter_at(place);
    read_verdicts(ledger_, stream->share(), place.chain.group, query,
                  [this, stream, &place](Result<VerdictRange> range) {
                    --stream->reads;
                    place.reading = false;
                    if (!range && range.error().code == Code::kInvalid) stream->end(range.error());
                    if (!range || stream->closed()) return;
                    cut_to_size(*range);
                    give(*range, *stream, place);
                    range->more ? catch_up({stream, &place}) : read_lagging(stream);
                  });
  }
}

}  // namespace cw::node::tenant
