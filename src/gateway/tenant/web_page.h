#pragma once

#include "net/http.h"

namespace cw::node {

// Serves the web page at "/", its scripts, and the API's description. They hold no data, and need no token.
void add_web_page(http::Router& router);

}  // namespace cw::node
