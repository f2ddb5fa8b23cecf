#include "permit/recorded_options.h"

#include <algorithm>
#include <vector>

#include "permit/option_list.h"

namespace cw::packet {
namespace {

constexpr uint8_t kRoute = 7;
constexpr uint8_t kTimestamps = 68;
constexpr size_t kPointerAt = 2;  // It counts from 1.
constexpr size_t kFlagsAt = 3;    // Of timestamps. The upper half counts the routers that found no room.
constexpr uint8_t kOneOverflow = 0x10;
constexpr uint8_t kTimesOnly = 0;
constexpr uint8_t kGivenAddresses = 3;

// Where an option's records begin, or 0 if it has none.
size_t records_at(Bytes option) {
  const size_t at = option[0] == kRoute ? 3 : option[0] == kTimestamps ? 4 : 0;
  return at != 0 && option.size() >= at && option[1] == option.size() ? at : 0;
}

std::vector<uint8_t> records_in(Bytes options) {
  std::vector<uint8_t> records;
  while (!options.empty()) {
    if (const Bytes option = take_option(options); records_at(option) != 0)
      records.insert(records.end(), option.begin(), option.end());
  }
  return records;
}

bool has_one_more(Bytes before, Bytes after) {
  const size_t first = records_at(before);
  if (first == 0 || before[kPointerAt] <= first) return false;
  const bool has_times = before[0] == kTimestamps;
  const uint8_t form = has_times ? before[kFlagsAt] % kOneOverflow : kTimesOnly;
  const size_t next = before[kPointerAt] - 1;
  const size_t end = next + (form == kTimesOnly ? 4 : 8);
  std::vector<uint8_t> expected(before.begin(), before.end());
  if (end <= before.size()) {
    const size_t from = form == kGivenAddresses ? next + 4 : next;
    std::ranges::copy(after.first(end).subspan(from), &expected[from]);
    expected[kPointerAt] = end + 1;
  } else if (has_times) {
    expected[kFlagsAt] += kOneOverflow;
  }
  return std::ranges::equal(expected, after);
}

}  // namespace

bool records_differ(Bytes a, Bytes b) {
  if (a.empty() || b.empty()) return false;
  const std::vector<uint8_t> ours = records_in(a);
  const std::vector<uint8_t> theirs = records_in(b);
  return !ours.empty() && !theirs.empty() && ours != theirs;
}

bool is_recorded_in(Bytes entered, Bytes left) {
  if (entered.size() != left.size()) return false;
  while (!entered.empty() && entered[0] != kEndOfOptions) {
    const Bytes before = take_option(entered);
    const Bytes after = std::exchange(left, left.subspan(before.size())).first(before.size());
    if (!std::ranges::equal(before, after) && !has_one_more(before, after)) return false;
  }
  return std::ranges::equal(entered, left);
}

}  // namespace cw::packet
