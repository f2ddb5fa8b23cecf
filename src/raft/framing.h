#pragma once

#include "base/wire.h"
#include "raft/types.h"

// What GroupClient and Host::serve add to a request and its reply. It goes last, so that adding and removing
// it moves no bytes.
namespace cw::raft::framing {

enum class Reply : char { kAnswer = 1, kHint = 2 };

inline std::string request(std::string body, GroupId group) {
  Writer(body).fixed(group, sizeof(group));
  return body;
}

inline Result<GroupId> take_group(std::string& request) {
  if (request.size() < sizeof(GroupId)) return fail(Code::kInvalid, "the request names no group");
  const size_t body_size = request.size() - sizeof(GroupId);
  const auto group =
      static_cast<GroupId>(Reader(std::string_view(request).substr(body_size)).fixed(sizeof(GroupId)));
  request.resize(body_size);
  return group;
}

inline std::string reply(std::string body, Reply kind) {
  body.push_back(static_cast<char>(kind));
  return body;
}

// Removes the mark if `reply` is of that kind.
inline bool take_kind(std::string& reply, Reply kind) {
  if (!reply.ends_with(static_cast<char>(kind))) return false;
  reply.pop_back();
  return true;
}

}  // namespace cw::raft::framing
