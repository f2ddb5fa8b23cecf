#include "setup/certificates.h"

#include <map>

#include "access/identity.h"
#include "net/certificate.h"
#include "os/clock.h"
#include "os/files.h"
#include "setup/incarnation_files.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;

using Servers =
    std::map<std::pair<std::string, std::string>, std::vector<pb::NodeSpec>>;  // By name and host.

Result<io::Authority> load_authority(const DataFolder& data) {
  const auto certificate = io::read_file(data.authority());
  const auto key = io::read_file(data.authority_key());
  return certificate && key ? io::Authority::load(*certificate, *key) : (key ? certificate : key).error();
}

Status write_identity(const DataFolder& data, const io::Authority& authority, const pb::Identity& identity) {
  const auto pem = authority.issue(identity);
  if (!pem) return pem.error();
  for (const pb::Identity::Node& node : identity.nodes()) {
    Status written;
    if (node.role() == pb::NodeSpec::LEDGER)
      written = io::write_file(data.signing_key(node.name()), authority.key_pem(), io::Sync::kNo);
    if (written) written = io::write_file(data.identity(node.name()), *pem, io::Sync::kNo);
    if (!written) return written;
  }
  return {};
}

bool serves_as(const io::CertificateFile& held, pb::Identity wanted, Nanos now) {
  wanted.set_enrolment(held.identity.enrolment());
  wanted.set_issued(held.identity.issued());
  return wanted.SerializeAsString() == held.identity.SerializeAsString() &&
         held.not_after - now > wanted.life() / 8 * 7;
}

bool can_sign(const DataFolder& data, const io::Authority& authority, const std::string& node) {
  const auto key = io::read_file(data.signing_key(node));
  return key && *key == authority.key_pem();
}

Status issue_with(const io::Authority& authority, const Settings& settings, Reissue reissue,
                  uint64_t least_enrolment = 0) {
  const auto restore = read_last_restore(settings.data);
  if (!restore) return restore.error();
  Servers servers;
  for (const NodeSettings& node : settings.nodes)
    servers[{node.spec().host(), node.host}].push_back(node.spec());
  const Nanos now = io::wall_now();
  for (const auto& [server, nodes] : servers) {
    pb::Identity identity = identity_for(nodes, now, settings.certificate_life);
    identity.set_enrolment(least_enrolment);
    identity.set_incarnation(restore->stamp());
    bool current = reissue != Reissue::kAuthority;
    for (const pb::NodeSpec& node : nodes) {
      const auto held = io::read_certificate(settings.data.identity(node.name()));
      const auto pem = io::read_file(settings.data.identity(node.name()));
      current = current && held && serves_as(*held, identity, now) && pem && authority.has_issued(*pem);
      if (held) identity.set_enrolment(std::max(identity.enrolment(), held->identity.enrolment()));
      // The machine that it leaves has the held enrolment, whatever the clocks say.
      if (held && least_enrolment == 0 &&
          (held->identity.server() != identity.server() || held->identity.host() != identity.host())) {
        identity.set_enrolment(
            std::max<uint64_t>({identity.enrolment(), held->identity.enrolment() + 1, uint64_t(now)}));
      }
      if (node.role() != pb::NodeSpec::LEDGER) continue;
      current = current && reissue == Reissue::kStale && can_sign(settings.data, authority, node.name());
      if (reissue != Reissue::kStale && least_enrolment == 0)
        identity.set_enrolment(std::max<uint64_t>(identity.enrolment(), now));
    }
    if (current) continue;
    if (identity.enrolment() == 0) identity.set_enrolment(now);
    if (Status written = write_identity(settings.data, authority, identity); !written) return written;
  }
  return {};
}

}  // namespace

Status issue_certificates(const Settings& settings, Reissue reissue) {
  const Result<io::Authority> authority = load_authority(settings.data);
  if (authority)
    return issue_with(*authority, settings, reissue == Reissue::kLedgers ? reissue : Reissue::kStale);
  if (authority.error().code != Code::kNotFound) return authority.error();
  for (const NodeSettings& node : settings.nodes) {
    if (fs::exists(settings.data.identity(node.name))) continue;
    return fail(Code::kNotFound,
                "{} has no certificate; make it with `chainwitness init` where the cluster was set up ({})",
                node.name, authority.error().message);
  }
  return {};
}

Status replace_authority(const Settings& settings) {
  const auto authority = io::Authority::create();
  Status status = authority ? issue_with(*authority, settings, Reissue::kAuthority) : authority.error();
  if (status) status = io::write_file(settings.data.authority_key(), authority->key_pem());
  return status ? io::write_file(settings.data.authority(), authority->certificate_pem()) : status;
}

Result<pb::Admission> enrol_again(const Settings& settings, const std::string& server) {
  const Result<io::Authority> authority = load_authority(settings.data);
  if (!authority) {
    return fail(Code::kNotFound, "run this where the cluster was set up ({})", authority.error().message);
  }
  Settings own = settings;
  std::erase_if(own.nodes, [&](const NodeSettings& node) { return node.spec().host() != server; });
  if (own.nodes.empty()) return fail(Code::kNotFound, "no node in the settings is on a server '{}'", server);
  pb::Admission admission;
  admission.set_server(server);
  admission.set_enrolment(io::wall_now());
  for (const NodeSettings& node : own.nodes) {
    admission.add_nodes(node.name);
    if (const auto held = io::read_certificate(own.data.identity(node.name)))
      admission.set_enrolment(std::max(admission.enrolment(), held->identity.enrolment() + 1));
  }
  if (Status issued = issue_with(*authority, own, Reissue::kAuthority, admission.enrolment()); !issued)
    return issued.error();
  return admission;
}

}  // namespace cw::node
