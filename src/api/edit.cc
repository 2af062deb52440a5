#include "api/edit.h"

#include <ranges>

#include "api/keys.h"
#include "api/profile.h"
#include "db/keys.h"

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

Task<Result<Edit>> Edit::of(Call& call, FunctionRef<Task<Status>(Edit&)> read) {
  // Smaller bodies are bounded by the limit on bodies in memory.
  constexpr size_t kSmallBody = 4 << 20, kMemoryPerByte = 6;
  Edit edit(call);
  edit.transaction = {.workspace = call.workspace, .retry_key = CO_TRY(call.retry_key())};
  edit.transaction.conditions.tracked = CO_TRY(call.flag("track", true));
  if (const size_t bytes = call.request.body.size(); bytes > kSmallBody) {
    edit.reserved_ =
        CO_TRY(co_await call.database.reserve(kMemoryPerByte * bytes, call.env.now() + kRequestTime / 2));
  }
  Status was_read = co_await read(edit);
  if (edit.transaction.retry_key.empty()) {
    CO_TRY(was_read);
    co_return std::move(edit);
  }
  if (was_read && edit.converts_) edit.transaction.retry.as_sent = co_await digest_of(call);
  if (const Status unrefused = co_await check_not_refused(call, edit.topics_); !unrefused) {
    // A cluster that was still empty may have refused what its backup turned out to have.
    if (!was_read || !call.catalog.view().restore) co_return unrefused.error();
    const Result<Database::Tried> tried = co_await edit.was_tried();
    if (!tried && !tried.is(Errc::deleted)) co_return tried.error();
    if (!tried || *tried == Database::Tried::never || *tried == Database::Tried::refused)
      co_return unrefused.error();
  }
  // The search for the missing one has brought news, perhaps of those before it. So it is run again.
  if (edit.missing_ && edit.is_outdated()) co_return collection_deleted();
  if (was_read || edit.misfit_ || (edit.missing_ && is_final(was_read.error()))) {
    std::optional<Edit> first = CO_TRY(co_await edit.find_first_reading(read));
    if (first) {
      first->reserved_ = std::move(edit.reserved_);
      co_return *std::move(first);
    }
  }
  was_read = co_await edit.settle(std::move(was_read));
  if (edit.missing_ && was_read.is(Errc::stale)) {
    if (edit.is_outdated()) co_return collection_deleted();
    // That collection has just been made, and is the first of its name.
    edit.reserved_.reset();
    co_return co_await of(call, read);
  }
  if (edit.misfit_ && !edit.missing_)
    CO_TRY(co_await remember_misfit(call, *edit.misfit_, was_read.error(), edit.deadline_));
  CO_TRY(was_read);
  co_return std::move(edit);
}

// Each other way in which its collections have read it, together, while retry keys are remembered.
std::set<Edit::Dialects> Edit::earlier_dialects() const {
  const CatalogView& view = call_->catalog.view();
  std::set<Dialects> earlier;
  if (dialects_.empty() || (!missing_ && transaction.successors.since < view.retries_horizon)) return earlier;
  Dialects then = dialects_;
  for (const Tombstone& tombstone : std::views::reverse(view.tombstones)) {
    const auto named = then.find(tombstone.name);
    if (named == then.end() || named->second == tombstone.dialect || tombstone.fenced < view.retries_horizon)
      continue;
    named->second = tombstone.dialect;
    if (then != dialects_) earlier.insert(then);
  }
  return earlier;
}

bool Edit::was_read_so(Timestamp at) const {
  const std::vector<Tombstone>& tombstones = call_->catalog.view().tombstones;
  return std::ranges::all_of(dialects_, [&](const auto& present) {
    const auto then = std::ranges::find_if(tombstones, [&](const Tombstone& tombstone) {
      return tombstone.name == present.first && (tombstone.fenced == kNever || at <= tombstone.fenced);
    });
    const auto former = former_dialects_.find(present.first);
    return (then == tombstones.end() ? present.second : then->dialect) ==
           (former == former_dialects_.end() ? present.second : former->second);
  });
}

Task<Result<Database::Tried>> Edit::was_tried() {
  const auto read_so = [this](Timestamp at) { return was_read_so(at); };
  co_return co_await call_->database.was_tried(call_->session, transaction, read_so, deadline_);
}

Task<Result<std::optional<Edit>>> Edit::find_first_reading(FunctionRef<Task<Status>(Edit&)> read) {
  Call& call = *call_;
  using enum Database::Tried;
  bool misfitted = misfit_ && missing_;
  // A refusal may have been recorded and never told, since the name was taken just then. So any other result
  // wins.
  std::optional<Edit> first;
  std::optional<Edit> alike;  // It finds the commit, but may name its features otherwise.
  std::set<Dialects> untried = earlier_dialects();
  while (!untried.empty()) {
    Dialects dialects = std::move(untried.extract(untried.begin()).value());
    Edit earlier(call);
    earlier.transaction = {.workspace = call.workspace, .retry_key = transaction.retry_key};
    earlier.former_dialects_ = std::move(dialects);
    earlier.deadline_ = deadline_;
    earlier.revision_ = revision_;
    Database::Tried tried = never;
    if (co_await read(earlier)) {
      if (earlier.converts_) earlier.transaction.retry.as_sent = co_await digest_of(call);
      tried = CO_TRY(co_await earlier.was_tried());
    }
    misfitted |= earlier.misfit_.has_value();
    // A reading ends at the first write that does not fit, so this one may have met further collections.
    const size_t known = dialects_.size();
    dialects_.merge(earlier.dialects_);
    if (dialects_.size() > known) untried = earlier_dialects();
    if (tried == never || !earlier.missing_) continue;
    if (tried == committed) co_return std::optional(std::move(earlier));
    if (tried == lookalike) {
      if (!alike) alike = std::move(earlier);
      continue;
    }
    // If the present reading names no missing collection, the catalogue has kept that refusal from being
    // told.
    if (!first && (missing_ || !misfit_ || call.catalog.format() < kKeyedRequestsFormat))
      first = std::move(earlier);
  }
  if (alike) {
    if (!misfit_ && CO_TRY(co_await was_tried()) == committed) alike.reset();
    co_return std::move(alike);
  }
  if (first && !misfit_ && CO_TRY(co_await was_tried()) != never) co_return std::optional<Edit>();
  if (misfitted) CO_TRY(co_await call.database.keys().check_no_misfit(co_await digest_of(call), deadline_));
  co_return std::move(first);
}

Task<Status> Edit::settle(Status read) {
  Call& call = *call_;
  if (read || !missing_ || read.is(Errc::unavailable)) co_return read;
  const Error refusal = read.is(Errc::not_found) ? read.error() : missing_->second;
  const Status remembered = co_await remember_missing(call, missing_->first, revision_, refusal);
  co_return remembered ? refusal : remembered.error();
}

// An earlier try may have been committed before the deletion, also to other collections. To find its record,
// the request must be read as it was then.
Result<Dataset> Edit::deleted_dataset(std::string_view collection, Error missing) {
  missing_ = {std::string(collection), missing};
  const Tombstone* tombstone = call_->catalog.view().last_tombstone(collection);
  if (tombstone == nullptr || transaction.retry_key.empty()) return missing;
  if (!transaction.retry.refusal) transaction.retry.refusal = std::move(missing);
  transaction.retry.names_a_missing_collection = true;
  dialects_.try_emplace(std::string(collection), tombstone->dialect);
  Dataset dataset{.id = tombstone->lineage};
  std::tie(dataset.client_ids, dataset.storage) = TRY((decode<std::pair<bool, Crs>>(tombstone->dialect)));
  return dataset;
}

// A rebase lifts this refusal, so a keyed request is read to its end, and refused under its key.
Task<Status> Edit::heed_succession(Succession succession) {
  const Status known = co_await check_workspace_knows(*call_, succession);
  if (known || !is_final(known.error()) || transaction.retry_key.empty() ||
      call_->catalog.format() < kKeyedRequestsFormat)
    co_return known;
  if (!transaction.retry.refusal) transaction.retry.refusal = known.error();
  co_return Done{};
}

Task<Status> Edit::aim_at(std::string_view collection) {
  Call& call = *call_;
  if (!transaction.retry_key.empty()) topics_.insert(topic_of(collection));
  Result<Dataset> found = co_await look_up(call, [&] { return find_dataset(call, collection); });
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
  Call& call = *call_;
  if (!last_target_ || last_target_->first != stated.collection) CO_TRY(co_await aim_at(stated.collection));
  const Target& target = last_target_->second;
  const Duration cost = cost_to_check(target, stated);
  if (!is_too_long(call.env, cost)) {
    charge(cost);
    co_return append(check(target, stated), std::move(stated.id));
  }
  auto job = [target, stated = std::move(stated)]() mutable {
    Result<Write> write = check(target, stated);
    return std::pair(std::move(write), std::move(stated.id));
  };
  auto [write, client_id] = co_await offload(call.env, Work::costly, std::move(job));
  co_return append(std::move(write), std::move(client_id));
}

Status Edit::append(Result<Write>&& write, Bytes&& client_id) {
  if (!write) {
    misfit_ = dataset().id;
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
  Result<Outcome> outcome =
      co_await call_->database.commit(call_->session, std::move(transaction), deadline_);
  if (missing_ && outcome) {
    // That is another try's result, whose ids this reading gives only if no successor has made them.
    if (const Status fresh = co_await call_->catalog.refresh(call_->env.now() + kRefreshPatience); !fresh)
      co_return Error{Errc::outcome_unknown, fresh.error().detail};
    if (is_outdated()) co_return collection_deleted();
  }
  if (!missing_ || outcome || !is_final(outcome.error())) co_return std::move(outcome);
  // A successor may read the request otherwise, and then not find that record.
  const Status remembered = co_await remember_missing(*call_, missing_->first, revision_, outcome.error());
  if (remembered.is(Errc::stale)) co_return collection_deleted();  // It may have had one, so it is run again.
  co_return remembered ? outcome.error() : remembered.error();
}

}  // namespace varde::api
