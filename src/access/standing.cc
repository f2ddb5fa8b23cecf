#include "access/standing.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/url/parse.hpp>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "control/protocol.h"
#include "control/token.h"
#include "net/http_client.h"
#include "os/files.h"

namespace cw::node {
namespace {

constexpr size_t kNonceBytes = 16;
constexpr int kMostWaiting = 1024;
constexpr Nanos kLedgersTimeout = kSecond;
constexpr Nanos kGatewaysTimeout = 3 * kSecond;

// No certificate begins like this.
std::string signed_text(pb::Standing standing) {
  standing.clear_signature();
  return "a gateway's standing\n" + standing.SerializeAsString();
}

// Those of group 0, and of another in case that is lost.
std::set<std::string> ledgers_to_ask(const control::Directory& directory, uint64_t random) {
  std::set<std::string> ledgers;
  if (directory.groups().empty()) return ledgers;
  for (const uint32_t group :
       {control::kControlGroup, static_cast<uint32_t>(random % directory.groups().size())}) {
    for (std::string& address : directory.group_addresses(group)) ledgers.insert(std::move(address));
  }
  return ledgers;
}

http::Response response_for(const Result<pb::Standing>& standing) {
  if (!standing) {
    return http::error_response(
        503, "this gateway cannot reach any ledger node, or they refuse it; are the ledger nodes up?");
  }
  return {.body = nlohmann::json{{"proof", format_hex(standing->SerializeAsString())}}.dump() + "\n",
          .headers = {{"Cache-Control", "no-store"}}};
}

Result<pb::Standing> standing_in(const http::Response& response) {
  const auto body = nlohmann::json::parse(response.body, nullptr, false);
  const char* member = response.status == 200 ? "proof" : "error";
  if (!body.is_object() || !body.contains(member) || !body[member].is_string())
    return fail(Code::kUnavailable, "it answered with status {}, and no proof that it is admitted",
                response.status);
  if (response.status != 200) return Error{Code::kUnavailable, body[member]};
  const Result<std::string> proof = parse_hex(body[member].get<std::string>());
  return proof ? parse_message<pb::Standing>(*proof) : proof.error();
}

}  // namespace

void serve_standing(Runtime& runtime, io::Authority authority) {
  serve<pb::Standing, pb::Standing>(
      runtime, control::kStanding,
      [authority = std::move(authority)](pb::Standing standing, const auto& answer) {
        standing.set_signature(authority.sign(signed_text(standing)));
        answer(std::move(standing));
      });
}

void inspect_standing(NodeGate& gate) {
  gate.inspect(control::kStanding, [](const pb::Identity& caller, const std::string& request,
                                      Runtime::Reply reply, const Runtime::Handler& handler) {
    const auto asked = parse_message<pb::Standing>(request);
    if (!asked) return reply(asked.error());
    pb::Standing standing;
    *standing.mutable_nonces() = asked->nonces();
    standing.set_host(caller.host());
    handler(standing.SerializeAsString(), std::move(reply));
  });
}

void StandingApi::add_routes(http::Router& router) {
  router.add("GET", "/v1/standing/{nonce}",
             [this](const http::Request& request, const std::shared_ptr<http::Responder>& responder) {
               const Result<std::string> nonce = parse_hex(request.params.at("nonce"));
               if (!nonce || nonce->size() != kNonceBytes)
                 return responder->respond(http::error_response(400, "the nonce must be 32 hex digits"));
               if (next_.nonces_size() == kMostWaiting)
                 return responder->respond(http::error_response(503, "too many are asking; try again"));
               next_.add_nonces(*nonce);
               waiting_.push_back(responder);
               ask_ledgers();
             });
}

// The first signature answers all who waited.
void StandingApi::ask_ledgers() {
  if (waiting_.empty() || std::exchange(asking_, true)) return;
  const pb::Standing asked = std::exchange(next_, {});
  const auto waited = std::make_shared<decltype(waiting_)>(std::exchange(waiting_, {}));
  const auto finish = [this, waited](const Result<pb::Standing>& standing) {
    if (waited->empty()) return;
    const http::Response response = response_for(standing);
    for (const auto& responder : std::exchange(*waited, {})) responder->respond(response);
    asking_ = false;
    ask_ledgers();
  };
  const std::set<std::string> ledgers = ledgers_to_ask(directory_, runtime_.random());
  if (ledgers.empty()) return finish(fail(Code::kUnavailable, "no ledger node is known"));
  const auto out = std::make_shared<size_t>(ledgers.size());
  for (const std::string& ledger : ledgers) {
    call<pb::Standing>(runtime_, ledger, control::kStanding, asked, kLedgersTimeout,
                       [finish, out](const Result<pb::Standing>& standing) {
                         if (--*out == 0 || standing) finish(standing);
                       });
  }
}

Status check_standing(const std::string& url, const std::filesystem::path& authority,
                      const std::filesystem::path& for_tls) {
  const auto certificate = io::read_file(authority);
  if (!certificate) return certificate.error();
  const auto client = http::Client::open({.urls = {url}, .authority = for_tls, .timeout = kGatewaysTimeout});
  if (!client) return client.error();
  const std::string nonce = control::hash_token(control::new_token()).substr(0, kNonceBytes);
  const auto response = (*client)->request("GET", "/v1/standing/" + format_hex(nonce));
  if (!response) return response.error();
  const Result<pb::Standing> standing = standing_in(*response);
  if (!standing) return fail(Code::kUnavailable, "{}: {}", url, standing.error().message);
  if (io::is_signed_by(*certificate, signed_text(*standing), standing->signature()) &&
      std::ranges::count(standing->nonces(), nonce) > 0 &&
      boost::iequals(standing->host(), boost::urls::parse_absolute_uri(url)->host_address()))
    return {};
  return fail(Code::kUnavailable,
              "{}: its proof that it is admitted is not from this cluster, or not its own", url);
}

}  // namespace cw::node
