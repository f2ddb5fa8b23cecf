#include "node/tenant/followers.h"

#include "ledger/filter.h"
#include "node/tenant/params.h"

namespace cw::node::tenant {
namespace {

constexpr Nanos kPollEvery = 50 * kMillisecond;

// A group's chains are polled in parts, so that reads do not wait, here or on the leader, for the news of
// all.
constexpr size_t kLeastInPart = 500;
constexpr size_t kMostParts = 10;

constexpr uint32_t kCatchUpVerdicts = 2'000;
constexpr size_t kUsualLineBytes = 420;
constexpr size_t kBytesPerLook = 16;  // What it costs to match a verdict against a filter.

// A poll's news of one chain. Each line is written once, however many streams get it.
class News {
 public:
  News(const pb::VerdictSlice& slice, std::vector<NumberedVerdict> verdicts)
      : slice_(slice), verdicts_(std::move(verdicts)), lines_(verdicts_.size()) {
    text_.reserve(verdicts_.size() * kUsualLineBytes);
  }

  void give(VerdictStream& stream, VerdictStream::Place& place) {
    if (place.reading || stream.blocked() || place.next < slice_.from() || place.next >= slice_.to()) return;
    stream.spend(verdicts_.size() * kBytesPerLook);
    for (size_t i = 0; i < verdicts_.size(); ++i) {
      if (verdicts_[i].sequence >= place.next && ledger::matches(stream.filter, verdicts_[i].verdict))
        stream.write(line(i, place.chain));
    }
    place.next = slice_.to();
  }

 private:
  struct Line {
    size_t begin = 0;
    size_t size = 0;
  };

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

}  // namespace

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
  for (Place& place : places) {
    if (ledger::is_behind(place.complete_at, now)) behind.push_back(dump(place.chain.name));
    if (std::exchange(place.expired, false)) expired.push_back(dump(place.chain.name));
  }
  const std::string cursor =
      places.size() == 1 ? R"("cursor":")" + format_cursor(places[0].chain.id, places[0].next) + "\"," : "";
  return fmt::format(R"({}"behind_chains":[{}],"expired_chains":[{}])", cursor, fmt::join(behind, ","),
                     fmt::join(expired, ","));
}

void Followers::add(const std::shared_ptr<VerdictStream>& stream) {
  stream->begin();
  for (VerdictStream::Place& place : stream->places) {
    const auto [group, is_new] = groups_.try_emplace(place.chain.group);
    Feed& feed = group->second.try_emplace(place.chain.id, Feed{place.next}).first->second;
    feed.followers.push_back({stream, &place});
    if (is_new)
      ledger_.runtime().after(0, [this, id = group->first] { poll(id, 0, ledger_.runtime().now()); });
  }
}

void Followers::poll(uint32_t id, ChainId from, Nanos round_began) {
  Group& group = groups_.at(id);
  const auto part = static_cast<int>(std::max(kLeastInPart, group.size() / kMostParts + 1));
  pb::PollQuery query;
  auto entry = group.lower_bound(from);
  while (entry != group.end() && query.chains_size() < part) {
    auto& [chain, feed] = *entry;
    std::erase_if(feed.followers, [](const Follower& follower) { return follower.stream->closed(); });
    if (feed.followers.empty()) {
      entry = group.erase(entry);
      continue;
    }
    query.add_chains(chain);
    query.add_from(feed.next);
    ++entry;
  }
  if (group.empty()) {
    groups_.erase(id);
    return;
  }
  const std::optional<ChainId> rest = entry == group.end() ? std::nullopt : std::optional(entry->first);
  ledger_.read_now<pb::PollAnswer>(
      id, ledger::kPoll, query, [=, this, &group](const auto& answer, Nanos asked_at) {
        if (answer) deliver(group, query, *answer, asked_at);
        if (rest) return poll(id, *rest, round_began);
        Runtime& runtime = ledger_.runtime();
        const Nanos pause = std::max(round_began + kPollEvery - runtime.now(), kPollEvery / 2);
        runtime.after(pause, [this, id, &runtime] { poll(id, 0, runtime.now()); });
      });
}

void Followers::deliver(Group& group, const pb::PollQuery& query, const pb::PollAnswer& answer,
                        Nanos asked_at) {
  if (answer.next_sequences_size() != query.chains_size() || answer.ages_size() != query.chains_size())
    return;
  for (const pb::VerdictSlice& slice : answer.slices()) {
    auto verdicts = verdicts_of(slice);
    if (!verdicts || !group.contains(slice.chain())) continue;
    News news(slice, std::move(*verdicts));
    for (const Follower& follower : group.at(slice.chain()).followers)
      news.give(*follower.stream, *follower.place);
  }
  for (int i = 0; i < query.chains_size(); ++i) {
    Feed& feed = group.at(query.chains(i));
    feed.next = answer.next_sequences(i);
    for (const Follower& follower : feed.followers) {
      VerdictStream::Place& place = *follower.place;
      if (place.next == feed.next) {
        place.complete_at =
            std::max(place.complete_at, ledger_.complete_at(place.chain.id, answer.ages(i), asked_at));
      } else {
        catch_up(
            follower);  // One that is ahead has just read for itself, or has a cursor that the read refuses.
      }
    }
  }
}

void Followers::catch_up(const Follower& follower) {
  VerdictStream& stream = *follower.stream;
  VerdictStream::Place& place = *follower.place;
  if (place.reading || stream.blocked() || stream.closed()) return;
  if (!ledger_.has_room(stream.share(), place.chain.group)) return;
  place.reading = true;
  pb::VerdictQuery query;
  query.set_chain(place.chain.id);
  query.set_from(place.next);
  query.set_limit(kCatchUpVerdicts);
  *query.mutable_filter() = stream.filter;
  read_verdicts(ledger_, stream.share(), place.chain.group, query,
                [this, follower, &stream, &place](auto range) {
                  place.reading = false;
                  if (!range && range.error().code == Code::kInvalid) stream.end(range.error());
                  if (!range || stream.blocked()) return;
                  std::string lines;
                  lines.reserve(range->verdicts.size() * kUsualLineBytes);
                  for (const NumberedVerdict& numbered : range->verdicts) {
                    append_verdict(lines, place.chain, numbered);
                    lines += '\n';
                  }
                  stream.write(lines);
                  place.next = range->to;
                  place.expired |= range->expired;
                  if (range->more) return catch_up(follower);
                  place.complete_at = std::max(place.complete_at, range->complete_at);
                });
}

}  // namespace cw::node::tenant
