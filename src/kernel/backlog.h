#pragma once

#include <deque>
#include <ranges>

#include "chain.pb.h"
#include "kernel/bindings.h"

namespace cw::kernel {

// What a Watcher has been told and has yet to act on, in order. Until it has, its logs may lack frames. But a
// change matters only through an interface, and one that has passed no frame has hidden nothing. So the
// backlog says what to count to show that none is lacking.
class Backlog {
 public:
  struct Step {
    Nanos since = 0;  // It concerns no earlier time.

    // Either a chain's settings, with new ports or a new key but nothing else,
    std::optional<pb::Chain> settings;
    std::map<std::string, int> present;  // and the interfaces that had its new ports' names by then,
    std::map<int, LinkCounts> counts;    // with what they had passed,

    LinkNews news;             // or news.
    bool is_countable = true;  // Otherwise counts cannot show that it does not matter.
  };

  struct Stakes {
    std::set<int> silent;   // Tap devices that must have passed nothing.
    std::set<int> watched;  // Interfaces whose programs must have seen all that they have passed,
    std::set<int> gone;     // and those that must no longer be there.

    // The names of those silent ones that have been up, and so may hold frames that their guests have not
    // read.
    std::set<std::string> unread;
  };

  bool empty() const { return steps_.empty(); }
  const std::deque<Step>& steps() const { return steps_; }
  auto unbegun() const { return std::views::drop(steps_, has_begun_ ? 1 : 0); }
  Nanos since() const;  // kForever if it is empty.

  void add(Step step) { steps_.push_back(std::move(step)); }
  Step& open_news(Nanos since);  // The last step, if that is news and has not begun. Otherwise a new one.

  LinkNews* only_news();  // Null unless all that is left is a step of news.

  // `scene` is as things stand before the step. With none, counts show nothing until it ends.
  const Step& begin_step(std::optional<Bindings::Scene> scene);
  void end_step();

  std::optional<Stakes> stakes() const;  // Nothing if no count would do.

 private:
  std::deque<Step> steps_;
  bool has_begun_ = false;
  std::optional<Bindings::Scene> scene_;
};

}  // namespace cw::kernel
