#include "node/access/renewal.h"

#include <spdlog/spdlog.h>

#include "control/protocol.h"
#include "io/authority.h"
#include "io/certificate.h"
#include "io/files.h"

namespace cw::node {
namespace {

constexpr int kRenewalsInALife = 8;
constexpr int kChecksInALife = 32;  // At least. They come at random, so that a fleet's renewals are spread.
constexpr Nanos kTimeout = 5 * kSecond;
constexpr Nanos kAwaitCluster = kSecond;
constexpr Nanos kRetry = 10 * kSecond;

}  // namespace

Renewer::Renewer(io::NetRuntime& runtime, const control::Agent& agent, std::filesystem::path file)
    : runtime_(runtime), agent_(agent), file_(std::move(file)) {
  runtime_.offload([this] { (void)io::keep_spare(file_); }, [this] { check(); });
}

void Renewer::check() {
  if (agent_.synced_at() == kLongAgo || agent_.directory().trust().time() == 0)
    return runtime_.after(kAwaitCluster, [this] { check(); });
  if (!is_due()) return finish({});
  const io::KeyPair keys = io::KeyPair::generate();
  pb::RenewalRequest request;
  request.set_public_key(keys.public_key);
  call<pb::Renewal>(runtime_, agent_.replica(), control::kRenew, request, kTimeout,
                    [this, keys](const Result<pb::Renewal>& renewal) { save(renewal, keys.private_key); });
}

// The certificate clock stands still while the cluster is down, and the clocks of a gateway's clients do not.
bool Renewer::is_due() const {
  const pb::Identity& own = runtime_.identity();
  if (std::abs(agent_.directory().trust().time() - own.issued()) >= own.life() / kRenewalsInALife)
    return true;
  if (agent_.self().role() != pb::NodeSpec::GATEWAY) return false;
  const auto saved = io::read_certificate(file_);
  return !saved || saved->not_after - runtime_.wall() < own.life() / 2;
}

void Renewer::save(const Result<pb::Renewal>& renewal, const std::string& private_key) {
  if (!renewal) return finish(renewal.error());
  const auto written = std::make_shared<Status>();
  runtime_.offload(
      [this, written, pem = renewal->certificate() + private_key] {
        *written = io::replace_through_spare(file_, pem);
      },
      [this, written] { finish(*written ? runtime_.reload_credentials() : *written); });
}

void Renewer::finish(const Status& outcome) {
  if (!outcome) spdlog::warn("cannot renew the certificate: {}", outcome.error().message);
  Nanos gap = runtime_.identity().life() / kChecksInALife;
  // A gateway's certificate is judged by wall clocks, which may step at any time.
  if (!outcome || agent_.self().role() == pb::NodeSpec::GATEWAY) gap = std::min(gap, kRetry);
  runtime_.after(gap / 2 + static_cast<Nanos>(runtime_.random() % (gap / 2)), [this] { check(); });
}

Status serve_renewals(Runtime& runtime, const DataFolder& data, const std::string& node) {
  const auto certificate = io::read_file(data.authority());
  const auto key = io::read_file(data.signing_key(node));
  if (!certificate || !key) return (key ? certificate : key).error();
  auto authority = io::Authority::load(*certificate, *key);
  if (!authority) return authority.error();
  serve<pb::RenewalRequest, pb::Renewal>(
      runtime, control::kRenew,
      [authority = *authority](const pb::RenewalRequest& request, const auto& reply) {
        const auto signed_now = authority.certify(request.holder(), request.public_key());
        if (!signed_now) return reply(signed_now.error());
        pb::Renewal renewal;
        renewal.set_certificate(*signed_now);
        reply(std::move(renewal));
      });
  return {};
}

}  // namespace cw::node
