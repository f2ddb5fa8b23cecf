#pragma once

#include <map>

#include "base/runtime.h"
#include "push.pb.h"
#include "push/batch.h"

namespace cw::push {

// A member of an incident in News that is not sent on: the time of an acknowledgement that it has outgrown.
inline constexpr const char* kLapsed = "lapsed";

// Likewise, of one that no longer covers it all, but still spares the receiver a repeat.
inline constexpr const char* kQuieted = "quieted";

// A tenant's incidents after a cursor, as the API gives them. With no name, everyone's, as the operator has
// them.
struct News {
  std::vector<Json> incidents;
  std::string cursor;
  bool more = false;
  bool expired = false;  // Retention has erased some that lay after the cursor.
  bool partial = false;  // A group did not answer.
};

// With no cursor it gives only the place where the incidents now end, and is never partial.
using ReadNews = std::function<void(const std::string& tenant, const std::optional<std::string>& cursor,
                                    std::function<void(Result<News>)>)>;

// Serves one destination for as long as it is held. The ledger is its queue: the cursor passes an incident
// only once the receiver has taken it.
//
// An incident is sent when it is new, when its type or severity changes, when its acknowledgement lapses,
// and every kRemindAfter while it grows unacknowledged. One that grows moves to the end of the feed,
// so while slighter ones wait, a second cursor runs ahead for the critical.
class Subscription : public std::enable_shared_from_this<Subscription> {
 public:
  static constexpr Nanos kRemindAfter = 300 * kSecond;

  struct World {
    Runtime& runtime;
    ReadNews read;
    Deliver deliver;
    std::function<bool()> is_leased;  // Nothing is sent while it is not.
  };

  Subscription(const World& world, std::string tenant, pb::Destination destination);
  ~Subscription() { delivery_.request_stop(); }

  void start() { poll_after(0); }
  void allow(std::vector<std::string> allowed);  // A change ends the delivery that is under way.

  // Its progress, if that has news since the last call.
  std::optional<pb::PushReport::Entry> report();

  // A failure that is like the last is no news, but the next gateway needs what it has taught.
  void owe_report() { unsaved_ = true; }

  bool is_stuck() const { return is_stuck_; }  // Its last try failed, and delivered nothing.

  // False once another's progress has been saved in its place.
  bool follows(const pb::PushProgress& saved) const;

 private:
  struct Told {
    std::string as;  // Its type and severity, and its kLapsed.
    Nanos at = 0;
  };

  void poll_after(Nanos delay);
  void send(News news);
  bool is_due(const Json& incident) const;
  void pace(ptrdiff_t sent, Nanos began, const Receipt& receipt);
  void take(const News& news, const Receipt& receipt);
  void note_outcome(const std::string& error);

  const World& world_;
  const std::string tenant_;
  pb::Destination destination_;  // Its progress is ahead of the cluster's.
  const uint64_t began_from_ = destination_.progress().author();
  std::vector<std::string> allowed_;
  std::map<std::string, Told> told_;  // By the incident's id.
  Nanos read_at_ = 0;                 // These two are on the wall clock. When the latest read began,
  Nanos all_told_at_ = 0;             // and when the last did that left nothing to send.
  std::optional<std::string> ahead_;
  Nanos busy_from_ = kForever;  // Since when the receiver has been taking a backlog.
  ptrdiff_t last_sent_ = 0;     // The last batch's size,
  Nanos last_took_ = 0;         // and its time.
  Nanos overhead_ = 0;          // What a batch of any size takes, once a slow one has shown that.
  bool looks_ahead_ = false;
  std::stop_source delivery_;
  int failures_ = 0;  // In a row.
  bool is_stuck_ = false;
  bool unsaved_ = false;
};

}  // namespace cw::push
