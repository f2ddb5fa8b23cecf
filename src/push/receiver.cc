#include "push/receiver.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/url/parse.hpp>

#include "os/host.h"

namespace cw::push {
namespace {

constexpr size_t kMaxUrlBytes = 2000;
constexpr uint16_t kHttpsPort = 443;
constexpr uint16_t kSyslogTlsPort = 6514;

}  // namespace

Result<Receiver> Receiver::parse(std::string_view url) {
  if (url.size() > kMaxUrlBytes) return fail(Code::kInvalid, "the URL is over {} bytes", kMaxUrlBytes);
  const auto parts = boost::urls::parse_absolute_uri(url);
  const bool webhook = parts && parts->scheme() == "https";
  const bool syslog = parts && parts->scheme() == "syslog+tls" && parts->encoded_target().size() <= 1;
  if (!(webhook || syslog) || parts->has_userinfo() || !io::is_host(parts->host_address()) ||
      (parts->has_port() && parts->port_number() == 0)) {
    return fail(Code::kInvalid,
                "'{}' is not of the form https://host[:port]/path or syslog+tls://host[:port]", url);
  }
  Receiver receiver{webhook ? Protocol::kWebhook : Protocol::kSyslog,
                    {boost::algorithm::to_lower_copy(parts->host_address()), parts->port_number()},
                    std::string(parts->encoded_target())};
  if (!parts->has_port()) receiver.address.port = webhook ? kHttpsPort : kSyslogTlsPort;
  if (!receiver.target.starts_with('/')) receiver.target.insert(0, "/");
  return receiver;
}

}  // namespace cw::push
