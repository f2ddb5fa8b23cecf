#pragma once

#include "cli/operator_client.h"

// Options that the commands for chains and for their ports share.
namespace cw::cli {

struct ChainChoice {
  std::string name;
  Text tenant;

  std::string path(std::string_view rest = "") const {
    return for_tenant(fmt::format("chains/{}{}", http::escape(name), rest), tenant);
  }
};

inline std::shared_ptr<ChainChoice> add_choice(CLI::App& command) {
  const auto choice = std::make_shared<ChainChoice>();
  command.add_option("CHAIN", choice->name, "The chain's name")->required();
  choice->tenant = add_tenant_option(command, "Its tenant, if several have a chain of that name");
  return choice;
}

// An option that may be given many times. Each adds to `list`, which must outlive the command.
inline CLI::Option* add_list_option(CLI::App& command, const std::string& name,
                                    google::protobuf::RepeatedPtrField<std::string>* list,
                                    const std::string& help) {
  const auto add = [list](const std::vector<std::string>& all) { list->Add(all.begin(), all.end()); };
  return command.add_option_function<std::vector<std::string>>(name, add, help)
      ->allow_extra_args(false)
      ->check(utf8());
}

}  // namespace cw::cli
