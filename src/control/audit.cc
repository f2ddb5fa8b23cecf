#include "control/audit.h"

#include <google/protobuf/text_format.h>

#include "base/text.h"
#include "control/machine.h"
#include "control/protocol.h"

namespace cw::control {
namespace {

using google::protobuf::FieldDescriptor;

constexpr size_t kMostDetailBytes = 1'000;
constexpr int kMostItemsShown = kMostDetailBytes / 4;  // None is so short, so these fill an entry.
constexpr int kEntriesInAPage = 1'000;

void redact(google::protobuf::Message& message) {
  const auto& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (field->type() == FieldDescriptor::TYPE_BYTES) reflection.ClearField(&message, field);
    while (field->is_repeated() && reflection.FieldSize(message, field) > kMostItemsShown)
      reflection.RemoveLast(&message, field);
    if (field->type() != FieldDescriptor::TYPE_MESSAGE) continue;
    if (!field->is_repeated()) redact(*reflection.MutableMessage(&message, field));
    for (int i = 0; field->is_repeated() && i < reflection.FieldSize(message, field); ++i)
      redact(*reflection.MutableRepeatedMessage(&message, field, i));
  }
}

// Many receivers take their token in the path or the query.
void keep_origin(std::string& url) {
  const size_t end = url.find_first_of("/?", url.find("//") + 2);
  if (end != std::string::npos) url.replace(end, std::string::npos, "/...");
}

// For a field of nanoseconds.
class TimePrinter final : public google::protobuf::TextFormat::FastFieldValuePrinter {
 public:
  explicit TimePrinter(std::string (*format)(Nanos)) : format_(format) {}

  void PrintInt64(int64_t time, google::protobuf::TextFormat::BaseTextGenerator* out) const override {
    out->PrintString(time == 0 ? "forever" : format_(time));
  }

 private:
  std::string (*format_)(Nanos);
};

std::string tenant_concerned(const pb::ControlCommand& command) {
  return command.key().tenant() + command.sign_in().tenant() + command.push().tenant() +
         command.acknowledge().tenant() + command.retention().tenant() + command.rotate_token().name();
}

Result<pb::AuditPage> read_trail(const raft::Host& host, const pb::AuditQuery& query) {
  if (state_on(host) == nullptr) return no_state();
  pb::AuditPage page;
  bool whole = true;
  const raft::View& saved = machine_on(host)->saved();
  const Status read = saved.scan(trail_key(query.tenant(), query.after() + 1),
                                 trail_key(query.tenant(), UINT64_MAX), [&](auto, std::string_view row) {
                                   page.set_more(page.entries_size() == kEntriesInAPage);
                                   if (!page.more())
                                     whole &= page.add_entries()->ParseFromString(std::string(row));
                                   return !page.more();
                                 });
  if (!read) return read.error();
  if (!whole) return saved.condemn("the audit trail is damaged");
  return page;
}

}  // namespace

void describe_for_audit(pb::ControlCommand& command) {
  const FieldDescriptor* action = pb::ControlCommand::GetReflection()->GetOneofFieldDescriptor(
      command, pb::ControlCommand::descriptor()->FindOneofByName("action"));
  pb::ControlCommand shown = command;
  redact(shown);
  if (shown.push().has_add()) keep_origin(*shown.mutable_push()->mutable_add()->mutable_url());
  google::protobuf::TextFormat::Printer printer;
  printer.SetSingleLineMode(true);
  printer.SetUseUtf8StringEscaping(true);
  for (const auto* expiring : {pb::AccessKey::descriptor(), pb::Invitation::descriptor()})
    printer.RegisterFieldValuePrinter(expiring->FindFieldByName("expires"), new TimePrinter(format_time));
  for (const char* name : {"retention", "history"}) {
    printer.RegisterFieldValuePrinter(pb::RetentionChange::descriptor()->FindFieldByName(name),
                                      new TimePrinter(format_duration));
  }
  std::string text;
  printer.PrintFieldValueToString(shown, action, -1, &text);
  size_t size = std::min(text.size(), kMostDetailBytes);
  while ((text[size] & 0xc0) == 0x80) --size;  // Not inside a character.

  pb::Author& author = *command.mutable_author();
  author.set_tenant(tenant_concerned(command));
  author.set_action(action->name());
  author.set_details(fmt::format("{}{}", trim(text.substr(0, size)), size < text.size() ? " ..." : ""));
}

void add_to_trails(ClusterState& state, const pb::ControlCommand& command) {
  const pb::Author& author = command.author();
  pb::AuditEntry entry;
  entry.set_time(format_time(command.time()));
  entry.set_by(author.by());
  entry.set_action(author.action());
  entry.set_details(author.details());
  if (author.of_provider()) state.add_to_trail("", entry);
  if (!author.tenant().empty()) state.add_to_trail(author.tenant(), entry);
  if (!command.has_retention() || !author.tenant().empty()) return;
  for (const auto& [name, tenant] : state.tenants()) {
    if (command.retention().has_history() || !tenant.has_retention()) state.add_to_trail(name, entry);
  }
}

void add_restore_to_trails(ClusterState& state, const pb::Restore& restore) {
  pb::AuditEntry entry;
  entry.set_time(format_time(restore.lost_until()));
  entry.set_by("operator");
  entry.set_action("restore");
  entry.set_details("any entries since the backup are lost, and every token and key has ended");
  state.add_to_trail("", entry);
  for (const auto& [name, tenant] : state.tenants()) state.add_to_trail(name, entry);
}

void serve_audit(raft::Host& host) {
  raft::serve<pb::AuditQuery, pb::AuditPage>(
      host, kAudit, [&host](raft::GroupId, const pb::AuditQuery& query, const auto& answer) {
        host.read(kControlGroup, [&host, query, answer](const Status& current) {
          answer(current ? read_trail(host, query) : current.error());
        });
      });
}

}  // namespace cw::control
