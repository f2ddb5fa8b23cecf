#include "lab/check/tally.h"

namespace cw::lab {
namespace {

constexpr size_t kMaxExamples = 20;
constexpr uint64_t kExamplesOfAKind = 4;

}  // namespace

void Tally::violation(const std::string& name, const std::string& example, uint64_t count) {
  if (count == 0) return;
  if (violations[name] < kExamplesOfAKind) examples.push_back(name + ": " + example);
  violations[name] += count;
}

void Tally::misreport(const std::string& example) {
  if (misreports.size() < kMaxExamples) misreports.push_back(example);
}

uint64_t Tally::wrong() const { return sum_of(violations); }

uint64_t sum_of(const Counts& counts) {
  uint64_t sum = 0;
  for (const auto& [name, count] : counts) sum += count;
  return sum;
}

void add_up(nlohmann::json& total, const nlohmann::json& part) {
  if (total.is_null()) {
    total = part;
  } else if (part.is_object()) {
    for (const auto& [name, value] : part.items()) add_up(total[name], value);
  } else if (part.is_array()) {
    for (size_t i = 0; i < part.size(); ++i) {
      if (!part[i].is_string()) add_up(total[i], part[i]);
      if (part[i].is_string() && total.size() < kMaxExamples) total.push_back(part[i]);
    }
  } else if (part.is_number_float()) {
    total = total.get<double>() + part.get<double>();
  } else {
    total = total.get<uint64_t>() + part.get<uint64_t>();
  }
}

}  // namespace cw::lab
