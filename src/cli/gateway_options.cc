#include "cli/gateway_options.h"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/url/parse.hpp>

#include "access/standing.h"
#include "cli/data_flags.h"
#include "net/authority.h"
#include "os/files.h"
#include "os/host.h"
#include "setup/gateway_list.h"

namespace cw::cli {
namespace {

Result<std::vector<std::string>> local_gateways(const node::DataFolder& data) {
  auto listed = io::read_words(data.gateways());
  if (!listed) {
    return fail(Code::kInvalid,
                "no gateway is known ({}). Give --gateway, or --data-dir, or run this where you ran "
                "`chainwitness up`",
                listed.error().message);
  }
  return listed;
}

Result<std::string> find_token(const GatewayOptions& options, const node::DataFolder& data) {
  if (!options.token_file.empty()) return io::read_trimmed(options.token_file);
  if (std::string token = variable("CHAINWITNESS_TOKEN"); !token.empty()) return token;
  // The operator's token goes only to the gateways of its own cluster, unless that folder was named.
  if (options.gateways.empty() || named_data_folder(options.data_dir)) {
    auto token = io::read_trimmed(data.operator_token());
    if (token || token.error().code != Code::kNotFound) return token;
  }
  return fail(Code::kInvalid, "no token was given. Use --token-file, or set CHAINWITNESS_TOKEN");
}

// A proxy has no standing to show. But only a server has a certificate from a cluster's authority, which also
// serves for a tunnel's end on loopback.
Status check_named(const std::string& url, const node::DataFolder& data, bool has_folder,
                   const std::filesystem::path& for_tls) {
  const std::string host = boost::urls::parse_absolute_uri(url)->host_address();
  if (has_folder && node::knows_gateway(data, url, host))
    return node::check_standing(url, data.authority(), for_tls);
  const auto authority = io::read_file(for_tls);
  const bool is_server = !io::is_loopback(host) && authority && io::is_cluster_authority(*authority);
  return is_server ? node::check_standing(url, for_tls, for_tls) : Status();
}

}  // namespace

void GatewayOptions::add_to(CLI::App& command) {
  // The variables are only defaults, which a flag replaces.
  boost::split(gateways, variable("CHAINWITNESS_GATEWAY"), boost::is_any_of(", "));
  std::erase(gateways, "");
  authority = variable("CHAINWITNESS_CA");

  const char* group = "Reaching the cluster";
  command
      .add_option("--gateway", gateways, "A gateway's URL. Give several to fail over (CHAINWITNESS_GATEWAY)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->group(group);
  command.add_option("--token-file", token_file, "A file that holds your token; or set CHAINWITNESS_TOKEN")
      ->group(group);
  command
      .add_option("--ca", authority,
                  "The certificate authority that signed the gateways' certificates (CHAINWITNESS_CA)")
      ->group(group);
  add_data_dir(command, data_dir)->group(group);
}

std::optional<node::DataFolder> GatewayOptions::own_folder() const {
  const node::DataFolder data = data_folder(data_dir);
  const auto used = find_token(*this, data);
  const auto own = io::read_trimmed(data.operator_token());
  return gateways.empty() || (used && own && *used == *own) ? std::optional(data) : std::nullopt;
}

Result<std::unique_ptr<http::Client>> GatewayOptions::connect() const {
  const node::DataFolder data = data_folder(data_dir);
  auto urls = gateways.empty() ? local_gateways(data) : gateways;
  if (!urls) return urls.error();
  auto token = find_token(*this, data);
  if (!token) return token.error();
  http::Client::Options options{std::move(*urls), std::move(*token), authority, timeout, kQuickRequest};
  const bool is_listed = gateways.empty();
  const bool has_folder = is_listed || named_data_folder(data_dir);
  if (authority.empty() && has_folder) options.authority = data.authority();
  options.approve = [=, for_tls = options.authority](const std::string& url) {
    return is_listed ? node::check_standing(url, data.authority(), for_tls)
                     : check_named(url, data, has_folder, for_tls);
  };
  return http::Client::open(std::move(options));
}

}  // namespace cw::cli
