#pragma once

#include <curl/curl.h>

#include <mutex>
#include <thread>

#include "gateway/sign_in/provider.h"
#include "net/event_loop.h"

namespace cw::node::sign_in {

// Makes all of a gateway's calls to identity providers side by side, on one thread of its own, so that no
// call waits for another. The loop must stop before it goes.
class Fetcher {
 public:
  explicit Fetcher(io::EventLoop& loop);
  ~Fetcher();

  // A Fetch. `done` runs on the loop.
  void fetch(Query query, Fetched done);

 private:
  struct Exchange;

  void run(const std::stop_token& stop);

  io::EventLoop& loop_;
  const std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<Exchange>> arrived_;  // Under the mutex.
  std::jthread thread_;
};

}  // namespace cw::node::sign_in
