#include "net/names.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <mutex>
#include <optional>
#include <thread>

#include "os/clock.h"

namespace cw::io {

namespace asio = boost::asio;

// A look-up cannot be cancelled, so its thread may outlive the loop.
struct Names::Mailbox {
  std::mutex mutex;
  bool open = true;
};

Names::Names(asio::io_context& context, LookUp look_up)
    : service(context), look_up_(std::move(look_up)), mailbox_(std::make_shared<Mailbox>()) {}

Names::Addresses Names::ask_system(const std::string& host) {
  asio::io_context context;
  boost::system::error_code error;
  std::vector<asio::ip::address> addresses;
  for (const auto& entry : asio::ip::tcp::resolver(context).resolve(host, "", {}, error))
    addresses.push_back(entry.endpoint().address());
  return error ? Addresses(Error{Code::kUnavailable, error.message()}) : addresses;
}

void Names::find(const std::string& host, Nanos max_age, std::function<void(const Addresses&)> found) {
  ask(host);
  Name& name = names_[host];
  if (!name.known.empty() && monotonic_now() - name.found_at < max_age)
    return asio::post(get_io_context(), std::bind_front(std::move(found), Addresses(name.known)));
  name.waiting.push_back(std::move(found));
  if (name.waiting.size() <= kMostWaiting) return;
  asio::post(get_io_context(),
             std::bind_front(std::move(name.waiting.front()),
                             Addresses(fail(Code::kUnavailable, "its name is not answered"))));
  name.waiting.erase(name.waiting.begin());
}

void Names::ask(const std::string& host) {
  if (std::exchange(names_[host].asking, true)) return;
  std::thread([this, host, look_up = look_up_, mailbox = mailbox_] {
    const Addresses answer = look_up(host);
    const std::scoped_lock lock(mailbox->mutex);
    if (mailbox->open) asio::post(get_io_context(), [this, host, answer] { take(host, answer); });
  }).detach();
}

void Names::take(const std::string& host, const Addresses& answer) {
  Name& name = names_[host];
  name.asking = false;
  if (answer) std::tie(name.known, name.found_at) = std::pair(*answer, monotonic_now());
  for (const auto& found : std::exchange(name.waiting, {})) found(answer);
}

void Names::shutdown() {
  {
    const std::scoped_lock lock(mailbox_->mutex);
    mailbox_->open = false;
  }
  names_.clear();
}

Names::Addresses await_addresses(const std::string& host, Nanos max_age, Nanos patience) {
  thread_local asio::io_context context;
  thread_local const auto waiting = asio::make_work_guard(context);
  context.poll();
  const auto answer = std::make_shared<std::optional<Names::Addresses>>();
  asio::use_service<Names>(context).find(host, max_age,
                                         [answer](const Names::Addresses& found) { *answer = found; });
  const auto end = std::chrono::steady_clock::now() + std::chrono::nanoseconds(patience);
  while (!*answer && context.run_one_until(end) > 0) {
  }
  return answer->value_or(fail(Code::kLimit, "no name server has answered in time"));
}

}  // namespace cw::io
