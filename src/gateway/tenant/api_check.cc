// The endpoint that watches a chain's traffic for a while, and names the mistakes in its settings. It is the
// operator's, but reads verdicts as tenants do.

#include "base/stages.h"
#include "gateway/operator/diagnosis.h"
#include "gateway/operator/proto_json.h"
#include "gateway/tenant/api.h"
#include "gateway/tenant/verdict_read.h"
#include "ledger/zone.h"
#include "tap/pull.h"

namespace cw::node {

using namespace tenant;

namespace {

constexpr Nanos kUsualLength = 3 * kSecond;
constexpr Nanos kAnswerWait = 4 * kSecond;
constexpr Nanos kVerdictWait = 8 * kSecond;
constexpr size_t kMostFindings = 10'000;
constexpr Nanos kReadAgain = 200 * kMillisecond;

class Check : public std::enable_shared_from_this<Check> {
 public:
  Check(LedgerAccess& ledger, const pb::ChainRecord& record, std::shared_ptr<http::Responder> responder)
      : ledger_(ledger), chain_(record.chain()), group_(record.group()), responder_(std::move(responder)) {
    query_.set_chain(chain_.id());
  }

  // It first finds where the chain's list ends.
  void start(Nanos length) {
    pb::VerdictQuery end = query_;
    end.set_backward(true);
    read_verdicts(ledger_, {}, group_, end,
                  [self = shared_from_this(), length](const Result<VerdictRange>& range) {
                    if (!range) return respond(*self->responder_, range.error());
                    self->query_.set_from(range->to);
                    self->survey(length);
                  });
  }

 private:
  void survey(Nanos length) {
    ended_ = ledger_.runtime().now() + length;
    request_.set_chain(chain_.id());
    request_.set_version(chain_.version());
    request_.set_milliseconds(length / kMillisecond);
    awaited_ = taps_of(chain_).size();
    for (const pb::Tap* tap : taps_of(chain_)) ask(*tap, ledger_.runtime().now() + kAnswerWait);
  }

  void ask(const pb::Tap& tap, Nanos tries_until) {
    call<pb::TapSurvey>(
        ledger_.runtime(), tap.rpc_address(), tap::kSurvey, request_,
        request_.milliseconds() * kMillisecond + kAnswerWait,
        [self = shared_from_this(), &tap, tries_until](Result<pb::TapSurvey> survey) {
          Runtime& runtime = self->ledger_.runtime();
          if (!survey && survey.error().code == Code::kNotFound && runtime.now() < tries_until) {
            runtime.after(kReadAgain, [self, &tap, tries_until] { self->ask(tap, tries_until); });
            return;
          }
          self->surveys_.emplace(tap.node(), std::move(survey));
          if (--self->awaited_ == 0) self->read_findings();
        });
  }

  void read_findings() {
    query_.set_limit(ledger::kMaxReadVerdicts);
    query_.mutable_filter()->set_outcomes(ledger::bit_of(Outcome::kTampered) |
                                          ledger::bit_of(Outcome::kUnverifiable));
    read_verdicts(ledger_, {}, group_, query_,
                  [self = shared_from_this()](const Result<VerdictRange>& range) {
                    if (!range) return respond(*self->responder_, range.error());
                    self->take(*range);
                  });
  }

  void take(const VerdictRange& range) {
    query_.set_from(range.to);
    for (const auto& each : range.verdicts) {
      const Verdict& verdict = each.verdict;
      if (verdict.settings_version < chain_.version()) continue;
      std::ranges::remove_copy_if(verdict.findings, std::back_inserter(told_.findings), is_labelled);
      if (verdict.reason == Reason::kLateOrInjected) {
        told_.undecided.insert(verdict.where);
      } else if (verdict.outcome == Outcome::kUnverifiable && !verdict.intact) {
        told_.unjudged.emplace(verdict.where, verdict.reason);
      }
    }
    told_.is_whole = (range.complete_at >= ended_ && !range.more) || told_.findings.size() >= kMostFindings;
    const bool all_answered =
        std::ranges::all_of(surveys_, [](const auto& each) { return bool(each.second); });
    if (told_.is_whole || !all_answered || ledger_.runtime().now() >= ended_ + kVerdictWait)
      return conclude();
    ledger_.runtime().after(range.more ? 0 : kReadAgain,
                            [self = shared_from_this()] { self->read_findings(); });
  }

  // A chain's first seconds may not be judged, so it watches again while there is time.
  void conclude() {
    const pb::ChainCheck check = diagnose(chain_, surveys_, told_);
    const Nanos length = request_.milliseconds() * kMillisecond;
    if (check.problems().empty() || check.problems(0).kind() != "not_judged" ||
        ledger_.runtime().now() + length > watches_until_)
      return responder_->respond({.body = to_json(check) + "\n"});
    surveys_.clear();
    told_ = {};
    if (const pb::ChainRecord* record = ledger_.directory().find_chain(chain_.id())) chain_ = record->chain();
    survey(length);
  }

  LedgerAccess& ledger_;
  pb::Chain chain_;
  uint32_t group_;
  std::shared_ptr<http::Responder> responder_;
  pb::VerdictQuery query_;
  pb::SurveyRequest request_;
  Nanos watches_until_ = ledger_.runtime().now() + tap::kLongestSurvey;
  Nanos ended_ = 0;
  size_t awaited_ = 0;
  Surveys surveys_;
  Told told_;
};

}  // namespace

Status TenantApi::check_chain(Call& call) {
  if (!call.admits_operator()) return {};
  const auto chain = placed_chain(call);
  if (!chain) return chain.error();
  const Nanos length = call.params.get("for", parse_duration).value_or(kUsualLength);
  if (Status valid = call.params.status(); !valid) return valid;
  if (length < kSecond || length > tap::kLongestSurvey)
    return fail(Code::kInvalid, "a check lasts from 1s to {}", format_duration(tap::kLongestSurvey));
  const pb::ChainRecord& record = *directory_.find_chain(chain->id);
  if (record.chain().removed()) return fail(Code::kNotFound, "chain '{}' has been removed", chain->name);
  std::make_shared<Check>(ledger_, record, call.responder)->start(length);
  return {};
}

}  // namespace cw::node
