#pragma once

#include <set>

#include "setup/child.h"
#include "setup/settings.h"

namespace cw::lab {

// A real Prometheus that scrapes a local cluster every second, with the project's alert rules.
class AlertWatch {
 public:
  // Returns once it answers. Its files go in the cluster's data folder.
  static Result<std::unique_ptr<AlertWatch>> start(const node::Settings& settings);

  // These give names, or one that says that Prometheus did not answer. Any thread may call them.
  std::set<std::string> rules() const;
  std::set<std::string> fired_since(Nanos time) const;  // By lab_now(), to within two seconds.

 private:
  AlertWatch(std::vector<std::string> command, const std::filesystem::path& log, std::string url)
      : prometheus_(std::move(command), log), url_(std::move(url)) {}

  Result<std::string> get(const std::string& target) const;

  node::Child prometheus_;
  std::string url_;
};

}  // namespace cw::lab
