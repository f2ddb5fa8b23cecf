#pragma once

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "net/authority.h"
#include "net/event_loop.h"
#include "os/files.h"
#include "os/temp_folder.h"

namespace cw::io {

// A certificate authority whose files last as long as it does.
class TestCluster {
 public:
  Credentials credentials(const std::string& node, uint64_t enrolment = 0) const {
    pb::Identity holder;
    holder.set_host("127.0.0.1");
    holder.set_life(kDefaultCertificateLife);
    holder.set_enrolment(enrolment);
    Credentials files{folder_.path() / "ca.crt", folder_.path() / node, folder_.path() / node};
    EXPECT_TRUE(write_file(files.authority, authority_->certificate_pem(), Sync::kNo));
    EXPECT_TRUE(write_file(files.key, *authority_->issue(holder), Sync::kNo));
    return files;
  }

 private:
  TempFolder folder_;
  Result<Authority> authority_ = Authority::create();
};

// Runs a loop on its own thread for as long as it lives. Declare it after all that uses the loop.
class LoopThread {
 public:
  explicit LoopThread(EventLoop& loop) : loop_(loop), thread_([&loop] { loop.run(); }) {}
  ~LoopThread() { loop_.stop(); }

  template <typename Task>
  auto run(Task task) {
    std::packaged_task<decltype(task())()> packaged(std::move(task));
    auto result = packaged.get_future();
    loop_.post([&packaged] { std::exchange(packaged, {})(); });
    return result.get();
  }

  // Whether `condition`, which is asked on the loop, comes true in a generous time.
  bool eventually(const std::function<bool()>& condition) {
    for (int tries = 0; tries < 6000; ++tries) {
      if (run(condition)) return true;
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    return false;
  }

 private:
  EventLoop& loop_;
  std::jthread thread_;
};

}  // namespace cw::io
