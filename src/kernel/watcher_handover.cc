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

// No held frame may come back to the next process's program. No audit goes on until that has attached, so a
// point that frames have lately got past is doubted too.
std::vector<Hooks::Attachment> Watcher::give_up(Nanos audit_due) {
  for (const auto& [spot, claims] : claims_) {
    const Nanos audited = std::max(
        counted_through_, loaded_->hooks->auditor().told_through(spot.hook.interface, spot.hook.direction));
    for (const SideId& id : claims.sides) {
      const auto bypassed = bypassed_.find(id);
      if (audited < audit_due ||
          (bypassed != bypassed_.end() && bypassed->second.contains(spot.hook.interface)))
        extend_unwatched(id, std::min(audited, heard_at_), guest_at(id, spot.hook));
    }
  }
  if (gates() != nullptr) gates()->stop_holding();
  return loaded_ ? loaded_->hooks->give_up() : std::vector<Hooks::Attachment>();
}

// An interface that the predecessor had is not new. One that it has not heard of yet is.
void Watcher::take_over(std::vector<Hooks::Attachment> attachments) {
  remove_leftovers(attachments);
  if (!loaded_) return;
  LinkNews news;
  read_news(news);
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

Watcher::HandedOver Watcher::drain_last(Sink& sink) {
  if (!loaded_ || !await_running_programs()) return {};
  read_news(backlog_.open_news(heard_at_ - kNewsLag).news);
  hide_strangers();
  tell_unwatched(sink);
  loaded_->reader.keep_fragments();
  while (!loaded_->reader.drain(sink)) {
  }
  tell_odd_addresses(sink);
  HandedOver own{.fragments = loaded_->reader.save_fragments()};
  for (const ChainId id : sides_ | std::views::keys | std::views::keys)
    (loaded_->reader.awaits_fragments() && has_tunnels(id) ? own.amid_fragments : own.chains)[id] =
        ports_of(id);
  return own;
}

// A port that is put is watched before its guest starts. So if the predecessor had the same, none is missing.
// It also had all the news from before this process listened, so what it found absent needs no search.
std::set<ChainId> Watcher::inherit(const HandedOver& theirs) {
  options_.succeeds = false;
  HandedOver::Ports chains = theirs.chains;
  if (loaded_ && loaded_->reader.restore_fragments(theirs.fragments))
    chains.insert(theirs.amid_fragments.begin(), theirs.amid_fragments.end());
  std::set<ChainId> both;
  std::set<ChainId> vouched;
  for (const auto& [id, ports] : chains) {
    if (!sides_.contains({id, Side::kIn})) continue;
    both.insert(id);
    if (const std::optional<std::vector<Bindings::Key>> absent = absent_in(id, ports)) {
      bindings_.vouch(id, *absent);
      vouched.insert(id);
    }
  }
  bindings_.end_succession();
  if (loaded_) tell_births(rebind({}, heard_at_), heard_at_);
  for (auto& [id, side] : sides_) {
    side.lacks_ports &= !vouched.contains(id.first);
    if (side.lacks_ports) note_unwatched(id, heard_at_, check(id).error());
  }
  return both;
}

bool Watcher::has_tunnels(ChainId id) const {
  return std::ranges::any_of(std::array{Side::kIn, Side::kOut}, [&](Side side) {
    const auto found = sides_.find({id, side});
    return found != sides_.end() &&
           std::ranges::any_of(found->second.wanted, [](const Wanted& each) { return each.point.port != 0; });
  });
}

std::string Watcher::ports_of(ChainId id) const {
  const WatchedSide& side = sides_.at({id, Side::kIn});
  if (side.lacks_ports || !side.slot) return "?";  // It fits no list.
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
