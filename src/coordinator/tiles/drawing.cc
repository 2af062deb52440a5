#include "coordinator/tiles/drawing.h"

#include "coordinator/search/cells.h"
#include "coordinator/search/reader.h"
#include "map/feature/json.h"
#include "map/feature/uncovered_rows.h"
#include "map/tile/tracing.h"
#include "shard/protocol/estimate.h"
#include "shard/protocol/overlay.h"

namespace varde {
namespace {

using namespace tile;

constexpr Weight kLeastWeight = 256;
constexpr Weight kMostThatDivides =
    kLightTile / 12;  // A few huge features must not divide a tile without end.
constexpr Weight kHeaviestDetail = 48 << 20;
constexpr size_t kMostDetailBytes = 8 << 20;
// While a tile is written: buffers that double, the texts that have been numbered, and the whole.
constexpr size_t kCopies = 4;
constexpr uint32_t kDeepestDivision = 20;
constexpr Weight kHeaviestStreetSketch =
    8 * kLightTile;  // No client is likely to need a sheet of those zooms.
constexpr uint32_t kPageRows = 4096;
constexpr double kMargin = double(kBuffer) / kExtent;
constexpr Duration kFinishing = 5ms, kKilobyteOfProperties = 5us, kKilobyteToExpand = 10us;

Weight weight_of(Feature feature) { return std::max<Weight>(feature.bytes().size(), kLeastWeight); }

bool is_no_larger(Feature feature, const GridBox& area) {
  const GridBox box = feature.box();
  return box.max_x - box.min_x <= area.max_x - area.min_x && box.max_y - box.min_y <= area.max_y - area.min_y;
}

// The pages of a search. They come in the order of the map, so the same features give the same bytes.
class Pages {
 public:
  Pages(Database& database, Session& session, WorkspaceId workspace, const Look& look, Query query)
      : database_(database),
        session_(session),
        search_{.workspace = workspace,
                .query = std::move(query),
                .limit = kPageRows,
                .track = false,
                .ordered = true,
                .storage = look.storage} {}

  // The loop is the bottleneck of a first pyramid, and these rows take it half the work.
  void take_rows_as_stored_here() {
    search_.from = ReadFrom::here;
    search_.compact = true;
  }

  [[nodiscard]] bool ended() const { return drawing.at != kNever && search_.cursor.empty(); }

  // Leaves it to the caller to weigh and hold.
  Task<Result<Page>> next() {
    Page page = CO_TRY(co_await database_.search(session_, search_));
    search_.cursor = std::move(page.next);
    drawing.at = page.snapshot;
    drawing.features += page.count;
    co_return page;
  }

  Task<Status> read() {
    Page page = CO_TRY(co_await next());
    for_each_row(page.rows,
                 [&](Feature feature, Timestamp /*version*/) { drawing.weight += weight_of(feature); });
    held.push_back(std::move(page.rows));
    co_return Done{};
  }

  Drawing drawing;
  std::vector<Bytes> held;

 private:
  Database& database_;
  Session& session_;
  Search search_;
};

// Whether the first few shards' indexes show well over a page of small features. That spares reading a page,
// which in all would be half of a pyramid's rows. If they are wrong, a tile is divided needlessly.
Task<bool> looks_crowded(const Context& context, CollectionId collection, GridBox area) {
  constexpr uint64_t kSurelyAPage = kPageRows + kPageRows / 8;
  constexpr size_t kMostAsked = 4;
  constexpr Duration kPatience = 500ms;
  std::vector<Key> keys;
  for_each_cell(context.router, area, {}, [&](Key key, KeyRange /*cell*/) {
    keys.push_back(key);
    return keys.size() < kMostAsked;
  });
  const Instant deadline = context.env.now() + kPatience;
  const HostId self = context.host_clocks.self();
  uint64_t rows = 0;
  for (const Key key : keys) {
    const ShardInfo& shard = context.router.map().at(key).shard;
    const HostId host = std::ranges::count(shard.replicas, self) > 0 ? self : shard.leader;
    if (host == kNoHost || context.router.suspects(host)) continue;
    const EstimateRequest request{key, shard.id, collection, area};
    const Result<uint64_t> estimate = co_await context.router.call_at(host, request, deadline);
    if (!estimate) break;
    if ((rows += *estimate) >= kSurelyAPage) co_return true;
  }
  co_return false;
}

// Whether it is a full page of features, which a sample shows to be mostly smaller than the area.
Result<bool> is_crowded(const Page& page, const GridBox& area) {
  static_assert(kPageRows * kLeastWeight > kLightTile / 2, "or the next round would undo its division");
  constexpr uint32_t kSample = 64;
  if (page.count < kPageRows) return false;
  const Bytes expanded = page.compact ? TRY(uncovered_rows(page.rows, kSample)) : Bytes();
  BytesView rows = page.compact ? expanded : page.rows;
  uint32_t small = 0;
  for (uint32_t i = 0; i < kSample; ++i) small += is_no_larger(take_row(rows).first, area) ? 1 : 0;
  return small > kSample / 2;
}

struct WeighedRows {
  Bytes rows;
  Weight all = 0, small = 0;  // The second is of those that dividing the area would part.
};

Task<Result<WeighedRows>> weigh(Env& env, Page page, GridBox area) {
  const Duration cost = per_kilobyte(kKilobyteToExpand, page.rows.size());
  return run_whole(env, cost, [page = std::move(page), area]() mutable -> Result<WeighedRows> {
    WeighedRows weighed{page.compact ? TRY(uncovered_rows(page.rows)) : std::move(page.rows)};
    for_each_row(weighed.rows, [&](Feature feature, Timestamp /*version*/) {
      weighed.all += weight_of(feature);
      if (is_no_larger(feature, area)) weighed.small += std::min(weight_of(feature), kMostThatDivides);
    });
    return weighed;
  });
}

// Takes features through the filter and into a tile's units.
class Pen {
 public:
  using Draw = FunctionRef<Soon<Done>(Feature, Figure&, BytesView properties)>;

  static Task<Result<Pen>> of(const Context& context, const Look& look, TileId id,
                              std::optional<uint32_t> canvas_extent) {
    const Chart chart = CO_TRY(Chart::of(look.storage));
    Pen pen(context.env, canvas_extent
                             ? Tracing(id, chart, *canvas_extent, *canvas_extent, Canvas::kTolerance)
                             : Tracing(id, chart));
    if (!look.filter.empty()) pen.filter_ = CO_TRY(co_await context.compiler.compile(filter_of(look)));
    if (look.fields || canvas_extent) pen.keys_.emplace();
    for (const std::string& field : look.fields.value_or(std::vector<std::string>()))
      pen.keys_->push_back(json::quote(field));
    co_return pen;
  }

  [[nodiscard]] Env& env() const { return env_; }
  void keep_to(Predicate search) { only_ = std::move(search); }  // For features that no search has found.

  Task<> draw(const std::vector<Bytes>& pages, Draw draw) {
    Meter meter(env_);
    std::vector<Figure> figures;
    for (BytesView rows : pages) {
      while (!rows.empty()) {
        if (meter.spent()) co_await meter.refill();
        const Feature feature = take_row(rows).first;
        const Duration cost = tracing_.cost(feature) + (filter_ ? filter_->cost(feature) : 0ns),
                       before = spent_so_far();
        std::optional<Done> traced;
        if (!is_too_long(env_, cost)) {
          traced = spending_at_most(allowance_on_the_loop(env_), [&] {
            trace(feature, figures);
            return Done{};
          });
          charge(cost + spent_so_far() - before);
        }
        if (!traced) {
          auto job = [pen = *this, bytes = Bytes(feature.bytes())] {
            std::vector<Figure> found;
            pen.trace(Feature(bytes), found);
            return found;
          };
          figures = co_await run_whole(env_, Duration::max(), std::move(job));
        }
        for (Figure& figure : figures) co_await draw(feature, figure, shown(feature));
      }
    }
  }

  // In one step, which spends: see allowance.h. It ends after a figure that costs more than `most`, and gives
  // the bytes that it has taken.
  size_t paint(BytesView rows, Canvas& canvas, Duration most) {
    std::vector<Figure> figures;
    BytesView rest = rows;
    for (bool was_costly = false; !rest.empty() && !was_costly;) {
      const Feature feature = take_row(rest).first;
      spend(tracing_.cost(feature));
      trace(feature, figures);
      for (Figure& figure : figures) {
        was_costly |= canvas.cost_to_add(figure) > most;
        canvas.add(feature.id(), figure, shown(feature));
      }
    }
    return rows.size() - rest.size();
  }

 private:
  Pen(Env& env, Tracing tracing) : env_(env), tracing_(tracing) {}

  void trace(Feature feature, std::vector<Figure>& figures) const {
    const bool is_shown = (!only_ || only_->matches(feature)) && (!filter_ || filter_->matches(feature));
    is_shown ? tracing_.trace(feature, figures) : figures.clear();
  }

  BytesView shown(Feature feature) {
    if (keys_ && keys_->empty()) return {};
    const BytesView properties = feature.properties();
    charge(per_kilobyte(kKilobyteOfProperties, properties.size()));
    if (!keys_) return properties;
    json::ObjectWriter chosen;
    for (json::Members members(properties); const std::optional<json::Member> member = members.next();) {
      if (std::ranges::count(*keys_, member->key) > 0) chosen.add(*member);
    }
    return shown_ = chosen.finish();
  }

  Env& env_;
  Tracing tracing_;
  std::optional<Predicate> filter_, only_;
  std::optional<std::vector<Bytes>> keys_;
  Bytes shown_;
};

Task<> write(Pen& pen, const std::vector<Bytes>& pages, MvtWriter& writer) {
  const auto add = [&](Feature feature, const Figure& figure, BytesView properties) {
    if (writer.size() > kMostDetailBytes) return;  // The tile will be given up.
    const BytesView chosen = feature.client_id();
    if (!chosen.empty()) return writer.add(figure, properties, name_of_client_id(chosen));
    std::array<char, kIdChars> id{};
    write_id(id.data(), feature.id());
    writer.add(figure, properties, {id.data(), id.size()});
  };
  co_await pen.draw(pages, [&](Feature feature, const Figure& figure, BytesView properties) -> Soon<Done> {
    add(feature, figure, properties);
    return Done{};
  });
}

// The canvas is lost if this is cancelled.
Task<Done> add_elsewhere(Env& env, Canvas& canvas, FeatureId id, Figure figure, Bytes properties) {
  auto job = [canvas = std::move(canvas), id, figure = std::move(figure),
              properties = std::move(properties)]() mutable {
    canvas.add(id, figure, properties);
    return std::move(canvas);
  };
  canvas = co_await run_whole(env, Duration::max(), std::move(job));
  co_return Done{};
}

Task<> paint(Pen& pen, const std::vector<Bytes>& pages, Canvas& canvas) {
  co_await pen.draw(pages, [&](Feature feature, Figure& figure, BytesView properties) -> Soon<Done> {
    if (is_too_long(pen.env(), canvas.cost_to_add(figure)))
      return add_elsewhere(pen.env(), canvas, feature.id(), std::move(figure), Bytes(properties));
    canvas.add(feature.id(), figure, properties);
    return Done{};
  });
}

// Spares the loop, which has the next pages to search for. Other requests' jobs get their turn after each
// costly figure. The canvas is lost if this is cancelled.
Task<> paint_elsewhere(const Pen& pen, std::vector<Bytes> pages, Canvas& canvas) {
  for (Bytes& page : pages) {
    const auto rows = std::make_shared<const Bytes>(std::move(page));
    for (size_t done = 0; done < rows->size();) {
      auto job = [pen = Pen(pen), rows, done, most = 2 * pen.env().slice(),
                  canvas = std::move(canvas)]() mutable {
        const size_t taken = pen.paint(BytesView(*rows).substr(done), canvas, most);
        return std::pair(std::move(canvas), done + taken);
      };
      std::tie(canvas, done) = co_await run_whole(pen.env(), Duration::max(), std::move(job));
    }
  }
}

Task<Bytes> sketch_of(Env& env, std::shared_ptr<const Canvas> canvas) {
  return run_whole(env, kFinishing, [canvas = std::move(canvas)] { return Canvas(*canvas).sketch(); });
}

}  // namespace

Query filter_of(const Look& look) {
  return {.collection = look.collection,
          .filter = look.filter,
          .filter_frame = FilterFrame{.coordinates = {.storage = look.storage}}};
}

Result<Query> query_of(const Look& look, TileId id, double margin) {
  constexpr uint32_t kCoversAreTightFrom = 8;
  const FramedBox given{id.degrees(margin).clipped(kWorld), {.storage = look.storage}};
  const Area area = TRY(Area::of(given.box, given.frame));
  Query query{.collection = look.collection, .bbox = area.cover()};
  if (!area.is_in_storage() && (id.zoom < kCoversAreTightFrom || query.bbox == kWholePlane))
    query.foreign_bbox = given;
  return query;
}

Task<Result<std::optional<Drawing>>> Draughtsman::light_tile(Session& session, WorkspaceId workspace,
                                                             const Look& look, TileId id, TileRoom& room) {
  Pages pages(database_, session, workspace, look, CO_TRY(query_of(look, id, kMargin)));
  while (!pages.ended()) {
    CO_TRY(co_await pages.read());
    if (pages.drawing.weight > kLightTile) co_return std::nullopt;
    CO_TRY(room.take(kCopies * pages.drawing.weight, kCopies * kLightTile));
  }
  MvtWriter writer;
  Pen pen = CO_TRY(co_await Pen::of(context_, look, id, std::nullopt));
  writer.expect(pages.drawing.features);
  co_await write(pen, pages.held, writer);
  pages.drawing.bytes = writer.finish(look.layer);
  if (pages.drawing.bytes.size() <= kMostPictureBytes) co_return std::move(pages.drawing);

  Canvas canvas(kExtent);
  Pen coarse = CO_TRY(co_await Pen::of(context_, look, id, kExtent));
  co_await paint(coarse, pages.held, canvas);
  auto finish = [canvas = std::move(canvas), layer = look.layer]() mutable {
    return std::move(canvas).tile(layer);
  };
  pages.drawing.bytes = co_await run_whole(context_.env, kFinishing, std::move(finish));
  co_return std::move(pages.drawing);
}

Task<Result<std::optional<Drawing>>> Draughtsman::detailed_tile(Session& session, WorkspaceId workspace,
                                                                const Look& look, TileId id, TileRoom& room) {
  Pages pages(database_, session, workspace, look, CO_TRY(query_of(look, id, kMargin)));
  Pen pen = CO_TRY(co_await Pen::of(context_, look, id, std::nullopt));
  MvtWriter writer;
  while (!pages.ended()) {
    const uint64_t before = pages.drawing.features;
    CO_TRY(co_await pages.read());
    CO_TRY(room.take(kCopies * (writer.size() + pages.held.back().size()), kCopies * kMostDetailBytes));
    writer.expect(pages.drawing.features - before);
    co_await write(pen, std::exchange(pages.held, {}), writer);
    if (pages.drawing.weight > kHeaviestDetail || writer.size() > kMostDetailBytes) co_return std::nullopt;
  }
  pages.drawing.bytes = writer.finish(look.layer);
  co_return std::move(pages.drawing);
}

Task<Result<std::optional<Drawing>>> Draughtsman::sketch(const Look& look, TileId id, Timestamp at_least) {
  const Query query = CO_TRY(query_of(look, id));
  const GridBox area = Predicate::area_of(query);
  const bool is_wide = id.zoom < kFirstDetailedZoom;
  // Otherwise the area only covers the tile, and may be the whole plane for one that is empty.
  const bool is_its_area = !query.foreign_bbox;
  if (is_wide && is_its_area && co_await looks_crowded(context_, look.collection, area))
    co_return std::nullopt;
  Session session{.token = at_least};
  Pages pages(database_, session, kLiveMap, look, query);
  pages.take_rows_as_stored_here();
  Pen pen = CO_TRY(co_await Pen::of(context_, look, id, Canvas::kSketchExtent));
  const auto canvas = std::make_shared<Canvas>(Canvas::kSketchExtent);
  const Weight most = is_wide ? kLightTile : kHeaviestStreetSketch;
  for (Weight small = 0; !pages.ended();) {
    Page page = CO_TRY(co_await pages.next());
    if (is_wide && CO_TRY(is_crowded(page, area))) co_return std::nullopt;
    WeighedRows weighed = CO_TRY(co_await weigh(context_.env, std::move(page), area));
    pages.drawing.weight += weighed.all;
    small += weighed.small;
    pages.held.push_back(std::move(weighed.rows));
    if (small > most && id.zoom < kDeepestDivision) co_return std::nullopt;
    if (pages.drawing.weight > (pages.ended() ? 0 : most))
      co_await paint_elsewhere(pen, std::exchange(pages.held, {}), *canvas);
  }
  if (pages.drawing.weight == 0) co_return std::move(pages.drawing);
  pages.drawing.bytes = co_await sketch_of(context_.env, canvas);
  pages.drawing.canvas = std::make_shared<Canvas>(*canvas);  // A copy has no spare room.
  co_return std::move(pages.drawing);
}

// It must hold just what the query finds, since it will hear of no change to anything else.
Task<Result<Bytes>> Draughtsman::amend(const Look& look, TileId id, const Query& query,
                                       std::shared_ptr<Canvas> canvas, std::vector<FeatureId> changed,
                                       Timestamp at) {
  Reader reader(context_, context_.deadline());
  Pen pen = CO_TRY(co_await Pen::of(context_, look, id, Canvas::kSketchExtent));
  pen.keep_to(CO_TRY(co_await reader.compile(query)));
  canvas->erase(changed);
  const auto redraw = [&](size_t first, size_t count) -> Task<Result<bool>> {
    std::vector<FetchRequest::Wanted> wanted;
    for (const FeatureId feature : std::span(changed).subspan(first, count))
      wanted.push_back({{live_layer(look.collection), feature}});
    const FetchRequest::Reply reply = CO_TRY(co_await reader.fetch(std::move(wanted), ReadTime::exactly(at)));
    std::vector<Bytes> rows(1);
    for (const FetchRequest::Found& found : reply.found) {
      if (found.row) append_row(rows.front(), found.row->feature(), found.row->version);
    }
    co_await paint(pen, rows, *canvas);
    co_return true;
  };
  CO_TRY(co_await reader.in_batches(changed.size(), redraw));
  co_return co_await sketch_of(context_.env, canvas);
}

}  // namespace varde
