#include "setup/renewal.h"

#include <spdlog/spdlog.h>

#include "access/identity.h"
#include "access/standing.h"
#include "control/protocol.h"
#include "net/authority.h"
#include "net/certificate.h"
#include "os/clock.h"
#include "os/files.h"

namespace cw::node {
namespace {

constexpr int kRenewalsInALife = 8;
constexpr int kChecksInALife = 32;  // At least. They come at random, so that a fleet's renewals are spread.
constexpr Nanos kTimeout = 5 * kSecond;
constexpr Nanos kAwaitCluster = kSecond;
constexpr Nanos kRetry = 10 * kSecond;

}  // namespace

Renewer::Renewer(io::NetRuntime& runtime, const control::Agent& agent, const DataFolder& data,
                 const std::string& node)
    : runtime_(runtime),
      agent_(agent),
      file_(data.identity(node)),
      authority_file_(data.authority()),
      authority_(io::read_file(authority_file_)) {
  runtime_.offload([this] { (void)io::keep_spare(file_); }, [this] { check(); });
}

void Renewer::check() {
  if (agent_.synced_at() == kLongAgo || agent_.directory().trust().time() == 0)
    return runtime_.after(kAwaitCluster, [this] { check(); });
  if (!is_due()) return finish({});
  renew();
}

void Renewer::renew() {
  const io::KeyPair keys = io::KeyPair::generate();
  pb::RenewalRequest request;
  request.set_public_key(keys.public_key);
  call<pb::Renewal>(runtime_, agent_.replica(), control::kRenew, request, kTimeout,
                    [this, keys](const Result<pb::Renewal>& renewal) { save(renewal, keys.private_key); });
}

// The certificate clock stands still while the cluster is down, and the clocks of a gateway's clients do not.
// A certificate is from the future only if the wall clock says so too.
bool Renewer::is_due() const {
  const pb::Identity& own = runtime_.identity();
  const Nanos time = agent_.directory().trust().time();
  const Nanos period = own.life() / kRenewalsInALife;
  if (time - own.issued() >= period || own.issued() - std::max(time, runtime_.wall()) >= period) return true;
  if (agent_.self().role() != pb::NodeSpec::GATEWAY) return false;
  const auto saved = io::read_certificate(file_);
  return !saved || saved->not_after - runtime_.wall() < own.life() / 2;
}

// kConflict if the file holds a certificate that this node can take into use. One that is unreadable, expired
// or says nothing new is no replacement. To be later is news.
Status Renewer::check_unreplaced(const pb::Identity& own) const {
  if (const auto authority = io::read_file(authority_file_);
      authority && authority_ && *authority != *authority_)
    return fail(Code::kInvalid, "{} is of a new authority; restart this node", authority_file_.string());
  auto saved = io::read_certificate(file_);
  if (!saved || saved->not_after < io::wall_now()) return {};
  pb::Identity& other = saved->identity;
  other.set_issued(std::max(other.issued(), own.issued()));
  if (other.SerializeAsString() == own.SerializeAsString()) return {};
  if (other.server() != own.server() || other.host() != own.host())
    return fail(Code::kInvalid, "{} names another server or host; restart this node", file_.string());
  if (!check_described(other, agent_.self()))
    return fail(Code::kInvalid, "{} is for other settings; restart this node", file_.string());
  return fail(Code::kConflict, "{} has been replaced", file_.string());
}

void Renewer::save(const Result<pb::Renewal>& renewal, const std::string& private_key) {
  if (!renewal) return finish(renewal.error());
  const auto written = std::make_shared<Status>();
  runtime_.offload(
      [this, written, own = runtime_.identity(), pem = renewal->certificate() + private_key] {
        *written = check_unreplaced(own);
        if (*written) *written = io::replace_through_spare(file_, pem);
      },
      [this, written] {
        const bool replaced = !*written && written->error().code == Code::kConflict;
        const Status outcome = *written || replaced ? runtime_.reload_credentials() : *written;
        replaced&& outcome ? renew() : finish(outcome);
      });
}

void Renewer::finish(const Status& outcome) {
  if (!outcome) spdlog::warn("cannot renew the certificate: {}", outcome.error().message);
  Nanos gap = runtime_.identity().life() / kChecksInALife;
  // A gateway's certificate is judged by wall clocks, which may step at any time.
  if (!outcome || agent_.self().role() == pb::NodeSpec::GATEWAY) gap = std::min(gap, kRetry);
  runtime_.after(gap / 2 + static_cast<Nanos>(runtime_.random() % (gap / 2)), [this] { check(); });
}

Result<io::Authority> load_signer(const DataFolder& data, const std::string& node) {
  const auto certificate = io::read_file(data.authority());
  const auto key = io::read_file(data.signing_key(node));
  if (!certificate || !key) return (key ? certificate : key).error();
  return io::Authority::load(*certificate, *key);
}

void serve_renewals(Runtime& runtime, const io::Authority& authority) {
  serve_standing(runtime, authority);
  serve<pb::RenewalRequest, pb::Renewal>(
      runtime, control::kRenew, [authority](const pb::RenewalRequest& request, const auto& reply) {
        const auto signed_now = authority.certify(request.holder(), request.public_key());
        if (!signed_now) return reply(signed_now.error());
        pb::Renewal renewal;
        renewal.set_certificate(*signed_now);
        reply(std::move(renewal));
      });
}

}  // namespace cw::node
