#include "access/rations.h"

namespace cw::node {

Status Rations::take(const std::string& server, size_t request_bytes, Nanos now) {
  const auto found = paid_off_at_.find(server);
  if (found != paid_off_at_.end() && found->second > now + kSecond)
    return fail(Code::kLimit, "server '{}' calls this ledger node too much", server);
  charge(server, kBytesPerCall + request_bytes, now);
  return {};
}

void Rations::charge(const std::string& server, size_t bytes, Nanos now) {
  Nanos& paid_off_at = paid_off_at_.try_emplace(server, now).first->second;
  paid_off_at = std::max(paid_off_at, now) + static_cast<Nanos>(bytes * kSecond / kBytesPerSecond);
}

}  // namespace cw::node
