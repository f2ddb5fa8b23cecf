#include "decide/archive.h"

#include <algorithm>

#include "decide/limits.h"

namespace cw::decide {
namespace {

// A core keeps ticking until all that has happened is in its past, so that must not be far off.
constexpr Nanos kFurthestBound = 3600 * kSecond;

}  // namespace

uint64_t Archive::varint(uint64_t value) {
  if (reading()) return in_.varint();
  Writer(*out_).varint(value);
  return value;
}

void Archive::near(uint64_t& value, uint64_t base) {
  if (reading()) {
    value = base + in_.zigzag();
  } else {
    Writer(*out_).zigzag(static_cast<int64_t>(value - base));
  }
}

void Archive::word(uint64_t& word) {
  if (reading()) word = in_.fixed(sizeof word);
  if (!reading()) Writer(*out_).fixed(word, sizeof word);
}

void Archive::offset(Nanos& time, Nanos base) {
  using Wide = __int128;
  uint64_t difference = static_cast<int64_t>(std::clamp<Wide>(Wide{time} - base, kLongAgo, kForever));
  near(difference, 0);
  if (reading()) time = std::clamp<Wide>(Wide{base} + static_cast<int64_t>(difference), kLongAgo, kForever);
}

void Archive::time(Nanos& time) {
  bool known = time != kLongAgo;
  flags(known);
  if (known) return offset(time, lo_);
  time = kLongAgo;
}

void Archive::bounds(Nanos& lo, Nanos& hi) {
  offset(lo, lo_);
  offset(hi, hi_);
  require(lo <= hi && hi <= now_ + kFurthestBound);
  lo_ = lo;
  hi_ = hi;
}

void Archive::tick(Nanos& time, Nanos before) {
  uint64_t ticks = reading() ? 0 : (time - before) / kTick;
  near(ticks, 0);
  constexpr int64_t kMost = kFurthestBound / kTick;
  if (reading()) time = before + std::clamp(static_cast<int64_t>(ticks), -kMost, kMost) * kTick;
  require(time >= now_ - kFurthestBound && time <= now_ + kFurthestBound);
}

size_t Archive::shared(uint64_t& word, Dictionary& dictionary) {
  const size_t known = dictionary.words.size();
  uint64_t number = reading() ? 0 : dictionary.numbers.try_emplace(word, known).first->second;
  near(number, dictionary.last);
  require(number <= known);
  if (!ok()) number = known;
  if (number == known) {
    this->word(word);
    dictionary.words.push_back(word);
  }
  word = dictionary.words[number];
  return dictionary.last = number;
}

void Archive::names(Names& names) {
  const size_t number = shared(names.digest, names_);
  last_with_.resize(names_.words.size());
  Names& last = last_with_[number];
  if (last.digest != names.digest) last = {names.digest, names.digest};
  bool family = names.family != last.family;
  bool connection = names.connection != last.connection;
  bool envelope = names.envelope != envelope_;
  flags(family, connection, envelope);
  if (!reading()) last = names;
  if (!reading()) envelope_ = names.envelope;
  if (family) name(last.family);
  if (connection) this->number(last.connection);
  if (envelope) shared(envelope_, envelopes_);
  names = last;
  names.envelope = envelope_;
}

}  // namespace cw::decide
