#pragma once

#include <google/protobuf/message.h>

#include "base/result.h"

// The JSON of the operator's endpoints: protobuf's mapping, with the field names of the .proto files.
namespace cw::node {

// Fields at their defaults are written too.
std::string to_json(const google::protobuf::Message& message);

// An unknown field is an error that names it.
Status from_json(const std::string& json, google::protobuf::Message& message);

// Whether a message's string field can hold it.
bool is_utf8(const std::string& text);

}  // namespace cw::node
