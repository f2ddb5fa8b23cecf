#include "verify/shed.h"

#include <bit>
#include <cassert>

namespace cw::verify {
namespace {

constexpr size_t kMostPerChain = 4;  // On average.

}  // namespace

void Shed::add(Batch batch) {
  batch.first = std::exchange(end_, end_ + batch.packets.size());
  batches_.push(std::move(batch));
}

Shed::Batch& Shed::of_record(uint64_t record) {
  Batch* batch = std::ranges::lower_bound(batches_, record, {}, &Batch::record);
  assert(batch != batches_.end() && batch->record == record);
  return *batch;
}

void Shed::forget_oldest() {
  links_.pop(std::min(links_.size(), oldest().packets.size()));
  batches_.front().packets = std::vector<Packet>();
  batches_.pop();
  if (links_.empty()) heads_ = std::vector<uint64_t>();
}

void Shed::index() {
  if (size() > kMostPerChain * heads_.size()) {
    heads_.assign(std::bit_ceil(size() / 2 + 1), 0);
    links_ = {};
    indexed_ = oldest().first;
  }
  while (indexed_ < end_) {
    for (const Packet& packet : at(indexed_).batch->packets)
      links_.push(std::exchange(heads_[packet.digest & (heads_.size() - 1)], ++indexed_));
  }
}

Shed::Found Shed::at(uint64_t number) {
  Batch& batch = *(std::ranges::upper_bound(batches_, number, {}, &Batch::first) - 1);
  return {&batch, &batch.packets[number - batch.first]};
}

}  // namespace cw::verify
