#include "gateway/tenant/web_page.h"

#include <array>

namespace cw::node {
namespace {

struct File {
  std::string_view name;
  std::string_view text;
};

// Written by web/CMakeLists.txt.
constexpr auto kFiles = std::to_array<File>({
#include "web_files.inc"
});

// The browser then runs no inline script and reaches no other host, whatever a name may hold.
constexpr const char* kPolicy =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const char* type_of(std::string_view name) {
  if (name.ends_with(".html")) return "text/html; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  return name.ends_with(".svg") ? "image/svg+xml" : "application/json";
}

}  // namespace

void add_web_page(http::Router& router) {
  for (const File& file : kFiles) {
    const std::string path = file.name == "index.html" ? "/" : "/" + std::string(file.name);
    router.add("GET", path, [&file](const http::Request&, const std::shared_ptr<http::Responder>& responder) {
      responder->respond({.content_type = type_of(file.name),
                          .body = std::string(file.text),
                          .headers = {{"Content-Security-Policy", kPolicy}, {"Cache-Control", "no-cache"}}});
    });
  }
}

}  // namespace cw::node
