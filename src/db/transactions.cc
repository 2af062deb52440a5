#include "db/transactions.h"

#include "base/rules.h"
#include "db/receipts.h"
#include "db/retries.h"
#include "db/writes.h"
#include "env/meter.h"
#include "shard/overlay.h"

namespace varde {
namespace {

constexpr size_t kMostReceipts = 10'000;

bool invites_a_retry(const Error& error) {
  return error.code == Errc::unavailable || error.code == Errc::overloaded || error.code == Errc::disk_full;
}

// One request.
class ShortTransaction {
 public:
  ShortTransaction(const Context& context, Session& session, Transaction transaction)
      : context_(context),
        session_(session),
        transaction_(std::move(transaction)),
        deadline_(context.deadline()),
        reader_(context, deadline_),
        named_(features_named(transaction_.writes)) {
    const uint64_t seed = context.env.random().next();
    outcome_.ids = ids_of(transaction_.writes, seed);
    if (transaction_.retry_key.empty() || !enforced("retry-keys")) return;
    retry_record_ =
        make_retry_record(encode(transaction_) + session.user, first_home(transaction_.writes), encode(seed));
  }

  Task<Result<Outcome>> run(Committer& committer, Workspaces& workspaces) {
    if (const Status verified = co_await verify_receipts(); !verified) {
      // A restore keeps the records of retry keys, but not the secret that signed their receipts.
      const Status looked = co_await find_earlier_try(deadline_);
      if (!done_before_) co_return (looked ? verified : looked).error();
      co_return conclude();
    }
    if (transaction_.writes.size() >= kManyWrites) co_await give_way(context_.env);
    const Result<Timestamp> at =
        transaction_.workspace == kLiveMap
            ? co_await committer.commit([this](auto refusal) { return plan(refusal); }, deadline_)
            : co_await workspaces.amend(
                  session_, transaction_.workspace, deadline_, [this](Draft& draft) { return edit(draft); },
                  retry_record_);
    if (at) {
      outcome_.at = *at;
    } else if (!done_before_) {
      error_ = at.error();
      // The live map needs no old history, so another try can succeed, and this refusal must not be final.
      if (at.is(Errc::history_gone) && transaction_.workspace == kLiveMap) error_ = too_slow_to_commit();
      const Status settled = co_await settle_failure(committer);
      if (!settled && !done_before_) co_return settled.error();
    }
    co_return conclude();
  }

 private:
  Result<Outcome> conclude() {
    if (error_ && !outcome_.refused) return *error_;
    if (!outcome_.refused) advance(session_, outcome_.at);
    return std::move(outcome_);
  }

  Task<Status> verify_receipts() {
    if (transaction_.receipts.size() > kMostReceipts)
      co_return fail(Errc::too_large, "a transaction may have {} receipts at most", kMostReceipts);
    Meter meter(context_.env);
    for (const std::string& text : transaction_.receipts) {
      co_await meter.pace();
      charge(1us + Duration(4ns) * text.size());
      receipts_.push_back(CO_TRY(verify<Receipt>(context_, text)));
      if (receipts_.back().overlay.value_or(OverlayView{}).space != transaction_.workspace) {
        co_return Error{Errc::unprocessable,
                        "a receipt is only good where it was read: in its workspace, or on the live map"};
      }
      context_.clock.observe(receipts_.back().at);
    }
    co_return Done{};
  }

  // Fails, to stop the planning, if an earlier try has settled the request or cannot be ruled out.
  Task<Status> find_earlier_try(Instant deadline) {
    if (!retry_record_) co_return Done{};
    const std::optional<Row> record =
        CO_TRY(co_await find_retry_record(context_, retry_record_->row, deadline));
    if (!record) co_return Done{};
    const BytesView result = record->feature().payload();
    if (Result<Refusal> refusal = decode<Refusal>(result)) {
      error_ = std::move(refusal->error);
      outcome_.refused = std::move(refusal->conflicts);
      advance(session_, record->version);
    } else {
      error_.reset();
      outcome_ = {record->version, ids_of(transaction_.writes, CO_TRY(decode<uint64_t>(result)))};
    }
    done_before_ = true;
    co_return Error{Errc::exists};
  }

  // The failure may be the work of an earlier try, and one that the client gave up on may still be on its
  // way. So a refusal takes the retry record's place before it is told, and no other try can commit.
  Task<Status> settle_failure(Committer& committer) {
    if (!retry_record_ || error_->code == Errc::outcome_unknown) co_return Done{};
    const Instant deadline = last_look_deadline(context_.env, deadline_);
    if (!invites_a_retry(*error_) && enforced("final-refusals")) {
      const RowKey row = retry_record_->row;
      const Bytes note =
          make_note(row.id, box_of(row.id.home), encode(Refusal{0, *error_, outcome_.refused}));
      const auto refuse = [&](std::optional<Vote::Kind> refusal) -> Task<Result<Plan>> {
        if (refusal == Vote::Kind::mismatched) CO_TRY(co_await find_earlier_try(deadline));
        co_return Plan{.changes = {{row, std::nullopt, note}}};
      };
      const Result<Timestamp> recorded = co_await committer.commit(refuse, deadline);
      if (recorded || done_before_) co_return Done{};
      error_ = recorded.error();
      outcome_.refused.reset();
    }
    co_return co_await find_earlier_try(deadline);
  }

  Task<Status> renew_receipts(View now) {
    outcome_.refused = CO_TRY(co_await renew(reader_, receipts_, now));
    if (!outcome_.refused) co_return Done{};
    advance(session_, context_.clock.now());
    co_return Error{Errc::conflict};
  }

  Task<Result<std::vector<Rewrite>>> rewrites_in(View view) {
    Reader::Lookups lookups;
    if (!named_.empty()) lookups = CO_TRY(co_await reader_.look_up(named_, view));
    if (view.time.mode == ReadTime::Mode::fresh) advance(session_, lookups.at);
    co_return rewrite(transaction_.writes, outcome_.ids, named_, std::move(lookups.found));
  }

  Task<Result<Plan>> plan(std::optional<Vote::Kind> refusal) {
    // Fresh even with a token, or a refusal could leave out a clash that was acknowledged to someone else.
    const View present{{ReadTime::Mode::fresh, session_.token.value_or(kNever)}};
    if (refusal == Vote::Kind::mismatched) CO_TRY(co_await find_earlier_try(deadline_));
    if (refusal == Vote::Kind::clashed) CO_TRY(co_await renew_receipts(present));

    // The votes check a guess that leads to a commit. One that leads to an error has to be checked here.
    Result<std::vector<Rewrite>> rewrites = co_await rewrites_in({{ReadTime::Mode::peek}});
    if (!rewrites && !rewrites.is(Errc::unavailable) && !rewrites.is(Errc::too_large)) {
      rewrites = co_await rewrites_in({{ReadTime::Mode::fresh}});
      // If the client had seen the feature that is now missing or taken, the cause is a conflict.
      if (rewrites.is(Errc::not_found) || rewrites.is(Errc::exists)) CO_TRY(co_await renew_receipts(present));
    }
    if (!rewrites) co_return rewrites.error();

    Plan plan{.after = session_.token.value_or(kNever), .author = session_.user};
    for (const Receipt& receipt : receipts_) plan.premises.push_back({receipt.query, receipt.at});
    plan.changes.reserve(rewrites->size() + 1);
    for (Rewrite& feature : *rewrites) {
      plan.changes.push_back({{live_layer(feature.key.collection), feature.key.id},
                              std::move(feature.was.base),
                              std::move(feature.image),
                              feature.new_id});
    }
    if (retry_record_) plan.changes.push_back(*retry_record_);
    if (plan.changes.empty() && plan.premises.empty()) plan.after = context_.clock.now();
    co_return plan;
  }

  // A workspace's changes are serial, so what holds in the draft's view holds at its commit.
  Task<Status> edit(Draft& draft) {
    if (std::exchange(drafted_, true)) CO_TRY(co_await find_earlier_try(deadline_));
    if (std::ranges::any_of(receipts_, [&](const Receipt& receipt) {
          return receipt.overlay->edition != draft.record.edition;
        })) {
      CO_TRY(co_await renew_receipts(draft.view()));
    }
    std::vector<Query> reads;
    reads.reserve(receipts_.size());
    for (const Receipt& receipt : receipts_) reads.push_back(receipt.query);
    CO_TRY(co_await draft.depend_on(reader_, std::move(reads)));

    std::vector<Rewrite> rewrites = CO_TRY(co_await rewrites_in(draft.view()));
    for (Rewrite& feature : rewrites) {
      draft.write(feature.key, feature.was, feature.was.base, std::move(feature.image), feature.fields,
                  feature.new_id);
    }
    co_return Done{};
  }

  const Context& context_;
  Session& session_;
  Transaction transaction_;
  Instant deadline_;
  Reader reader_;
  std::vector<FeatureKey> named_;
  std::vector<Receipt> receipts_;
  std::optional<Change> retry_record_;
  Outcome outcome_;
  std::optional<Error> error_;
  bool done_before_ = false;
  bool drafted_ = false;
};

}  // namespace

Task<Result<Outcome>> run_transaction(const Context& context, Committer& committer, Workspaces& workspaces,
                                      Session& session, Transaction transaction) {
  co_return co_await ShortTransaction(context, session, std::move(transaction)).run(committer, workspaces);
}

}  // namespace varde
