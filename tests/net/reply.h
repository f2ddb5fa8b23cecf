#pragma once

#include <optional>

#include "net/http.h"

namespace cw::http {

// Keeps a response that is not streamed.
struct Reply final : Responder {
  void respond(Response given) override { response = std::move(given); }
  void begin(Response) override {}
  void write(std::string, std::function<void()>) override {}
  void end() override {}
  bool closed() const override { return response || hung_up; }

  std::optional<Response> response;
  bool hung_up = false;
};

}  // namespace cw::http
