#include "api/write/edit.h"

#include "api/old/keys.h"
#include "api/profile.h"
#include "api/write/keys.h"
#include "api/write/write_keys.h"

namespace varde::api {
namespace {

using Op = Write::Op;

// Metres sent as degrees, or latitude sent first, would otherwise be stored where no search looks.
Status check_on_earth(Feature feature) {
  constexpr double kSlack = 1e-6;  // Real files overshoot by rounding.
  static const GridBox inner = to_grid({-179, -89, 179, 89});
  if (inner.contains(feature.box())) return Done{};
  const Box box = *envelope(feature.geometry());
  if (std::max(-box.min_x, box.max_x) <= 180 + kSlack && std::max(-box.min_y, box.max_y) <= 90 + kSlack) {
    return Done{};
  }
  return fail(Errc::unprocessable,
              "the coordinates from ({}, {}) to ({}, {}) are not longitude and latitude; for projected ones, "
              "give the collection a storageCrs and send Content-Crs",
              box.min_x, box.min_y, box.max_x, box.max_y);
}

Status to_stored_coordinates(const Target& target, Bytes& feature, Write& write) {
  const Dataset& dataset = target.dataset;
  const Crs crs = TRY(target.crs);
  if (!Feature(feature).has_geometry()) return Done{};
  if (crs.epsg != dataset.storage.epsg) {
    write.converted.geometry = std::make_shared<const Converted>(
        TRY(Converted::of(Feature(feature).geometry(), dataset.frame_for(crs))));
  }
  const Conversion conversion = TRY(Conversion::between(crs, dataset.storage.as_stored()));
  if (!conversion.changes_nothing()) feature = TRY(conversion.apply(Feature(feature)));
  if (dataset.storage.geographic) return check_on_earth(Feature(feature));
  return write.converted.geometry ? Done{} : check_unprojects(dataset.storage, Feature(feature));
}

// Settles which feature is written, and returns the client id that it is to carry.
Result<Bytes> identify(const Dataset& dataset, const Stated& stated, Write& write) {
  if (stated.op != Op::insert && stated.op != Op::upsert) {
    write.id = stated.binary_id ? *stated.binary_id : dataset.feature_id(name_of_client_id(stated.id));
    if (!dataset.client_ids) return Bytes();
    const BytesView own = stated.feature.empty() ? BytesView() : Feature(stated.feature).client_id();
    if (!own.empty() && id_for_name(name_of_client_id(own)) != write.id)
      return fail(Errc::unprocessable, "a feature's id cannot be changed to {}: delete it and insert another",
                  own);
    return stated.id;
  }
  if (!dataset.client_ids) {
    write.id = stated.binary_id;
    if (stated.op == Op::insert) return Bytes();
    return fail(Errc::unprocessable, "upsert needs client-chosen ids, which '{}' lacks", stated.collection);
  }
  if (stated.binary_id)
    return fail(Errc::unprocessable, "'{}' has client-chosen ids, which go inside the feature",
                stated.collection);
  const BytesView client_id = Feature(stated.feature).client_id();
  if (client_id.empty()) {
    return fail(Errc::unprocessable, "'{}' has client-chosen ids, so the feature needs an \"id\"",
                stated.collection);
  }
  const std::string name = name_of_client_id(client_id);
  if (name.empty() || name == "." || name == "..") {
    return fail(Errc::unprocessable, "the id {} cannot stand in a URL", client_id);
  }
  write.id = id_for_name(name);
  return Bytes(client_id);
}

// Leaves in `stated.id` the client id that the feature is to carry.
Result<Write> check(const Target& target, Stated& stated) {
  Write write{.op = stated.op,
              .collection = target.dataset.id,
              .patch = std::move(stated.patch),
              .if_match = std::move(stated.if_match),
              .if_none_match = std::move(stated.if_none_match)};
  stated.id = TRY(identify(target.dataset, stated, write));
  if (stated.sources) {
    write.sources.emplace();
    for (const Bytes& source : *stated.sources)
      write.sources->insert(target.dataset.feature_id(name_of_client_id(source)));
  }
  if (write.patch.geometry) TRY(to_stored_coordinates(target, *write.patch.geometry, write));
  if (!stated.feature.empty()) {
    write.feature = std::move(stated.feature);
    TRY(to_stored_coordinates(target, write.feature, write));
    const Feature feature(write.feature);
    if (feature.client_id() != stated.id) write.feature = with_id(feature, feature.id(), stated.id);
  }
  return write;
}

Duration cost_to_check(const Target& target, const Stated& stated) {
  const size_t bytes = stated.feature.size() + (stated.patch.geometry ? stated.patch.geometry->size() : 0);
  const Crs& storage = target.dataset.storage;
  if (target.crs && target.crs->epsg != storage.epsg) return 3 * cost_to_convert(bytes);
  return 200ns + per_kilobyte(storage.geographic ? 1us : 10us, bytes);
}

}  // namespace

Task<Status> Edit::fill(Read read) {
  Call& call = *call_;
  transaction.workspace = call.workspace;
  transaction.retry_key = CO_TRY(call.retry_key());
  CO_TRY(withdrawal_of(call));
  transaction.conditions.tracked = CO_TRY(call.flag("track", true));
  if (call.header("varde-uuids").value_or("own") != "own")
    co_return Error{Errc::invalid, R"(Varde-Uuids can only be "own")"};
  const Status was_read = co_await read(*this);
  if (transaction.retry_key.empty() || (!was_read && !is_final(was_read.error()))) co_return was_read;
  const FeatureId record = co_await record_as_sent(call, place_);
  if (was_read && !missing_ && !may_have_old_keys(call.catalog.view())) co_return record_at(record);
  co_return co_await reconsider(record, was_read, read);
}

Status Edit::record_at(FeatureId record) {
  transaction.retry.records.push_back(record);
  if (std::optional<Error> withdrawn = TRY(withdrawal_of(*call_)))
    transaction.retry.refusal = std::move(withdrawn);
  return Done{};
}

Edit Edit::anew() const {
  Edit edit(*call_);
  edit.transaction = {.workspace = transaction.workspace, .retry_key = transaction.retry_key};
  edit.deadline_ = deadline_;
  edit.revision_ = revision_;
  return edit;
}

Status Edit::place_by(const Stated& first) {
  if (transaction.retry_key.empty() || std::exchange(is_placed_, true)) return Done{};
  place_ = TRY(place_as_sent(*call_, first));
  return Done{};
}

Task<Status> Edit::reconsider(FeatureId record, Status was_read, Read read) {
  const Call& call = *call_;
  Edit refusing = anew();
  refusing.transaction.retry = {{record}, transaction.retry.collections};

  const bool has_old_keys = may_have_old_keys(call.catalog.view());
  if (has_old_keys) {
    was_read = co_await heed_old_keys(*this, std::move(was_read), read);
  } else if (missing_) {
    was_read = missing_->second;
  }
  if (was_read) co_return record_at(record);
  if (!is_final(was_read.error()) || was_read.is(Errc::deleted)) co_return was_read.error();
  const std::optional<Error> withdrawn = CO_TRY(withdrawal_of(call));
  const Error why = withdrawn && !has_old_keys ? *withdrawn : was_read.error();
  *this = CO_TRY(co_await refusing.refuse(why, read));
  co_return Done{};
}

Task<Result<Edit>> Edit::refuse(Error why, Read read) {
  Call& call = *call_;
  const Error recorded = *(transaction.retry.refusal = as_recorded(why));
  const Result<Outcome> first = co_await call.database.commit(call.session, transaction, deadline_);
  if (!first) co_return first.is(why.code) && first.error().detail == recorded.detail ? why : first.error();

  // That result names features as its collections did then, which their tombstones tell.
  if (const Status fresh = co_await call.catalog.refresh(call.env.now() + kRefreshPatience); !fresh)
    co_return Error{Errc::outcome_unknown, fresh.error().detail};
  Edit then = anew();
  for (const Tombstone& tombstone : call.catalog.view().tombstones) {
    if (tombstone.fenced == kNever || first->at <= tombstone.fenced)
      then.former_dialects_.try_emplace(tombstone.name, tombstone.dialect);
  }
  if (const Status was_read = co_await read(then); !was_read) {
    co_return fail(is_final(was_read.error()) ? Errc::history_gone : Errc::outcome_unknown,
                   "an earlier try was {} at {}, and its reply cannot be given again: {}",
                   first->refused ? "refused" : "committed", format_timestamp(first->at),
                   was_read.error().detail);
  }
  then.transaction.retry.records = transaction.retry.records;
  then.transaction.retry.refusal = recorded;
  co_return std::move(then);
}

// An earlier try may have been committed before the deletion, also to other collections. To give its
// result, the request must be read as it was then.
Result<Dataset> Edit::deleted_dataset(std::string_view collection, Error missing) {
  call_->is_barred = !call_->session.may_read(collection);
  if (call_->is_barred) return missing;
  missing_ = {std::string(collection), missing};
  const Tombstone* tombstone = call_->catalog.view().last_tombstone(collection);
  if (tombstone == nullptr || transaction.retry_key.empty()) return missing;
  if (!transaction.retry.refusal) transaction.retry.refusal = std::move(missing);
  dialects_.try_emplace(std::string(collection), tombstone->dialect);
  Dataset dataset{.id = tombstone->lineage};
  std::tie(dataset.client_ids, dataset.storage) = TRY((decode<std::pair<bool, Crs>>(tombstone->dialect)));
  return dataset;
}

// A rebase lifts this refusal, so a keyed request is read to its end, and refused under its key.
Task<Status> Edit::heed_succession(Succession succession) {
  const Status known = co_await check_workspace_knows(*call_, succession);
  if (known || !is_final(known.error()) || transaction.retry_key.empty()) co_return known;
  if (!transaction.retry.refusal) transaction.retry.refusal = known.error();
  co_return Done{};
}

Task<Status> Edit::aim_at(std::string_view collection) {
  Call& call = *call_;
  if (!transaction.retry_key.empty()) topics_.insert(topic_of(collection));
  Result<Dataset> found = co_await look_up(call, [&] { return find_dataset(call, collection); });
  if (found && !transaction.retry_key.empty()) transaction.retry.collections.insert(found->id);
  if (found.is(Errc::not_found)) found = deleted_dataset(collection, found.error());
  Dataset dataset = CO_TRY(std::move(found));
  if (const std::optional<Succession> succession = dataset.succession) {
    if (transaction.successors.lineages.emplace(dataset.id, succession->lineage).second) {
      transaction.successors.since = std::max(transaction.successors.since, succession->since);
      if (call.workspace != kLiveMap) CO_TRY(co_await heed_succession(*succession));
    }
    if (!transaction.retry_key.empty()) dialects_.try_emplace(std::string(collection), dataset.dialect());
  }
  if (const auto former = former_dialects_.find(collection); former != former_dialects_.end())
    std::tie(dataset.client_ids, dataset.storage) = decode_trusted<std::pair<bool, Crs>>(former->second);
  last_target_ = {std::string(collection),
                  {dataset, crs_for(call, dataset, call.header("content-crs"), call.sent_binary())}};
  co_return Done{};
}

Task<Status> Edit::add(Stated& stated) {
  CO_TRY(place_by(stated));
  if (!last_target_ || last_target_->first != stated.collection) CO_TRY(co_await aim_at(stated.collection));
  const Target& target = last_target_->second;
  const Duration cost = cost_to_check(target, stated);
  if (is_too_long(call_->env, cost)) co_return co_await check_elsewhere(stated);
  charge(cost);
  co_return append(check(target, stated), std::move(stated.id));
}

Task<Status> Edit::check_elsewhere(Stated& stated) {
  auto job = [target = last_target_->second, stated = std::move(stated)]() mutable {
    Result<Write> write = check(target, stated);
    return std::pair(std::move(write), std::move(stated.id));
  };
  auto [write, client_id] = co_await offload(call_->env, Work::costly, std::move(job));
  co_return append(std::move(write), std::move(client_id));
}

Status Edit::append(Result<Write>&& write, Bytes&& client_id) {
  if (!write) {
    if (is_final(write.error())) misfit_ = dataset().id;
    return write.error();
  }
  converts_ |= write->converted.geometry != nullptr;
  if (!client_id.empty()) {
    client_ids.resize(transaction.size());
    client_ids.push_back(std::move(client_id));
  }
  transaction.add(std::move(*write));
  return Done{};
}

Task<Result<Outcome>> Edit::commit() {
  transaction.uuids.are_own = call_->header("varde-uuids").has_value();
  return call_->database.commit(call_->session, std::move(transaction), deadline_);
}

}  // namespace varde::api
