#include "gateway/operator/proto_json.h"

#include <google/protobuf/util/json_util.h>

namespace cw::node {

std::string to_json(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = true;
  std::string json;
  google::protobuf::util::MessageToJsonString(message, &json, options);  // Only a field of type Any can fail.
  return json;
}

Status from_json(const std::string& json, google::protobuf::Message& message) {
  const auto parsed = google::protobuf::util::JsonStringToMessage(json, &message);
  if (!parsed.ok()) return fail(Code::kInvalid, "bad JSON: {}", parsed.message().ToString());
  return {};
}

bool is_utf8(const std::string& text) { return google::protobuf::internal::IsStructurallyValidUTF8(text); }

}  // namespace cw::node
