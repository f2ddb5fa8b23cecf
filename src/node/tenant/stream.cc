#include "node/tenant/stream.h"

#include "node/tenant/limits.h"

namespace cw::node::tenant {
namespace {

constexpr Nanos kTickEvery = 100 * kMillisecond;
constexpr Nanos kStatusEvery = 350 * kMillisecond;  // Rounded up to a tick.

}  // namespace

bool Stream::blocked() const {
  return backlog_ > (use_->backlog > kTenantBacklogBytes ? 0 : kStreamBacklogBytes) ||
         use_->spent > kTenantStreamBytesPerSecond / (kSecond / kTickEvery);
}

void Stream::begin() {
  if (std::exchange(begun_, true)) return;
  responder_->begin({.content_type = "application/x-ndjson", .headers = {{"cache-control", "no-store"}}});
}

void Stream::write(std::string lines) {
  if (lines.empty() || closed()) return;
  const size_t size = lines.size();
  backlog_ += size;
  use_->backlog += size;
  spend(size);
  responder_->write(std::move(lines), [weak = weak_from_this(), size] {
    const auto self = weak.lock();
    if (!self || self->closed()) return;
    self->backlog_ -= size;
    self->use_->backlog -= size;
  });
}

void Stream::end(const Error& error) {
  if (closed()) return;
  if (begun_) {
    write(dump({{"error", error.message}}) + '\n');
    responder_->end();
  } else {
    respond(*responder_, error);
  }
  ended_ = true;
}

void Stream::tick(Nanos now) {
  if (!begun_ || backlog_ > kStreamBacklogBytes) return;
  const Nanos complete = complete_at();
  if (status_at_ == kLongAgo && complete == kLongAgo) {
    // The ledger gets one interval in which to answer, so that a new stream does not open with a false alarm.
    status_at_ = now;
    said_behind_ = true;
  }
  if (status_at_ > now - kStatusEvery && is_behind(complete, now) == said_behind_) return;
  status_at_ = now;
  said_behind_ = is_behind(complete, now);
  Json line = status(now);
  line["freshness"] = freshness_json(complete, now);
  line["elapsed_ms"] =
      (now - admitted_at_) / kMillisecond;  // Shows a reader how long the line waited for it.
  write(dump({{"status", std::move(line)}}) + '\n');
}

Streams::Streams(Runtime& runtime, const control::Directory& directory)
    : runtime_(runtime), directory_(directory) {
  keep_ticking();
}

Status Streams::admit(const std::shared_ptr<Stream>& stream) {
  StreamUse& use = use_[stream->share().tenant];
  if (use.streams >= kMaxStreamsPerTenant) {
    return fail(Code::kLimit, "a tenant may have {} streams open on one gateway", kMaxStreamsPerTenant);
  }
  if (use.chains + stream->chains() > kMaxFollowedChainsPerTenant) {
    return fail(Code::kLimit, "a tenant's streams on one gateway may follow {} chains in all",
                kMaxFollowedChainsPerTenant);
  }
  if (streams_.size() >= kMaxStreams) {
    return fail(Code::kUnavailable, "this gateway has its limit of {} streams open; try another",
                kMaxStreams);
  }
  ++use.streams;
  use.chains += stream->chains();
  stream->use_ = &use;
  stream->admitted_at_ = runtime_.now();
  streams_.push_back(stream);
  return {};
}

void Streams::keep_ticking() {
  if (std::exchange(checked_revision_, directory_.revision()) != directory_.revision()) end_unauthorised();
  std::erase_if(streams_, [&](const auto& stream) {
    if (!stream->closed()) return false;
    StreamUse& use = *stream->use_;
    use.backlog -= stream->backlog_;
    --use.streams;
    use.chains -= stream->chains();
    return true;
  });
  for (auto& [tenant, use] : use_) use.spent = 0;
  for (const auto& stream : streams_) stream->tick(runtime_.now());
  runtime_.after(kTickEvery, [this] { keep_ticking(); });
}

void Streams::end_unauthorised() {
  for (const auto& stream : streams_) {
    if (!directory_.authenticate(stream->token()))
      stream->end(fail(Code::kDenied, "the token is no longer valid"));
  }
}

}  // namespace cw::node::tenant
