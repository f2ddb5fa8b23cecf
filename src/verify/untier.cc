#include "verify/untier.h"

#include <ranges>

#include "permit/interior.h"

namespace cw::verify {

using packet::FieldCode;
using packet::TieKind;

namespace {

// Whether no earlier tie is of the same packet.
bool is_first_of(const tap::Ties& ties, uint32_t tie) {
  return tie == 0 || ties.packet(tie) != ties.packet(tie - 1);
}

}  // namespace

void Untier::untie(const Segment& run, size_t count, TraceStream& stream) {
  while (!waiting_.empty() && waiting_.front().first < run.run) waiting_.pop_front();
  const uint64_t first = stream.end() - count;
  const std::vector<Trace> left(&stream[first], &stream[first] + count);
  const auto note_names = [&] {
    for (size_t place = 0; place < count; ++place)
      names_.note(point_, left[place].digest, stream[first + place].digest, run.last);
  };
  if (waiting_.empty() || waiting_.front().first != run.run) return note_names();
  Untied& untied = untied_.emplace_back(Untied{run, std::move(waiting_.front().second)});
  waiting_.pop_front();

  std::vector<Digest> digests(count);
  std::ranges::transform(left, digests.begin(), &Trace::digest);
  const std::vector<uint32_t> places = tap::Ties::by_rank(digests);

  // Ties are not in the order that their packets left.
  pieces_.forget_before(run.first - packet::Interior::kMemory - kClockError);
  for (uint32_t tie = 0; tie < untied.ties.size(); ++tie) {
    const tap::Edit edit = untied.ties.edit(tie);
    if (edit.kind != TieKind::kPiece) continue;
    Trace piece = left[places[untied.ties.packet(tie)]];
    if (is_first_of(untied.ties, tie)) piece.flags |= Trace::kNothing;
    pieces_.add(edit.rest.digest, piece, run.last);
  }

  std::vector<std::pair<uint32_t, Trace>> merged;  // With the place of the packet that holds each.
  for (uint32_t tie = 0; tie < untied.ties.size(); ++tie) {
    const tap::Edit edit = untied.ties.edit(tie);
    const bool is_first = is_first_of(untied.ties, tie);
    if (edit.kind == TieKind::kPiece && !is_first) continue;
    const FieldCode::Shift shift = code_.shift_of(edit.difference, edit.rest);
    const uint32_t place = places[untied.ties.packet(tie)];
    Trace trace = left[place];
    trace.tag = FieldCode::shifted_tag(trace.tag, shift.tag);
    if (edit.kind == TieKind::kChanged) {
      trace.digest = FieldCode::shifted_digest(trace.digest, shift.digest);
      trace.flags |= Trace::kChanged;
      pieces_.pass_on(trace);
    } else {
      // These left as they entered, and must not be paired by their digests.
      if (edit.kind == TieKind::kRefused || (edit.kind == TieKind::kForgotten && edit.rest.digest != 0))
        trace.digest = FieldCode::shifted_digest(trace.digest, 1);
      if (edit.kind == TieKind::kAnswer || edit.kind == TieKind::kPiece) trace.flags |= Trace::kNothing;
      untied.remarks.emplace_back(trace.digest, tie);
    }
    // A mere likeness may be chance, and must not rename the connection's other packets.
    if (edit.kind == TieKind::kChanged && trace.tag != left[place].tag) {
      untied.renamed.push_back({left[place].tag, trace.tag, tie});
      remember(left[place].tag, trace.tag, edit.difference, run.first);
    }
    if (!is_first) {
      merged.emplace_back(place, trace);
    } else {
      stream[first + place] = trace;
    }
  }
  std::ranges::sort(untied.remarks);
  note_names();

  // Each goes just after the packet that holds it, which keeps the order of the times.
  std::ranges::stable_sort(merged, {}, &std::pair<uint32_t, Trace>::first);
  stream.extend(merged.size());
  for (size_t place = count; !merged.empty() && place-- > 0;) {
    for (; !merged.empty() && merged.back().first == place; merged.pop_back())
      stream[first + place + merged.size()] = merged.back().second;
    stream[first + place + merged.size()] = stream[first + place];
  }
}

std::optional<tap::Edit> Untier::remark(RunId run, Digest digest) const {
  const auto untied =
      std::ranges::lower_bound(untied_, run, {}, [](const Untied& each) { return each.run.run; });
  if (untied == untied_.end() || untied->run.run != run) return std::nullopt;
  const auto found = std::ranges::lower_bound(untied->remarks, std::pair(digest, uint32_t{0}));
  if (found == untied->remarks.end() || found->first != digest) return std::nullopt;
  return untied->ties.edit(found->second);
}

bool Untier::rename(Nanos from, Nanos to, Tag& tag, std::optional<Connection>& connection) const {
  auto untied = std::ranges::upper_bound(untied_, to, {}, [](const Untied& each) { return each.run.first; });
  while (untied != untied_.begin() && std::prev(untied)->run.last >= from) {
    --untied;
    if (!std::exchange(untied->sorted, true)) std::ranges::stable_sort(untied->renamed, {}, &Renamed::left);
    const auto found = std::ranges::lower_bound(untied->renamed, tag, {}, &Renamed::left);
    if (found == untied->renamed.end() || found->left != tag) continue;
    tag = found->entered;
    if (connection) connection = packet::edited(*connection, untied->ties.edit(found->tie).difference);
    return true;
  }
  return false;
}

void Untier::remember(Tag left, Tag entered, const packet::Fields& difference, Nanos time) {
  const Translation* known = translations_.find(left);
  const bool goes_on = known != nullptr && known->entered == entered;
  translations_.put(left, goes_on ? *known : Translation{entered, packet::edited({}, difference), time},
                    time);
}

bool Untier::recall(Nanos to, Tag& tag, Connection& connection) const {
  const Translation* known = translations_.find(tag);
  if (known == nullptr || known->since > to) return false;
  tag = known->entered;
  connection = packet::edited(connection, packet::fields_of(known->difference));
  return true;
}

void Untier::forget_before(Nanos time) {
  while (!untied_.empty() && untied_.front().run.last < time) untied_.pop_front();
}

}  // namespace cw::verify
