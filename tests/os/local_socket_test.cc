#include "os/local_socket.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

namespace cw::io {
namespace {

// Linux ends a socket call that has a timeout when its process is stopped and continued.
TEST(LocalSocketTest, R803_APauseEndsNoCall) {
  const std::filesystem::path path =
      std::filesystem::temp_directory_path() / ("local-" + std::to_string(getpid()));
  const std::optional<LocalSocket> listener = LocalSocket::listen(path);
  ASSERT_TRUE(listener);
  const pid_t child = fork();
  if (child == 0) {
    const std::optional<LocalSocket> peer = listener->accept();
    const auto message = peer ? peer->receive() : std::nullopt;
    _exit(message && peer->send(message->bytes) ? 0 : 1);
  }
  const auto pause_child = [child] {
    for (int turn = 0; turn < 5; ++turn) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
      kill(child, SIGSTOP);
      siginfo_t change{};
      waitid(P_PID, child, &change, WSTOPPED | WEXITED | WNOWAIT);
      kill(child, SIGCONT);
    }
  };
  const std::string bytes(4 << 20, 'x');  // More than the socket holds.
  pause_child();
  const std::optional<LocalSocket> own = LocalSocket::connect(path);
  std::filesystem::remove(path);
  pause_child();
  EXPECT_TRUE(own && own->send(bytes));
  pause_child();
  const auto echo = own ? own->receive() : std::nullopt;
  EXPECT_TRUE(echo && echo->bytes == bytes);
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace cw::io
