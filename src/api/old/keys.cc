#include "api/old/keys.h"

#include <ranges>

#include "api/write/keys.h"
#include "api/write/write_keys.h"
#include "coordinator/commit/retries.h"
#include "coordinator/commit/writes.h"
#include "coordinator/workspace/keys.h"

namespace varde::api {
namespace {

// After the write has looked for its collections, whose topics these are.
Task<Status> check_not_refused(const Call& call, std::set<uint16_t> topics) {
  const CatalogView& view = call.catalog.view();
  if (view.requests.empty()) co_return Done{};
  KeyedRequest request{.frequent = true};
  const auto is_marked = [&](uint16_t topic) {
    request.topic = topic;
    return view.request_with(request.mark()) != nullptr;
  };
  const uint64_t key = digest_of_key(call);
  const auto alike = view.requests.lower_bound({key, 0});
  if ((alike == view.requests.end() || alike->first[0] != key) && std::ranges::none_of(topics, is_marked))
    co_return Done{};
  request.digest = co_await digest_of(call);
  // A stored record lies in the same place whatever its topic, so any mark will do.
  std::ignore = std::ranges::any_of(topics, is_marked);
  const std::optional<KeyedRequest> record = CO_TRY(
      harmless(co_await call.database.keys().find(std::move(request), call.env.now() + kCatalogPatience)));
  co_return record && record->refusal ? Status(*record->refusal) : Done{};
}

// The catalogue keeps a 404, so that whoever learns of the collection has learnt of that too. Errc::stale if
// the collection has just been made, or the definitions have changed after that revision.
Task<Status> remember_missing(Call& call, std::string collection, uint64_t revision, Error refusal) {
  KeyedRequest record = co_await new_record(call, /*frequent=*/true);
  const uint16_t topic = record.topic = topic_of(collection);
  record.refusal = as_recorded(std::move(refusal));
  const Status remembered = co_await call.catalog.remember(std::move(record), std::move(collection), revision,
                                                           call.env.now() + kCatalogPatience);
  if (remembered || remembered.is(Errc::stale)) co_return remembered;
  CO_TRY(co_await check_not_refused(call, {topic}));
  co_return Error{Errc::unavailable, remembered.error().detail};
}

}  // namespace

class OldKeys {
 public:
  OldKeys(Edit& edit, Edit::Read read) : call_(*edit.call_), edit_(edit), read_(read) {}

  Task<Status> heed(Status was_read) {
    if (was_read.is(Errc::invalid) && !edit_.misfit_) was_read = co_await read_leniently(was_read.error());
    if (was_read) co_await name_records(edit_);
    if (const Status unrefused = co_await check_not_refused(call_, edit_.topics_); !unrefused) {
      // A cluster that was still empty may have refused what its backup turned out to have.
      if (!was_read || !view().restore) co_return unrefused;
      const Result<Tried> tried = co_await was_tried(edit_);
      if (!tried && !tried.is(Errc::deleted)) co_return tried.error();
      if (!tried || *tried == never || *tried == refused) co_return unrefused;
    }
    // The search for the missing one has brought news, perhaps of those before it. So it is run again.
    if (edit_.missing_ && is_outdated()) co_return collection_deleted();
    if (was_read || edit_.misfit_ || (edit_.missing_ && is_final(was_read.error()))) {
      if (std::optional<Edit> first = CO_TRY(co_await find_first_reading())) {
        edit_ = *std::move(first);
        was_read = Done{};
      }
    }
    if (edit_.missing_)
      co_return co_await (was_read ? find_result_or_refuse() : refuse_unread(was_read.error()));
    if (edit_.misfit_) {
      CO_TRY(co_await keys().refuse_misfit(co_await digest_of(call_), *edit_.misfit_,
                                           as_recorded(was_read.error()), edit_.deadline_));
    }
    co_return was_read;
  }

 private:
  using Dialects = Edit::Dialects;
  // A `lookalike` is the commit of another reading with the same writes.
  enum class Tried : uint8_t { never, refused, lookalike, committed };
  using enum Tried;

  [[nodiscard]] const CatalogView& view() const { return call_.catalog.view(); }
  [[nodiscard]] Keys& keys() const { return call_.database.keys(); }
  [[nodiscard]] bool is_outdated() const { return view().definitions.revision != edit_.revision_; }

  // 0.3.0 passed over parts of a body that are now refused, and may have committed it.
  Task<Status> read_leniently(Error refusal) {
    Edit lenient = edit_.anew();
    lenient.foreign = Foreign::ignored;
    lenient.transaction.retry.refusal = as_recorded(refusal);
    if (const Status was_read = co_await read_(lenient); !was_read)
      co_return is_final(was_read.error()) ? refusal : was_read.error();
    edit_ = std::move(lenient);
    co_return Done{};
  }

  // Nodes need not convert alike to the last bit, so such a request has a second record.
  Task<> name_records(Edit& reading) {
    Transaction& transaction = reading.transaction;
    const auto parsed = co_await fingerprint(call_.env, transaction, call_.session.user);
    transaction.retry.records = {make_retry_record(parsed, first_home(transaction), {}).row.id};
    if (!reading.converts_) co_return;
    const Bytes sent = encode(co_await digest_of(call_));
    transaction.retry.records.push_back(make_retry_record(sent, first_home_as_sent(transaction), {}).row.id);
  }

  // Errc::deleted if its record is from a predecessor of one of its collections.
  Task<Result<Tried>> was_tried(const Edit& reading) {
    const std::vector<FeatureId>& records = reading.transaction.retry.records;
    std::optional<Row> record = CO_TRY(co_await keys().find(records.front(), edit_.deadline_));
    if (!record && records.size() > 1) {
      record = CO_TRY(co_await keys().find(records.back(), edit_.deadline_));
      if (record && !was_read_so(reading, record->version)) record.reset();
    }
    if (!record) co_return never;
    if (record->version <= reading.transaction.successors.since) co_return key_of_predecessor();
    // A refusal from while a name was free binds no successor, so it must not stand in for one that does.
    if (Refusal::from(record->feature().payload()))
      co_return was_read_so(reading, record->version) ? refused : never;
    co_return was_read_so(reading, record->version) ? committed : lookalike;
  }

  // Whether the collections that had its names at that time understood it as this reading does.
  [[nodiscard]] bool was_read_so(const Edit& reading, Timestamp at) const {
    const std::vector<Tombstone>& tombstones = view().tombstones;
    return std::ranges::all_of(reading.dialects_, [&](const auto& present) {
      const auto then = std::ranges::find_if(tombstones, [&](const Tombstone& tombstone) {
        return tombstone.name == present.first && (tombstone.fenced == kNever || at <= tombstone.fenced);
      });
      const auto former = reading.former_dialects_.find(present.first);
      return (then == tombstones.end() ? present.second : then->dialect) ==
             (former == reading.former_dialects_.end() ? present.second : former->second);
    });
  }

  // Each other way in which its collections have read it, together, while retry keys are remembered.
  [[nodiscard]] std::set<Dialects> earlier_dialects() const {
    const Timestamp horizon = view().retries_horizon;
    std::set<Dialects> earlier;
    if (edit_.dialects_.empty() || (!edit_.missing_ && edit_.transaction.successors.since < horizon))
      return earlier;
    Dialects then = edit_.dialects_;
    for (const Tombstone& tombstone : std::views::reverse(view().tombstones)) {
      const auto named = then.find(tombstone.name);
      if (named == then.end() || named->second == tombstone.dialect || tombstone.fenced < horizon) continue;
      named->second = tombstone.dialect;
      if (then != edit_.dialects_) earlier.insert(then);
    }
    return earlier;
  }

  // Fails if a predecessor has had the request. While a name is free, gives the request as it was read then.
  Task<Result<std::optional<Edit>>> find_first_reading() {
    bool misfitted = edit_.misfit_ && edit_.missing_;
    // A refusal may have been recorded and never told, since the name was taken just then. So any other
    // result wins.
    std::optional<Edit> first;
    std::optional<Edit> alike;  // It finds the commit, but may name its features otherwise.
    std::set<Dialects> untried = earlier_dialects();
    while (!untried.empty()) {
      Edit earlier = edit_.anew();
      earlier.foreign = edit_.foreign;
      earlier.former_dialects_ = std::move(untried.extract(untried.begin()).value());
      Tried tried = never;
      if (const Status was_read = co_await read_(earlier)) {
        co_await name_records(earlier);
        tried = CO_TRY(co_await was_tried(earlier));
      } else if (!is_final(was_read.error())) {
        co_return was_read.error();
      }
      misfitted |= earlier.misfit_.has_value();
      // A reading ends at the first write that does not fit, so this one may have met further collections.
      const size_t known = edit_.dialects_.size();
      edit_.dialects_.merge(earlier.dialects_);
      if (edit_.dialects_.size() > known) untried = earlier_dialects();
      if (tried == never || !earlier.missing_) continue;
      if (tried == committed) co_return std::optional(std::move(earlier));
      if (tried == lookalike) {
        if (!alike) alike = std::move(earlier);
        continue;
      }
      // If the present reading names no missing collection, the catalogue has kept that refusal from being
      // told.
      if (!first && (edit_.missing_ || !edit_.misfit_)) first = std::move(earlier);
    }
    const bool is_whole = !edit_.transaction.retry.records.empty();
    if (alike) {
      if (is_whole && CO_TRY(co_await was_tried(edit_)) == committed) alike.reset();
      co_return std::move(alike);
    }
    if (first && is_whole && CO_TRY(co_await was_tried(edit_)) != never) co_return std::optional<Edit>();
    if (misfitted) CO_TRY(co_await keys().check_no_misfit(co_await digest_of(call_), edit_.deadline_));
    co_return std::move(first);
  }

  // It names a missing collection, and could not be read to its end.
  Task<Status> refuse_unread(Error error) {
    if (!is_final(error)) co_return error;
    const Error refusal = error.code == Errc::not_found ? error : edit_.missing_->second;
    const Status remembered =
        co_await remember_missing(call_, edit_.missing_->first, edit_.revision_, refusal);
    if (!remembered.is(Errc::stale)) co_return remembered ? refusal : remembered.error();
    if (is_outdated()) co_return collection_deleted();
    // That collection has just been made, and is the first of its name.
    const Transaction::Conditions conditions = edit_.transaction.conditions;
    edit_ = edit_.anew();
    edit_.transaction.conditions = conditions;
    co_return co_await heed(co_await read_(edit_));
  }

  // It has been read as a deleted collection did, so it succeeds only if an earlier try has had an outcome.
  Task<Status> find_result_or_refuse() {
    Transaction::Retry& retry = edit_.transaction.retry;
    retry.collections.clear();  // The catalogue has the last word.
    if (const std::optional<Error> withdrawn = CO_TRY(withdrawal_of(call_))) retry.refusal = withdrawn;
    const Result<Outcome> outcome =
        co_await call_.database.commit(call_.session, edit_.transaction, edit_.deadline_);
    if (outcome) {
      // This reading gives its ids only if no successor has made them.
      if (const Status fresh = co_await call_.catalog.refresh(call_.env.now() + kRefreshPatience); !fresh)
        co_return Error{Errc::outcome_unknown, fresh.error().detail};
      co_return is_outdated() ? Status(collection_deleted()) : Done{};
    }
    if (!is_final(outcome.error())) co_return outcome.error();
    // A successor may read the request otherwise, and then not find that record.
    const Status remembered =
        co_await remember_missing(call_, edit_.missing_->first, edit_.revision_, outcome.error());
    if (remembered.is(Errc::stale)) co_return collection_deleted();  // It may have had one: it is run again.
    co_return remembered ? outcome.error() : remembered.error();
  }

  Call& call_;
  Edit& edit_;
  Edit::Read read_;
};

bool may_have_old_keys(const CatalogView& view) {
  return view.retries_horizon < view.definitions.old_keys_until.value_or(kForever);
}

Task<Status> heed_old_keys(Edit& edit, Status was_read, Edit::Read read) {
  co_return co_await OldKeys(edit, read).heed(std::move(was_read));
}

}  // namespace varde::api
