#include "kernel/bindings.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "kernel/udev.h"
#include "os/clock.h"

namespace cw::kernel {
namespace {

// No news comes from another namespace, and so none of a veth's far end.
constexpr Nanos kLookAgainEvery = kSecond;

bool is_port(const Bindings::Key& key) { return !key.identities.empty(); }

// If such an interface has had the port's name, no address shows that it is not the port's.
bool guest_can_hide(const Link& link, const Bindings::Key& key) {
  return is_port(key) && !key.by_host_end && link.has_peer;
}

}  // namespace

void Bindings::set_chain(ChainId chain, const Wanted& wanted, bool confirmed) {
  for (const auto& [key, listed] : wanted) inherit(key, wanted);
  const bool may_be_late = !confirmed_.contains(chain);
  if (confirmed) confirmed_.insert(chain);
  for (auto each = bindings_.lower_bound({chain}); each != bindings_.end() && each->first.chain == chain;) {
    if (const Key key = (each++)->first; !wanted.contains(key)) forget(key);
  }
  std::vector<Key> changed;
  for (const auto& [key, listed] : wanted) {
    Binding& binding = bindings_[key];
    const bool is_new = !std::exchange(binding.is_wanted, true);
    binding.has_gap |= is_new && (may_be_late || left_names_.erase(key.name) > 0);
    if (std::exchange(binding.listed, listed) == listed && !is_new) continue;
    if (!is_port(key)) binding.suspects.clear();  // The settings may tell whose they are.
    changed.push_back(key);
  }
  // Only hear() may move one that stays, since it knows what came between.
  for (const Key& key : changed) {
    Binding& binding = bindings_.at(key);
    if (binding.outcome.interface == 0) resolve(key, binding);
    if (!binding.suspects.empty()) suspecting_.insert(key);
  }
  if (changed.empty()) return;
  std::erase_if(suspecting_, [this](const Key& key) { return bindings_.at(key).suspects.empty(); });
  for (const Key& key : suspecting_) review_soon(bindings_.at(key));
}

// Its guests may do anything until it comes back.
void Bindings::remove_chain(ChainId chain) {
  set_chain(chain, {});
  confirmed_.erase(chain);
}

// No name will lead the next key to an interface that has been renamed.
void Bindings::forget(const Key& key) {
  const Binding binding = std::move(bindings_.extract(key).mapped());
  suspecting_.erase(key);
  if (binding.outcome.interface != 0 && binding.last->name != key.name) left_names_.insert(key.name);
  is_unsaved_ = true;
}

std::optional<MacAddress> Bindings::address_to_keep(const Key& key) const {
  const auto found = bindings_.find(key);
  if (found == bindings_.end() || key.reserved || found->second.outcome.interface == 0) return std::nullopt;
  const Link& link = *found->second.last;
  const bool depends =
      link.guest && !link.has_peer && (is_port(key) || (found->second.has_run && !link.is_anonymous));
  return depends ? std::optional(link.address) : std::nullopt;
}

void Bindings::review_soon(Binding& binding) { has_work_ = binding.is_unsure = true; }

bool Bindings::has_work() const { return has_work_ || io::monotonic_now() >= look_again_at_; }

std::optional<Bindings::Scene> Bindings::scene() const {
  Scene scene;
  std::set<int> suspects;
  for (const auto& [key, binding] : bindings_) {
    if (!binding.is_wanted) continue;
    if (binding.is_unsure || has_work()) return std::nullopt;
    scene.names.insert(key.name);
    scene.met.insert(binding.met.begin(), binding.met.end());
    suspects.insert(binding.suspects.begin(), binding.suspects.end());
    if (const int index = binding.outcome.interface; index != 0) {
      scene.met.insert(index);
      scene.bound[index] = {binding.last->name, binding.last->address};
    }
  }
  for (const int suspect : suspects) scene.bound.erase(suspect);
  return scene;
}

bool Bindings::is_absent(const Key& key) const {
  const Binding& binding = bindings_.at(key);
  return binding.outcome.interface == 0 && !binding.outcome.is_blind && binding.suspects.empty() &&
         !binding.has_gap && !binding.is_unsure;
}

// If it has lost news itself, it has searched already.
void Bindings::vouch(ChainId chain, std::span<const Key> absent) {
  confirmed_.insert(chain);
  for (const Key& key : absent) bindings_.at(key).has_gap &= !succeeds_;
}

void Bindings::end_succession() {
  succeeds_ = false;
  for (auto& [key, binding] : bindings_) {
    if (binding.is_wanted && binding.has_gap) review_soon(binding);
  }
}

// One that has gone from there may have moved again, so that is a gap in the news.
void Bindings::look_again() {
  bool is_any_left = false;
  for (auto& [key, binding] : bindings_) {
    const auto has_gone = [](const Place& place) { return is_missing(find_link(place.second, place.first)); };
    if (std::erase_if(binding.abroad, has_gone) > 0) {
      binding.has_gap = true;
      links_.reset();
      review_soon(binding);
    }
    if (binding.outcome.is_blind && !binding.suspects.empty()) review_soon(binding);
    is_any_left |= !binding.abroad.empty();
  }
  look_again_at_ = is_any_left ? io::monotonic_now() + kLookAgainEvery : kForever;
}

// A port that gains or loses an address, or its host's, is still the same guest's.
void Bindings::inherit(const Key& key, const Wanted& wanted) {
  if (bindings_.contains(key)) return;
  for (auto each = bindings_.lower_bound({key.chain, key.name});
       each != bindings_.end() && each->first.chain == key.chain && each->first.name == key.name; ++each) {
    const auto meet = [](const auto& a, const auto& b) {
      return std::ranges::find_first_of(a, b) != a.end();
    };
    if (wanted.contains(each->first) || !is_port(key) || !is_port(each->first) ||
        !(meet(key.identities, each->first.identities) || meet(wanted.at(key), each->second.listed)))
      continue;
    (bindings_[key] = each->second).is_wanted = false;
    return;
  }
}

bool Bindings::knows_guest(const Key& key, const Binding& binding) {
  return is_port(key) || (binding.last && binding.last->guest && !key.reserved);
}

// A card or a bridge is given no mark, and no guest's interface can pass for one.
bool Bindings::is_last(const Link& link, const Binding& binding) {
  if (!binding.last) return false;
  if (binding.last->guest) return std::ranges::count(link.marks, binding.mark) > 0;
  return !link.guest && link.index == binding.last->index && link.address == binding.last->address;
}

// A tap device may outlast its guest, and be given the next one's address.
bool Bindings::is_readdressed(const Link& link, const Key& key, const Binding& binding) {
  return !link.has_peer && link.guest != binding.last->guest &&
         (is_port(key) || (binding.has_run && !binding.last->is_anonymous));
}

// Its index may have gone to another interface while there was no news.
bool Bindings::has_lost_last(const Binding& binding) {
  if (!binding.last || binding.last->index == 0) return false;
  const Result<Link> link = find_link(binding.last->index);
  return !link || !is_last(*link, binding);
}

// An interface may have had its name for only a while, and have gone on under another or in another
// namespace. So it may have had its address.
void Bindings::follow(const Key& key, Binding& binding, const LinkNews& news) {
  binding.has_left |= news.moved.contains(binding.outcome.interface);
  for (const int suspect : binding.suspects) binding.has_left |= news.moved.contains(suspect);
  const auto named = news.names.find(key.name);
  if (named == news.names.end() || (binding.last && binding.last->index != 0)) return;
  for (const int index : std::views::keys(named->second)) {
    binding.has_left |= news.moved.contains(index) && !binding.met.contains(index);
    const Result<Link> link = news.find(index);
    if (!link || !link->guest || !knows_guest(key, binding)) continue;
    const Owner owner = owner_of(*link, key, binding);
    if (owner == Owner::kOwn && link->name != key.name) return keep(*link, key, binding);
    const auto was_own = [&](const MacAddress& address) {
      return owner_of({.address = address, .guest = address}, key, binding) == Owner::kOwn;
    };
    const auto had = news.addresses.find(index);
    if (guest_can_hide(*link, key) || owner == Owner::kUnknown ||
        (had != news.addresses.end() && std::ranges::any_of(std::views::keys(had->second), was_own)))
      binding.suspects.insert(index);
  }
}

std::vector<Bindings::Change> Bindings::hear(const LinkNews& news) {
  if (news.is_incomplete || !news.names.empty() || (links_ && !*links_)) links_.reset();
  succeeds_ &= !news.is_incomplete;
  if (io::monotonic_now() >= look_again_at_) look_again();
  has_work_ = false;
  std::vector<Change> changes;
  for (auto& [key, binding] : bindings_) {
    const auto named = news.names.find(key.name);
    const bool is_concerned = news.is_incomplete || binding.is_unsure || named != news.names.end() ||
                              std::ranges::any_of(binding.met, [&](int met) { return news.concerns(met); });
    if (!binding.is_wanted || !is_concerned) continue;
    const Outcome before = binding.outcome;
    const bool is_deleted = binding.last && (news.deleted.contains(binding.last->index) ||
                                             (news.is_incomplete && has_lost_last(binding)));
    if (is_deleted) binding.last->index = 0;  // Another may have its index by now.
    binding.has_gap |= news.is_incomplete;
    std::erase_if(binding.strangers,
                  [&](int each) { return news.is_incomplete || news.deleted.contains(each); });
    const bool has_suspect_gone_unseen = std::ranges::any_of(
        binding.suspects, [&](int each) { return news.deleted.contains(each) && news.ran.contains(each); });
    follow(key, binding, news);
    resolve(key, binding, news);
    if (!binding.suspects.empty()) suspecting_.insert(key);
    const bool has_moved = is_deleted || binding.outcome.interface != before.interface;
    const auto was_up_unmet = [&](const auto& each) {
      return each.second && !binding.met.contains(each.first);
    };
    const bool may_have_missed =
        (named != news.names.end() && std::ranges::any_of(named->second, was_up_unmet)) ||
        has_suspect_gone_unseen ||
        std::ranges::any_of(binding.suspects, [&](int each) { return news.ran.contains(each); }) ||
        (news.is_incomplete && (has_moved || before.interface == 0));
    std::erase_if(binding.met,
                  [&](int met) { return news.deleted.contains(met) && met != binding.outcome.interface; });
    if (has_moved || may_have_missed || binding.outcome.is_blind != before.is_blind)
      changes.push_back({key, has_moved ? before.interface : 0, may_have_missed || before.is_blind});
  }
  return changes;
}

// The interface's own address may go with its name: Calico gives all veths one, and udev derives it.
Bindings::Owner Bindings::owner_by_host_end(const Link& link, const Key& key, const Binding& binding) {
  if (link.address != key.identities.front()) return Owner::kAnother;
  const bool is_sure =
      link.has_peer ? binding.listed.contains(*link.guest) : link.address != udev_address(key.name);
  return is_sure ? Owner::kOwn : Owner::kUnknown;
}

Bindings::Owner Bindings::owner_of(const Link& link, const Key& key, const Binding& binding) {
  if (is_last(link, binding) && !is_readdressed(link, key, binding)) return Owner::kOwn;
  if (key.by_host_end) return owner_by_host_end(link, key, binding);
  if (is_port(key)) return shows_one_of(link, key.identities) ? Owner::kOwn : Owner::kAnother;
  if (key.reserved || !binding.last || (link.guest == binding.last->guest && !binding.last->is_anonymous) ||
      shows_one_of(link, binding.listed))
    return Owner::kOwn;
  // If the settings name its guest, that cannot come back with another address.
  return shows_one_of(*binding.last, binding.listed) ? Owner::kAnother : Owner::kUnknown;
}

// For the interface that has its name.
Bindings::Outcome Bindings::judge(const Link& link, const Key& key, const Binding& binding) const {
  // Whatever keeps two chains off one point compares names.
  if (link.name != key.name)
    return {0, true, fmt::format("{} is an alternative name; call the interface {}", key.name, link.name)};
  if (!link.is_ethernet) return {0, true, fmt::format("interface {} does not carry Ethernet", key.name)};
  if (awaits_recall_ && link.guest && !binding.last && !is_port(key) && !key.reserved)
    return {0, true, fmt::format("the cluster has yet to say whose interface {} is", key.name)};
  const Owner owner = owner_of(link, key, binding);
  if (owner == Owner::kOwn) return {link.index};
  if (owner == Owner::kAnother) return {0, false, fmt::format("interface {} is another guest's", key.name)};
  if (key.by_host_end) {
    return {
        0, link.is_up,
        fmt::format("interface {} may be another guest's, since {}", key.name,
                    link.has_peer ? "its other end has none of the port's addresses"
                                  : "udev gives that address to any of this name. Give it one of its own")};
  }
  return {
      0, link.is_up,
      fmt::format("interface {} is new, and may be another guest's. Give its guest a fixed Ethernet address, "
                  "or if the name is never another's, add `reserved` to its points",
                  key.name)};
}

void Bindings::resolve(const Key& key, Binding& binding, const LinkNews& news) {
  const int had = binding.last ? binding.last->index : 0;
  // One that it has may be half deleted, and Linux tells of that only afterwards.
  const Result<Link> named = had == 0 ? news.find(key.name) : find_link(key.name);
  Result<Link> kept = had == 0                       ? Error{Code::kNotFound}
                      : named && named->index == had ? named
                                                     : find_link(had);
  Outcome& outcome = binding.outcome;
  const Outcome unanswered{0, true, fmt::format("Linux does not answer about {}", key.name)};
  binding.is_unsure = !(named || is_missing(named)) || !(kept || is_missing(kept));
  if (binding.is_unsure) {
    if (outcome.interface == 0 || had == 0) outcome = unanswered;
    return;
  }
  if (kept && is_readdressed(*kept, key, binding) && owner_of(*kept, key, binding) != Owner::kOwn) {
    binding.suspects.insert(had);
    kept = Error{Code::kNotFound};
  }
  if (binding.last && !kept) binding.last->index = 0;
  if (named) {
    binding.met.insert(named->index);
    if (guest_can_hide(*named, key) || owner_of(*named, key, binding) == Owner::kUnknown)
      binding.suspects.insert(named->index);
    outcome = judge(*named, key, binding);
  } else {
    // A name that it has never met may be a slip, and the traffic elsewhere.
    outcome = {0, !is_port(key) && !binding.last, fmt::format("there is no interface {}", key.name)};
  }
  const bool has_rival = kept && outcome.interface != 0 && outcome.interface != kept->index;
  if (has_rival && !key.reserved) {
    outcome = {0, true, fmt::format("both {} and {} seem to be its interface", kept->name, key.name)};
  } else if (kept && !has_rival) {
    outcome = {kept->index};
  }
  if (kept) binding.met.insert(kept->index);
  if (outcome.interface != 0) return keep(kept && !has_rival ? *kept : *named, key, binding);

  binding.is_unsure = !search(key, binding);
  if (binding.is_unsure) outcome = unanswered;
  weigh_suspects(key, binding);
  if (outcome.is_blind && !binding.suspects.empty())
    look_again_at_ = std::min(look_again_at_, io::monotonic_now() + kLookAgainEvery);
  if (binding.has_left || !binding.abroad.empty())
    outcome = {0, true, fmt::format("interface {} has moved to another network namespace", key.name)};
}

// While there was no news, its interface may have got any name in any namespace. It looks only then, since
// any tenant with a veth can show any address. For that reason too it takes none that it finds.
Status Bindings::search(const Key& key, Binding& binding) {
  if (succeeds_) return {};
  if (binding.has_gap && (binding.last || is_port(key))) {
    if (!links_) links_ = list_links();
    if (!*links_) return links_->error();
    for (const Link& link : **links_) {
      const bool is_guests_end =
          guest_can_hide(link, key) && std::ranges::count(key.identities, link.address) > 0;
      const bool shows_guest =
          knows_guest(key, binding) && !is_guests_end && owner_of(link, key, binding) == Owner::kOwn;
      const bool had_name = guest_can_hide(link, key) && !link.space && mark_of(link, key.name);
      if (!link.guest || !(shows_guest || had_name || is_last(link, binding))) continue;
      if (!link.space) {
        binding.suspects.insert(link.index);
      } else if (is_last(link, binding) || mark_of(link, key.name)) {
        binding.has_left = true;
      } else {
        binding.abroad.emplace(*link.space, link.index);
        look_again_at_ = std::min(look_again_at_, io::monotonic_now() + kLookAgainEvery);
      }
    }
  }
  binding.has_gap = false;
  return {};
}

bool Bindings::is_another_ports(const Link& link, const Key& key) const {
  return std::ranges::any_of(bindings_, [&](const auto& each) {
    const auto& [other, binding] = each;
    return other != key && is_port(other) && binding.is_wanted &&
           (other.name == link.name || is_last(link, binding)) &&
           owner_of(link, other, binding) == Owner::kOwn;
  });
}

// What one port knows for its own is no other's.
void Bindings::weigh_suspects(const Key& key, Binding& binding) {
  for (const int index : std::exchange(binding.suspects, {})) {
    const Result<Link> link = find_link(index);
    if (link && is_another_ports(*link, key)) binding.strangers.insert(index);
    if (is_missing(link) || binding.strangers.contains(index)) continue;
    binding.suspects.insert(index);
    binding.met.insert(index);
    if (binding.outcome.is_blind || (link && !link->is_running)) continue;
    binding.outcome = {
        0, true,
        fmt::format("interface {} may be its own, with a new name or address. {}", name_of_link(index),
                    is_port(key) ? "Put the port as it is now, or delete it"
                                 : "Give the point the name that its interface has now")};
  }
}

// Keys of one name share a mark.
void Bindings::add_marks() {
  std::map<std::pair<int, std::string>, Result<std::string>> added;
  for (const auto& [key, is_new] : std::exchange(unmarked_, {})) {
    Binding& binding = bindings_.at(key);
    if (binding.last->index == 0) continue;
    const auto [mark, is_first] = added.try_emplace({binding.last->index, key.name});
    if (is_first) mark->second = add_mark(*binding.last, key.name);
    if (!mark->second && is_new) spdlog::warn("{}", mark->second.error().message);
    if (mark->second) binding.mark = *mark->second;
    is_unsaved_ |= !!mark->second;
  }
}

// A guest that has run cannot choose whose interface the point will take next.
void Bindings::keep(const Link& link, const Key& key, Binding& binding) {
  const bool is_same = binding.last && (binding.last->index == link.index || is_last(link, binding));
  Link kept = link;
  if (is_same && binding.has_run) {
    kept.guest = binding.last->guest;
    kept.is_anonymous = binding.last->is_anonymous;
  }
  if (link.guest && !is_last(link, binding)) {
    const std::string before = std::exchange(binding.mark, mark_of(link, key.name).value_or(""));
    is_unsaved_ |= binding.mark != before;
    if (binding.mark.empty()) unmarked_.emplace(key, !is_same);
  }
  const bool has_run = link.is_running || (is_same && binding.has_run);
  is_unsaved_ |= !is_same || kept.index != binding.last->index || has_run != binding.has_run ||
                 kept.guest != binding.last->guest || kept.address != binding.last->address;
  binding.last = std::move(kept);
  binding.has_run = has_run;
  binding.has_gap = binding.has_left = false;
  binding.suspects.clear();
  binding.abroad.clear();
}

}  // namespace cw::kernel
