#include "captures/envelope_codec.h"

namespace cw::verify {
namespace {

// A row has 0 for a part that the frame lacks.
uint64_t to_column(std::optional<uint32_t> part) { return part ? uint64_t{*part} + 1 : 0; }
void from_column(uint64_t column, uint32_t& part) { part = column - 1; }
void from_column(uint64_t column, std::optional<uint32_t>& part) {
  if (column != 0) part = column - 1;
}

// In the order of a row. A frame has `rests` if it has kHeaders.
void for_each_part(auto& envelope, const auto& visit) {
  for (auto& value : envelope.values) visit(value);
  visit(envelope.labels);
  visit(envelope.sender);
  visit(envelope.receiver);
  if (!envelope.rests) return;
  for (auto& rest : *envelope.rests) {
    visit(rest.padding);
    visit(rest.trailer);
    visit(rest.trailer_size);
  }
}

}  // namespace

void sort_as_listed(std::span<Enveloped> packets) { std::ranges::stable_sort(packets, {}, &Enveloped::tag); }

std::string EnvelopeCodec::write(std::span<const Enveloped> packets) {
  const auto row_of = [](const Enveloped& packet) {
    Row row{};
    size_t column = 0;
    for_each_part(*packet.envelope, [&](auto part) { row.at(column++) = to_column(part); });
    return row;
  };
  std::string list;
  Writer out(list);
  while (!packets.empty()) {
    const Row row = row_of(packets.front());
    if (numbers_.size() == kMostRows) numbers_.clear();
    const auto [numbered, is_new] = numbers_.try_emplace(row, numbers_.size());
    out.varint(numbered->second);
    if (is_new) {
      uint64_t changed = 0;
      for (size_t i = 0; i < row.size(); ++i) changed |= uint64_t{row[i] != newest_[i]} << i;
      out.varint(changed);
      for (size_t i = 0; i < row.size(); ++i) {
        if (row[i] != newest_[i]) out.varint(newest_[i] = row[i]);
      }
    }
    size_t alike = 1;
    while (alike < packets.size() && row_of(packets[alike]) == row) ++alike;
    out.varint(alike);
    packets = packets.subspan(alike);
  }
  return list;
}

bool EnvelopeCodec::read(std::string_view list, size_t packets,
                         const std::function<void(const Uncovered&)>& each) {
  Reader in(list);
  while (!in.done()) {
    if (rows_.size() == kMostRows) rows_.clear();
    const uint64_t number = in.varint();
    if (number == rows_.size()) {
      const uint64_t changed = in.varint();
      for (size_t i = 0; i < newest_.size(); ++i) {
        if ((changed >> i & 1) != 0) newest_[i] = in.varint();
      }
      rows_.push_back(newest_);
    }
    const uint64_t alike = in.varint();
    if (!in.ok() || number >= rows_.size() || alike > packets) return false;
    packets -= alike;

    Uncovered envelope;
    if (rows_[number][Uncovered::kHeaders] != 0) envelope.rests = std::array<Uncovered::Rest, 2>{};
    size_t column = 0;
    for_each_part(envelope, [&](auto& part) { from_column(rows_[number].at(column++), part); });
    for (uint64_t i = 0; each && i < alike; ++i) each(envelope);
  }
  return packets == 0;
}

}  // namespace cw::verify
