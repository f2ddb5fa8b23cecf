#include "net/http_client.h"

#include <curl/curl.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/url/parse.hpp>
#include <cassert>
#include <set>

#include "base/text.h"
#include "net/names.h"
#include "os/archive.h"
#include "os/clock.h"
#include "os/files.h"
#include "os/host.h"

namespace cw::http {
namespace {

constexpr size_t kMaxBodyBytes = 1 << 30;  // Or of one streamed line.
constexpr Nanos kConnectLimit = 2 * kSecond;
constexpr Nanos kOldestAddress = 60 * kSecond;
constexpr Nanos kProbeAfter = kSecond;
constexpr Nanos kProbeLimit = 3 * kSecond;
constexpr long kReuseSeconds = 10;  // Well before a server closes an idle connection.

template <typename Handle, auto kFree>
using Owned = std::unique_ptr<Handle, decltype([](Handle* handle) { kFree(handle); })>;

// Gives the URL without its closing slash.
Result<std::string> check_origin(const std::string& text, bool has_token) {
  const auto url = boost::urls::parse_absolute_uri(text);
  if (!url || (url->scheme() != "https" && url->scheme() != "http") || url->encoded_host().empty() ||
      url->has_userinfo() || url->has_query() || url->encoded_path().size() > 1 ||
      (url->has_port() && url->port_number() == 0)) {
    return fail(Code::kInvalid, "\"{}\" is not of the form https://host:port", text);
  }
  if (url->scheme() == "http" && has_token && !io::is_loopback(url->host_address()))
    return fail(Code::kInvalid, "{} would get the token in the clear; use https://", text);
  return text.substr(0, text.size() - url->encoded_path().size());
}

// Hands over the whole lines in `text`, and leaves the rest. Returns whether to go on.
bool take_lines(std::string& text, const Client::LineHandler& on_line) {
  size_t begin = 0;
  bool go_on = true;
  for (size_t end = 0; go_on && (end = text.find('\n', begin)) != std::string::npos; begin = end + 1) {
    go_on = on_line(std::string_view(text).substr(begin, end - begin));
  }
  text.erase(0, begin);
  return go_on;
}

int note_sending(Nanos* sent_at, char* /*peer*/, char* /*own*/, int /*peer's port*/, int /*own port*/) {
  *sent_at = io::monotonic_now();
  return CURL_PREREQFUNC_OK;
}

// What has come of one request so far.
struct Transfer {
  CURL* easy = nullptr;
  const Client::LineHandler& on_line;
  Response response;
  bool stopped = false;  // By `on_line`.
  Nanos last_progress = io::monotonic_now();

  static size_t take_bytes(char* bytes, size_t /*always one*/, size_t size, Transfer* self) {
    long status = 0;
    curl_easy_getinfo(self->easy, CURLINFO_RESPONSE_CODE, &status);
    std::string& body = self->response.body.append(bytes, size);
    self->stopped = self->on_line && status == 200 && !take_lines(body, self->on_line);
    self->last_progress = io::monotonic_now();
    return self->stopped || body.size() > kMaxBodyBytes ? 0 : size;
  }

  void take_head() {
    long status = 0;
    curl_easy_getinfo(easy, CURLINFO_RESPONSE_CODE, &status);
    response.status = static_cast<int>(status);
    for (curl_header* field = nullptr;
         (field = curl_easy_nextheader(easy, CURLH_HEADER, -1, field)) != nullptr;)
      response.headers.emplace(boost::algorithm::to_lower_copy(std::string(field->name)), field->value);
    response.content_type = response.headers["content-type"];
  }
};

class CurlClient final : public Client {
 public:
  explicit CurlClient(Options options) : options_(std::move(options)) {
    std::vector<std::string> headers{"Content-Type: application/json", "Expect:"};
    if (!options_.token.empty()) headers.push_back("Authorization: Bearer " + options_.token);
    for (const std::string& header : headers)
      headers_.reset(curl_slist_append(headers_.release(), header.c_str()));
  }

  size_t servers() const override { return options_.urls.size(); }
  Nanos sent_at() const override { return sent_at_; }
  void move_on() override { current_ = (current_ + 1) % options_.urls.size(); }

  Result<Response> request(std::string_view method, std::string_view target, std::string body) override {
    return exchange(method, [&] { return std::string(target); }, body, options_.timeout, {});
  }

  Result<Response> stream(std::string_view target, Nanos silence, const LineHandler& on_line,
                          std::string body) override {
    return exchange(
        body.empty() ? "GET" : "POST", [&] { return std::string(target); }, body, silence, on_line);
  }

  Result<Response> stream_afresh(const MakeTarget& target, Nanos silence,
                                 const LineHandler& on_line) override {
    return exchange("GET", target, {}, silence, on_line);
  }

 private:
  Result<Response> exchange(std::string_view method, const MakeTarget& target, const std::string& body,
                            Nanos silence, const LineHandler& on_line) {
    std::vector<std::string> causes;
    // A server whose name is slow to be answered is waited for only once all others have been tried.
    std::set<size_t> slow;
    for (size_t turn = 0; turn < servers() || !slow.empty(); ++turn) {
      const std::string& url = options_.urls[current_];
      const bool is_patient = turn >= servers();
      if (is_patient && slow.erase(current_) == 0) {
        move_on();
        continue;
      }
      Status ready = look_up(url, is_patient ? io::kLongestLookUp : std::min(silence, kConnectLimit));
      if (!ready && ready.error().code == Code::kLimit && !is_patient) slow.insert(current_);
      if (ready) ready = approve(url);
      if (!ready) {
        if (!slow.contains(current_)) causes.push_back(ready.error().message);
        move_on();
        continue;
      }
      const Owned<CURL, curl_easy_cleanup> easy(curl_easy_init());
      Transfer transfer{easy.get(), on_line};
      prepare(transfer, std::string(method), url + target(), body, std::min(silence, kConnectLimit));
      curl_easy_setopt(easy.get(), CURLOPT_RESOLVE, addresses_.at(url).get());
      const Status done = perform(transfer, silence);
      if (!done) addresses_.erase(url);
      transfer.take_head();
      if (!done || transfer.response.status >= 500) move_on();
      if (done) return std::move(transfer.response);
      long sent = 0;
      curl_easy_getinfo(easy.get(), CURLINFO_REQUEST_SIZE, &sent);
      if (sent > 0) return fail(Code::kUnavailable, "{}: {}", url, done.error().message);
      causes.push_back(fmt::format("cannot reach {}: {}", url, done.error().message));
    }
    return fail(Code::kUnavailable, "{}", fmt::join(causes, "; "));
  }

  // The library would count its own look-up as time spent connecting.
  Status look_up(const std::string& url, Nanos patience) {
    if (addresses_.contains(url)) return {};
    const auto parts = *boost::urls::parse_absolute_uri(url);
    const std::string host = parts.host_address();
    if (io::is_ip_address(host) || io::is_loopback(host)) {
      addresses_[url] = nullptr;
      return {};
    }
    const auto found = io::await_addresses(host, kOldestAddress, patience);
    if (!found)
      return fail(found.error().code, "cannot reach {}: cannot resolve its name: {}", url,
                  found.error().message);
    const int usual_port = parts.scheme() == "https" ? 443 : 80;
    std::string entry = fmt::format("{}:{}:", host, parts.has_port() ? parts.port_number() : usual_port);
    for (const auto& address : *found)
      entry += address.is_v4() ? address.to_string() + "," : "[" + address.to_string() + "],";
    entry.pop_back();
    addresses_[url].reset(curl_slist_append(nullptr, entry.c_str()));
    return {};
  }

  Status approve(const std::string& url) {
    if (!options_.approve || approved_.contains(url)) return {};
    Status approved = options_.approve(url);
    if (approved) approved_.insert(url);
    return approved;
  }

  void prepare(Transfer& transfer, const std::string& method, const std::string& url, const std::string& body,
               Nanos connect_limit) {
    const auto set = [&](CURLoption option, auto value) { curl_easy_setopt(transfer.easy, option, value); };
    set(CURLOPT_URL, url.c_str());
    set(CURLOPT_CUSTOMREQUEST, method.c_str());
    set(CURLOPT_HTTPHEADER, headers_.get());
    set(CURLOPT_PATH_AS_IS, 1L);       // A chain may be named "..".
    set(CURLOPT_PROXY, "");            // A proxy named in the environment must not get the token.
    set(CURLOPT_SSL_ENABLE_ALPN, 0L);  // Servers speak only HTTP/1.1.
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_CONNECTTIMEOUT_MS, connect_limit / kMillisecond);
    set(CURLOPT_MAXAGE_CONN, kReuseSeconds);
    set(CURLOPT_BUFFERSIZE, 256L << 10);
    set(CURLOPT_ERRORBUFFER, cause_.data());
    set(CURLOPT_WRITEFUNCTION, &Transfer::take_bytes);
    set(CURLOPT_WRITEDATA, &transfer);
    set(CURLOPT_PREREQFUNCTION, &note_sending);
    set(CURLOPT_PREREQDATA, &sent_at_);
    if (method != "GET") {
      set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
      set(CURLOPT_POSTFIELDS, body.data());
    }
    if (options_.believes_nobody) {
      set(CURLOPT_SSL_VERIFYPEER, 0L);
      set(CURLOPT_SSL_VERIFYHOST, 0L);
    } else if (!options_.authority.empty()) {
      set(CURLOPT_CAINFO, options_.authority.c_str());
      set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
    } else if (!system_authorities_.empty()) {
      set(CURLOPT_CAINFO, system_authorities_.c_str());
    }
  }

  bool fails_probe() const {
    if (options_.probe.empty() || servers() == 1) return false;
    Options alone = options_;
    alone.urls = {options_.urls[current_]};
    alone.approve = nullptr;
    return !CurlClient(std::move(alone)).stream(options_.probe, kProbeLimit, {}, {});
  }

  // The library's own limit on silence counts whole seconds, which is too coarse for a reader's freshness.
  Status perform(Transfer& transfer, Nanos silence) {
    curl_multi_add_handle(multi_.get(), transfer.easy);
    curl_off_t uploaded = 0;
    int running = 0;
    Nanos probed_at = kLongAgo;
    while (curl_multi_perform(multi_.get(), &running) == CURLM_OK && running > 0) {
      const curl_off_t before = uploaded;
      curl_easy_getinfo(transfer.easy, CURLINFO_SIZE_UPLOAD_T, &uploaded);
      if (uploaded != before) transfer.last_progress = io::monotonic_now();
      const Nanos left = transfer.last_progress + silence - io::monotonic_now();
      if (left <= 0) break;
      const bool quiet = io::monotonic_now() > std::max(transfer.last_progress, probed_at) + kProbeAfter;
      if (quiet && left > kProbeLimit) {
        if (fails_probe()) break;
        probed_at = io::monotonic_now();
      }
      curl_multi_poll(multi_.get(), nullptr, 0, static_cast<int>(std::min(left, kSecond) / kMillisecond) + 1,
                      nullptr);
    }
    const CURLMsg* end = curl_multi_info_read(multi_.get(), &running);
    Status status;
    if (end == nullptr) {
      status = fail(Code::kUnavailable, "nothing came for {} ms",
                    std::min(silence, io::monotonic_now() - transfer.last_progress) / kMillisecond);
    } else if (end->data.result != CURLE_OK && !transfer.stopped) {
      long os_error = 0;
      curl_easy_getinfo(transfer.easy, CURLINFO_OS_ERRNO, &os_error);
      status =
          fail(Code::kUnavailable, "{}",
               os_error != 0 ? std::system_category().message(static_cast<int>(os_error)) : cause_.data());
    }
    curl_multi_remove_handle(multi_.get(), transfer.easy);
    return status;
  }

  const Options options_;
  const std::filesystem::path system_authorities_ = io::system_authorities();
  Owned<curl_slist, curl_slist_free_all> headers_;
  const Owned<CURLM, curl_multi_cleanup> multi_{curl_multi_init()};  // It keeps the connections.
  std::array<char, CURL_ERROR_SIZE> cause_{};
  std::set<std::string> approved_;
  std::map<std::string, decltype(headers_)> addresses_;  // By URL, until a request to it fails.
  size_t current_ = 0;
  Nanos sent_at_ = kLongAgo;
};

}  // namespace

Result<std::unique_ptr<Client>> Client::open(Options options) {
  assert(options.token.empty() || !options.believes_nobody);
  if (options.urls.empty()) return fail(Code::kInvalid, "no server was given");
  if (!std::ranges::all_of(options.token, [](unsigned char c) { return std::isgraph(c); })) {
    return fail(Code::kInvalid, "the token has a space or another character that no token has");
  }
  for (std::string& url : options.urls) {
    auto origin = check_origin(url, !options.token.empty());
    if (!origin) return origin.error();
    url = std::move(*origin);
    if (!url.starts_with("https") || options.authority.empty()) continue;
    if (const auto readable = io::read_file(options.authority); !readable) return readable.error();
  }
  [[maybe_unused]] static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  return {std::make_unique<CurlClient>(std::move(options))};
}

}  // namespace cw::http
