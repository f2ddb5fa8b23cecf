#include <algorithm>

#include "tap/pull.h"
#include "tap/run_codec.h"

// The messages of pull.h.
//
// `u8`, `u24`, `u32`, `u40`, `u48`, `u56` and `u64` are little-endian. `var` is a base-128 varint, and `zig`
// a zigzag one. `[x]` is a `var` count and that many `x`. `x?` is present only if a flag says so. `ago` is a
// `zig` of nanoseconds before the answer's `now`. A message of another version, or with bytes missing, is
// refused. Bytes left over are ignored, so a later release can add fields at the end.
//
//   pull       = u8 version, u64 session, var sequence, u8 kind, [key] unsubscribe,
//                [position, var (settings version + 1), var tallying] subscribe, [position] release,
//                [question], [report], [limits], var wait in ms, placing, [var chain step]?,
//                and if the kind has 128 added: [var chain, share] orders
//   share      = var (an order's level, or a lapse's own), var level, [u32 named tag], u32 key print
//   limits     = var chain, var harmful hold, var its max_delay, var longest datagram
//                (microseconds and bytes; 0 if not known)
//   placing    = var reader, and unless that is 0: zig time, zig offset, zig error,
//                zig (long ago - doubt until)
//   report     = var chain, var round's first number,
//                var (read bits * 8 + mostly blocked * 4 + final * 2 + confirmed), var sent bits,
//                var delivered, var noise_us
//   key        = var chain, var (function * 2 + side)
//   position   = key, u64 log, var run
//   question   = position, var (sums * 2 + shares)
//                (0 asks for the run in full, and 1 for its round's shares)
//
//   answer     = u8 version, u64 boot, zig now, ago through, u8 flags, zig wall offset?, ago woke?,
//                u64 machine?, [lapse], [news], [evidence]
//   lapse      = u8 (has port * 128 + kind * 2 + side), ago to, zig (to - from), var packets, var chain,
//                port?, and if it is of a shed share: share
//   evidence   = question, details, [u48 sum]
//
// A pull of kind 0 is a sweep, one of kind 1 has only questions, and one of kind 2 ends with the chains that
// it is for. In an answer, flag bit 0 says that it was full. Bit 1 marks the wall offset, which a tagger
// always sends, so that strays are dated by its clock too. Bit 2 marks `woke`, which a tap sends once its
// machine has been suspended: it last slept before that time. Bit 4 marks the name of its machine's boot,
// which the first answer of a session has. With bit 5 each news is followed by a `var`: how far short of
// 1,600 bytes the longest datagram is that an inline tap's links take. The verifier gives the chain's least
// to its taggers. With bit 3 each news is then followed by `[tally]`. A subscription asks for tallies with a
// `tallying` of marks + 1 (+ 32 with accesses, + 64 with levels), and then var (most names * 2 + by the
// former key too).
//
//   tally      = u8 (1 evicted, 2 tied, 4 twice: by the former key too, 16 with accesses, 32 with levels),
//   var aliases, [var packets, ago first, ago last],
//                and unless evicted: name for each packet, alike until all are covered, u8 has aliases, u56
//                alias for each packet?, [u56 header, u56 as on a routed link], ties?,
//                u32 access for each packet?, u8 level for each packet?
//   name       = u56 digest, u8 marks
//   alike      = var (packets * 16 + harmed * 8 + unentered * 4 + health), var (envelope xor the last one)
//
// News:
// News is sorted by key, and coded against the news before it; the first, against chain 0 and function 0.
//
//   news       = u8 flags, var chain step?, u8 function?, start?, ago through?, runs
//   start      = u64 log, var (settings version * 2 + continues), var run, ago since, var blocks closed
//                before that run, placing,
//                var instances version
//
// Flag bit | Meaning:
// - 0 | The side: into the function, or out of it
// - 1, 2 | The chain step, or the function, is present
// - 3, 4 | A start, or a `through`, is present. A start with log 0 says that the tap no longer serves the
//   chain
// - 5 | Mirrored: there are as many runs as in the news before, each equal to its like there less the absent
//   packets. Each is one byte, whose high and low halves are the milliseconds by which its first and last
//   times are later
// - 6, if mirrored | Each of those bytes is followed by the run's own `u48` sum of envelopes
// - 6, 7 | Unless mirrored, the number of runs; 3 means that a `var` count follows
namespace cw::tap {
namespace {

constexpr uint64_t kWithAccesses = uint64_t{2} * kBackMark;

// Bytes after a message's last field are passed over, so a release may add fields there and keep this.
constexpr uint8_t kVersion = 6;
constexpr uint64_t kFollowsEnd = uint64_t{1} << 32;

enum PullKind : uint8_t { kAllNews, kQuestionsOnly, kSomeNews };
constexpr uint64_t kWithOrders = 128;
enum AnswerFlag : uint8_t {
  kMore = 1 << 0,
  kHasWall = 1 << 1,
  kHasWoken = 1 << 2,
  kHasTallies = 1 << 3,
  kHasMachine = 1 << 4,
  kHasLimits = 1 << 5
};

// News begins with one byte of these.
enum NewsFlag : uint8_t {
  kOutSide = 1 << 0,
  kNewChain = 1 << 1,  // Otherwise the chain, or the function, is that of the news before.
  kNewFunction = 1 << 2,
  kHasStart = 1 << 3,
  kHasThrough = 1 << 4,
  kMirrored = 1 << 5,   // Each run is its like in the news before, less the absent packets.
  kRewrapped = 1 << 6,  // Only with kMirrored: but for its sum of envelopes.
};
constexpr int kRunCountShift = 6;  // Unless mirrored, the last two bits count the runs, up to kManyRuns.
constexpr size_t kManyRuns = 3;

constexpr size_t kMostInPull = 1 << 20;  // In all its lists.

template <typename T, typename WriteOne>
void write_list(Writer& out, const std::vector<T>& list, WriteOne write_one) {
  out.varint(list.size());
  for (const T& item : list) write_one(item);
}

// Counts what has been unpacked, and fails the Reader when that is too much.
void spend(Reader& in, size_t& room, size_t weight) {
  if (weight > room) in.fail();
  room -= std::min(room, weight);
}

template <typename ReadOne>
auto read_list(Reader& in, size_t& room, ReadOne read_one) {
  std::vector<decltype(read_one())> list;
  size_t left = in.count();
  for (spend(in, room, left); left > 0 && in.ok(); --left) list.push_back(read_one());
  return list;
}

void write_time(Writer& out, Nanos time, Nanos now) { out.zigzag(wrapping_sub(now, time)); }
Nanos read_time(Reader& in, Nanos now) { return wrapping_sub(now, in.zigzag()); }

void write_key(Writer& out, LogKey key) {
  out.varint(key.chain);
  out.varint(key.function << 1 | static_cast<uint8_t>(key.side));
}

LogKey read_key(Reader& in) {
  LogKey key;
  key.chain = in.varint();
  const uint64_t place = in.varint();
  key.function = place >> 1;
  key.side = static_cast<Side>(place & 1);
  return key;
}

template <typename Position>
void write_position(Writer& out, const Position& position) {
  write_key(out, position.key);
  out.fixed(position.log, sizeof(LogId));
  out.varint(position.run);
}

template <typename Position>
Position read_position(Reader& in) {
  Position position;
  position.key = read_key(in);
  position.log = in.fixed(sizeof(LogId));
  position.run = in.varint();
  return position;
}

void write_report(Writer& out, const TimingReport& timing) {
  const timing::Report& report = timing.report;
  out.varint(timing.chain);
  out.varint(report.round);
  out.varint(uint64_t{report.read_bits} << 3 | (report.mostly_blocked ? 4 : 0) | (report.final ? 2 : 0) |
             (report.confirmed ? 1 : 0));
  out.varint(report.sent_bits);
  out.varint(report.delivered);
  out.varint(report.noise_us);
}

TimingReport read_report(Reader& in) {
  TimingReport timing{.chain = static_cast<ChainId>(in.varint())};
  timing::Report& report = timing.report;
  report.round = in.varint();
  const uint64_t head = in.varint();
  report.read_bits = head >> 3;
  report.mostly_blocked = (head & 4) != 0;
  report.final = (head & 2) != 0;
  report.confirmed = (head & 1) != 0;
  report.sent_bits = in.varint();
  report.delivered = in.varint();
  report.noise_us = in.varint();
  return timing;
}

void write_question(Writer& out, const Question& question) {
  write_position(out, question);
  out.varint(uint64_t{question.sums} << 1 | (question.shares ? 1 : 0));
}

Question read_question(Reader& in) {
  auto question = read_position<Question>(in);
  const uint64_t what = in.varint();
  question.sums = what >> 1;
  question.shares = (what & 1) != 0;
  return question;
}

void write_placing(Writer& out, const std::optional<Placing>& placing) {
  out.varint(placing ? placing->reader : 0);
  if (!placing) return;
  for (const Nanos each : {placing->time, placing->offset, placing->error}) out.zigzag(each);
  write_time(out, placing->doubt_until, kLongAgo);
}

std::optional<Placing> read_placing(Reader& in) {
  Placing placing{.reader = in.varint()};
  if (placing.reader == 0) return std::nullopt;
  for (Nanos* each : {&placing.time, &placing.offset, &placing.error}) *each = in.zigzag();
  placing.doubt_until = read_time(in, kLongAgo);
  return placing;
}

void write_share(Writer& out, const ShedShare& share, uint32_t key_print, uint16_t other_level) {
  out.varint(other_level);
  out.varint(share.level);
  out.varint(share.named.size());
  for (const Tag tag : share.named) out.fixed(tag, sizeof tag);
  out.fixed(key_print, sizeof key_print);
}

void read_share(Reader& in, ShedShare& share, uint32_t& key_print, uint16_t& other_level) {
  other_level = std::min<uint64_t>(in.varint(), ShedShare::kLevels);
  const uint64_t level = in.varint();
  const size_t named = in.count();
  if (level > ShedShare::kLevels || named > ShedShare::kMostNamed) return in.fail();
  share.raise(static_cast<int>(level));
  for (size_t left = named; left > 0; --left) share.add(static_cast<Tag>(in.fixed(sizeof(Tag))));
  key_print = in.fixed(sizeof key_print);
}

constexpr uint64_t kHasPort = 128;

void write_lapse(Writer& out, const Lapse& lapse, Nanos now) {
  out.fixed(static_cast<uint8_t>(lapse.kind) << 1 | static_cast<uint8_t>(lapse.side) |
                (lapse.port.empty() ? 0 : kHasPort),
            1);
  write_time(out, lapse.to, now);
  write_time(out, lapse.from, lapse.to);
  out.varint(lapse.packets);
  out.varint(lapse.chain);
  if (!lapse.port.empty()) write_port_addresses(out, lapse.port);
  if (lapse.kind == Lapse::Kind::kShed) write_share(out, lapse.shed, lapse.key_print, lapse.own_level);
}

Lapse read_lapse(Reader& in, Nanos now) {
  const uint64_t cause = in.fixed(1);
  Lapse lapse{.kind = static_cast<Lapse::Kind>((cause & ~kHasPort) >> 1),
              .side = static_cast<Side>(cause & 1)};
  if (lapse.kind > Lapse::Kind::kShed) in.fail();
  lapse.to = read_time(in, now);
  lapse.from = read_time(in, lapse.to);
  lapse.packets = in.varint();
  lapse.chain = in.varint();
  if ((cause & kHasPort) != 0) lapse.port = read_port_addresses(in);
  if (lapse.kind == Lapse::Kind::kShed) read_share(in, lapse.shed, lapse.key_print, lapse.own_level);
  return lapse;
}

// The receipt for `entered` less its absent packets, with its two times later by a nibble of
// milliseconds each.
Run mirror(const Run& entered, uint8_t lags) {
  Run run{.count = entered.count, .link_talk = entered.link_talk};
  run.first = wrapping_add(entered.first, (lags >> 4) * kMillisecond);
  run.last = wrapping_add(entered.last, (lags & 15) * kMillisecond);
  run.sum = entered.sum;
  run.envelopes = entered.envelopes;
  for (const Absent& absent : entered.absent) {
    --run.count;
    run.sum = (run.sum - absent.digest) & kSumMask;
    run.envelopes = (run.envelopes - witness_term(absent)) & kSumMask;
  }
  return run;
}

struct Mirroring {
  std::string lags;  // Empty if the runs do not mirror.
  bool rewrapped = false;
};

// How each of `runs` mirrors its like in `before`.
Mirroring find_mirroring(const std::vector<Run>& before, const std::vector<Run>& runs) {
  if (runs.size() != before.size()) return {};
  Mirroring found;
  for (size_t i = 0; i < runs.size(); ++i) {
    const Nanos first_lag = wrapping_sub(runs[i].first, before[i].first) / kMillisecond;
    const Nanos last_lag = wrapping_sub(runs[i].last, before[i].last) / kMillisecond;
    const uint8_t lags = (first_lag & 15) << 4 | (last_lag & 15);
    Run mirrored = mirror(before[i], lags);
    found.rewrapped |= std::exchange(mirrored.envelopes, runs[i].envelopes) != runs[i].envelopes;
    if (mirrored != runs[i]) return {};
    found.lags.push_back(static_cast<char>(lags));
  }
  return found;
}

void write_news(Writer& out, RunCodec& codec, const News& news, const News& before, Nanos now) {
  const auto [lags, rewrapped] = find_mirroring(before.runs, news.runs);
  const uint8_t flags =
      (news.key.side == Side::kOut ? kOutSide : 0) | (news.key.chain != before.key.chain ? kNewChain : 0) |
      (news.key.function != before.key.function ? kNewFunction : 0) | (news.start ? kHasStart : 0) |
      (news.through ? kHasThrough : 0) | (lags.empty() ? 0 : kMirrored) | (rewrapped ? kRewrapped : 0);
  out.fixed(flags | (lags.empty() ? std::min(news.runs.size(), kManyRuns) << kRunCountShift : 0), 1);
  if (flags & kNewChain) out.varint(news.key.chain - before.key.chain);
  if (flags & kNewFunction) out.fixed(news.key.function, 1);
  if (news.start) {
    out.fixed(news.start->log, sizeof(LogId));
    out.varint(uint64_t{news.start->settings_version} << 1 | (news.start->continues ? 1 : 0));
    out.varint(news.start->run);
    write_time(out, news.start->since, now);
    out.varint(news.start->blocks);
    write_placing(out, news.start->placing);
    out.varint(news.start->instances_version | (news.start->follows_end ? kFollowsEnd : 0));
  }
  if (news.through) write_time(out, *news.through, now);
  for (size_t i = 0; i < lags.size(); ++i) {
    out.raw(&lags[i], 1);
    if (rewrapped) out.fixed(news.runs[i].envelopes, kSumBytes);
  }
  if (flags & kMirrored) return;
  if (news.runs.size() >= kManyRuns) out.varint(news.runs.size());
  for (const Run& run : news.runs) codec.write(out, run);
}

News read_news(Reader& in, size_t& room, RunCodec& codec, const News& before, Nanos now) {
  const uint8_t flags = in.fixed(1);
  News news{.key = before.key};
  news.key.side = flags & kOutSide ? Side::kOut : Side::kIn;
  if (flags & kNewChain) news.key.chain += in.varint();
  if (flags & kNewFunction) news.key.function = in.fixed(1);
  if (flags & kHasStart) {
    LogStart& start = news.start.emplace();
    start.log = in.fixed(sizeof(LogId));
    const uint64_t version = in.varint();
    start.settings_version = version >> 1;
    start.continues = (version & 1) != 0;
    start.run = in.varint();
    start.since = read_time(in, now);
    start.blocks = in.varint();
    start.placing = read_placing(in);
    const uint64_t instances = in.varint();
    start.instances_version = static_cast<uint32_t>(instances);
    start.follows_end = (instances & kFollowsEnd) != 0;
  }
  if (flags & kHasThrough) news.through = read_time(in, now);
  if (flags & kMirrored) {
    for (const Run& entered : before.runs) {
      Run& run = news.runs.emplace_back(mirror(entered, in.fixed(1)));
      spend(in, room, weight_of(run));
      if (!in.ok()) break;
      if (flags & kRewrapped) run.envelopes = in.fixed(kSumBytes);
    }
    return news;
  }
  size_t left = flags >> kRunCountShift;
  if (left == kManyRuns) left = in.count();
  for (; left > 0 && in.ok(); --left) spend(in, room, weight_of(news.runs.emplace_back(codec.read(in))));
  return news;
}

Status check_version(Reader& in) {
  const uint64_t version = in.fixed(1);
  if (version == kVersion) return {};
  return fail(Code::kInvalid, "tap protocol version {} is not supported; this node speaks {}", version,
              kVersion);
}

}  // namespace

std::string encode(const Pull& pull) {
  std::string bytes;
  Writer out(bytes);
  out.fixed(kVersion, 1);
  out.fixed(pull.session, sizeof(pull.session));
  out.varint(pull.sequence);
  const PullKind kind = pull.questions_only ? kQuestionsOnly : pull.only.empty() ? kAllNews : kSomeNews;
  out.fixed(kind + (pull.orders.empty() ? 0 : kWithOrders), 1);
  write_list(out, pull.unsubscribe, [&](LogKey key) { write_key(out, key); });
  write_list(out, pull.subscribe, [&](const Subscribe& position) {
    write_position(out, position);
    out.varint(position.settings_version + 1U);
    const std::optional<Tallying>& tallying = position.tallying;
    out.varint(tallying ? tallying->marks + 1 + (tallying->accesses ? kWithAccesses : 0) +
                              (tallying->levels ? 2 * kWithAccesses : 0)
                        : 0);
    if (tallying) out.varint(uint64_t{tallying->most} * 2 + (tallying->formers ? 1 : 0));
  });
  write_list(out, pull.release, [&](const Release& position) { write_position(out, position); });
  write_list(out, pull.questions, [&](const Question& question) { write_question(out, question); });
  write_list(out, pull.reports, [&](const TimingReport& report) { write_report(out, report); });
  write_list(out, pull.limits, [&](const PathLimits& limits) {
    for (const uint32_t each :
         {limits.chain, limits.harm.hold_us, limits.harm.max_delay_us, limits.longest_datagram})
      out.varint(each);
  });
  out.varint(pull.wait / kMillisecond);
  write_placing(out, pull.placing);
  ChainId last = 0;
  if (kind == kSomeNews)
    write_list(out, pull.only, [&](ChainId id) { out.varint(id - std::exchange(last, id)); });
  if (pull.orders.empty()) return bytes;
  write_list(out, pull.orders, [&](const ShedOrder& order) {
    out.varint(order.chain);
    write_share(out, order.share, order.key_print, order.level);
  });
  return bytes;
}

Result<Pull> decode_pull(std::string_view bytes) {
  Reader in(bytes);
  if (const Status known = check_version(in); !known) return known.error();
  Pull pull;
  size_t room = kMostInPull;
  pull.session = in.fixed(sizeof(pull.session));
  pull.sequence = in.varint();
  const uint64_t flagged_kind = in.fixed(1);
  const uint64_t kind = flagged_kind % kWithOrders;
  pull.questions_only = kind == kQuestionsOnly;
  pull.unsubscribe = read_list(in, room, [&] { return read_key(in); });
  pull.subscribe = read_list(in, room, [&] {
    auto position = read_position<Subscribe>(in);
    position.settings_version = in.varint() - 1;
    const uint64_t tallying = in.varint();
    if (tallying > 4 * kWithAccesses) in.fail();
    if (const uint64_t most = tallying != 0 ? in.varint() : 0; tallying != 0)
      position.tallying = {static_cast<Marks>((tallying - 1) % kWithAccesses),
                           static_cast<uint32_t>(most / 2), most % 2 == 1,
                           ((tallying - 1) & kWithAccesses) != 0, tallying > 2 * kWithAccesses};
    if (tallying != 0 && position.tallying->most == 0) in.fail();
    return position;
  });
  pull.release = read_list(in, room, [&] { return read_position<Release>(in); });
  pull.questions = read_list(in, room, [&] { return read_question(in); });
  pull.reports = read_list(in, room, [&] { return read_report(in); });
  pull.limits = read_list(in, room, [&] {
    const auto number = [&] { return static_cast<uint32_t>(in.varint()); };
    return PathLimits{number(), {number(), number()}, number()};
  });
  pull.wait = static_cast<uint32_t>(in.varint()) * kMillisecond;
  pull.placing = read_placing(in);
  ChainId last = 0;
  if (kind == kSomeNews) pull.only = read_list(in, room, [&] { return last += in.varint(); });
  if (flagged_kind >= kWithOrders) {
    pull.orders = read_list(in, room, [&] {
      ShedOrder order{static_cast<ChainId>(in.varint())};
      read_share(in, order.share, order.key_print, order.level);
      return order;
    });
  }
  if (kind > kSomeNews || (kind == kSomeNews && pull.only.empty()) || !std::ranges::is_sorted(pull.only))
    in.fail();
  if (!in.ok()) return fail(Code::kInvalid, "malformed pull");
  return pull;
}

std::string encode(const PullAnswer& answer) {
  std::string bytes;
  Writer out(bytes);
  RunCodec codec(answer.now);
  out.fixed(kVersion, 1);
  out.fixed(answer.boot, sizeof(answer.boot));
  out.zigzag(answer.now);
  write_time(out, answer.through, answer.now);
  const bool has_tallies =
      std::ranges::any_of(answer.news, [](const News& news) { return !news.tallies.empty(); });
  const bool has_limits =
      std::ranges::any_of(answer.news, [](const News& news) { return news.longest_datagram != kAnyLength; });
  out.fixed((has_tallies ? kHasTallies : 0) | (has_limits ? kHasLimits : 0) | (answer.more ? kMore : 0) |
                (answer.wall_offset ? kHasWall : 0) | (answer.woke ? kHasWoken : 0) |
                (answer.machine ? kHasMachine : 0),
            1);
  if (answer.wall_offset) out.zigzag(*answer.wall_offset);
  if (answer.woke) write_time(out, *answer.woke, answer.now);
  if (answer.machine) out.fixed(*answer.machine, sizeof(uint64_t));
  write_list(out, answer.lapses, [&](const Lapse& lapse) { write_lapse(out, lapse, answer.now); });
  const News none;
  const News* before = &none;
  write_list(out, answer.news, [&](const News& news) {
    write_news(out, codec, news, *std::exchange(before, &news), answer.now);
    if (has_limits) out.varint(kAnyLength - news.longest_datagram);
    if (has_tallies)
      write_list(out, news.tallies, [&](const Tally& tally) { write_tally(out, tally, answer.now); });
  });
  write_list(out, answer.evidence, [&](const Evidence& evidence) {
    write_question(out, evidence.question);
    codec.write(out, evidence.details);
    write_list(out, evidence.sums, [&](Sum sum) { out.fixed(sum, kSumBytes); });
  });
  return bytes;
}

Result<PullAnswer> decode_pull_answer(std::string_view bytes, size_t room) {
  Reader in(bytes);
  if (const Status known = check_version(in); !known) return known.error();
  PullAnswer answer;
  answer.boot = in.fixed(sizeof(answer.boot));
  answer.now = in.zigzag();
  answer.through = read_time(in, answer.now);
  const uint64_t flags = in.fixed(1);
  answer.more = (flags & kMore) != 0;
  if (flags & kHasWall) answer.wall_offset = in.zigzag();
  if (flags & kHasWoken) answer.woke = read_time(in, answer.now);
  if (flags & kHasMachine) answer.machine = in.fixed(sizeof(uint64_t));
  answer.lapses = read_list(in, room, [&] { return read_lapse(in, answer.now); });
  RunCodec codec(answer.now);
  const News none;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    spend(in, room, 1);
    answer.news.push_back(
        read_news(in, room, codec, answer.news.empty() ? none : answer.news.back(), answer.now));
    if (flags & kHasLimits)
      answer.news.back().longest_datagram -= std::min<uint64_t>(in.varint(), kAnyLength);
    if ((flags & kHasTallies) == 0) continue;
    answer.news.back().tallies = read_list(in, room, [&] {
      Tally tally = read_tally(in, answer.now);
      spend(in, room, tally.weight() - 1);
      return tally;
    });
  }
  answer.evidence = read_list(in, room, [&] {
    Evidence evidence{.question = read_question(in)};
    evidence.details = codec.read_details(in);
    spend(in, room, evidence.details.size());
    evidence.sums = read_list(in, room, [&] { return in.fixed(kSumBytes); });
    return evidence;
  });
  if (!in.ok()) return fail(Code::kInvalid, "malformed answer to a pull");
  return answer;
}

}  // namespace cw::tap
