#pragma once

#include <set>

#include "node/child.h"
#include "node/settings.h"

namespace cw::lab {

// A real Prometheus that scrapes a local cluster every second, with the project's alert rules.
class AlertWatch {
 public:
  // Returns once it answers. Its files go in the cluster's data folder.
  static Result<std::unique_ptr<AlertWatch>> start(const node::Settings& settings);

  // The alerts that are firing or have fired since the last call. Any thread may call it.
  std::set<std::string> firing();

 private:
  AlertWatch(std::vector<std::string> command, const std::filesystem::path& log, std::string url)
      : prometheus_(std::move(command), log), url_(std::move(url)) {}

  Result<std::string> get(const std::string& target) const;

  node::Child prometheus_;
  std::string url_;
  std::atomic<Nanos> last_asked_ = 0;
};

}  // namespace cw::lab
