#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <memory>

#include "base/sessions.h"
#include "tap/logs.h"

namespace cw::tap {

inline constexpr size_t kMaxQuestions = 1024;  // In one pull. More are refused, with kLimit.
inline constexpr size_t kMaxSums = 1 << 20;    // In all of one pull's questions.
inline constexpr size_t kMaxSubscriptions = 1 << 18;
inline constexpr size_t kMaxSessions = 4096;  // One more ends the session that was used longest ago.
inline constexpr Nanos kSessionLife = 30 * kSecond;
inline constexpr size_t kAnswerWeight = 80'000;  // Of the runs that fill an answer. See weight_of().

// No answer to this pull weighs more, in a session that subscribes to so many logs.
size_t most_weight(const Pull& pull, size_t logs);

// Called often while a pull is answered, so that a long answer need not hold up packets. It may add packets
// and lapses to the logs, but must not begin or end one.
using Meanwhile = std::function<void()>;

// Answers verifiers' pulls from one tap's logs, keeping the promises of pull.h. The work of a pull
// follows the number of its session's logs that changed, and not the number that it subscribes to.
class PullService {
 public:
  explicit PullService(Logs& logs, size_t answer_weight = kAnswerWeight);
  ~PullService();
  PullService(const PullService&) = delete;
  PullService& operator=(const PullService&) = delete;

  // The caller vouches that every packet and lapse up to `through` has been logged, and that all it
  // logs from now on will be later, in whole microseconds. It also deals with `pull.noise`.
  Result<PullAnswer> pull(const Pull& pull, Nanos now, Nanos through, const Meanwhile& meanwhile = [] {});

  void forget(ChainId chain) { placings_.erase(chain); }

  size_t sessions() const { return sessions_.size(); }

 private:
  struct Session;

  struct Cursor {
    Session* session = nullptr;
    LogKey key;
    LogId log = 0;
    uint64_t run = 0;
    uint32_t instances_version = 0;  // Of the last LogStart.
    bool started = false;            // A LogStart has been sent since the subscription.
    bool follows_end = false;        // As in the LogStart that is due.
    bool has_had_end = false;        // It has been told how far its retired log is complete.
    bool dirty = false;              // It is in its session's list.
    std::optional<Tallying> tallying;
  };

  struct Session {
    uint64_t id = 0;
    LapseLog::Position lapse_position;
    std::map<LogKey, Cursor> cursors;
    std::vector<Cursor*> dirty;
    std::shared_ptr<Placing> placing;
  };

  // One dirty cursor's share of an answer.
  struct Reading {
    Cursor* cursor = nullptr;
    Log* log = nullptr;
    News news;
    uint64_t end_run = 0;
    Nanos before_held = kForever;    // Just before the first packet that the log holds back,
    Nanos before_unread = kForever;  // and the first that this answer leaves for the next.

    size_t tallied = 0;       // Names.
    bool is_retired = false;  // Another answer must say what follows it.

    bool can_read() const;
    void read_run(size_t& room);  // Unless there is no room left.
  };

  void subscribe(Session& session, const Subscribe& subscription);
  void unsubscribe(Session& session, LogKey key);
  void forget(const Cursor& cursor);
  static void mark_dirty(Cursor& cursor);

  static std::vector<Cursor*> take_dirty(Session& session, const std::vector<ChainId>& only);
  void gather_news(const std::vector<Cursor*>& dirty, size_t logs, PullAnswer& answer,
                   const Meanwhile& meanwhile);
  const Logs::Retired* follow_retired(Cursor& cursor);
  Reading begin_reading(Cursor& cursor, const PullAnswer& answer);
  std::optional<Placing> hand_on_placing(const Cursor& cursor);

  Logs& logs_;
  size_t answer_weight_;
  Sessions<Session> sessions_;
  boost::unordered_flat_map<uint64_t, boost::container::small_vector<Cursor*, 1>> readers_;  // By key.
  boost::unordered_flat_map<ChainId, std::shared_ptr<const Placing>> placings_;  // As in LogStart.
};

}  // namespace cw::tap
