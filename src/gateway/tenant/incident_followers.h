#pragma once

#include "gateway/tenant/incident_feed.h"
#include "gateway/tenant/stream.h"

namespace cw::node::tenant {

class IncidentStream final : public Stream {
 public:
  IncidentStream(Share share, std::string token, std::shared_ptr<http::Responder> responder, FeedQuery query,
                 size_t chains, const Key& cursor_key, Nanos asked_at)
      : Stream(std::move(share), std::move(token), std::move(responder)),
        query_(std::move(query)),
        chains_(chains),
        cursor_key_(cursor_key),
        asked_at_(asked_at) {}

  size_t chains() const override { return chains_; }

 private:
  friend class IncidentFollowers;

  struct Reach {
    FeedQuery query;
    bool counts = false;  // It ends once it has found the query's limit.
  };

  Nanos complete_at() const override { return complete_at_; }
  std::string status(Nanos now) override;

  bool begins_unanswered() const override { return true; }

  void end_search();  // For where it begins. From now on it reads forward.

  FeedQuery query_;  // Its cursor moves on as incidents are written.
  const size_t chains_;
  const Key cursor_key_;
  const Nanos asked_at_;       // When its reader first tried, here or elsewhere.
  bool started_ = false;       // Its first read has been answered.
  bool reading_ = false;       // For itself, or waiting for its turn to.
  bool all_answered_ = false;  // No group was silent in its latest read.
  bool expired_ = false;
  bool lost_ = false;
  std::set<ChainId> cut_short_;        // Each is told of once.
  std::optional<FeedPage> last_ones_;  // What the search for those that it begins with has found so far.
  std::vector<Reach> reaches_;         // The searches left if those were found late. The last is under way.
  Nanos complete_at_ = kLongAgo;
};

// Feeds incident streams. One poll of a tenant's whole feed serves all its streams that keep up, whatever
// their filters. A stream that is new or further back reads for itself, in its turn. So does one with a
// period when there is news for it, since only the ledger can place that.
class IncidentFollowers {
 public:
  IncidentFollowers(LedgerAccess& ledger, IncidentFeed& feed) : ledger_(ledger), feed_(feed) {}

  // Lets the stream go once it has closed.
  void add(const std::shared_ptr<IncidentStream>& stream);

 private:
  struct Poll {
    std::optional<FeedCursor> cursor;  // None until every group has said where its feed ends.
    std::vector<std::shared_ptr<IncidentStream>> streams;
  };
  // One share's streams that read for themselves.
  struct Turns {
    size_t under_way = 0;
    std::deque<std::shared_ptr<IncidentStream>> waiting;
  };
  // For a page's items, as a tenant and as the operator get them. Each is written when first wanted.
  using Lines = std::vector<std::array<std::string, 2>>;

  void poll(const std::string& tenant);
  void deliver(Poll& poll, const FeedPage& page);
  bool keeps_up(const IncidentStream& stream, const FeedCursor& cursor) const;
  bool concerns(const IncidentStream& stream, Source source) const;
  void catch_up(const std::shared_ptr<IncidentStream>& stream, const FeedCursor& reached);
  void give_turns(Turns& turns);
  void take_own_page(const std::shared_ptr<IncidentStream>& stream, const Result<FeedPage>& page);
  void take_last_ones(const std::shared_ptr<IncidentStream>& stream, FeedPage page);
  void begin_reaching_back(const std::shared_ptr<IncidentStream>& stream);
  void reach_back(const std::shared_ptr<IncidentStream>& stream, const FeedPage& page);
  bool is_news(const FeedItem& item, const FeedQuery& query, const std::set<ChainId>& own) const;
  std::set<ChainId> named_chains(const FeedQuery& query) const;
  void give(const FeedPage& page, Lines& lines, IncidentStream& stream) const;

  LedgerAccess& ledger_;
  IncidentFeed& feed_;
  std::map<std::string, Poll> polls_;  // By the tenant whose chains they read. Each is running.
  std::map<Share, Turns> turns_;
};

}  // namespace cw::node::tenant
