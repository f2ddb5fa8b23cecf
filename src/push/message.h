#pragma once

#include <nlohmann/json.hpp>

#include "base/time.h"
#include "net/http.h"

// An incident as receivers get it. Tenants' text stands only in JSON strings.
namespace cw::push {

using Json = nlohmann::ordered_json;

// The headers that name and sign a body, as the Standard Webhooks specification has them. A body has the same
// id whenever, and by whichever gateway, it is sent.
http::Fields webhook_headers(std::string_view secret, std::string_view body, Nanos wall);

// As that specification's libraries take it.
std::string format_secret(std::string_view secret);

// An RFC 5424 message with its length in front (RFC 5425). It fits the 8 KB that receivers take by default.
std::string syslog_frame(Json incident, Nanos wall);

}  // namespace cw::push
