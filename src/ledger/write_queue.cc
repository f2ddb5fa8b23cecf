#include "ledger/write_queue.h"

#include <algorithm>

#include "ledger/command.h"
#include "ledger/write_check.h"

namespace cw::ledger {
namespace {

constexpr size_t kCommandBytes = 512 << 10;  // A single larger write goes alone.
constexpr size_t kTenantBytesOut = 2 * kCommandBytes;
constexpr size_t kBulkBytesOut = 16 * kCommandBytes;  // Shared commands queue behind these on the link.
constexpr size_t kLightBytes = 8 << 10;               // Of a tenant, waiting and on their way.
constexpr int kCommandsOut = 4;                       // Shared ones, and each tenant's own.

}  // namespace

bool WriteQueue::Lane::light() const { return bytes_waiting + bytes_out <= kLightBytes; }

void WriteQueue::push(const std::string& tenant, Write write, size_t weight) {
  Lane& lane = lanes_[tenant];
  const size_t bytes = write.ByteSizeLong();
  lane.bytes_waiting += bytes;
  lane.writes.push_back({std::move(write), bytes, weight});
}

void WriteQueue::erase_if(const std::function<bool(const Write&)>& unwanted) {
  for (auto& entry : lanes_) {
    std::erase_if(entry.second.writes, [&](const Waiting& waiting) {
      if (!unwanted(waiting.write)) return false;
      entry.second.bytes_waiting -= waiting.bytes;
      return true;
    });
  }
  std::erase_if(lanes_,
                [](const auto& lane) { return lane.second.writes.empty() && lane.second.bytes_out == 0; });
}

bool WriteQueue::empty() const {
  return std::ranges::all_of(lanes_, [](const auto& lane) { return lane.second.writes.empty(); });
}

// Those that have writes waiting, in a circle that ends with `tenant`.
std::vector<WriteQueue::Lanes::iterator> WriteQueue::lanes_after(const std::string& tenant) {
  std::vector<Lanes::iterator> turns;
  auto lane = lanes_.upper_bound(tenant);
  for (size_t seen = 0; seen < lanes_.size(); ++seen, ++lane) {
    if (lane == lanes_.end()) lane = lanes_.begin();
    if (!lane->second.writes.empty()) turns.push_back(lane);
  }
  return turns;
}

// Moves the lane's writes to the parcel. Returns whether all of them fitted.
bool WriteQueue::load(Parcel& parcel, Lanes::value_type& entry) {
  auto& [tenant, lane] = entry;
  for (; !lane.writes.empty(); lane.writes.pop_front()) {
    const size_t bytes = lane.writes.front().bytes;
    const size_t weight = lane.writes.front().weight;
    const bool full = parcel.charges.size() == kMaxWrites || parcel.bytes + bytes > kCommandBytes ||
                      parcel.weight + weight > kMaxCommandWeight;
    if (full && !parcel.charges.empty()) return false;
    *parcel.command.add_writes() = std::move(lane.writes.front().write);
    parcel.charges.push_back({tenant, bytes, weight});
    parcel.weight += weight;
    parcel.bytes += bytes;
    lane.bytes_waiting -= bytes;
    lane.bytes_out += bytes;
    bytes_out_ += bytes;
  }
  return true;
}

WriteQueue::Parcel WriteQueue::take() {
  Parcel parcel;
  if (shared_commands_out_ < kCommandsOut) {
    for (const Lanes::iterator lane : lanes_after(shared_last_)) {
      if (!lane->second.light()) continue;
      if (!load(parcel, *lane)) break;
      shared_last_ = lane->first;
    }
    shared_commands_out_ += parcel.charges.empty() ? 0 : 1;
  }
  if (!parcel.charges.empty()) return parcel;

  for (const Lanes::iterator entry : lanes_after(bulk_last_)) {
    Lane& lane = entry->second;
    if (lane.light() || lane.bulk_commands_out == kCommandsOut || lane.bytes_out >= kTenantBytesOut) continue;
    if (bytes_out_ >= kBulkBytesOut) break;
    load(parcel, *entry);
    parcel.command.set_bulk(true);
    ++lane.bulk_commands_out;
    bulk_last_ = entry->first;
    break;
  }
  return parcel;
}

void WriteQueue::delivered(const Parcel& parcel) {
  --(parcel.command.bulk() ? lanes_.at(parcel.charges.front().tenant).bulk_commands_out
                           : shared_commands_out_);
  for (const Charge& charge : parcel.charges) lanes_.at(charge.tenant).bytes_out -= charge.bytes;
  bytes_out_ -= parcel.bytes;
}

void WriteQueue::put_back(Parcel& parcel) {
  delivered(parcel);
  for (int i = parcel.command.writes_size() - 1; i >= 0; --i) {
    const auto& [tenant, bytes, weight] = parcel.charges[i];
    Lane& lane = lanes_.at(tenant);
    lane.writes.push_front({std::move(*parcel.command.mutable_writes(i)), bytes, weight});
    lane.bytes_waiting += bytes;
  }
}

}  // namespace cw::ledger
