#include "setup/join.h"

#include <fmt/ranges.h>

#include <cassert>

#include "access/identity.h"
#include "base/text.h"
#include "control/editions.h"
#include "control/incarnation.h"
#include "control/joining.h"
#include "control/machine.h"
#include "control/protocol.h"
#include "control/spec_rules.h"
#include "net/certificate.h"
#include "os/files.h"
#include "setup/cache_file.h"
#include "setup/owner.h"
#include "setup/settings_file.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;

// No certificate begins like this, and no standing.
std::string text_of_welcome(const std::string& welcome) { return "a server's welcome\n" + welcome; }

// It runs on group 0's leader. Only a request that has its token reaches the log.
struct Doorman : std::enable_shared_from_this<Doorman> {
  using Answer = std::function<void(Result<pb::JoinAnswer>)>;

  Doorman(Runtime& runtime, raft::Host& host, control::Client& client, io::Authority authority, Nanos life)
      : runtime(runtime), host(host), client(client), authority(std::move(authority)), life(life) {}

  // Each step begins with a read, so that no deposed leader signs for a server that has been expelled.
  void take(const pb::JoinRequest& request, const Answer& answer) {
    host.read(control::kControlGroup, [self = shared_from_this(), request, answer](const Status& current) {
      current ? self->decide(request, answer) : answer(current.error());
    });
  }

  void decide(const pb::JoinRequest& request, const Answer& answer) {
    const control::ClusterState* state = control::state_on(host);
    if (state == nullptr) return answer(control::no_state());
    pb::ControlCommand command;
    pb::ControlCommand::Join& join = *command.mutable_join();
    *join.mutable_request() = request;
    join.set_authority(authority_hash);
    join.set_life(life);
    const auto invitation = control::check_join(*state, join, runtime.wall());
    if (!invitation) return answer(invitation.error());
    if (!(*invitation)->used_by().empty())
      return answer(welcome(*state, (*invitation)->holder(), request.public_key()));
    if (!io::is_node_key(request.public_key()))
      return answer(fail(Code::kInvalid, "the public key must be of P-256, in PEM"));
    client.submit(std::move(command),
                  [self = shared_from_this(), request, answer](const Result<pb::ControlResult>& used) {
                    used ? self->take(request, answer) : answer(used.error());
                  });
  }

  Result<pb::JoinAnswer> welcome(const control::ClusterState& state, const pb::Identity& holder,
                                 const std::string& public_key) const {
    assert(holder.issued() != 0);
    const auto certificate = authority.certify(holder, public_key);
    if (!certificate) return certificate.error();
    pb::Welcome welcome;
    welcome.set_certificate(*certificate);
    welcome.set_public_key(public_key);
    for (const pb::GroupMember& member : state.groups().at(control::kControlGroup).members())
      welcome.add_control(member.address());
    if (!state.settings().export_key().empty()) welcome.set_cluster(control::cluster_name(state));
    welcome.set_edition(edition_to_state(control::edition_of(state)));
    pb::JoinAnswer answer;
    answer.set_authority(authority.certificate_pem());
    answer.set_welcome(welcome.SerializeAsString());
    answer.set_signature(authority.sign(text_of_welcome(answer.welcome())));
    return answer;
  }

  Runtime& runtime;
  raft::Host& host;
  control::Client& client;
  const io::Authority authority;
  const Nanos life;
  const std::string authority_hash = control::hash_authority(authority.certificate_pem());
};

// Its settings would be overwritten, and with them the place of a ledger node, a gateway or another server.
Status check_folder_suits(const DataFolder& data, const std::string& server) {
  std::error_code absent;
  if (exists(data.authority_key(), absent) || exists(data.unfinished(), absent)) {
    return fail(Code::kInvalid, "{} is a cluster's set-up folder; empty it, or name another with --data-dir",
                data.root.string());
  }
  if (!exists(data.settings(), absent)) return {};
  const auto settings = read_settings(data.settings());
  if (!settings) return settings.error();
  for (const NodeSettings& node : settings->nodes) {
    if (node.is_tap() || node.role == Role::kVerifier) continue;
    return fail(Code::kInvalid, "{} runs the {} '{}', and so needs a bundle", data.root.string(),
                role_name(node.role), node.name);
  }
  for (const NodeSettings& node : settings->nodes) {
    if (node.spec().host() == server) continue;
    return fail(Code::kInvalid,
                "the token is for server '{}', but {} runs the nodes of '{}'; to replace them, empty it",
                server, data.root.string(), node.spec().host());
  }
  return {};
}

Result<io::KeyPair> own_key(const DataFolder& data) {
  const auto saved = io::read_file(data.join_key());
  if (saved) return io::KeyPair::load(*saved);
  if (saved.error().code != Code::kNotFound) return saved.error();
  io::KeyPair keys = io::KeyPair::generate();
  if (Status written = io::write_file(data.join_key(), keys.private_key); !written) return written.error();
  return keys;
}

Result<pb::Welcome> open_answer(const pb::JoinAnswer& answer, const control::JoinToken& token,
                                const io::KeyPair& keys) {
  if (control::hash_authority(answer.authority()) == token.authority_hash() &&
      io::is_signed_by(answer.authority(), text_of_welcome(answer.welcome()), answer.signature())) {
    auto welcome = parse_message<pb::Welcome>(answer.welcome());
    if (welcome && welcome->public_key() == keys.public_key) return welcome;
  }
  return fail(Code::kDenied,
              "the answer is not from the authority that the token names, or not for this key");
}

// The node at its new place, with all that the operator has added to its settings.
NodeSettings moved_to(NodeSettings node, const NodeSettings& place) {
  const NodeSettings usual = make_node(node.name, node.role, node.host, node.port);
  for (const auto port : {&NodeSettings::metrics_port, &NodeSettings::api_port, &NodeSettings::packet_port,
                          &NodeSettings::return_port}) {
    if (node.*port == usual.*port) node.*port = place.*port;
  }
  if (node.listen == usual.listen) node.listen = place.listen;
  if (node.listen == node.host) node.listen = place.host;
  node.host = place.host;
  node.port = place.port;
  node.server = place.server;
  node.capacity_pps = place.capacity_pps;
  return node;
}

// The cluster may not know all that a tap runs, as after a restore. So the tap's own cache has the last word.
Status check_chains_go_on(const DataFolder& data, const NodeSettings& former, const NodeSettings* next) {
  const auto cache = parse_message<pb::SyncUpdate>(CacheFile::read(data.cache(former.name)));
  if (!former.is_tap() || !cache) return {};
  for (const pb::ChainRecord& record : cache->chains()) {
    const pb::Chain& chain = record.chain();
    const bool is_moved = next != nullptr && control::has_inline_tap(chain) &&
                          next->spec().packet_address() != former.spec().packet_address();
    if (chain.removed() || (next != nullptr && !is_moved)) continue;
    return fail(Code::kConflict, "the token {} '{}', which runs chain {}/{} here",
                is_moved ? "moves" : "leaves out", former.name, chain.tenant(), chain.name());
  }
  return {};
}

Error with_advice(const Error& refusal, const DataFolder& data, const Settings& former) {
  std::vector<std::string> nodes;
  nodes.reserve(former.nodes.size());
  for (const NodeSettings& node : former.nodes)
    nodes.push_back(fmt::format("{}={}:{}", node.name, role_name(node.role), node.port));
  return fail(
      refusal.code,
      "{}. Invite the server again with --host {} --nodes {}, or if that node is to end, take it out of {}",
      refusal.message, former.nodes.front().host, fmt::join(nodes, ","), data.settings().string());
}

Result<std::string> settings_for(const DataFolder& data, const pb::Identity& holder) {
  const auto former = read_settings(data.settings());
  Settings next;
  for (const pb::Identity::Node& listed : holder.nodes()) {
    const auto role = parse_role(control::role_name(listed.role()));
    if (!role) return role.error();
    NodeSettings& node =
        next.nodes.emplace_back(make_node(listed.name(), *role, holder.host(), listed.port()));
    if (holder.server() != holder.host()) node.server = holder.server();
    node.capacity_pps = listed.capacity_pps();
    const NodeSettings* kept = former ? former->find(listed.name()) : nullptr;
    if (kept != nullptr && kept->role == node.role) node = moved_to(*kept, node);
  }
  for (size_t i = 0; former && i < former->nodes.size(); ++i) {
    const NodeSettings& node = former->nodes[i];
    if (Status kept = check_chains_go_on(data, node, next.find(node.name)); !kept)
      return with_advice(kept.error(), data, *former);
  }
  return format_nodes(next.nodes, {});
}

Status install(const DataFolder& data, const std::string& authority, const pb::Welcome& welcome,
               const pb::Identity& holder, const io::KeyPair& keys) {
  const auto settings = settings_for(data, holder);
  if (!settings) return settings.error();
  const std::set<std::string> elders = elders_of(data);
  Status status = io::write_file(data.authority(), authority);
  if (status) status = write_owner(data, welcome.cluster(), elders);
  if (status)
    status = io::write_file(data.control(), fmt::format("{}\n", fmt::join(welcome.control(), "\n")));
  for (const pb::Identity::Node& node : holder.nodes()) {
    if (status) status = io::write_file(data.identity(node.name()), welcome.certificate() + keys.private_key);
  }
  return status ? io::write_file(data.settings(), *settings) : status;
}

// Its first line names the token, and the rest is the certificate that the token gave.
std::string mark_for(const control::JoinToken& token) { return format_hex(token.key()) + "\n"; }

}  // namespace

void serve_joins(Runtime& runtime, raft::Host& host, control::Client& client, io::Authority authority,
                 Nanos life) {
  const auto doorman = std::make_shared<Doorman>(runtime, host, client, std::move(authority), life);
  raft::serve<pb::JoinRequest, pb::JoinAnswer>(
      host, control::kJoin, [doorman](raft::GroupId, const pb::JoinRequest& request, const auto& answer) {
        doorman->take(request, answer);
      });
}

Result<pb::Identity> join_cluster(const DataFolder& data, const control::JoinToken& token,
                                  const AskToJoin& ask) {
  if (Status suits = check_folder_suits(data, token.server()); !suits) return suits.error();
  const auto lock = io::lock_file(data.setup_lock());
  if (!lock) return lock.error();
  auto joined = io::read_file(data.joined());
  if (!joined || !joined->starts_with(mark_for(token))) {
    const auto keys = own_key(data);
    if (!keys) return keys.error();
    const auto answer = ask(token.request_for(keys->public_key));
    if (!answer) return answer.error();
    const auto welcome = open_answer(*answer, token, *keys);
    if (!welcome) return welcome.error();
    if (Status spoken = program_editions().check(stated_edition(welcome->edition()), "the cluster"); !spoken)
      return fail(spoken.error().code, "{}, and run this again", spoken.error().message);
    Status status =
        install(data, answer->authority(), *welcome, io::identity_in(welcome->certificate()), *keys);
    joined = mark_for(token) + welcome->certificate();
    if (status) status = io::write_file(data.joined(), *joined);
    if (!status) return status.error();
  }
  std::error_code absent;
  fs::remove(data.join_key(), absent);
  return io::identity_in(*joined);
}

}  // namespace cw::node
