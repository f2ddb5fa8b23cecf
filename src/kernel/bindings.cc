#include "kernel/bindings.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "os/clock.h"
#include "os/files.h"
#include "packet/bytes.h"
#include "control.pb.h"

namespace cw::kernel {
namespace {

constexpr uint32_t kBindingsFormat = 1;
constexpr Nanos kBindingsRetry = 5 * kSecond;

// libvirt and OpenStack give a tap device its guest's address, with fe for its first byte, or fa if that was
// fe.
MacAddress as_on_tap_device(MacAddress guest) {
  guest[0] = guest[0] == 0xfe ? 0xfa : 0xfe;
  return guest;
}

bool shows_one_of(const Link& link, const auto& addresses) {
  return std::ranges::any_of(addresses, [&](const MacAddress& address) {
    return address == link.address || address == link.guest ||
           (link.guest && as_on_tap_device(address) == link.address);
  });
}

std::string bytes_of_mac(const MacAddress& mac) { return {mac.begin(), mac.end()}; }

MacAddress mac_of_bytes(std::string bytes) {
  bytes.resize(sizeof(MacAddress));
  return packet::load<MacAddress>(reinterpret_cast<const uint8_t*>(bytes.data()));
}

}  // namespace

Bindings::Bindings(std::filesystem::path file) : file_(std::move(file)) {
  if (const Result<std::string> boot = io::read_trimmed("/proc/sys/kernel/random/boot_id")) boot_ = *boot;
  if (!file_.empty()) load();
}

Bindings::~Bindings() {
  if (saving_.valid()) is_unsaved_ |= !saving_.get();
  is_unsaved_ |= retry_at_ != kForever;
  save();
}

void Bindings::set_chain(ChainId chain, const Wanted& wanted) {
  for (const auto& [key, listed] : wanted) inherit(key, wanted);
  const bool is_first = chains_.insert(chain).second;
  for (auto each = bindings_.lower_bound({chain}); each != bindings_.end() && each->first.chain == chain;) {
    is_unsaved_ |= !wanted.contains(each->first);
    each = wanted.contains(each->first) ? std::next(each) : bindings_.erase(each);
  }
  // Only hear() may move one that stays, since it knows what came between.
  for (const auto& [key, listed] : wanted) {
    Binding& binding = bindings_[key];
    const bool is_as_before = std::exchange(binding.is_wanted, true) && binding.listed == listed;
    binding.listed = listed;
    if (is_first && !key.identities.empty() && !key.by_host_end && !binding.last) {
      if (const Result<Link> link = find_link(key.name); link && link->has_peer && link->is_running)
        binding.suspect = link->index;
    }
    if (!is_as_before && binding.outcome.interface == 0) resolve(key, binding);
  }
  clear_suspects();
}

// A port that gains or loses an address is still the same guest's.
void Bindings::inherit(const Key& key, const Wanted& wanted) {
  if (bindings_.contains(key)) return;
  for (auto each = bindings_.lower_bound({key.chain, key.name});
       each != bindings_.end() && each->first.chain == key.chain && each->first.name == key.name; ++each) {
    if (wanted.contains(each->first) ||
        std::ranges::find_first_of(key.identities, each->first.identities) == key.identities.end())
      continue;
    (bindings_[key] = each->second).is_wanted = false;
    return;
  }
}

// What one port knows for its own is no other's.
void Bindings::clear_suspects() {
  for (auto& [key, binding] : bindings_) {
    const auto has_it = [&](const auto& other) {
      return !other.first.identities.empty() && other.second.outcome.interface == binding.suspect;
    };
    if (binding.suspect == 0 || std::ranges::none_of(bindings_, has_it)) continue;
    binding.suspect = 0;
    if (binding.outcome.interface == 0) resolve(key, binding);
  }
}

// An interface may have had its name for only a while, and have gone on under another or in another
// namespace.
void Bindings::follow(const Key& key, Binding& binding, const LinkNews& news) {
  binding.has_left |= news.moved.contains(binding.outcome.interface);
  const auto named = news.names.find(key.name);
  if (named == news.names.end() || (binding.last && binding.last->index != 0)) return;
  for (const int index : std::views::keys(named->second)) {
    binding.has_left |= news.moved.contains(index) && !binding.met.contains(index);
    const Result<Link> link = find_link(index);
    if (!link || link->name == key.name || !link->guest) continue;
    const bool knows_guest = !key.identities.empty() || (binding.last && !key.reserved);
    if (knows_guest && owner_of(*link, key, binding) == Owner::kOwn) return keep(*link, binding);
  }
}

std::vector<Bindings::Change> Bindings::hear(const LinkNews& news) {
  std::vector<Change> changes;
  for (auto& [key, binding] : bindings_) {
    const auto named = news.names.find(key.name);
    const bool is_concerned = news.is_incomplete || binding.is_unsure || named != news.names.end() ||
                              std::ranges::any_of(binding.met, [&](int met) { return news.concerns(met); });
    if (!binding.is_wanted || !is_concerned) continue;
    const Outcome before = binding.outcome;
    const bool is_deleted = news.deleted.contains(before.interface);  // Another may have its index by now.
    if (is_deleted) binding.last->index = 0;
    follow(key, binding, news);
    resolve(key, binding);
    const bool has_moved = is_deleted || binding.outcome.interface != before.interface;
    const auto was_up_unmet = [&](const auto& each) {
      return each.second && !binding.met.contains(each.first);
    };
    const bool may_have_missed =
        (named != news.names.end() && std::ranges::any_of(named->second, was_up_unmet)) ||
        (news.is_incomplete && (has_moved || before.interface == 0));
    std::erase_if(binding.met,
                  [&](int met) { return news.deleted.contains(met) && met != binding.outcome.interface; });
    if (has_moved || may_have_missed || binding.outcome.is_blind != before.is_blind)
      changes.push_back({key, has_moved ? before.interface : 0, may_have_missed || before.is_blind});
  }
  return changes;
}

Bindings::Owner Bindings::owner_of(const Link& link, const Key& key, const Binding& binding) {
  if (key.by_host_end) return link.address == key.identities.front() ? Owner::kOwn : Owner::kAnother;
  if (!key.identities.empty()) {
    if (shows_one_of(link, key.identities)) return Owner::kOwn;
    return link.index == binding.suspect ? Owner::kUnknown : Owner::kAnother;
  }
  if (key.reserved || !binding.last || link.guest == binding.last->guest ||
      shows_one_of(link, binding.listed))
    return Owner::kOwn;
  // If the settings name its guest, that cannot come back with another address.
  return shows_one_of(*binding.last, binding.listed) ? Owner::kAnother : Owner::kUnknown;
}

// For the interface that has its name.
Bindings::Outcome Bindings::judge(const Link& link, const Key& key, const Binding& binding) {
  // Whatever keeps two chains off one point compares names.
  if (link.name != key.name)
    return {0, true, fmt::format("{} is an alternative name; call the interface {}", key.name, link.name)};
  if (!link.is_ethernet) return {0, true, fmt::format("interface {} does not carry Ethernet", key.name)};
  const Owner owner = owner_of(link, key, binding);
  if (owner == Owner::kOwn) return {link.index};
  if (owner == Owner::kAnother) return {0, false, fmt::format("interface {} is another guest's", key.name)};
  if (!key.identities.empty()) {
    return {0, true,
            fmt::format("interface {} is another guest's, or its own has changed its address. Put the port "
                        "with that address, or delete it",
                        key.name)};
  }
  return {
      0, link.is_up,
      fmt::format("interface {} is new, and may be another guest's. Give it its former Ethernet address, or "
                  "if the name is never another's, add `reserved` to its points",
                  key.name)};
}

void Bindings::resolve(const Key& key, Binding& binding) {
  const Result<Link> named = find_link(key.name);
  const int had = binding.last ? binding.last->index : 0;
  const Result<Link> kept = had == 0                       ? Error{Code::kNotFound}
                            : named && named->index == had ? named
                                                           : find_link(had);
  Outcome& outcome = binding.outcome;
  binding.is_unsure = !(named || is_missing(named)) || !(kept || is_missing(kept));
  if (binding.is_unsure) {
    if (outcome.interface == 0 || had == 0)
      outcome = {0, true, fmt::format("Linux does not answer about {}", key.name)};
    return;
  }
  if (binding.last && !kept) binding.last->index = 0;
  if (named) {
    binding.met.insert(named->index);
    outcome = judge(*named, key, binding);
  } else {
    // A name that it has never met may be a slip, and the traffic elsewhere.
    outcome = {0, key.identities.empty() && !binding.last, fmt::format("there is no interface {}", key.name)};
  }
  const bool has_rival = kept && outcome.interface != 0 && outcome.interface != kept->index;
  if (has_rival && !key.reserved) {
    outcome = {0, true, fmt::format("both {} and {} seem to be its interface", kept->name, key.name)};
  } else if (kept && !has_rival) {
    outcome = {kept->index};
  }
  if (binding.has_left && outcome.interface == 0)
    outcome = {0, true, fmt::format("interface {} has moved to another network namespace", key.name)};
  if (kept) binding.met.insert(kept->index);
  if (outcome.interface != 0) keep(kept && !has_rival ? *kept : *named, binding);
}

// A guest that has run cannot choose whose interface the point will take next.
void Bindings::keep(const Link& link, Binding& binding) {
  const bool is_same = binding.last && binding.last->index == link.index;
  Link kept = link;
  if (is_same && binding.has_run) kept.guest = binding.last->guest;
  const bool has_run = link.is_running || (is_same && binding.has_run);
  is_unsaved_ |= !is_same || has_run != binding.has_run || kept.guest != binding.last->guest ||
                 kept.address != binding.last->address;
  binding.last = std::move(kept);
  binding.has_run = has_run;
  binding.has_left = false;
}

// An index may have gone to another interface while no process watched.
void Bindings::load() {
  const Result<std::string> bytes = io::read_file(file_);
  if (!bytes && bytes.error().code == Code::kNotFound) return;
  pb::SavedBindings saved;
  if (!bytes || !saved.ParseFromString(*bytes) || saved.format() != kBindingsFormat)
    return spdlog::warn("{} is unreadable, so each point takes the interface that has its name",
                        file_.string());
  for (const pb::SavedBindings::Binding& each : saved.bindings()) {
    Key key{each.chain(), each.name(), {}, each.reserved()};
    std::ranges::transform(each.identities(), std::back_inserter(key.identities), mac_of_bytes);
    Link last{.address = mac_of_bytes(each.address())};
    if (!each.guest().empty()) last.guest = mac_of_bytes(each.guest());
    if (saved.boot() == boot_ && each.index() > 0) {
      if (const Result<Link> now = find_link(each.index()); now && now->address == last.address)
        last.index = now->index;
    }
    bindings_[key] = {.last = last, .has_run = each.has_run()};
  }
}

std::string Bindings::serialize() const {
  pb::SavedBindings saved;
  saved.set_format(kBindingsFormat);
  saved.set_boot(boot_);
  for (const auto& [key, binding] : bindings_) {
    if (!binding.last) continue;
    pb::SavedBindings::Binding& each = *saved.add_bindings();
    each.set_chain(key.chain);
    each.set_name(key.name);
    for (const MacAddress& identity : key.identities) each.add_identities(bytes_of_mac(identity));
    each.set_reserved(key.reserved);
    each.set_index(binding.last->index);
    each.set_address(bytes_of_mac(binding.last->address));
    if (binding.last->guest) each.set_guest(bytes_of_mac(*binding.last->guest));
    each.set_has_run(binding.has_run);
  }
  return saved.SerializeAsString();
}

void Bindings::save() {
  if (saving_.valid()) {
    if (saving_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    if (!saving_.get()) retry_at_ = io::monotonic_now() + kBindingsRetry;
  }
  if (file_.empty() || (!is_unsaved_ && io::monotonic_now() < retry_at_)) return;
  is_unsaved_ = false;
  retry_at_ = kForever;
  saving_ = std::async(std::launch::async, [file = file_, bytes = serialize()] {
    const Status written = io::write_file(file, bytes);
    if (!written) spdlog::warn("{}", written.error().message);
    return static_cast<bool>(written);
  });
}

}  // namespace cw::kernel
