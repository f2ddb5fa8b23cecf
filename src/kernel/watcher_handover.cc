// How a Watcher's points pass from one process to the next.

#include <ranges>

#include "kernel/grace_period.h"
#include "kernel/watcher.h"

namespace cw::kernel {

using tap::Side;

// Of earlier processes that were killed. The `attachments` of one that hands over stay, and so do its
// devices.
void Watcher::remove_leftovers(std::span<const Hooks::Attachment> attachments) const {
  if (options_.role == tap::Role::kTagger) {
    HoldQueues::remove_left_by(owner(), Gates::kLease, gates() != nullptr ? gates()->devices() : nullptr,
                               attachments.empty() ? 0 : attachments.front().program);
  }
  if (attachments.empty()) Hooks::remove_left_by(owner());
}

// No held frame may come back to the next process's program.
std::vector<Hooks::Attachment> Watcher::give_up() {
  if (gates() != nullptr) gates()->stop_holding();
  return loaded_ ? loaded_->hooks->give_up() : std::vector<Hooks::Attachment>();
}

// An interface that the predecessor had is not new. One that it has not heard of yet is.
void Watcher::take_over(std::vector<Hooks::Attachment> attachments) {
  remove_leftovers(attachments);
  if (!loaded_) return;
  LinkNews news;
  loaded_->hooks->read_news(news);
  Births births = rebind(news, heard_at_);
  std::vector<Hooks::Hook> off = loaded_->hooks->take_over(std::move(attachments));
  const auto was_watched = [&](const auto& birth) { return std::ranges::count(off, birth.first) == 0; };
  std::erase_if(births.new_hooks, was_watched);
  std::erase_if(births.sides, was_watched);
  std::erase_if(off, [&](const Hooks::Hook& hook) {
    return births.new_hooks.contains(hook) && loaded_->hooks->attached(hook);
  });
  tell_births(births, heard_at_);
  resettle(off, heard_at_);
}

Watcher::WholeChains Watcher::drain_last(Sink& sink) {
  if (!loaded_ || !await_running_programs()) return {};
  loaded_->hooks->read_news(backlog_.open_news(heard_at_ - kNewsLag).news);
  hide_strangers();
  while (!loaded_->reader.drain(sink)) {
  }
  if (loaded_->reader.awaits_fragments()) return {};
  WholeChains chains;
  for (const ChainId id : sides_ | std::views::keys | std::views::keys) {
    if (is_whole(id)) chains[id] = ports_of(id);
  }
  return chains;
}

// A port that is put is watched before its guest starts. So if the predecessor had the same, none is missing.
// It also had all the news from before this process listened, so what it found absent needs no search.
std::set<ChainId> Watcher::inherit(const WholeChains& chains) {
  options_.succeeds = false;
  std::set<ChainId> both;
  for (const auto& [id, ports] : chains) {
    if (!sides_.contains({id, Side::kIn})) continue;
    const std::optional<std::vector<Bindings::Key>> absent = absent_in(id, ports);
    if (!absent) continue;
    bindings_.vouch(id, *absent);
    both.insert(id);
  }
  bindings_.end_succession();
  if (loaded_) tell_births(rebind({}, heard_at_), heard_at_);
  std::erase_if(both, [this](ChainId id) { return !is_whole(id); });
  for (auto& [id, side] : sides_) {
    side.lacks_ports &= !both.contains(id.first);
    if (side.lacks_ports) note_unwatched(id, heard_at_, check(id).error());
  }
  return both;
}

bool Watcher::is_whole(ChainId id) const {
  return std::ranges::none_of(std::array{Side::kIn, Side::kOut}, [&](Side side) {
    return unwatched_.contains({id, side}) || bypassed_.contains({id, side});
  });
}

std::string Watcher::ports_of(ChainId id) const {
  const WatchedSide& side = sides_.at({id, Side::kIn});
  std::string text;
  for (const Wanted& wanted : side.wanted) {
    if (wanted.port < 0) continue;
    Writer out(text);
    out.text(side.ports[wanted.port].SerializeAsString());
    out.varint(bindings_.is_absent(wanted.key) ? 1 : 0);
  }
  return text;
}

// Nothing unless that text of the predecessor's names the same ports.
std::optional<std::vector<Bindings::Key>> Watcher::absent_in(ChainId id, std::string_view ports) const {
  const WatchedSide& side = sides_.at({id, Side::kIn});
  cw::Reader in(ports);
  std::vector<Bindings::Key> absent;
  for (const Wanted& wanted : side.wanted) {
    if (wanted.port < 0) continue;
    if (in.text() != side.ports[wanted.port].SerializeAsString()) return std::nullopt;
    if (in.varint() == 1) absent.push_back(wanted.key);
  }
  return in.done() ? std::optional(absent) : std::nullopt;
}

}  // namespace cw::kernel
