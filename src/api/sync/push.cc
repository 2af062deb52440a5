#include "api/sync/push.h"

#include "api/collection/rules.h"
#include "api/http/compression.h"
#include "api/http/json_pieces.h"
#include "api/http/json_stream.h"
#include "api/http/preconditions.h"
#include "api/read/binary.h"
#include "api/read/resume_token.h"
#include "api/sync/clashes.h"
#include "api/sync/empty_cells.h"
#include "api/sync/families.h"
#include "api/sync/lost_bases.h"
#include "api/sync/related.h"
#include "api/sync/siblings.h"
#include "api/sync/sights.h"
#include "api/write/edit.h"
#include "api/write/keys.h"
#include "coordinator/commit/writes.h"
#include "map/feature/json.h"

namespace varde::api {
namespace {

constexpr uint64_t kMostRounds = 8;

Step merged(Step step) {
  step.become(step.edit.laid_over(step.theirs));
  return step;
}

Stated write_of(const Step& step) {
  Stated write{.op = Write::Op::insert, .collection = step.edit.collection};
  if (step.merged.feature) write.feature = with_id(Feature(*step.merged.feature), {}, step.edit.id);
  if (step.version) {
    write.op = step.merged.feature ? Write::Op::replace : Write::Op::erase;
    write.id = step.edit.id;
    write.if_match.emplace({*step.version});
  }
  return write;
}

// A new piece would get the defaults of the fields that the merge has cleared, unless an update follows.
std::optional<Stated> clearing_of(const Step& step) {
  if (!step.is_in_family || step.version || !step.edit.mine || !step.merged.feature) return std::nullopt;
  const Feature sent(*step.edit.mine), merged(*step.merged.feature);
  charge(1us + per_kilobyte(10us, merged.bytes().size()));
  const Bytes filled = step.edit.filler->with_defaults(merged);
  json::ObjectWriter nulls;
  bool clears = false;
  for (const std::string& name : changed_fields(merged, Feature(filled)).properties) {
    charge(1us);
    if (same_field(sent, merged, name)) continue;
    nulls.add({json::quote(name), "null"});
    clears = true;
  }
  if (!clears) return std::nullopt;
  return Stated{.op = Write::Op::update,
                .collection = step.edit.collection,
                .id = step.edit.id,
                .patch = {.properties = nulls.finish()}};
}

JsonText etag_of_tie(const Step& step) {
  return step.tied_at == kNever ? JsonText() : JsonText(format_etag(step.tied_at));
}

Pushed refused(HttpResponse problem) {
  problem.body.insert(1, R"("final":true,)");  // Its end may not be written yet.
  return {.refusal = std::move(problem)};
}

class Push {
 public:
  explicit Push(Call& call) : call_(call), meter_(call.env), deadline_(call.deadline()), siblings_(call) {}

  Task<Result<Pushed>> run(std::optional<Error> obstacle) {
    if (const Status was_read = co_await read(/*needs_key=*/true); !was_read) {
      if (!is_final(was_read.error())) co_return was_read.error();
      co_return refused(problem(was_read.error()));  // Every try has the same body.
    }
    const bool withdraws = CO_TRY(call_.flag("withdraw", false));
    const bool may_be_forgotten = CO_TRY(co_await may_have_forgotten_a_try());
    Status found = Done{};
    if (obstacle) found = *std::move(obstacle);
    if (found) found = co_await name_features();
    for (uint64_t round = 0;; ++round) {
      if (found) found = co_await merge();
      if (found) found = co_await find_shared();
      // A commit looks for them by itself, and one that finds any counts as overtaken.
      if (found && (round > 0 || withdraws || std::ranges::any_of(steps_, &Step::clashes)))
        found = co_await find_oversights();
      if (!found) {
        if (!is_gone(call_, found.error())) co_return found.error();
        // An earlier try may have landed before it went, and no later one may land in a successor.
        const Result<Outcome> first = co_await commit(round, as_recorded(found.error()));
        if (was_overtaken(first)) continue;
        if (!first.is(found.error().code)) co_return co_await conclude(first);
        if (may_be_forgotten) co_return found.error();
        co_return refused(problem(found.error()));
      }
      // A commit is whole, so one feature that still awaits its edit shows that there was none.
      in_doubt_ = may_be_forgotten && std::ranges::none_of(steps_, [](const Step& step) {
                    return step.writes && !step.may_have_landed();
                  });
      std::optional<Error> refusal;
      if (std::ranges::any_of(steps_, [this](const Step& step) { return is_listed(step); }) ||
          (withdraws && !in_doubt_) || round == kMostRounds)
        refusal = Error{Errc::conflict};
      const Result<Outcome> outcome = co_await commit(round, std::move(refusal));
      if (!was_overtaken(outcome)) co_return co_await conclude(outcome);
    }
  }

  Reply preview() {
    CO_TRY(co_await read(/*needs_key=*/false));
    CO_TRY(co_await name_features());
    CO_TRY(co_await merge());
    if (too_much_) co_return names_too_much();
    CO_TRY(co_await find_oversights());
    std::vector<SyncClash> merges = co_await describe([](const Step& step) { return step.is_merged(); });
    const HttpResponse reply = respond(200, JsonText::object({{"collections", JsonText::array({})}}));
    co_return co_await with_clashes(call_, reply, "merges", std::move(merges));
  }

 private:
  // By a change to a feature since it was merged.
  static bool was_overtaken(const Result<Outcome>& outcome) {
    return outcome ? outcome->refused && outcome->refused->violations.empty()
                   : outcome.is(Errc::stale) || outcome.is(Errc::exists);
  }

  Task<Status> name_features() {
    std::map<CollectionId, SharedFiller> fillers;
    for (Step& step : steps_) {
      if (meter_.spent()) co_await meter_.refill();
      charge(1us);
      const auto find = [&] { return find_synced_dataset(call_, step.edit.collection); };
      const Dataset dataset = CO_TRY(co_await look_up(call_, find));
      SharedFiller& filler = fillers[dataset.id];
      if (!filler) filler = filler_of(CO_TRY(find_collection(call_, dataset.id)));
      step.edit.filler = filler;
      names_.emplace_back(dataset.id, dataset.feature_id(name_of_client_id(step.edit.id)));
    }
    co_return Done{};
  }

  Task<Status> read(bool needs_key) {
    const std::string key = CO_TRY(call_.retry_key());
    if (call_.header("content-crs"))
      co_return Error{Errc::invalid, "a sync takes no Content-Crs: its coordinates are the stored ones"};
    const std::string_view encoding = call_.header("content-encoding").value_or("identity");
    if (encoding != "gzip" && encoding != "identity")
      co_return Error{Errc::invalid, "the only Content-Encoding is gzip"};
    empty_columns_ = CO_TRY(read_empty_columns(call_));
    BytesView body = call_.request.body;
    const size_t size = size_of_edits(call_);
    if (size > kLargestEdits) co_return fail(Errc::too_large, "edits may take {} MiB", kLargestEdits >> 20);
    Bytes unpacked;
    if (encoding == "gzip") {
      const Duration kilobyte = Duration(2us) * (1 + size / (body.size() + 1));
      const auto unpack = [size](BytesView packed) { return gunzip(packed, size); };
      body = unpacked = CO_TRY(co_await parse_text(call_.env, meter_, body, kilobyte, unpack));
    }
    // Without the account, since another may take over the file.
    Hasher hasher;
    hasher.add(encode(std::pair("sync " + key, call_.workspace)));
    co_await hash_in_slices(meter_, hasher, body);
    batch_ = hasher.finish();
    std::vector<OfflineEdit> edits =
        CO_TRY(co_await parse_text(call_.env, meter_, body, 2 * kJsonKilobyte, parse_offline_edits));
    if (needs_key && key.empty())
      co_return Error{Errc::invalid, "a sync with edits needs an Idempotency-Key"};
    Bytes().swap(unpacked);
    steps_.reserve(edits.size());
    names_.reserve(edits.size());
    const bool tells_what_it_saw = call_.session.seen != kNever;
    for (OfflineEdit& edit : edits) {
      if (meter_.spent()) co_await meter_.refill();
      charge(100ns);
      note_lost_base(call_.catalog.view(), edit);
      if (Timestamp& seen = call_.session.seen; !tells_what_it_saw && edit.seen)
        seen = seen == kNever ? *edit.seen : std::min(seen, *edit.seen);
      steps_.push_back({std::move(edit)});
    }
    co_return Done{};
  }

  Task<Result<bool>> may_have_forgotten_a_try() {
    const std::optional<std::string_view> token = call_.parameter("triedAfter");
    if (!token) co_return false;
    const std::optional<Resumed> tried = read_resume_token(call_.catalog, *token);
    if (!tried) co_return Error{Errc::invalid, "triedAfter must be a resume token"};
    CO_TRY(harmless(co_await call_.catalog.refresh(call_.env.now() + kCatalogPatience)));
    co_return !tried->is_ours || tried->at <= call_.catalog.view().retries_horizon + kAnswerWithin;
  }

  // A clash must be of one moment, and pieces are traced after the edited features have been read.
  Task<Status> merge() {
    while (true) {
      CO_TRY(co_await merge_once());
      std::vector<FeatureName> names;
      std::vector<std::optional<Timestamp>> before;
      for (size_t i = 0; i < steps_.size(); ++i) {
        if (!steps_[i].is_in_family || steps_[i].is_unedited) continue;
        names.push_back(names_[i]);
        before.push_back(steps_[i].version);
      }
      if (names.empty()) co_return Done{};
      std::vector<std::optional<Timestamp>> after(names.size());
      const auto note = [&](size_t place, Feature /*feature*/, Timestamp version) { after[place] = version; };
      CO_TRY(co_await call_.database.look_up(call_.session, call_.workspace, names, note, deadline_));
      if (after == before) co_return Done{};
      if (call_.env.now() >= deadline_)
        co_return Error{Errc::overloaded, "other commits kept changing the edited features"};
    }
  }

  Task<Status> merge_once() {
    std::erase_if(steps_, [](const Step& step) { return step.is_unedited; });
    names_.resize(steps_.size());
    for (Step& step : steps_) step = {std::move(step.edit)};
    size_t bytes = 0;
    const auto note = [&](size_t place, Feature feature, Timestamp version) {
      if ((bytes += feature.bytes().size()) > kMostFetchedBytes) return;
      steps_[place].theirs = feature.bytes();
      steps_[place].version = version;
    };
    CO_TRY(co_await call_.database.look_up(call_.session, call_.workspace, names_, note, deadline_));
    too_much_ = bytes > kMostFetchedBytes;
    if (too_much_) co_return Done{};
    for (Step& step : steps_) {
      if (meter_.spent()) co_await meter_.refill();
      const Duration cost =
          2us + per_kilobyte(30us, step.edit.bytes() + (step.theirs ? step.theirs->size() : 0));
      if (is_too_long(call_.env, cost)) {
        auto job = [step = std::move(step)]() mutable { return merged(std::move(step)); };
        step = co_await offload(call_.env, Work::costly, std::move(job));
      } else {
        charge(cost);
        step = merged(std::move(step));
      }
    }
    CO_TRY(co_await find_sights(call_, steps_, names_, deadline_));
    CO_TRY(co_await merge_families(call_, steps_, names_, deadline_));
    for (Step& step : steps_) {
      for (const size_t relative : step.relatives) step.is_reshaped |= steps_[relative].is_reshaped;
      if (step.is_reshaped && (step.writes || step.writes_pieces)) step.contest("/geometry");
    }
    co_await contest_lost_bases(call_.env, steps_);
    co_return Done{};
  }

  Task<Status> find_shared() {
    if (!siblings_.may_matter() || too_much_) co_return Done{};
    for (Step& step : steps_) {
      if (!step.may_have_landed() || step.clashes() || step.is_unedited) continue;
      CO_TRY(co_await siblings_.look_up(deadline_));
      charge(1us);
      co_await meter_.pace();
      step.is_shared = siblings_.have_sent(step.edit, step.theirs, step.merged.feature);
    }
    co_return Done{};
  }

  // As if every clash were answered "mine". Whatever else is wrong with the edits, their commit will tell.
  Task<Status> find_oversights() {
    if (call_.session.seen == kNever) co_return Done{};
    // No fence tells a listing of a reference that has just been set.
    const auto deletes = [](const Step& step) { return step.writes && !step.merged.feature; };
    if (std::ranges::any_of(steps_, &Step::clashes) && std::ranges::any_of(steps_, deletes))
      std::ignore = co_await call_.catalog.refresh(call_.env.now() + kCatalogPatience);
    std::set<CollectionId> collections;
    for (const FeatureName& name : names_) collections.insert(name.first);
    if (std::ranges::none_of(collections, [&](CollectionId id) { return call_.database.has_references(id); }))
      co_return Done{};
    const Result<Transaction> transaction = co_await as_transaction();
    Result<std::vector<Oversight>> found = std::vector<Oversight>();
    if (transaction) found = co_await call_.database.oversights_of(call_.session, *transaction, deadline_);
    if (!transaction || !found) {
      const Error& error = transaction ? found.error() : transaction.error();
      co_return is_final(error) ? Status(Done{}) : error;
    }
    co_await contest_oversights(call_.env, *std::move(found), steps_, names_);
    co_return Done{};
  }

  [[nodiscard]] bool is_listed(const Step& step) const {
    return step.clashes() || step.is_shared ||
           (in_doubt_ && !step.is_unedited && (step.writes || step.writes_pieces));
  }

  Task<Status> add_writes(Edit& edit) {
    if (too_much_) co_return names_too_much();
    for (const Step& step : steps_) {
      if (!step.writes) continue;
      if (meter_.spent()) co_await meter_.refill();
      Stated write = write_of(step);
      // Otherwise the split is on the map already, or is as a colleague has made it.
      if (step.moves_ground()) write.sources = step.edit.sources;
      Status added = Done{};
      if (!step.theirs && !CO_TRY(find_dataset(call_, step.edit.collection)).client_ids) {
        write.binary_id = parse_id(name_of_client_id(step.edit.id));
        if (!write.binary_id) added = Error{Errc::unprocessable, "that is no id of this collection"};
      }
      if (added) added = co_await edit.add(write);
      if (std::optional<Stated> clearing = clearing_of(step); added && clearing)
        added = co_await edit.add(*clearing);
      if (!added) {
        co_return fail(added.error().code, "feature {} of '{}': {}", step.edit.id, step.edit.collection,
                       added.error().detail);
      }
    }
    co_return Done{};
  }

  // An edit that the map has already writes nothing, so the commit must rest on that feature instead.
  Task<> depend_on_unwritten(Transaction& transaction) {
    for (size_t index = 0; index < steps_.size(); ++index) {
      if (steps_[index].writes) continue;
      if (meter_.spent()) co_await meter_.refill();
      charge(50ns);
      const auto& [collection, id] = names_[index];
      transaction.unwritten.features.push_back({collection, id, steps_[index].version});
    }
  }

  Task<Result<Transaction>> as_transaction() {
    // The writes are checked as those of a binary transaction, whose coordinates are the stored ones too.
    const HttpRequest request{.method = "POST",
                              .headers = {{"content-type", std::string(binary::kMediaType)}}};
    Call inner{static_cast<const Services&>(call_), request, call_.session};
    inner.workspace = call_.workspace;
    const auto add = [this](Edit& edit) { return add_writes(edit); };
    Edit edit(inner);
    CO_TRY(co_await edit.fill(add));
    Transaction transaction = std::move(edit.transaction);
    co_await depend_on_unwritten(transaction);
    transaction.answers.is_sync = true;
    for (size_t i = 0; i < steps_.size(); ++i) {
      if (meter_.spent()) co_await meter_.refill();
      charge(20ns);
      if (const auto empty = empty_columns_.find(steps_[i].edit.collection); empty != empty_columns_.end())
        transaction.empty.fields.try_emplace(names_[i].first, empty->second);
      if (steps_[i].edit.seen) transaction.answers.seen[names_[i]] = *steps_[i].edit.seen;
    }
    co_return transaction;
  }

  // Gives what the round's record says, which an earlier try may have made.
  Task<Result<Outcome>> commit(uint64_t round, std::optional<Error> refusal) {
    Transaction transaction{.workspace = call_.workspace};
    if (!refusal) {
      if (Result<Transaction> filled = co_await as_transaction()) {
        transaction = *std::move(filled);
      } else if (is_final(filled.error()) && !filled.is(Errc::deleted)) {
        refusal = as_recorded(filled.error());
      } else {
        co_return filled.error();
      }
    }
    const auto [place, tag] = batch_;
    transaction.retry_key = *call_.retry_key();
    transaction.retry = {.records = {{off_map_key(place), tag + round}}, .refusal = std::move(refusal)};
    co_return co_await call_.database.commit(call_.session, std::move(transaction), deadline_);
  }

  // Rather than other rights.
  [[nodiscard]] bool needs_approval() const {
    const auto& collections = call_.catalog.view().collections;
    return !call_.session.rights || std::ranges::any_of(steps_, [&](const Step& step) {
      const auto found = collections.find(step.edit.collection);
      return found != collections.end() && found->second.needs_approval;
    });
  }

  Task<Result<Pushed>> conclude(Result<Outcome> outcome) {
    if (outcome.is(Errc::conflict)) co_return refused(co_await list_clashes());
    if (outcome.is(Errc::forbidden) && call_.workspace == kLiveMap && needs_approval())
      co_return refused(problem(403, "forbidden", outcome.error().detail, {{"needsApproval", true}}));
    if (!outcome) {
      if (!is_final(outcome.error()) || outcome.is(Errc::deleted)) co_return outcome.error();
      co_return refused(problem(outcome.error()));
    }
    if (outcome->refused) {
      for (Violation& violation : outcome->refused->violations) {  // The client knows nothing of our writes.
        violation.feature.write.reset();
        if (violation.other) violation.other->write.reset();
      }
      co_return refused(refuse_violations(call_, outcome->refused->violations));
    }
    Pushed pushed{outcome->at};
    for (size_t index = 0; index < steps_.size(); ++index) {
      if (meter_.spent()) co_await meter_.refill();
      charge(200ns);
      if (!steps_[index].is_unedited) siblings_.add_own(steps_[index].edit);
      if (Step& step = steps_[index];
          step.writes && step.merged.feature && step.meets_its_base() && !step.is_in_family)
        pushed.unmerged[names_[index]] = {index, *std::move(step.merged.feature)};
    }
    co_await siblings_.note_own();
    co_return std::move(pushed);
  }

  Task<JsonText> describe_piece(const Step& step) {
    co_await meter_.pace();
    const auto text_of = [&](const std::optional<Bytes>& feature) -> Task<JsonText> {
      if (!feature) co_return JsonText::raw("null");
      co_return JsonText::raw(co_await geojson_of(call_.env, Feature(*feature)));
    };
    const JsonText theirs = co_await text_of(step.theirs);
    const JsonText result = co_await text_of(step.merged.feature);
    co_return JsonText::object({{"id", JsonText::raw(step.edit.id)},
                                {"contested", step.merged.contested},
                                {"etag", step.version ? format_etag(*step.version) : JsonText()},
                                {"tiedAt", etag_of_tie(step)},
                                {"theirs", theirs},
                                {"merged", step.is_as_held ? JsonText() : result}});
  }

  // It takes the steps' features.
  Task<std::vector<SyncClash>> describe(FunctionRef<bool(const Step&)> is_wanted) {
    std::vector<SyncClash> clashes;
    for (Step& step : steps_) {
      if (!is_wanted(step)) continue;
      charge(1us);
      co_await meter_.pace();
      const bool has_theirs = step.theirs.has_value();
      std::vector<JsonText> pieces;
      for (const size_t relative : step.relatives)
        pieces.push_back(co_await describe_piece(steps_[relative]));
      std::vector<JsonText::Member> about{{"collection", step.edit.collection},
                                          {"pieces", pieces.empty() ? JsonText() : JsonText(pieces)},
                                          {"id", JsonText::raw(step.edit.id)},
                                          {"contested", step.merged.contested},
                                          {"reshaped", step.is_reshaped ? JsonText(true) : JsonText()},
                                          {"lostBase", step.lacks_its_base ? JsonText(true) : JsonText()},
                                          {"sentByCopy", step.is_shared ? JsonText(true) : JsonText()},
                                          {"etag", step.version ? format_etag(*step.version) : JsonText()}};
      std::ranges::move(co_await describe_related(call_, step), std::back_inserter(about));
      clashes.push_back({JsonText::object(about), step.is_in_family ? step.theirs : std::move(step.theirs),
                         step.is_in_family ? step.merged.feature : std::move(step.merged.feature),
                         step.is_in_family ? !step.is_as_held : has_theirs});
    }
    co_return clashes;
  }

  Task<HttpResponse> list_clashes() {
    std::vector<SyncClash> clashes = co_await describe([this](const Step& step) { return is_listed(step); });
    std::string detail = "nothing was written, and this key is used up: send the edits with a new one";
    if (in_doubt_ && !clashes.empty()) {
      detail =
          "an earlier try is too old to be remembered, and may have landed; the map now lacks these edits";
    } else if (!clashes.empty()) {
      detail = fmt::format("nothing was written: {} of the edits clash{} with the map", clashes.size(),
                           clashes.size() == 1 ? "es" : "");
    }
    HttpResponse refusal =
        problem(409, "conflict", detail, {{"inDoubt", in_doubt_ ? JsonText(true) : JsonText()}});
    co_return co_await with_clashes(call_, std::move(refusal), "conflicts", std::move(clashes));
  }

  Call& call_;
  Meter meter_;
  Instant deadline_;
  Siblings siblings_;
  EmptyColumns empty_columns_;
  std::array<uint64_t, 2> batch_{};
  std::vector<Step> steps_;
  std::vector<FeatureName> names_;  // Of each step.
  bool in_doubt_ = false, too_much_ = false;
};

}  // namespace

size_t size_of_edits(const Call& call) {
  return call.header("content-encoding") == "gzip" ? stated_size(call.request.body)
                                                   : call.request.body.size();
}

Result<Dataset> find_synced_dataset(Call& call, std::string_view name) {
  call.is_barred = !call.session.may_read(name);
  return find_dataset(call, name);
}

bool is_gone(const Call& call, const Error& error) {
  return !call.is_barred && (error.code == Errc::not_found || error.code == Errc::deleted);
}

Reply preview_edits(Call& call) { co_return co_await Push(call).preview(); }

Task<Result<Pushed>> push_edits(Call& call, std::optional<Error> obstacle) {
  co_return co_await Push(call).run(std::move(obstacle));
}

}  // namespace varde::api
