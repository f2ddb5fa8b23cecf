// The endpoints for signed exports.

#include "base/text.h"
#include "gateway/tenant/api.h"
#include "gateway/tenant/export_format.h"
#include "gateway/tenant/limits.h"
#include "gateway/tenant/whole_until.h"

namespace cw::node {

using namespace tenant;

namespace {

constexpr uint32_t kVerdictsAtOnce = 1'000;
constexpr Nanos kLookForPlaceEvery = 100 * kMillisecond;

Json time_json(std::optional<Nanos> time) { return time ? Json(format_time(*time)) : Json(); }

// Finds the period's last verdict and its first, and then sends every verdict between them, whatever its
// time. It reads a page only once the client has taken the one before.
class Export : public std::enable_shared_from_this<Export> {
 public:
  struct Order {
    Share share;
    std::string tenant;
    ChainRef chain;
    pb::VerdictFilter period;
    Key secret;
    std::function<Status()> allowed;  // Whether the token is still good.
    std::shared_ptr<http::Responder> responder;
    std::shared_ptr<int> asked;
    std::weak_ptr<int> running;
  };

  Export(LedgerAccess& ledger, Order order)
      : ledger_(ledger), order_(std::move(order)), writer_(order_.secret) {
    query_.set_chain(order_.chain.id);
    query_.set_limit(1);
    query_.set_backward(true);
    *query_.mutable_filter() = asked_ = order_.period;
  }

  void start() {
    if (order_.responder->closed()) return;
    if (order_.running.use_count() > kExportsAtOnce) {
      ledger_.runtime().after(kLookForPlaceEvery, [self = shared_from_this()] { self->start(); });
      return;
    }
    running_ = order_.running.lock();
    read(&Export::note_dates);
  }

 private:
  void read(void (Export::*take)(const VerdictRange&)) {
    if (order_.responder->closed()) return;
    if (const Status allowed = order_.allowed(); !allowed) return give_up(allowed.error());
    read_verdicts(ledger_, order_.share, order_.chain.group, query_,
                  [self = shared_from_this(), take](const Result<VerdictRange>& range) {
                    range ? (*self.*take)(*range) : self->give_up(range.error());
                  });
  }

  // A duration is signed as the dates that it holds on both clocks.
  void note_dates(const VerdictRange& range) {
    pb::VerdictFilter& period = order_.period;
    if (period.durations().has_since()) period.set_since(period.durations().since() + range.most_offset);
    if (period.durations().has_until()) period.set_until(period.durations().until() + range.least_offset);
    pb::VerdictQuery as_signed = query_;
    *as_signed.mutable_filter() = period;
    // A tagger that was silent gives its blocks after the chain was complete past them. Only a date finds
    // those.
    const pb::ChainRecord* record = ledger_.directory().find_chain(order_.chain.id);
    if (period.durations().has_until() && record != nullptr && !record->chain().more_taggers().empty())
      (by_date_ = as_signed)->mutable_filter()->mutable_durations()->clear_until();
    read_whole_until(ledger_, order_.share, order_.chain.group, as_signed, range,
                     [self = shared_from_this(), range](const auto& date) {
                       if (!date) return self->give_up(date.error());
                       self->complete_until_ = *date;
                       self->find_last(range);
                     });
  }

  void find_last(const VerdictRange& range) {
    if (range.verdicts.empty() && range.more) {
      query_.set_to(range.from);
      return read(&Export::find_last);
    }
    end_ = std::max(end_, range.verdicts.empty() ? range.from : range.verdicts.front().sequence + 1);
    if (by_date_) {
      query_ = *std::exchange(by_date_, std::nullopt);
      return read(&Export::find_last);
    }
    *query_.mutable_filter() = asked_;
    query_.set_to(end_);
    query_.set_backward(false);
    read(&Export::find_first);
  }

  void find_first(const VerdictRange& range) {
    expired_ |= range.expired;
    lost_ |= range.lost_within;
    query_.set_from(range.verdicts.empty() ? range.to : range.verdicts.front().sequence);
    if (range.verdicts.empty() && range.more) return read(&Export::find_first);
    query_.set_to(std::max(query_.from(), query_.to()));
    query_.clear_filter();
    query_.set_limit(kVerdictsAtOnce);
    begun_ = true;
    http::Response head{.content_type = "application/x-ndjson", .headers = {{"cache-control", "no-store"}}};
    order_.responder->begin(std::move(head));
    std::string line;
    writer_.add(dump({{"export", header()}}), line);
    write_and_go_on(std::move(line));
  }

  Json header() const {
    const pb::VerdictFilter& period = order_.period;
    return {{"format", kExportFormat},
            {"tenant", order_.tenant},
            {"chain", order_.chain.name},
            {"chain_id", order_.chain.id},
            {"since", time_json(period.has_since() ? std::optional(period.since()) : std::nullopt)},
            {"until", time_json(period.has_until() ? std::optional(period.until()) : std::nullopt)},
            {"complete_until", time_json(complete_until_)},
            {"first_sequence", query_.from()},
            {"end_sequence", query_.to()},
            {"expired", expired_},
            {"lost", lost_},
            {"clock", "ledger"},
            {"clock_stepped", false},
            {"made_at", format_time(ledger_.runtime().wall())},
            {"signer", signer_of(order_.secret)}};
  }

  void send(const VerdictRange& range) {
    if (range.expired || range.to == query_.from())
      return give_up(fail(Code::kUnavailable, "verdicts went from the ledger during the export; try again"));
    std::string lines;
    for (const NumberedVerdict& numbered : range.verdicts) {
      std::string object;
      append_verdict(object, order_.chain, numbered);
      writer_.add(object, lines);
    }
    query_.set_from(range.to);
    lines.empty() ? read(&Export::send) : write_and_go_on(std::move(lines));
  }

  void write_and_go_on(std::string lines) {
    if (query_.from() < query_.to())
      return order_.responder->write(std::move(lines),
                                     [self = shared_from_this()] { self->read(&Export::send); });
    order_.responder->write(lines + writer_.seal(), {});
    order_.responder->end();
  }

  void give_up(const Error& error) {
    if (!begun_) return respond(*order_.responder, error);
    order_.responder->write(dump({{"error", error.message}}) + '\n', {});
    order_.responder->end();
  }

  LedgerAccess& ledger_;
  Order order_;
  ExportWriter writer_;
  pb::VerdictQuery query_;
  pb::VerdictFilter asked_;
  std::optional<pb::VerdictQuery> by_date_;  // A second search for the end, which is yet to be made.
  uint64_t end_ = 0;
  std::shared_ptr<int> running_;
  std::optional<Nanos> complete_until_;
  bool expired_ = false;
  bool lost_ = false;
  bool begun_ = false;
};

}  // namespace

Result<Key> TenantApi::export_secret() const {
  auto secret = Key::from_bytes(directory_.export_key());
  if (!secret) return fail(Code::kUnavailable, "the cluster has yet to make its export key; try again");
  return secret;
}

Status TenantApi::export_verdicts(Call& call) {
  const auto chain = placed_chain(call);
  if (!chain) return chain.error();
  pb::VerdictFilter period;
  call.params.period(period);
  if (Status valid = call.params.status(); !valid) return valid;
  if (period.has_since() && period.has_until() && period.since() > period.until())
    return fail(Code::kInvalid, "the period ends before it begins");
  const auto secret = export_secret();
  if (!secret) return secret.error();
  const auto allowed = [this, token = call.token()]() -> Status {
    if (!directory_.authenticate(token, runtime_.wall()))
      return fail(Code::kDenied, "the token is no longer valid");
    return streams_.tokens_known();
  };
  const ExportPlaces& places = exports_[call.principal.tenant];
  if (places.asked.use_count() > kExportsAtOnce + kExportsWaiting)
    return fail(Code::kLimit, "a tenant may have {} exports waiting on one gateway", kExportsWaiting);
  std::make_shared<Export>(
      ledger_, Export::Order{call.share(true), directory_.find_chain(chain->id)->chain().tenant(), *chain,
                             period, *secret, allowed, call.responder, places.asked, places.running})
      ->start();
  return {};
}

Status TenantApi::show_signer(Call& call) {
  if (Status valid = call.params.status(); !valid) return valid;
  const auto secret = export_secret();
  if (!secret) return secret.error();
  respond(*call.responder, Json{{"signer", signer_of(*secret)}});
  return {};
}

}  // namespace cw::node
