#include "coordinator/commit/transactions.h"

#include "base/env/meter.h"
#include "base/rules.h"
#include "coordinator/commit/retries.h"
#include "coordinator/commit/staged_writes.h"
#include "coordinator/commit/stranded.h"
#include "coordinator/commit/writes.h"
#include "coordinator/pieces/drafted.h"
#include "coordinator/search/receipts.h"
#include "coordinator/search/searches.h"
#include "coordinator/workspace/authorship.h"
#include "coordinator/workspace/given_up_ends.h"
#include "shard/protocol/outline.h"
#include "shard/protocol/overlay.h"

namespace varde {
namespace {

constexpr size_t kMostPremiseText = 8 << 20;
constexpr int kChecksThatEarnTime = 3;  // Or a commit that is always outrun would never end.

// Whether its request may hold some of the node's memory.
bool is_large(const Transaction& transaction) {
  size_t bytes = 0;
  const auto fills = [&](const auto& one) { return (bytes += encoded_size(one)) >= kSmallestChargedWrite; };
  return std::ranges::any_of(transaction.writes, fills) || std::ranges::any_of(transaction.receipts, fills);
}

// One request.
class ShortTransaction {
 public:
  ShortTransaction(const Context& context, Committer& committer, Session& session,
                   const Transaction& transaction, Instant deadline)
      : context_(context),
        committer_(committer),
        session_(session),
        transaction_(transaction),
        deadline_(deadline),
        reader_(context, deadline_),
        rewriter_(context, session, transaction_, deadline_),
        is_large_(is_large(transaction)) {}

  Task<Result<Outcome>> run(Workspaces& workspaces) {
    if (session_.unkeyed) headway_.stop();  // It is promised to be decided in a fixed time.
    const uint64_t seed = context_.env.random().next();
    outcome_.ids = co_await rewriter_.identify(seed);
    for (const FeatureId record : transaction_.retry.records) {
      if (enforced("retry-keys")) retry_records_.push_back(make_retry_record(record, result_for(seed)));
    }
    if (rewriter_.cuts().has_statements()) CO_TRY(co_await await_format(context_, kPiecesFormat, deadline_));
    if (transaction_.retry.refusal) {
      error_ = transaction_.retry.refusal;
      const Status settled = co_await settle_failure();
      co_return settled || done_before_ ? conclude() : settled.error();
    }
    if (const Status verified = co_await verify_receipts(); !verified) {
      // A restore keeps the records of retry keys, but not the secret that signed their receipts.
      const Status looked = co_await find_earlier_try(deadline_);
      if (!done_before_) co_return (looked ? verified : looked).error();
      co_return conclude();
    }
    if (session_.seen != kNever && session_.seen > context_.clock.now())
      CO_TRY(co_await await_snapshot(context_, session_.seen));
    const auto edit_draft = [this](Draft& draft) { return edit(draft); };
    const auto commit_in_time = [&] {
      return transaction_.workspace == kLiveMap
                 ? commit_to_the_map(workspaces.guard())
                 : workspaces.amend(session_, transaction_.workspace, deadline_, edit_draft, retry_records_);
    };
    const auto commit = [&]() -> Task<Result<Timestamp>> {
      if (is_large_) CO_TRY(co_await await_homes());
      Result<Timestamp> at = co_await commit_in_time();
      if (!std::exchange(starts_again_, false)) co_return at;
      staged_.reset();
      staged_draft_.reset();
      co_return co_await commit_in_time();
    };
    Inspection& inspection = rewriter_.inspection();
    Result<Timestamp> at = co_await commit();
    for (Violations last; at.is(Errc::unprocessable) && !inspection.violations().empty();) {
      // A rival may have taken a UUID, or have referred to what is deleted, between a search and the check.
      const bool may_pass = rewriter_.has_searched() && transaction_.workspace == kLiveMap &&
                            std::exchange(last, inspection.violations()) != inspection.violations();
      Result<bool> outdated = true;
      if (!may_pass) outdated = co_await inspection.is_outdated(deadline_);
      if (may_pass && context_.env.now() >= deadline_) outdated = too_slow_to_commit();
      if (!outdated) at = outdated.error();
      if (outdated && !*outdated) outcome_.refused = Conflicts{.violations = inspection.violations()};
      if (!outdated || !*outdated) break;
      staged_.reset();
      inspection.restart();
      at = co_await commit();
    }
    if (at) {
      outcome_.at = *at;
    } else if (!done_before_) {
      error_ = at.error();
      // The live map needs no old history, so another try can succeed, and this refusal must not be final.
      if (at.is(Errc::history_gone) && transaction_.workspace == kLiveMap) error_ = too_slow_to_commit();
      const Status settled = co_await settle_failure();
      if (!settled && !done_before_) co_return settled.error();
    }
    co_return conclude();
  }

 private:
  // Before it fetches or stages anything there. Only for one shard, since the suspicion may be out of date.
  Task<Status> await_homes() {
    if (transaction_.workspace != kLiveMap) {
      const Key home = record_row(transaction_.workspace).id.home;
      if (lacks_majority(context_.router, home)) co_return co_await await_majority(context_, home, deadline_);
    }
    Meter meter(context_.env);
    for (const FeatureId id : outcome_.ids) {
      if (meter.spent()) co_await meter.refill();
      charge(50ns);
      if (lacks_majority(context_.router, id.home))
        co_return co_await await_majority(context_, id.home, deadline_);
    }
    co_return Done{};
  }

  // Any wait can outlast a short recent window, and with it the history that staged writes rest on.
  Task<Result<Timestamp>> commit_to_the_map(ApprovalGuard& guard) {
    std::optional<RowKey> row;
    if (!transaction_.writes.empty())
      row = {live_layer(transaction_.writes.front().collection), outcome_.ids.front()};
    awaits_first_turn_ = true;
    const auto planner = [&](auto refusal) {
      awaits_first_turn_ = false;
      return plan(guard, refusal);
    };
    for (;; staged_.reset()) {
      Result<Timestamp> at =
          co_await committer_.commit_for(session_, planner, deadline_, /*crowded=*/false, row);
      if (!at.is(Errc::history_gone) || !staged_ || context_.env.now() >= deadline_) co_return at;
    }
  }

  [[nodiscard]] Bytes result_for(uint64_t seed) const {
    if (rewriter_.converted_inserts().empty()) return encode(seed);
    ConvertedIds ids{seed};
    for (const uint32_t write : rewriter_.converted_inserts()) ids.homes.push_back(outcome_.ids[write].home);
    return encode(ids);
  }

  Task<Result<std::vector<FeatureId>>> ids_in(BytesView result, Instant deadline) {
    Result<ConvertedIds> made = decode<ConvertedIds>(result);
    if (!made) made = ConvertedIds{CO_TRY(decode<uint64_t>(result))};
    std::vector<FeatureId> ids =
        co_await Rewriter(context_, session_, transaction_, deadline).identify(made->seed);
    const std::vector<uint32_t>& converted = rewriter_.converted_inserts();
    for (size_t i = 0; i < std::min(made->homes.size(), converted.size()); ++i)
      ids[converted[i]].home = made->homes[i];
    co_return ids;
  }

  Result<Outcome> conclude() {
    if (error_ && !outcome_.refused) return *error_;
    if (!outcome_.refused) advance(session_, outcome_.at);
    return std::move(outcome_);
  }

  Task<Status> verify_receipts() {
    if (transaction_.receipts.size() > Transaction::kMostReceipts)
      co_return fail(Errc::too_large, "a transaction may have {} receipts at most",
                     Transaction::kMostReceipts);
    Meter meter(context_.env);
    const bool may_be_wide = context_.router.map().cells().size() > kOrdinaryShards;
    std::vector<GridBox> areas;
    Timestamp oldest = kForever;
    for (const std::string& text : transaction_.receipts) {
      co_await meter.pace();
      charge(1us + Duration(4ns) * text.size());
      receipts_.push_back(CO_TRY(verify<Receipt>(context_, text)));
      if (receipts_.back().overlay.value_or(OverlayView{}).space != transaction_.workspace) {
        co_return Error{Errc::unprocessable,
                        "a receipt is only good where it was read: in its workspace, or on the live map"};
      }
      context_.clock.observe(receipts_.back().at);
      const std::optional<OverlayView>& overlay = receipts_.back().overlay;  // It shows the map of its base.
      oldest = std::min(oldest, overlay ? overlay->base : receipts_.back().at);
      read_at_.emplace_back(receipts_.back().at, receipts_.back().overlay.value_or(OverlayView{}).base);
      if (may_be_wide) areas.push_back(Predicate::area_of(receipts_.back().query));
    }
    if (session_.seen == kNever && !receipts_.empty()) session_.seen = oldest;
    reader_.allow_time_for(areas);
    if (session_.unkeyed) session_.unkeyed->extend(reader_.deadline() - deadline_);
    rewriter_.set_deadline(deadline_ = reader_.deadline());
    co_return Done{};
  }

  // By the fence at the home of `id`, which needs no catalogue.
  Task<Status> check_collections_exist(FeatureId id, Instant deadline) {
    std::vector<FetchRequest::Wanted> wanted;
    for (const CollectionId collection : transaction_.retry.collections)
      wanted.push_back({{live_layer(collection), id}});
    if (wanted.empty()) co_return Done{};
    const auto reply = co_await Reader(context_, deadline).fetch(std::move(wanted), {ReadTime::Mode::fresh});
    if (reply) co_return Done{};
    co_return reply.is(Errc::deleted) ? reply.error() : Error{Errc::outcome_unknown, reply.error().detail};
  }

  // A large request must not keep scarce memory while a retry record's shard has no majority.
  Task<Status> await_home_of(const Change& record, Instant deadline) {
    if (!is_large_ || !lacks_majority(context_.router, record.row.id.home)) co_return Done{};
    const Status led = co_await await_majority(context_, record.row.id.home, deadline);
    if (!led) co_return Error{Errc::outcome_unknown, led.error().detail};
    co_return Done{};
  }

  // Fails, to stop the planning, if an earlier try has settled the request or cannot be ruled out.
  Task<Status> find_earlier_try(Instant deadline) {
    std::optional<Row> record;
    for (const Change& own : retry_records_) {
      if (record) break;
      CO_TRY(co_await await_home_of(own, deadline));
      record = CO_TRY(co_await find_retry_record(context_, own.row, deadline));
    }
    if (!record) co_return Done{};
    const BytesView result = record->feature().payload();
    // This host may not have heard of a successor, which changes the answer and may have made the record.
    CO_TRY(co_await check_collections_exist(record->feature().id(), deadline));
    std::optional<Refusal> refusal = Refusal::from(result);
    if (record->version <= transaction_.successors.since && !(refusal && refusal->of_the_reading)) {
      error_ = key_of_predecessor();
      outcome_.refused.reset();
    } else if (refusal) {
      error_ = std::move(refusal->error);
      outcome_ = {.at = record->version, .refused = std::move(refusal->conflicts)};
      advance(session_, record->version);
    } else {
      error_.reset();
      outcome_ = {record->version, CO_TRY(co_await ids_in(result, deadline))};
    }
    done_before_ = true;
    co_return Error{Errc::exists};
  }

  // The failure may be the work of an earlier try, and one that the client gave up on may still be on its
  // way. So a refusal takes the retry record's place before it is told, and no other try can commit.
  Task<Status> settle_failure() {
    if (retry_records_.empty() || error_->code == Errc::outcome_unknown) co_return Done{};
    if (invites_a_retry(*error_) && session_.gone && session_.gone()) co_return Done{};  // Nobody is told.
    // It was only turned away from a line, like a request that is not admitted. A look would load the leader.
    if (error_->code == Errc::overloaded && awaits_first_turn_) co_return Done{};
    const Instant deadline = last_look_deadline(context_.env, deadline_, *error_);
    if ((transaction_.retry.refusal || !invites_a_retry(*error_)) && enforced("final-refusals")) {
      for (const Change& own : retry_records_) CO_TRY(co_await await_home_of(own, deadline));
      const bool is_unread = transaction_.size() == 0;
      const Bytes result = encode(Refusal{0, *error_, outcome_.refused, is_unread});
      Plan plan{.after = transaction_.successors.since};
      for (const Change& own : retry_records_) plan.changes.push_back(make_retry_record(own.row.id, result));
      // A successor must find the record to be older than itself, so that goes under the collections' fences.
      const FeatureId id = retry_records_.front().row.id;
      for (const CollectionId collection : transaction_.retry.collections)
        plan.premises.push_back({{.collection = collection, .id = id}, context_.clock.now()});
      const auto refuse = [&](std::optional<Vote::Kind> refusal) -> Task<Result<Plan>> {
        if (refusal == Vote::Kind::mismatched) CO_TRY(co_await find_earlier_try(deadline));
        co_return plan;
      };
      const Result<Timestamp> recorded = co_await committer_.commit(refuse, deadline);
      if (recorded || done_before_) co_return Done{};
      error_ = recorded.error();
      outcome_.refused.reset();
    }
    co_return co_await find_earlier_try(deadline);
  }

  Task<Status> renew_receipts(View now) {
    Reader renewing(context_, deadline_, &session_);
    outcome_.refused = CO_TRY(co_await renew(renewing, receipts_, now));
    // A large count earns time as it goes. If it has taken most of the commit's, that begins again, once.
    if (renewing.deadline() > deadline_ && context_.env.now() + kRequestTime / 2 > deadline_ &&
        !std::exchange(has_earned_time_, true)) {
      reader_.allow_more_time();
      if (session_.unkeyed) session_.unkeyed->extend(reader_.deadline() - deadline_);
      rewriter_.set_deadline(deadline_ = reader_.deadline());
      if (!outcome_.refused) {
        starts_again_ = true;
        co_return Error{Errc::unavailable};
      }
    }
    if (!outcome_.refused) co_return Done{};
    advance(session_, context_.clock.now());
    co_return Error{Errc::conflict};
  }

  // Gives the reads that they stand for. The view's time must be exact, or each shard would choose its own.
  Task<Result<std::vector<Query>>> check_unwritten(View view) {
    const std::span features(transaction_.unwritten.features);
    std::vector<Query> reads;
    reads.reserve(features.size());
    Reader reader(context_, deadline_);
    const auto check = [&](size_t first, size_t count) -> Task<Result<bool>> {
      std::vector<FeatureKey> keys;
      for (const auto& one : features.subspan(first, count)) keys.push_back({one.collection, one.id});
      const Reader::Lookups lookups = CO_TRY(co_await reader.look_up(keys, view));
      charge(Duration(200ns) * count);
      for (size_t i = 0; i < count; ++i) {
        CO_TRY(lookups.found[i].check_known());
        const std::optional<Row>& row = lookups.found[i].visible();
        if ((row ? std::optional(row->version) : std::nullopt) != features[first + i].version)
          co_return Error{Errc::stale, "a feature that the transaction rests on has changed"};
        reads.push_back({.collection = keys[i].collection, .id = keys[i].id});
      }
      co_return true;
    };
    CO_TRY(co_await reader.in_batches(features.size(), check));
    co_return reads;
  }

  Task<Status> rest_on_unwritten(Plan& plan) {
    Meter meter(context_.env);
    std::vector<GridBox> homes;
    for (const auto& feature : transaction_.unwritten.features) {
      if (meter.spent()) co_await meter.refill();
      charge(20ns);
      extend(homes, box_of(feature.id.home));
    }
    const Timestamp at = CO_TRY(co_await Reader(context_, deadline_).fresh_time(std::move(homes)));
    std::vector<Query> reads = CO_TRY(co_await check_unwritten({ReadTime::exactly(at)}));
    plan.premises.reserve(plan.premises.size() + reads.size());
    for (Query& read : reads) {
      if (meter.spent()) co_await meter.refill();
      charge(200ns);
      plan.premises.push_back({std::move(read), at});
    }
    plan.after = std::max(plan.after, at);
    co_return Done{};
  }

  // Fails, and starts the staging, if they turn out to be too large for one commit.
  Task<Status> add_changes(Plan& plan, ReadTime time) {
    plan.changes.clear();
    plan.changes.reserve(transaction_.size() + retry_records_.size());
    CommitSize size;
    const auto stage = [&]() -> Task<Status> {
      CO_TRY(co_await start_staging());
      co_return Error{Errc::too_large};
    };
    const auto add = [&](std::vector<Rewrite> rewrites) -> Task<Status> {
      for (Rewrite& feature : rewrites)
        size.own += bytes_of(plan.changes.emplace_back(change_of(std::move(feature))));
      if (size.needs_staging(context_, plan.changes.size())) CO_TRY(co_await stage());
      co_return Done{};
    };
    Status added = co_await rewriter_.run({time}, add);
    if (added && size.is_worth_counting(context_, plan.changes.size())) {
      co_await size.count_copies(context_, plan.changes);
      if (size.copied_images > kMostWrittenBytes) co_return writes_too_much();
      CO_TRY(co_await session_.hold(Session::Need::copies, size.memory_for_copies(), deadline_));
      if (size.needs_staging(context_, plan.changes.size())) added = co_await stage();
    }
    if (added && rewriter_.cuts().is_watching()) added = co_await add_ties(plan);
    if (time.mode == ReadTime::Mode::fresh) advance(session_, rewriter_.read_at());
    co_return added;
  }

  Task<Status> add_ties(Plan& plan) {
    const TiesByFeature all = CO_TRY(co_await rewriter_.cuts().ties(context_.env));
    Meter meter(context_.env);
    for (const auto& [key, ties] : all) {
      if (meter.spent()) co_await meter.refill();
      plan.changes.push_back(change_of(key, ties));
    }
    co_return co_await check_sources_were_seen(all);
  }

  [[nodiscard]] bool has_narrow_receipts() const {
    return std::ranges::any_of(receipts_, [](const Receipt& one) { return one.query.fields.has_value(); });
  }

  // Pieces take over all the fields of their source, also those that its receipts have left out.
  Task<Status> check_sources_were_seen(const TiesByFeature& all) {
    if (!has_narrow_receipts()) co_return Done{};
    Conflicts conflicts;
    Meter meter(context_.env);
    for (const auto& [key, ties] : all) {
      const Cuts::Moved& source = rewriter_.cuts().moved().at(key.collection).at(key.id);
      if (ties.heirs.empty() || source.unchecked == kNever) continue;
      co_await meter.pace();
      charge(Duration(100ns) * receipts_.size());
      // A workspace shows a version of the live map only once its base has reached that.
      const bool is_of_the_base =
          transaction_.workspace != kLiveMap && source.unchecked == source.base_version;
      std::optional<Timestamp> seen;
      for (size_t i = 0; i < receipts_.size(); ++i) {
        const Query& read = receipts_[i].query;
        const auto [at, base] = read_at_[i];
        const GridBox box = Feature(*source.change->before).box();
        if (read.collection == key.collection && !read.ids_only &&
            (read.id ? read.id == key.id : Predicate::area_of(read).touches(box)))
          seen = std::max(seen.value_or(kNever), !read.fields ? kForever : is_of_the_base ? base : at);
      }
      if (seen && *seen < source.unchecked)
        conflicts.list.push_back({key.collection, key.id, source.client_id(), Conflict::Change::updated});
    }
    co_return refuse_for(std::move(conflicts));
  }

  // A receipt that shows the other feature counts as having seen it, whatever the oldest one's time is.
  Task<Status> check_nothing_is_overlooked(View present, std::vector<Premise>& premises) {
    constexpr size_t kMostListed = 1000;
    const std::vector<Oversight> oversights = CO_TRY(co_await rewriter_.oversights(premises));
    Conflicts conflicts;
    std::set<FeatureKey> listed;
    Meter meter(context_.env);
    for (const Oversight& one : oversights) {
      co_await meter.pace();
      charge(200ns + Duration(20ns) * receipts_.size());
      const bool is_shown = CO_TRY(co_await has_receipt_for(one.other, one.theirs));
      if (is_shown || !listed.insert(one.other).second) continue;
      conflicts.list.push_back(
          {one.other.collection, one.other.id, Bytes(one.theirs.feature().client_id()), one.change});
      if (listed.size() == kMostListed) break;
    }
    if (!conflicts.list.empty()) CO_TRY(co_await renew_receipts(present));
    co_return refuse_for(std::move(conflicts));
  }

  Status refuse_for(Conflicts conflicts) {
    if (conflicts.list.empty()) return Done{};
    outcome_.refused = std::move(conflicts);
    advance(session_, context_.clock.now());
    return Error{Errc::conflict};
  }

  Task<Status> start_staging() {
    CO_TRY(co_await find_earlier_try(deadline_));  // Or only the last vote would tell.
    staged_ = std::make_unique<StagedWrites>(context_, committer_, rewriter_, session_, headway_);
    co_return Done{};
  }

  Task<Status> add_writes(Plan& plan) {
    if (!staged_ && CommitSize{}.needs_staging(context_, transaction_.size()))
      CO_TRY(co_await start_staging());
    if (!staged_) {
      // The votes check a guess that leads to a commit. One that leads to an error has to be checked here.
      Status added = co_await add_changes(plan, {ReadTime::Mode::peek});
      if (!added && !done_before_ && !added.is(Errc::unavailable) && !added.is(Errc::too_large)) {
        outcome_.refused.reset();
        added = co_await add_changes(plan, {ReadTime::Mode::fresh});
      }
      if (!staged_) co_return added;
      plan.changes.clear();
    }
    const Status stored = co_await staged_->add_to(plan);
    headway_.stop();  // Rows that have lapsed might otherwise be staged again and again.
    CO_TRY(stored);
    co_return co_await check_sources_were_seen(staged_->ties());
  }

  Task<Status> check_neighbours(Plan& plan) {
    if (++checks_ > kChecksThatEarnTime || !is_large_) headway_.stop();
    const Status checked =
        co_await rewriter_.inspection().check_neighbours(plan, Leeway(headway_), is_large_);
    rewriter_.set_deadline(deadline_);
    CO_TRY(checked);
    std::vector<Change> notes = co_await rewriter_.inspection().notes();
    if (staged_ && !notes.empty()) co_return co_await staged_->add_notes(std::move(notes), plan);
    std::ranges::move(notes, std::back_inserter(plan.changes));
    co_return Done{};
  }

  Task<Result<Plan>> plan(ApprovalGuard& guard, std::optional<Vote::Kind> refusal) {
    if (guard.guards_any()) CO_TRY(co_await guard.check_direct_writes(rewriter_.collections()));
    // Fresh even with a token, or a refusal could leave out a clash that was acknowledged to someone else.
    const View present{{ReadTime::Mode::fresh, session_.token.value_or(kNever)}};
    if (refusal == Vote::Kind::mismatched) CO_TRY(co_await find_earlier_try(deadline_));
    if (refusal == Vote::Kind::clashed) CO_TRY(co_await renew_receipts(present));

    Plan plan{.author = session_.user, .credits = {.batch = session_.batch}};
    Status added = co_await add_writes(plan);
    if (added && rewriter_.has_searched() && guard.guards_any())
      CO_TRY(co_await guard.check_direct_writes(rewriter_.collections()));
    if (added) added = co_await check_nothing_is_overlooked(present, plan.premises);
    if (!plan.premises.empty()) plan.after = std::max(plan.after, plan.premises.back().at);
    const bool has_neighbours = added && rewriter_.inspection().has_neighbours();
    if (has_neighbours) added = co_await check_neighbours(plan);
    // If the client had seen the feature that is now missing, taken or in the way, the cause is a conflict.
    if (!done_before_ && (added.is(Errc::not_found) || added.is(Errc::exists) ||
                          (has_neighbours && added.is(Errc::unprocessable))))
      CO_TRY(co_await renew_receipts(present));
    CO_TRY(added);
    if (!transaction_.unwritten.features.empty()) CO_TRY(co_await rest_on_unwritten(plan));
    plan.after = std::max({plan.after, session_.token.value_or(kNever), transaction_.successors.since});
    Meter meter(context_.env);
    plan.premises.reserve(plan.premises.size() + receipts_.size());
    for (const Receipt& receipt : receipts_) {
      if (meter.spent()) co_await meter.refill();
      charge(200ns + per_kilobyte(500ns, receipt.query.filter.size()));
      plan.premises.push_back({receipt.query, receipt.at});
      plan.after = std::max(plan.after, receipt.at);
    }
    // No shard could compile so much in time. Any change there then has this node compare the answers.
    if (text_in(plan.premises) > kMostPremiseText) plan.premises = outlines_of(plan.premises);
    plan.changes.insert(plan.changes.end(), retry_records_.begin(), retry_records_.end());
    if (plan.changes.empty() && plan.premises.empty() && !plan.staged) plan.after = context_.clock.now();
    co_return plan;
  }

  // Whether a search that still stands has shown the whole feature as it is.
  Task<Result<bool>> has_receipt_for(const FeatureKey& key, const std::optional<Row>& shown) {
    Evaluator evaluator(context_.env);
    for (const Receipt& receipt : receipts_) {
      const Query& query = receipt.query;
      if (query.collection != key.collection || query.fields || query.ids_only) continue;
      bool found = query.id == key.id;
      if (!query.id && shown) {
        const Predicate read = CO_TRY(co_await reader_.compile(query));
        CO_TRY(co_await reader_.settle(
            evaluator, [&] { found = evaluator.affects(read, std::nullopt, shown->feature()); }));
      }
      if (found) co_return true;
    }
    co_return false;
  }

  // A workspace's changes are serial, so what holds in the draft's view holds at its commit.
  Task<Status> edit(Draft& draft) {
    // Even an admin, since what they have read was not recorded.
    if (is_reviewer(draft.record.about, session_))
      co_return Error{Errc::forbidden, "a reviewer of a workspace may look, but not write"};
    if (std::exchange(drafted_, true)) CO_TRY(co_await find_earlier_try(deadline_));
    if (std::ranges::any_of(receipts_, [&](const Receipt& receipt) {
          return receipt.overlay->edition != draft.record.edition;
        })) {
      CO_TRY(co_await renew_receipts(draft.view()));
    }
    std::vector<Query> reads = CO_TRY(co_await check_unwritten(draft.view()));
    reads.reserve(reads.size() + receipts_.size());
    for (const Receipt& receipt : receipts_) reads.push_back(receipt.query);
    CO_TRY(co_await draft.depend_on(reader_, std::move(reads)));

    if (transaction_.size() > 0 && !session_.user.empty()) draft.record.about.authors.insert(session_.user);
    if (staged_draft_ && staged_edition_ == draft.record.edition && !staged_draft_->staging()->lapsed()) {
      draft.resume(*staged_draft_);
      co_return Done{};
    }
    staged_draft_.reset();
    staged_edition_ = draft.record.edition;
    const auto write = [&](std::vector<Rewrite> rewrites) -> Task<Status> {
      for (Rewrite& feature : rewrites) {
        const Authorship authorship(draft.record, session_.user, feature.was, feature.image,
                                    feature.filler.get());
        if (const Status spares = authorship.check_spares_colleagues();
            !spares && !feature.deliberate &&
            !CO_TRY(co_await has_receipt_for(feature.key, feature.was.visible())))
          co_return fail(Errc::stale, "write {}: {}", feature.write, spares.error().detail);
        // Then any change to the feature clashes, as after a replacement.
        if (feature.conditional && transaction_.conditions.tracked) feature.fields = {.all = true};
        draft.write(feature.key, feature.was, feature.was.base, std::move(feature.image), feature.fields,
                    feature.new_id, authorship.writers(), generated_in(feature.filler.get(), feature.fields),
                    std::move(feature.provenance));
      }
      CO_TRY(co_await draft.unload(context_, committer_, Leeway(headway_), &session_));
      rewriter_.set_deadline(deadline_);
      co_return Done{};
    };
    const std::map<CollectionId, uint8_t> reshapings = draft.record.reshapings;
    const auto find_heirs = [&] { return heirs_after(reader_, draft, rewriter_.cuts(), reshapings); };
    CO_TRY(co_await rewriter_.run(draft.view(), write, /*follows_cuts=*/!reshapings.empty(), find_heirs));
    std::vector<Premise> unused;  // Its landing looks again.
    CO_TRY(co_await check_nothing_is_overlooked(draft.view(), unused));
    if (rewriter_.cuts().is_watching()) {
      if (has_narrow_receipts())
        CO_TRY(co_await check_sources_were_seen(CO_TRY(co_await rewriter_.cuts().ties(context_.env))));
      CO_TRY(co_await tie_writes(reader_, draft, rewriter_.cuts(), reshapings));
      CO_TRY(co_await draft.unload(context_, committer_, deadline_));
    }
    if (!session_.dropped_ends.empty()) {
      CO_TRY(co_await note_dropped_ends(reader_, draft, session_, rewriter_.collections()));
      CO_TRY(co_await draft.unload(context_, committer_, deadline_));
    }
    if (!draft.staging()) co_return Done{};
    staged_draft_ = std::make_unique<Draft>(draft);
    headway_.stop();
    co_return Done{};
  }

  const Context& context_;
  Committer& committer_;
  Session& session_;
  const Transaction& transaction_;
  Instant deadline_;
  Headway headway_{context_, session_, deadline_};
  int checks_ = 0;
  Reader reader_;
  Rewriter rewriter_;
  bool is_large_;
  std::unique_ptr<StagedWrites> staged_;  // For the live map.
  std::unique_ptr<Draft> staged_draft_;   // For a workspace,
  uint64_t staged_edition_ = 0;           // and what that showed before.
  std::vector<Receipt> receipts_;
  std::vector<std::pair<Timestamp, Timestamp>> read_at_;  // Each one's time and base, before any renewal.
  std::vector<Change> retry_records_;
  Outcome outcome_;
  std::optional<Error> error_;
  bool done_before_ = false, awaits_first_turn_ = false;
  bool drafted_ = false;
  bool has_earned_time_ = false, starts_again_ = false;
};

}  // namespace

Task<Result<Outcome>> run_transaction(const Context& context, Committer& committer, Workspaces& workspaces,
                                      Session& session, Transaction transaction, Instant deadline) {
  co_return co_await ShortTransaction(context, committer, session, transaction, deadline).run(workspaces);
}

}  // namespace varde
