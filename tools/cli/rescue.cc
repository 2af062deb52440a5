#include "cli/rescue.h"

#include <fmt/format.h>

#include <numeric>

#include "api/http/url.h"
#include "base/numbers.h"
#include "catalog/cache/view_file.h"
#include "cli/lost_changes.h"
#include "map/feature/geojson.h"
#include "runtime/disk/posix_disk.h"
#include "runtime/inline_env.h"
#include "shard/protocol/overlay.h"
#include "shard/state/replay.h"

namespace varde {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kCacheBytes = 64 << 20;

// A collection of the copies.
struct Target {
  std::string name;
  bool exists = false;  // In the cluster.
  bool client_ids = true;
  std::string crs;  // That it is stored in, unless that is longitude and latitude.
};

using Fate = CopiedChange::Fate;

struct Findings : CopiedChanges {
  // Lines for features whose home has a commit that their area has lost. Searches there lack the first kind,
  // or have an older version. They still find the second, which was deleted or has moved away.
  std::map<FeatureId, Bytes> missed, stale;
};

constexpr std::string_view kNew = ".new";  // It has no id, and so is not for --upsert.
constexpr std::string_view kDoubtful = ".doubtful";
constexpr std::string_view kAbsent = ".doubtful.absent";
constexpr std::string_view kStale = ".doubtful.stale";

// Why the map lacks a feature that a copy has.
enum class Absence : uint8_t { lost, deleted, unknown };

using Versions = std::map<std::string, Timestamp>;  // By the features' names.

// The first pass over one layer of a copy. Its answers may be old, so it only names suspects.
struct Screening {
  struct Suspect {
    Bytes feature;
    bool is_live = false;  // Then its home had `version`, and searches did not. Otherwise the reverse.
    Timestamp version{};
  };
  // So that a crowd is not searched for each of its features. Each is here once, however many answers had it.
  Versions in_crowds;
  std::set<std::string> crowded_places;
  std::map<std::string, std::vector<Suspect>> suspects;  // A place is named by its query.
};

std::string name_of(Feature feature) {
  return feature.client_id().empty() ? format_id(feature.id()) : name_of_client_id(feature.client_id());
}

std::string path_of(const Target& target, Feature feature) {
  return fmt::format("/collections/{}/items/{}", api::percent_encode(target.name),
                     api::percent_encode(name_of(feature)));
}

// In a file's name, a dot begins the kind. No collection's name has a '+'.
std::string stem_of(const Target& target) {
  std::string stem = target.name;
  std::ranges::replace(stem, '.', '+');
  return stem;
}

Bytes without_id(Feature feature) {
  Bytes text = to_geojson(feature);
  const std::string member = fmt::format(R"("id":"{}",)", format_id(feature.id()));
  return text.erase(text.find(member), member.size());
}

// What its file's name has before the ending.
std::string_view kind_of(const Target& target, const CopiedChange& change) {
  if (change.fate != Fate::lost) return change.fate == Fate::absent ? kAbsent : kDoubtful;
  return change.held || target.client_ids ? "" : kNew;
}

Bytes line_of(const Target& target, const CopiedChange& change) {
  const Feature feature(change.feature);
  if (change.removes) return api::percent_encode(name_of(feature));
  return change.held || target.client_ids ? to_geojson(feature) : without_id(feature);
}

Result<Timestamp> version_in(std::string etag, std::string_view name) {
  std::erase(etag, '"');
  const std::optional<uint64_t> version = parse_hex(etag);
  if (!version) return fail(Errc::invalid, "the feature '{}' came without its ETag", name);
  return Timestamp{*version};
}

std::optional<Timestamp> version_among(const Versions& versions, const std::string& name) {
  const auto found = versions.find(name);
  return found == versions.end() ? std::nullopt : std::optional(found->second);
}

std::string query_at(const Target& target, const Box& place) {
  return "?etags=true&properties=&limit=10000&bbox=" +
         api::percent_encode(fmt::format("{},{},{},{}", place.min_x, place.min_y, place.max_x, place.max_y)) +
         (target.crs.empty() ? "" : fmt::format("&crs={0}:xy&bbox-crs={0}:xy", target.crs));
}

// A small box that touches the feature, and that only the shard with these keys answers for. Nothing if none
// is found, as when only its cover reaches them.
std::optional<Box> place_in(Feature feature, KeyRange keys) {
  const auto is_within = [&](const Box& box) {
    return keys.contains(first_key(to_grid(box))) && keys.contains(last_key(to_grid(box)));
  };
  // Features that overlap are likelier to share their middles than a vertex, and so one search.
  const Box all = from_grid(feature.box());
  const double x = std::midpoint(all.min_x, all.max_x), y = std::midpoint(all.min_y, all.max_y);
  if (const Box middle{x, y, x, y}; is_within(middle) && feature.intersects(middle)) return middle;
  std::optional<Box> place;
  const Geometry geometry = feature.geometry();
  for_each_vertex(geometry, [&](const Vertex& vertex) {
    if (const Box box{vertex.x, vertex.y, vertex.x, vertex.y}; !place && is_within(box)) place = box;
  });
  constexpr int kMostSteps = 2000;
  std::vector<GridBox> open{feature.box()};
  for (int step = 0; !place && !open.empty() && step < kMostSteps; ++step) {
    GridBox low = open.back(), high = low;
    open.pop_back();
    const Box box = from_grid(low);
    if (!touches(low, keys) || !feature.intersects(box)) continue;
    const uint32_t width = low.max_x - low.min_x, height = low.max_y - low.min_y;
    if (width == 0 && height == 0) {
      if (is_within(box)) place = box;
      continue;
    }
    if (width > height) {
      low.max_x = low.min_x + width / 2;
      high.min_x = low.max_x + 1;
    } else {
      low.max_y = low.min_y + height / 2;
      high.min_y = low.max_y + 1;
    }
    open.insert(open.end(), {high, low});
  }
  return place;
}

class Rescue {
 public:
  explicit Rescue(const Remote& remote)
      : client_(io_, {.urls = {remote.url}, .route = false, .session = false, .http = remote.http}) {}

  Status read_lane(const fs::path& folder);
  Status write(const fs::path& out);

 private:
  Result<std::optional<HttpResponse>> get(std::string target);  // Nothing for 404.
  Result<std::optional<Held>> look_up(const Target& target, Feature feature);
  Result<Absence> explain_absence(const Target& target, const Version& row);
  Result<Versions> search(const Target& target, std::string query);
  Status screen(const Target& target, const Version& row, KeyRange keys, Screening& screening);
  Status confirm(const Layer& layer, const Screening& screening);
  Status learn_collections(Env& env);
  Status read_copy(Env& env, GroupId id);
  void note_pedigrees(const Store& store, CollectionId collection);
  Status compare(const ShardState& state);

  boost::asio::io_context io_{1};
  Client client_;
  std::map<CollectionId, Target> targets_;
  std::map<Layer, Findings> findings_;
  bool has_stale_ = false;
  Status searched_ = Done{};  // After a failure no more is searched, since each try may take long.
  size_t copies_ = 0;
  std::vector<std::string> unread_;
};

Result<std::optional<HttpResponse>> Rescue::get(std::string target) {
  HttpResponse reply = TRY(block_on(io_, client_.send(json_request("GET", std::move(target)))));
  if (reply.status == 404) return std::optional<HttpResponse>();
  if (reply.status != 200) return error_of(reply);
  return std::optional(std::move(reply));
}

Result<std::optional<Held>> Rescue::look_up(const Target& target, Feature feature) {
  if (!target.exists) return std::optional<Held>();
  const std::optional<HttpResponse> reply =
      TRY(get(path_of(target, feature) + (target.crs.empty() ? "" : fmt::format("?crs={}:xy", target.crs))));
  if (!reply) return std::optional<Held>();
  const Timestamp version =
      TRY(version_in(std::string(find_header(reply->headers, "etag")), name_of(feature)));
  const Bytes parsed = TRY(parse_feature(reply->body));
  return std::optional(Held{version, with_id(Feature(parsed), {}, {})});
}

// Only a map that remembers the time of that version, and has no history of the feature, has never had it.
// The history is asked for first, since what the map remembers shrinks.
Result<Absence> Rescue::explain_absence(const Target& target, const Version& row) {
  if (!target.exists) return Absence::unknown;
  const std::string path = path_of(target, row.feature);
  const Result<std::optional<HttpResponse>> history = get(path + "/history?limit=1");
  if (history.is(Errc::history_gone)) return Absence::unknown;  // An override has cost its area the past.
  if (!history) return history.error();
  if (*history) return Absence::deleted;
  const std::string then = fmt::format("{}?snapshot={:016x}", path, fmt::underlying(row.begin));
  const int status = TRY(block_on(io_, client_.send(json_request("GET", then)))).status;
  return status == 404 ? Absence::lost : status == 200 ? Absence::deleted : Absence::unknown;
}

Result<Versions> Rescue::search(const Target& target, std::string query) {
  const std::string path = fmt::format("/collections/{}/items", api::percent_encode(target.name));
  Versions versions;
  while (!query.empty()) {
    const std::optional<HttpResponse> reply = TRY(get(path + query));
    if (!reply) return fail(Errc::not_found, "the collection '{}' is gone", target.name);
    const Json page = TRY(Json::parse(reply->body));
    for (const simdjson::dom::element found : page["features"]) {
      const std::string name = name_of_client_id(simdjson::minify(found["id"].value()));
      versions[name] = TRY(version_in(std::string(text_or_empty(found["etag"])), name));
    }
    query = next_query(page);
  }
  return versions;
}

// A read by id asks only the feature's home, which may have kept a commit that the shard with `keys` has
// lost.
Status Rescue::screen(const Target& target, const Version& row, KeyRange keys, Screening& screening) {
  constexpr size_t kLeastCrowd = 16;
  if (!row.feature.has_geometry()) return Done{};
  const bool is_live = row.end == kForever;
  const std::string name = name_of(row.feature);
  std::optional<Timestamp> found = version_among(screening.in_crowds, name);
  const auto is_accounted_for = [&] { return is_live ? found >= row.begin : found > row.begin; };
  if (is_accounted_for()) return Done{};
  Bytes whole(row.feature.bytes());
  if (row.feature.is_stub()) {
    const std::optional<Held> held = TRY(look_up(target, row.feature));
    if (!is_live || !held || held->version < row.begin) return Done{};
    whole = with_id(Feature(held->feature), row.feature.id(), row.feature.client_id());
  }
  const Feature feature(whole);
  const std::optional<Box> place = place_in(feature, keys);
  if (!place) return Done{};
  const std::string query = query_at(target, *place);
  if (!screening.crowded_places.contains(query)) {
    const Versions there = TRY(search(target, query));
    found = version_among(there, name);
    if (there.size() >= kLeastCrowd) {
      screening.crowded_places.insert(query);
      for (const auto& [neighbour, version] : there) screening.in_crowds[neighbour] = version;
    }
  }
  if (is_accounted_for() || (!is_live && !found)) return Done{};
  const std::optional<Held> held = TRY(look_up(target, feature));
  if (is_live) {
    // The copy can only guess the times of its last commits, so equal contents count too.
    const bool is_same = held && (held->version == row.begin || held->feature == with_id(feature, {}, {}));
    if (is_same && found < held->version) screening.suspects[query].push_back({whole, true, held->version});
  } else if (!held || held->version > *found) {
    screening.suspects[query].push_back({whole, false, *found});
  }
  return Done{};
}

// A search and a read by id may differ through an edit between them. So whichever shows the version in
// question must show it both before and after the other.
Status Rescue::confirm(const Layer& layer, const Screening& screening) {
  for (const auto& [query, suspects] : screening.suspects) {
    const Target& target = targets_.at(layer.collection);
    const Versions there = TRY(search(target, query));
    for (const auto& [whole, is_live, version] : suspects) {
      const Feature feature(whole);
      const std::optional<Timestamp> found = version_among(there, name_of(feature));
      if (!is_live && found == version) {
        has_stale_ = true;
        findings_[layer].stale[feature.id()] = to_geojson(feature);
      } else if (is_live && found < version) {
        const std::optional<Held> held = TRY(look_up(target, feature));
        if (held && held->version == version) findings_[layer].missed[feature.id()] = to_geojson(feature);
      }
    }
  }
  return Done{};
}

// Rows name their collections by numbers, which only the catalogue has.
Status Rescue::learn_collections(Env& env) {
  const catalog::CatalogState none;
  const std::optional<catalog::CatalogState> cached = TRY(catalog::ViewFile(env, none).load());
  if (!cached) return Error{Errc::not_found, "the folder has no list of collections: start its node first"};
  for (const auto& [name, collection] : cached->view.collections) {
    if (targets_.contains(collection.id)) continue;
    const std::optional<HttpResponse> reply = TRY(get("/collections/" + api::percent_encode(name)));
    Target& target = targets_[collection.id] = {name, reply.has_value(), collection.client_ids};
    if (!reply) continue;
    const Json described = TRY(Json::parse(reply->body));
    if (const std::string_view uri = text_or_empty(described["storageCrs"]); uri.find("/EPSG/") != uri.npos)
      target.crs = fmt::format("EPSG:{}", uri.substr(uri.rfind('/') + 1));
  }
  return Done{};
}

void Rescue::note_pedigrees(const Store& store, CollectionId collection) {
  store.scan(pedigree_layer(collection), kEverywhere, {}, {}, [&](const Version& row) {
    if (row.end != kForever) return true;
    auto pedigree = decode_trusted<Pedigree>(row.feature.payload());
    if (pedigree.events.empty()) return true;
    Pedigree& known = findings_[live_layer(collection)].pedigrees[row.feature.id()];
    if (known.events.empty() || known.events.back().at < pedigree.events.back().at)
      known = std::move(pedigree);
    return true;
  });
}

Status Rescue::compare(const ShardState& state) {
  const Store& store = state.store();
  Screening screening;
  const auto weigh = [&](const Layer& layer, const Version& row) -> Status {
    const bool removes = row.end != kForever, is_draft = layer.space != kLiveMap;
    const FeatureId id = row.feature.id();
    const Target& target =
        targets_.try_emplace(layer.collection, fmt::format("collection-{}", layer.collection)).first->second;
    if (searched_ && target.exists && !is_draft && !state.ledger().keys.contains(id.home) &&
        !(removes && store.find(layer, id)))
      searched_ = screen(target, row, state.ledger().keys, screening);
    // Elsewhere than at its home, a feature also ends when it moves away.
    if (removes ? is_draft || !state.ledger().keys.contains(id.home) || store.find(layer, id)
                : row.feature.is_stub())
      return Done{};
    CopiedChange& change = findings_[layer].changes[id];
    if ((removes ? row.end : row.begin) < change.at) return Done{};
    const std::optional<Held> held = TRY(look_up(target, row.feature));
    change = {removes ? row.end : row.begin, removes};
    const bool is_same_version = held && held->version == row.begin;
    if (removes ? !held : held && (is_same_version || held->feature == with_id(row.feature, {}, {})))
      return Done{};
    const Absence absence = held || is_draft ? Absence::lost : TRY(explain_absence(target, row));
    const bool is_overtaken = absence == Absence::deleted || (!is_draft && held && held->version > change.at);
    change.fate = absence == Absence::unknown ? Fate::absent : is_overtaken ? Fate::doubtful : Fate::lost;
    change.feature = row.feature.bytes();
    change.held = held;
    return Done{};
  };
  Status status = Done{};
  for (const auto& [layer, info] : store.layers()) {
    if (layer == pedigree_layer(layer.collection)) note_pedigrees(store, layer.collection);
    if (layer.kind != Layer::Kind::features || is_staging(layer.space)) continue;
    store.scan(layer, kEverywhere, {}, {},
               [&](const Version& row) { return bool(status = weigh(layer, row)); });
    TRY(status);
    if (const Status confirmed = confirm(layer, std::exchange(screening, {})); !confirmed)
      searched_ = confirmed;
  }
  return Done{};
}

Status Rescue::read_copy(Env& env, GroupId id) try {
  const replica::AsideFile copy = TRY(replica::AsideFile::load(env.disk(), id));
  if (copy.label.group == kCatalogGroup) {
    fmt::print("{} is of the catalogue, and has no features. Check your collections, accounts and pins.\n",
               replica::AsideFile::name_of(id));
    return Done{};
  }
  FilePool files(env);
  files.keep_all();
  const StoreContext context{env, files, make_block_cache(env, kCacheBytes)};
  const std::vector<ShardState> states = TRY(replay(context, copy));
  for (const ShardState& state : states) TRY(compare(state));
  return Done{};
} catch (const Damaged& damaged) {
  return Error{Errc::invalid, damaged.what()};
}

Status Rescue::read_lane(const fs::path& folder) {
  InlineEnv env(TRY(open_disk(folder)));
  for (const std::string& name : TRY(env.disk().list())) {
    const GroupId id = replica::AsideFile::id_in(name);
    if (id == 0) continue;
    ++copies_;
    TRY(learn_collections(env));
    const Status read = read_copy(env, id);
    if (read) continue;
    // One damaged copy must not cost the others.
    if (!read.is(Errc::invalid) && !read.is(Errc::not_found)) return read;
    const std::string& why = read.error().detail;
    unread_.push_back(fmt::format("{} ({})", (folder / name).native(), why.empty() ? "it is damaged" : why));
  }
  return Done{};
}

Status Rescue::write(const fs::path& out) {
  if (copies_ == 0) return Error{Errc::not_found, "this data folder has no copy that is set aside"};
  fs::create_directories(out);
  size_t written = 0;
  LostEdits lost;
  for (auto& [layer, findings] : findings_) {
    if (findings.changes.empty() && findings.missed.empty() && findings.stale.empty()) continue;
    const Target& target = targets_.at(layer.collection);
    const std::string space = layer.space == kLiveMap ? "" : fmt::format(".workspace-{:016x}", layer.space);
    if (space.empty()) lost.add(target.name, findings);
    std::map<std::string, Bytes> files;
    for (const auto& [id, change] : findings.changes) {
      if (change.fate == Fate::on_map || (change.fate == Fate::lost && space.empty())) continue;
      files[fmt::format("{}{}{}{}", stem_of(target), space, kind_of(target, change),
                        change.removes ? ".deleted" : ".geojsonl")] += line_of(target, change) + '\n';
    }
    for (const auto& [id, line] : findings.missed) {
      const auto later = findings.changes.find(id);
      if (later == findings.changes.end() || later->second.fate == Fate::on_map)
        files[stem_of(target) + ".geojsonl"] += line + '\n';
    }
    for (const auto& [id, line] : findings.stale)
      files[fmt::format("{}{}.geojsonl", stem_of(target), kStale)] += line + '\n';
    for (const auto& [name, text] : files) {
      TRY(replace_file(out / name, text));
      fmt::print("{}: {} features{}\n", (out / name).native(), std::ranges::count(text, '\n'),
                 target.crs.empty() || name.ends_with(".deleted") ? "" : ", for --crs " + target.crs);
    }
    written += files.size();
  }
  for (size_t number = 0; const LostEdits::Request& request : lost.requests()) {
    const fs::path file = out / fmt::format("sync-{:04}.json", ++number);
    TRY(replace_file(file, request.body));
    fmt::print("{}: {} edits, for POST /sync\n", file.native(), request.edits);
    ++written;
  }
  if (!unread_.empty()) return fail(Errc::io, "cannot read {}", fmt::join(unread_, ", nor "));
  if (!searched_)
    return fail(Errc::io, "the files may be incomplete, since a search failed: {}", searched_.error().detail);
  if (has_stale_) {
    return fail(Errc::unprocessable,
                "searches still find features that were deleted or moved: see the files *{}.geojsonl",
                kStale);
  }
  if (written == 0) fmt::print("The cluster has every feature of these copies.\n");
  return Done{};
}

}  // namespace

Status rescue(const Remote& remote, const fs::path& data, const fs::path& out) {
  if (fs::exists(out) && !fs::is_empty(out)) return fail(Errc::invalid, "{} is not empty", out.native());
  TRY(remote.call("GET", "/conformance"));  // At a wrong address, every feature would seem to be lost.
  Rescue rescue(remote);
  for (const fs::directory_entry& entry : fs::directory_iterator(data)) {
    if (entry.is_directory() && entry.path().filename().native().starts_with("lane-"))
      TRY(rescue.read_lane(entry.path()));
  }
  return rescue.write(out);
}

}  // namespace varde
