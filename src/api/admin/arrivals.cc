// The routes behind `varde restore --collection`, and `varde collection deleted`, `undelete` and `purge`.
#include "catalog/state/arrivals.h"

#include "api/admin/archive.h"
#include "api/admin/manifest.h"
#include "api/collection/fixed_conversions.h"
#include "api/http/json_object.h"
#include "api/names.h"
#include "api/old/damage.h"
#include "api/read/binary.h"
#include "api/read/dates.h"
#include "catalog/state/collections.h"
#include "catalog/state/known_dates.h"
#include "coordinator/backup/backups.h"

namespace varde::api {
namespace {

constexpr Duration kUndeletionPatience = 5s;

Arrivals& arrivals_of(Call& call) { return call.database.backups().archives().arrivals(); }

Result<CollectionId> named_number(const Call& call) {
  const auto id = parse_number<CollectionId>(call.id);
  if (!id) return fail(Errc::not_found, "'{}' is not the number of a deleted collection", call.id);
  return *id;
}

using NameOf = FunctionRef<std::string(CollectionId)>;

// Format 4 dropped an original as it was undeleted, but its heir tells where it came from.
std::string name_of_lines(const CatalogView& view, const Shelved& deleted, CollectionId lines) {
  if (std::string name = catalog::name_of_lines(view, deleted, lines); !name.empty()) return name;
  const auto is_heir = [&](const Collection& one) {
    return one.request == Arrivals::undeletion(lines, one.name) && one.succession &&
           one.succession->lineage <= lines;  // Or it came back under a new name.
  };
  for (const auto& [name, collection] : view.collections) {
    if (is_heir(collection)) return name;
  }
  for (const auto& [id, shelved] : view.shelved) {
    if (is_heir(shelved.collection)) return shelved.collection.name;
  }
  return "";
}

// The lines that an undeletion would wait for in vain: those whose name is lost, or which wait for it.
std::map<CollectionId, std::string> lines_left_out(const CatalogView& view, const Shelved& original) {
  const auto awaited_by = [&](const std::string& name) {
    std::vector<std::string> names;
    for (const auto& [id, kept] : view.shelved) {
      if (kept.collection.name != name || view.collections.contains(name) || !catalog::find_deleted(view, id))
        continue;
      for (const CollectionId lines : catalog::lines_in(kept.collection))
        names.push_back(name_of_lines(view, kept, lines));
    }
    return names;
  };
  std::map<CollectionId, std::string> left_out;
  for (const CollectionId lines : catalog::lines_in(original.collection)) {
    const std::string name = name_of_lines(view, original, lines);
    if (name.empty() || catalog::waits_for(name, original.collection.name, awaited_by))
      left_out[lines] = name;
  }
  return left_out;
}

JsonText warning_of_undeletion(const CatalogView& view, CollectionId id, const std::string& name) {
  const auto original = view.shelved.find(id);
  if (original == view.shelved.end() || original->second.collection.name != name) return {};
  std::vector<std::string> names;
  for (const auto& [number, lines] : lines_left_out(view, original->second))
    names.push_back(lines.empty() ? "a collection that was purged" : fmt::format("'{}'", lines));
  if (names.empty()) return {};
  return fmt::format("its rule notCrossedBy no longer names {}: set it again once the lines are there",
                     fmt::join(names, ", "));
}

constexpr std::string_view kOtherwise = "Under another name it comes without that rule";

Status find_named(const CatalogView& view, NameOf name_of, Crs storage, std::string_view rule,
                  std::set<CollectionId>& named) {
  for (const CollectionId former : std::exchange(named, {})) {
    if (former == Reference::kItself) {
      named.insert(former);
      continue;
    }
    const std::string name = name_of(former);
    if (name.empty())
      return fail(Errc::unprocessable, "its rule {} names a purged collection. {}", rule, kOtherwise);
    const auto ours = view.collections.find(name);
    if (ours == view.collections.end()) {
      return fail(Errc::unprocessable,
                  "its rule {} needs a collection '{}': first bring that back, or create it. {}", rule, name,
                  kOtherwise);
    }
    const Crs theirs = Description::of(ours->second).storage;
    TRY(check_undamaged(ours->second, theirs));
    if (theirs.epsg != storage.epsg)
      return fail(Errc::unprocessable, "its rule {} needs '{}' to have the same storageCrs. {}", rule, name,
                  kOtherwise);
    named.insert(ours->second.id);
  }
  return Done{};
}

Status find_lines(const CatalogView& view, NameOf name_of, Crs storage, Rules& rules) {
  TRY(find_named(view, name_of, storage, "notCrossedBy", rules.not_crossed_by));
  TRY(find_named(view, name_of, storage, "joints", rules.joints));
  for (Reference& reference : rules.references) {
    if (reference.target == Reference::kItself) continue;
    const std::string name = name_of(reference.target);
    if (name.empty())
      return fail(Errc::unprocessable, "its field {} refers to a purged collection. {}", reference.field,
                  kOtherwise);
    const auto ours = view.collections.find(name);
    if (ours == view.collections.end()) {
      return fail(Errc::unprocessable,
                  "its field {} refers to a collection '{}': first bring that back, or create it. {}",
                  reference.field, name, kOtherwise);
    }
    if (const Status keyed = catalog::check_key(reference, ours->second); !keyed)
      return fail(Errc::unprocessable, "{}. {}", keyed.error().detail, kOtherwise);
    reference.target = ours->second.id;
  }
  return Done{};
}

// The rules of a copy bind the collections that now have the names of those that they bound.
Status bind_lines(const CatalogView& view, NameOf name_of, Collection& copy) {
  // A rule that stood must not fail together with somebody's proposal.
  if ((copy.rules && !copy.rules->others().empty()) || (copy.proposal && !copy.proposal->pending()))
    copy.proposal.reset();
  const Crs storage = Description::of(copy).storage;
  if (copy.rules) TRY(find_lines(view, name_of, storage, *copy.rules));
  if (copy.proposal) TRY(find_lines(view, name_of, storage, copy.proposal->rules));
  return Done{};
}

// The copy keeps its timestamps, and this cluster's eras will be asked for their dates.
void withhold_false_dates(const LongHistory& ours, const Manifest& theirs, Collection& copy) {
  const std::optional<Timestamp> after = dates_part_after(ours, theirs.history, theirs.at);
  if (!after) return;
  copy.undated_after = copy.undated_until == kNever ? *after : std::min(copy.undated_after, *after);
  copy.undated_until = theirs.at;
}

std::vector<Tear> tears_of(const Manifest& manifest, CollectionId collection) {
  std::vector<Tear> tears;
  for (Tear tear : manifest.history.tears) {
    tear.until = std::min(tear.until, manifest.at + 1ns);  // What follows is this cluster's own.
    if (tear.space == kLiveMap && tear.collection == collection && tear.from < tear.until)
      tears.push_back(tear);
  }
  return tears;
}

// Only an override makes an original count as deleted again while its heir is there.
JsonText overruled_heir(const CatalogView& view, const Shelved& shelved) {
  if (shelved.is_arriving() || catalog::heir_of(shelved) != 0 || view.history.overrides.empty()) return {};
  for (const auto& [name, collection] : view.collections) {
    if (collection.request == Arrivals::undeletion(shelved.collection.id, name)) return name;
  }
  return {};
}

JsonText describe(const CatalogView& view, const Shelved& shelved) {
  const bool has_a_date = !shelved.is_arriving() && shelved.at != kNever;
  return JsonText::object(
      {{"number", shelved.collection.id},
       {"id", shelved.collection.name},
       {"state", shelved.is_arriving()            ? "arriving"
                 : catalog::heir_of(shelved) != 0 ? "undeleted"
                                                  : "deleted"},
       {"deletedTime", has_a_date ? format_date(view.history.date_of(shelved.at)) : JsonText()},
       {"overruledCopy", overruled_heir(view, shelved)},
       {"secondsLeft", seconds(shelved.left)}});
}

}  // namespace

// The manifest has the collection, and then those that its rules are to name.
Reply begin_arrival(Call& call) {
  const Instant deadline = call.deadline();
  const uint64_t run = CO_TRY(named_restore(call));
  Manifest manifest = CO_TRY(binary::read<Manifest>(call.request.body));
  if (manifest.format < catalog::kArrivalsFormat)
    co_return Error{Errc::unprocessable,
                    "this `varde` is older than the node: run the command of the node's release"};
  if (manifest.collections.empty()) co_return Error{Errc::invalid, "the manifest must have a collection"};
  const std::vector lines(manifest.collections.begin() + 1, manifest.collections.end());
  manifest.collections.resize(1);
  Collection& collection = manifest.collections.front();
  CO_TRY(check_collection_name(collection.name));
  CO_TRY(check_collection(collection));
  CO_TRY(check_times(manifest));
  CO_TRY(co_await fix_conversions(call.env, manifest.collections));
  CO_TRY(harmless(co_await call.catalog.refresh(deadline)));
  const auto name_of = [&](CollectionId id) {
    const auto found = std::ranges::find(lines, id, &Collection::id);
    return found == lines.end() ? "" : found->name;
  };
  CO_TRY(bind_lines(call.catalog.view(), name_of, collection));
  withhold_false_dates(call.catalog.view().history, manifest, collection);
  const Timestamp horizon = manifest.history.horizons.try_emplace(collection.id, manifest.at).first->second;
  const Timestamp whole_from = std::min(manifest.history.whole_since(collection.id, horizon), manifest.at);
  const uint64_t number = CO_TRY(
      co_await arrivals_of(call).begin_restore({.collection = collection, .at = manifest.at, .restore = run},
                                               whole_from, tears_of(manifest, collection.id), deadline));
  co_return respond(200, binary::kMediaType, binary::write(number));
}

Reply finish_arrival(Call& call) {
  const uint64_t number = CO_TRY(named_restore(call));
  const auto features = CO_TRY(binary::read<uint64_t>(call.request.body));
  CO_TRY(co_await arrivals_of(call).finish(number, features));
  co_return no_content();
}

Reply list_deleted_collections(Call& call) {
  CO_TRY(co_await call.catalog.refresh(call.deadline()));
  const CatalogView& view = call.catalog.view();
  const auto list = [&](bool with_heirs) {
    return JsonText::array_of(std::views::values(view.shelved), [&](const Shelved& one) {
      return one.left > 0s && (catalog::heir_of(one) != 0) == with_heirs ? describe(view, one) : JsonText();
    });
  };
  co_return respond(200, JsonText::object({{"collections", list(false)}, {"originals", list(true)}}));
}

Reply undelete_collection(Call& call) {
  JsonParser parser;
  const JsonObject body = CO_TRY(JsonObject::parse(parser, call.request.body, {"as"}));
  const std::string name(CO_TRY(body.require<std::string_view>("as")));
  CO_TRY(check_collection_name(name));
  const CollectionId id = CO_TRY(named_number(call));
  const Instant deadline = call.deadline(), until = std::min(deadline, call.env.now() + kUndeletionPatience);
  Errand errand = call.errand(deadline);
  if (errand.request) errand.request->proposal = Arrivals::undeletion(id, name);
  const Arrivals::Adapt bind = [&view = call.catalog.view()](const Shelved& original, Collection& copy) {
    for (const auto& [lines, former] : lines_left_out(view, original)) {
      if (copy.rules) copy.rules->forget(lines);
      if (copy.proposal) copy.proposal->rules.forget(lines);
    }
    return bind_lines(view, [&](CollectionId lines) { return name_of_lines(view, original, lines); }, copy);
  };
  bool is_back = true;
  if (call.earlier) {
    is_back = CO_TRY(co_await arrivals_of(call).await_undeletion(id, name, call.earlier, until));
  } else if (CO_TRY(co_await arrivals_of(call).begin_undeleting(id, name, bind, errand))) {
    is_back = CO_TRY(co_await arrivals_of(call).await_undeletion(id, name, errand.request, until));
  }
  // So that the hosts list it without the catalogue. The finish may not have got so far.
  if (is_back) std::ignore = co_await call.catalog.compare_copies(deadline);
  call.database.catch_up(call.session);
  const JsonText reply =
      JsonText::object({{"id", name}, {"warning", warning_of_undeletion(call.catalog.view(), id, name)}});
  co_return is_back ? created(call.collection_url(name), reply) : respond(202, reply);
}

Reply purge_collection(Call& call) {
  const catalog::command::Purge purge{CO_TRY(named_number(call))};
  CO_TRY(co_await call.catalog.safekeep({purge}, call.errand(call.deadline())));
  co_return no_content();
}

}  // namespace varde::api
