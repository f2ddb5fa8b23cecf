#include "captures/originals.h"

#include <algorithm>

namespace cw::verify {
namespace {

constexpr size_t kMinOriginalsPerSweep = 1024;

size_t bytes_of(const Original& original) { return sizeof original + original.packet.bytes.size(); }

}  // namespace

Originals::Originals(FrameSource reference, size_t points, size_t compared, const packet::Digester& digester)
    : reference_(std::move(reference)),
      compared_(compared),
      digester_(digester),
      needed_from_(points + 1, kLongAgo) {}

bool Originals::read_through(uint64_t number) {
  while (read_ < number && !ended_ && !full()) {
    std::optional<Dissected> frame = reference_();
    ended_ = !frame;
    if (ended_) break;
    read_time_ = frame->clock;
    add({.packet = std::move(*frame), .time = read_time_, .number = ++read_});
    for (const auto& listen : listeners_) listen(*all_.back());
  }
  return read_ >= number;
}

void Originals::add(Original original) {
  bytes_ += bytes_of(original);
  original.serial = added_++;
  index(*all_.emplace_back(std::make_shared<Original>(std::move(original))));
}

void Originals::succeed(Original& original, size_t point) {
  original.taken |= UINT32_MAX << point;
  if (point + 1 < needed_from_.size()) succeeded_[key_of(original.packet)] = original.time;
}

std::span<const std::shared_ptr<Original>> Originals::since(uint64_t serial) const {
  return {std::ranges::lower_bound(all_, serial, {}, &Original::serial), all_.end()};
}

// A frame that is not IP may be snapped anywhere, and its length may stand for its type.
uint64_t Originals::key_of(const Dissected& frame) const {
  if (compared_ == SIZE_MAX) return frame.digest;
  return frame.inner.connection.family == 0 ? 0 : frame.digest_of_first(compared_, digester_);
}

void Originals::index(Original& original) {
  Keys keys{key_of(original.packet)};
  for (const KeysOf keys_of : more_keys_)
    std::ranges::copy(keys_of(original.packet), std::back_inserter(keys));
  for (const uint64_t key : keys) {
    auto& list = by_key_[key];
    list.insert(std::ranges::upper_bound(list, original.time, {}, &Original::time), &original);
  }
}

void Originals::index_again() {
  by_key_.clear();
  for (const auto& original : all_) index(*original);
}

void Originals::index_by(KeysOf keys_of) {
  if (std::ranges::count(more_keys_, keys_of) != 0) return;
  more_keys_.push_back(keys_of);
  index_again();
}

std::span<Original* const> Originals::find(uint64_t key) const {
  const auto found = by_key_.find(key);
  if (found == by_key_.end()) return {};
  return {found->second.data(), found->second.size()};
}

void Originals::forget(size_t point, Nanos before) {
  needed_from_[point] = std::max(needed_from_[point], before);
  if (calls_until_sweep_-- == 0 || bytes_ > kept_bytes_ + kMaxBytes / 8) sweep();
}

void Originals::forget_now(size_t point, Nanos before) {
  calls_until_sweep_ = 0;
  forget(point, before);
}

void Originals::sweep() {
  std::erase_if(all_, [&](const std::shared_ptr<Original>& original) {
    for (size_t point = 1; point < needed_from_.size(); ++point) {
      if (original->awaited_at(point) && original->time >= needed_from_[point]) return false;
    }
    bytes_ -= bytes_of(*original);
    return true;
  });
  kept_bytes_ = bytes_;
  if (succeeded_.size() > 2 * kept_succeeded_) {
    const Nanos needed = *std::min_element(needed_from_.begin() + 1, needed_from_.end());
    boost::unordered::erase_if(succeeded_, [&](const auto& entry) { return entry.second < needed; });
    kept_succeeded_ = succeeded_.size();
  }
  if (by_key_.bucket_count() > 16 * (all_.size() + kMinOriginalsPerSweep)) by_key_ = {};
  index_again();
  calls_until_sweep_ = std::max(kMinOriginalsPerSweep, all_.size());
}

}  // namespace cw::verify
