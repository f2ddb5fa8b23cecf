#include "ledger/write_queue.h"

#include <algorithm>

namespace cw::ledger {
namespace {

constexpr size_t kCommandBytes = 512 << 10;  // A single larger write goes alone.
// Reads wait while a command is applied, and the answers to claims hold checkpoints.
constexpr size_t kWritesPerCommand = 256;
constexpr size_t kTenantBytesOut = 2 * kCommandBytes;

}  // namespace

void WriteQueue::erase_if(const std::function<bool(const Write&)>& unwanted) {
  for (auto& [tenant, lane] : lanes_) std::erase_if(lane.writes, unwanted);
  std::erase_if(lanes_,
                [](const auto& lane) { return lane.second.writes.empty() && lane.second.bytes_out == 0; });
}

bool WriteQueue::empty() const {
  return std::ranges::all_of(lanes_, [](const auto& lane) { return lane.second.writes.empty(); });
}

WriteQueue::Parcel WriteQueue::take() {
  std::deque<decltype(lanes_)::iterator> turns;
  for (auto lane = lanes_.upper_bound(served_last_); turns.size() < lanes_.size(); ++lane) {
    if (lane == lanes_.end()) lane = lanes_.begin();
    turns.push_back(lane);
  }
  Parcel parcel;
  size_t total = 0;
  for (; !turns.empty() && parcel.charges.size() < kWritesPerCommand; turns.pop_front()) {
    auto& [tenant, lane] = *turns.front();
    if (lane.writes.empty() || lane.bytes_out >= kTenantBytesOut) continue;
    const size_t bytes = lane.writes.front().ByteSizeLong();
    total += bytes;
    if (total > kCommandBytes && !parcel.charges.empty()) break;

    *parcel.command.add_writes() = std::move(lane.writes.front());
    parcel.charges.emplace_back(tenant, bytes);
    lane.writes.pop_front();
    lane.bytes_out += bytes;
    served_last_ = tenant;
    turns.push_back(turns.front());
  }
  return parcel;
}

void WriteQueue::delivered(const Parcel& parcel) {
  for (const auto& [tenant, bytes] : parcel.charges) lanes_.at(tenant).bytes_out -= bytes;
}

void WriteQueue::put_back(Parcel& parcel) {
  delivered(parcel);
  for (int i = parcel.command.writes_size() - 1; i >= 0; --i) {
    lanes_.at(parcel.charges[i].first).writes.push_front(std::move(*parcel.command.mutable_writes(i)));
  }
}

}  // namespace cw::ledger
