#include "lab/sim/disk.h"

namespace cw::sim {
namespace {

Error no_room() { return fail(Code::kLimit, "the disk is full"); }

}  // namespace

Status Disk::scan(std::string_view begin, std::string_view end, const Visitor& visit) const {
  return live_.scan(begin, end, visit);
}

Status Disk::scan_back(std::string_view begin, std::string_view end, const Visitor& visit) const {
  return live_.scan_back(begin, end, visit);
}

// No simulated fault leaves a hole, so the replicas' own logic is at fault.
Error Disk::condemn(std::string_view cause) const {
  if (!failure_) return failure_.error();
  fmt::print(stderr, "a whole disk was condemned: {}\n", cause);
  std::abort();
}

Status Disk::write(const raft::Batch& batch) {
  if (failure_ && full_) failure_ = no_room();
  if (!failure_) return failure_;
  unsynced_.push_back(batch);
  return live_.write(batch);
}

Status Disk::sync() {
  if (failure_ && full_) failure_ = no_room();
  if (failure_ && std::exchange(sync_will_fail_, false)) failure_ = fail(Code::kIo, "the sync failed");
  if (!failure_) return failure_;
  ++syncs_;
  if (!lying_) save_first(unsynced_.size());
  return {};
}

Status Disk::reopen() {
  if (full_) return no_room();
  crash();
  return {};
}

void Disk::crash() {
  save_first(lying_ || dice_.chance(0.5) ? 0 : dice_.below(unsynced_.size() + 1));
  live_ = synced_;
  failure_ = {};
}

void Disk::restore(const Image& image) {
  synced_ = image;
  live_ = image;
  unsynced_.clear();
}

void Disk::save_first(size_t count) {
  for (size_t i = 0; i < count; ++i) (void)synced_.write(unsynced_[i]);
  unsynced_.clear();
}

}  // namespace cw::sim
