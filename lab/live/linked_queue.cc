#include "lab/live/linked_queue.h"

#include <nlohmann/json.hpp>

#include "lab/station/station.h"
#include "lab/traffic/frame.h"
#include "os/files.h"
#include "packet/vxlan.h"

namespace cw::lab {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FunctionSettings, name, load, service, own_load, drop_share, resets)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkedQueueSettings, function, place, rate, seed)

namespace {

class LinkedQueue final : public node::LinkedFunction {
 public:
  explicit LinkedQueue(LinkedQueueSettings settings)
      : settings_(std::move(settings)), queue_(settings_.function, settings_.rate, settings_.seed) {}

  Nanos process(std::span<const Bytes> entered, Nanos now, std::vector<Bytes>& leaving) override {
    for (const Bytes datagram : entered) {
      const Nanos due = queue_.serve(now);
      const uint32_t vni = packet::read_vxlan(datagram).value_or(0);
      if (!blocked(settings_.function, settings_.place, vni, serial_of(datagram)))
        line_.add(due, 0, datagram);
    }
    line_.release(now, [&](int, Bytes datagram, Nanos) { leaving.push_back(datagram); });
    return line_.next_due();
  }

 private:
  LinkedQueueSettings settings_;
  Function queue_;
  DelayLine<int> line_;
};

}  // namespace

Status write_linked_queue(const std::filesystem::path& file, const LinkedQueueSettings& settings) {
  return io::write_file(file, nlohmann::json(settings).dump(), io::Sync::kNo);
}

Result<std::unique_ptr<node::LinkedFunction>> read_linked_queue(const std::filesystem::path& file) {
  const Result<std::string> text = io::read_file(file);
  if (!text) return text.error();
  try {
    return {std::make_unique<LinkedQueue>(nlohmann::json::parse(*text).get<LinkedQueueSettings>())};
  } catch (const nlohmann::json::exception& error) {
    return fail(Code::kInvalid, "{}: {}", file.string(), error.what());
  }
}

}  // namespace cw::lab
