#pragma once

#include <nlohmann/json.hpp>

#include "base/key.h"
#include "base/time.h"
#include "keys.pb.h"
#include "push/allowance.h"

// Signing in by OpenID Connect's authorization code flow, with PKCE: docs/reference/keys.md.
namespace cw::node::sign_in {

// An empty object if the text is none, or is nested too deeply.
nlohmann::json parse_object(const std::string& text);

// One try to sign in. The browser keeps `secret` meanwhile, so any gateway can finish it.
struct Attempt {
  std::string secret;
  std::string redirect_uri;
};

// A tenant's identity provider. Its calls block for some seconds at most, and reach only what `allowance`
// admits.
class Provider {
 public:
  Provider(pb::SignIn settings, push::Allowance allowance)
      : settings_(std::move(settings)), allowance_(std::move(allowance)) {}

  // Where to send the browser, and the `state` with which it will come back.
  Result<nlohmann::json> begin(const Attempt& attempt) const;

  Result<pb::Session> finish(const Attempt& attempt, const std::string& code, Nanos wall) const;

 private:
  Result<nlohmann::json> discover() const;
  Result<nlohmann::json> fetch(const std::string& url, const std::string& form = {}) const;
  std::string derive(const char* what, const Attempt& attempt) const;

  pb::SignIn settings_;
  push::Allowance allowance_;
};

}  // namespace cw::node::sign_in
