// How Bindings outlive the process: in its file, and in the cluster.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "kernel/bindings.h"
#include "os/clock.h"
#include "os/files.h"
#include "packet/bytes.h"

namespace cw::kernel {
namespace {

constexpr uint32_t kBindingsFormat = 1;
constexpr Nanos kBindingsRetry = 5 * kSecond;

// Each save packs them all, so saves are this far apart for each binding. That is ten times its cost.
constexpr Nanos kSaveGapForEach = 10 * kMicrosecond;

std::string bytes_of_mac(const MacAddress& mac) { return {mac.begin(), mac.end()}; }

MacAddress mac_of_bytes(std::string bytes) {
  bytes.resize(sizeof(MacAddress));
  return packet::load<MacAddress>(reinterpret_cast<const uint8_t*>(bytes.data()));
}

}  // namespace

Bindings::Bindings(std::filesystem::path file, bool awaits_recall)
    : file_(std::move(file)), awaits_recall_(awaits_recall) {
  if (const Result<std::string> boot = io::read_trimmed("/proc/sys/kernel/random/boot_id")) boot_ = *boot;
  if (!file_.empty()) load();
}

Bindings::~Bindings() {
  if (saving_.valid()) is_unsaved_ |= !saving_.get();
  is_unsaved_ |= retry_at_ != kForever;
  next_save_at_ = kLongAgo;
  save();
}

std::pair<Bindings::Key, Bindings::Binding> Bindings::unpack(const pb::SavedBindings::Binding& saved,
                                                             const std::string& boot) const {
  Key key{saved.chain(), saved.name(), {}, saved.reserved(), saved.by_host_end()};
  std::ranges::transform(saved.identities(), std::back_inserter(key.identities), mac_of_bytes);
  Link last{.index = boot == boot_ ? std::max(saved.index(), 0) : 0,
            .address = mac_of_bytes(saved.address()),
            .is_anonymous = saved.is_anonymous()};
  if (!saved.guest().empty()) last.guest = mac_of_bytes(saved.guest());
  Binding binding{.last = last, .mark = saved.mark(), .has_run = saved.has_run(), .has_gap = true};
  if (has_lost_last(binding)) binding.last->index = 0;
  return {std::move(key), std::move(binding)};
}

pb::SavedBindings Bindings::pack(bool names_only) const {
  pb::SavedBindings saved;
  saved.set_format(kBindingsFormat);
  saved.set_boot(boot_);
  for (const auto& [key, binding] : bindings_) {
    if (!binding.last || (names_only && (key.reserved || !key.identities.empty()))) continue;
    pb::SavedBindings::Binding& each = *saved.add_bindings();
    each.set_chain(key.chain);
    each.set_name(key.name);
    for (const MacAddress& identity : key.identities) each.add_identities(bytes_of_mac(identity));
    each.set_reserved(key.reserved);
    each.set_by_host_end(key.by_host_end);
    each.set_index(binding.last->index);
    each.set_address(bytes_of_mac(binding.last->address));
    if (binding.last->guest) each.set_guest(bytes_of_mac(*binding.last->guest));
    each.set_is_anonymous(binding.last->is_anonymous);
    each.set_mark(binding.mark);
    each.set_has_run(binding.has_run);
  }
  return saved;
}

pb::SavedBindings Bindings::of_names() const { return pack(true); }

// Where the two name different guests, the disk may be an old one. But it may also be ahead, if the settings
// give its guest, or the cluster's had yet to run.
void Bindings::recall(const pb::SavedBindings& saved) {
  for (const pb::SavedBindings::Binding& each : saved.bindings()) {
    auto [key, kept] = unpack(each, saved.boot());
    Binding& own = bindings_[key];
    if (own.last) {
      const bool is_same_guest = own.last->guest == kept.last->guest && !kept.last->is_anonymous;
      const bool may_be_ahead = !kept.has_run || shows_one_of(*own.last, own.listed);
      const bool adds_nothing = own.mark == kept.mark ? own.has_run || !kept.has_run
                                : is_same_guest       ? kept.last->index == 0
                                                      : may_be_ahead;
      if (adds_nothing) continue;
    }
    own.last = kept.last;
    own.mark = kept.mark;
    own.has_run = kept.has_run;
    own.has_gap = is_unsaved_ = true;
  }
  awaits_recall_ = false;
  for (auto& [key, binding] : bindings_) {
    if (key.identities.empty()) review_soon(binding);
  }
}

void Bindings::load() {
  const Result<std::string> bytes = io::read_file(file_);
  if (!bytes && bytes.error().code == Code::kNotFound) return;
  pb::SavedBindings saved;
  if (!bytes || !saved.ParseFromString(*bytes) || saved.format() != kBindingsFormat)
    return spdlog::warn("{} is unreadable, so its points' guests must come from the cluster", file_.string());
  for (const pb::SavedBindings::Binding& each : saved.bindings())
    bindings_.insert(unpack(each, saved.boot()));
}

void Bindings::save() {
  if (saving_.valid()) {
    if (saving_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    if (!saving_.get()) retry_at_ = io::monotonic_now() + kBindingsRetry;
  }
  if (file_.empty() || (!is_unsaved_ && io::monotonic_now() < retry_at_)) return;
  if (io::monotonic_now() < next_save_at_) return;
  next_save_at_ = io::monotonic_now() + std::ssize(bindings_) * kSaveGapForEach;
  is_unsaved_ = false;
  retry_at_ = kForever;
  saving_ = std::async(std::launch::async, [file = file_, bytes = pack(false).SerializeAsString()] {
    const Status written = io::write_file(file, bytes);
    if (!written) spdlog::warn("{}", written.error().message);
    return static_cast<bool>(written);
  });
}

}  // namespace cw::kernel
