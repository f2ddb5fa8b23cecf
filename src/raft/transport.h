#pragma once

#include <map>

#include "raft/core.h"

namespace cw::raft {

// Carries the messages of all of a process's replicas, in as few calls as it can. Delivery is not promised.
class Transport {
 public:
  using Receiver = std::function<void(const Address& from, pb::Message& message)>;

  Transport(Runtime& runtime, Address self, Receiver receiver);

  // Empties `outbox`. Its messages leave at the next flush, or sooner if they are large.
  void post(std::vector<Outgoing>& outbox);
  void flush();

 private:
  struct Parcel {
    pb::Envelope envelope;
    size_t bytes = 0;
  };

  Status deliver(const std::string& bytes);
  void send(const Address& to, Parcel& parcel);

  Runtime& runtime_;
  Address self_;
  Receiver receiver_;
  std::map<Address, Parcel> parcels_;
  Nanos next_warning_ = kLongAgo;
};

}  // namespace cw::raft
