#include "kernel/backlog.h"

#include <cassert>
#include <ranges>

namespace cw::kernel {
namespace {

// What all the news together says of one interface.
struct Story {
  std::set<std::string> names;
  bool is_of_interest = false;
  bool is_changed = false;  // From the name and address with which it is bound.
  bool was_up = false;
  bool is_tap_device = false;
  bool is_deleted = false;
  bool has_moved = false;
  bool is_refiltered = false;
};

void add_to_stories(const LinkNews& news, const Bindings::Scene& scene, std::map<int, Story>& stories) {
  for (const int index : news.interfaces) {
    Story& story = stories[index];
    story.is_of_interest |= scene.met.contains(index);
    story.is_tap_device |= news.tap_devices.contains(index);
    story.is_deleted |= news.deleted.contains(index);
    story.has_moved |= news.moved.contains(index);
    story.is_refiltered |= news.refiltered.contains(index);
    const auto bound = scene.bound.find(index);
    const auto had = news.addresses.find(index);
    story.is_changed |=
        bound == scene.bound.end() ||
        (had != news.addresses.end() && had->second.size() > had->second.count(bound->second.address));
  }
  for (const auto& [name, bearers] : news.names) {
    for (const auto& [index, was_up] : bearers) {
      Story& story = stories[index];
      story.is_of_interest |= scene.names.contains(name);
      story.was_up |= was_up;
      story.names.insert(name);
      story.is_changed = story.is_changed || scene.bound.at(index).name != name;
    }
  }
}

}  // namespace

Nanos Backlog::since() const {
  Nanos since = kForever;
  for (const Step& step : steps_) since = std::min(since, step.since);
  return since;
}

Backlog::Step& Backlog::open_news(Nanos since) {
  if (steps_.size() == (has_begun_ ? 1 : 0) || steps_.back().settings) steps_.push_back({since});
  steps_.back().since = std::min(steps_.back().since, since);
  return steps_.back();
}

LinkNews* Backlog::only_news() {
  return steps_.size() == 1 && !steps_.front().settings ? &steps_.front().news : nullptr;
}

const Backlog::Step& Backlog::begin_step(std::optional<Bindings::Scene> scene) {
  assert(!has_begun_ && !steps_.empty());
  has_begun_ = true;
  scene_ = std::move(scene);
  return steps_.front();
}

void Backlog::end_step() {
  assert(has_begun_);
  has_begun_ = false;
  scene_.reset();
  steps_.pop_front();
}

std::optional<Backlog::Stakes> Backlog::stakes() const {
  if (steps_.empty()) return Stakes();
  if (!scene_) return std::nullopt;
  Bindings::Scene scene = *scene_;
  for (const Step& step : steps_) {
    if (!step.is_countable || !step.present.empty() || step.news.anything) return std::nullopt;
    if (!step.settings) continue;
    for (const pb::Port& port : step.settings->ports()) scene.names.insert(port.interface());
  }
  std::map<int, Story> stories;
  for (const Step& step : steps_) add_to_stories(step.news, scene, stories);

  Stakes stakes;
  for (const auto& [index, story] : stories) {
    if (!story.is_of_interest) continue;
    if (story.is_deleted) {
      // It can no longer be counted. These are the cases in which the Watcher will tell no lapse for it.
      if (story.has_moved ||
          (story.is_changed ? story.was_up || scene.met.contains(index) : story.is_refiltered))
        return std::nullopt;
      stakes.gone.insert(index);
    } else if (!story.is_changed) {
      stakes.watched.insert(index);
    } else if (story.is_tap_device) {
      stakes.silent.insert(index);
      const auto is_wanted = [&](const std::string& name) { return scene.names.contains(name); };
      if (story.was_up && std::ranges::none_of(story.names, is_wanted))
        return std::nullopt;  // It is renamed.
      if (story.was_up) stakes.unread.insert(story.names.begin(), story.names.end());
    } else {
      return std::nullopt;  // Its own counts may lag, or leave out what is put straight into its peer.
    }
  }
  return stakes;
}

}  // namespace cw::kernel
