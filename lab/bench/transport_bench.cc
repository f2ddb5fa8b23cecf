#include "lab/bench/transport_bench.h"

#include <boost/asio/read.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/write.hpp>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "lab/bench/heap.h"
#include "net/authority.h"
#include "net/channel.h"
#include "net/net_runtime.h"
#include "os/files.h"
#include "os/temp_folder.h"

namespace cw::lab {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Socket = io::Channel::Socket;

constexpr size_t kMessageBytes = 200;
constexpr int kConnections = 400;

// Counts the messages that reach any end. Each end answers a message with another while `left` lasts.
struct Rally {
  int64_t left = 0;
  int64_t arrived = 0;
  const std::string message = std::string(kMessageBytes, 'x');

  bool hit() { return ++arrived, left-- > 0; }
};

class ChannelEnd final : public io::Channel {
 public:
  ChannelEnd(asio::io_context& context, io::TlsSession tls, Rally& rally)
      : Channel(context, std::move(tls)), rally_(rally) {}

  void start(Socket socket, bool /*client*/) { adopt(std::move(socket)); }
  void serve() { send(rally_.message); }

 private:
  void on_bytes(std::string_view) override {
    if (rally_.hit()) serve();
  }
  void on_lost(const std::string& why) override { throw std::runtime_error(why); }

  Rally& rally_;
};

class StreamEnd {
 public:
  StreamEnd(asio::io_context& context, io::TlsSession tls, Rally& rally)
      : stream_(Socket(context), tls.release()), rally_(rally) {}

  void start(Socket socket, bool client) {
    socket.set_option(asio::ip::tcp::no_delay(true));
    stream_.next_layer() = std::move(socket);
    stream_.async_handshake(client ? Stream::client : Stream::server, [this](error_code error) {
      if (error) throw boost::system::system_error(error);
      open_ = true;
      read();
    });
  }
  bool open() const { return open_; }
  void serve() {
    asio::async_write(stream_, asio::buffer(rally_.message), [](error_code, size_t) {});
  }

 private:
  using Stream = asio::ssl::stream<Socket>;

  void read() {
    asio::async_read(stream_, asio::buffer(received_), [this](error_code error, size_t) {
      if (error) throw boost::system::system_error(error);
      if (rally_.hit()) serve();
      read();
    });
  }

  Stream stream_;
  Rally& rally_;
  std::array<char, kMessageBytes> received_{};
  bool open_ = false;
};

double cpu_microseconds() { return 1e6 * std::clock() / CLOCKS_PER_SEC; }

template <typename End>
nlohmann::json measure_connections(io::TlsContext& tls, int64_t messages) {
  asio::io_context context(1);
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  Rally rally;
  std::vector<std::shared_ptr<End>> ends;
  const size_t heap_before = heap_bytes();
  for (int i = 0; i < kConnections; ++i) {
    Socket socket(context);
    socket.connect(acceptor.local_endpoint());
    const auto client = ends.emplace_back(std::make_shared<End>(context, tls.connect(), rally));
    const auto server = ends.emplace_back(std::make_shared<End>(context, tls.accept(), rally));
    client->start(std::move(socket), true);
    server->start(acceptor.accept(), false);
    while (!client->open() || !server->open()) context.run_one();
  }
  const double began = cpu_microseconds();
  rally.left = messages;
  for (int i = 0; i < kConnections; ++i) ends[2 * i]->serve();
  while (rally.arrived < messages + kConnections) context.run_one();
  return {{"cpu_us_per_message", (cpu_microseconds() - began) / rally.arrived},
          {"heap_bytes_per_end", (heap_bytes() - heap_before) / ends.size()}};
}

// CPU microseconds a call, with `depth` calls in flight on one connection.
Result<double> measure_calls(const io::Credentials& credentials, int depth, int64_t calls) {
  io::EventLoop loop;
  const auto opened = io::NetRuntime::open(loop, {"127.0.0.1:0", credentials});
  if (!opened) return opened.error();
  io::NetRuntime& runtime = **opened;
  runtime.serve(1, [](std::string request, const Runtime::Reply& reply) { reply(std::move(request)); });
  const std::string address = fmt::format("127.0.0.1:{}", runtime.port());
  int64_t answered = 0;
  bool right = true;
  std::function<void()> call = [&] {
    const std::string request = fmt::format("{:0{}}", answered, kMessageBytes);
    runtime.call(address, 1, request, 60 * kSecond, [&, request](const Result<std::string>& answer) {
      right = right && answer && *answer == request;
      ++answered < calls ? call() : loop.stop();
    });
  };
  const double began = cpu_microseconds();
  for (int i = 0; i < depth; ++i) call();
  loop.run();
  if (!right) return fail(Code::kIo, "a call got a wrong answer, or none");
  return (cpu_microseconds() - began) / answered;
}

Result<int> run_bench(int64_t messages) {
  const io::TempFolder folder;
  const io::Credentials credentials{folder.path() / "ca", folder.path() / "node", folder.path() / "node"};
  const auto authority = io::Authority::create();
  const auto identity = authority ? authority->issue("127.0.0.1") : authority.error();
  if (!identity) return identity.error();
  Status status = io::write_file(credentials.authority, authority->certificate_pem());
  if (status) status = io::write_file(credentials.key, *identity);
  auto tls = status ? io::TlsContext::between_nodes(credentials) : status.error();
  if (!tls) return tls.error();

  nlohmann::json figures{{"channel", measure_connections<ChannelEnd>(*tls, messages)},
                         {"ssl_stream", measure_connections<StreamEnd>(*tls, messages)}};
  for (const int depth : {1, 64}) {
    const Result<double> cost = measure_calls(credentials, depth, messages);
    if (!cost) return cost.error();
    figures[fmt::format("cpu_us_per_call_depth_{}", depth)] = *cost;
  }
  fmt::print("{}\n", figures.dump());
  return 0;
}

}  // namespace

void add_transport_bench(CLI::App& bench) {
  const auto messages = std::make_shared<int64_t>(200'000);
  CLI::App& command = *bench.add_subcommand("transport", "The cost of calls and connections between nodes");
  command.add_option("--messages", *messages, "For each figure")->check(CLI::PositiveNumber);
  cli::on_run(command, [messages] { return run_bench(*messages); });
}

}  // namespace cw::lab
