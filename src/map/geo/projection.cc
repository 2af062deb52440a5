#include "map/geo/projection.h"

#include <fmt/format.h>

#include <atomic>
#include <mutex>
#include <numbers>

#include "base/codec.h"
#include "map/geo/exact.h"
#include "map/geo/fixed_conversion.h"
#include "map/geo/proj_library.h"
#include "map/geo/recipe.h"

namespace varde {

// The operations from one system to another. It never changes, and any thread may use it.
class Passage {
 public:
  explicit Passage(std::vector<CoordinateOperation> operations) : operations_(std::move(operations)) {}

  // What keeps this node from getting the results that were recorded, or empty.
  [[nodiscard]] std::string obstacle() const {
    constexpr double kSameResult = 1e-9;  // A tenth of a millimetre.
    for (const CoordinateOperation& operation : operations_) {
      const proj::Handle pipeline(proj_create(proj::context(), operation.pipeline.c_str()));
      const auto comes_out = [&](const CoordinateOperation::Sample& sample) {
        const auto image = proj::transform(pipeline, PJ_FWD, Vertex{sample.from_x, sample.from_y});
        return image && ground_distance(*image, {sample.to_x, sample.to_y}) <= kSameResult;
      };
      if (pipeline && std::ranges::all_of(operation.samples, comes_out)) continue;
      if (operation.grids.empty()) return "its PROJ gives other results for " + operation.pipeline;
      return fmt::format("PROJ's grid {} is missing or differs; copy it from another node and restart",
                         fmt::join(operation.grids, " or "));
    }
    return "";
  }

  // Chooses as proj_trans() of PROJ 9.1 does, which placed the features of releases without recipes.
  [[nodiscard]] std::optional<Vertex> apply(const Vertex& vertex) const {
    if (operations_.size() == 1) return apply(0, vertex);
    std::array tried{kNone, kNone, kNone};
    for (size_t& next : tried) {
      next = best_for(vertex, tried);
      if (next == kNone) break;
      if (const std::optional<Vertex> image = apply(next, vertex)) return image;
    }
    const auto plain = std::ranges::find_if(operations_, [](const auto& one) { return one.grids.empty(); });
    return plain == operations_.end() ? std::nullopt : apply(plain - operations_.begin(), vertex);
  }

 private:
  static constexpr size_t kNone = SIZE_MAX;

  static bool is_better(const CoordinateOperation& one, const CoordinateOperation& than) {
    const Box &inner = one.region, &outer = than.region;
    const bool more_local = inner.min_x > outer.min_x && inner.min_y > outer.min_y &&
                            inner.max_x < outer.max_x && inner.max_y < outer.max_y;
    return !one.offshore && one.accuracy >= 0 &&
           (one.accuracy < than.accuracy || (one.accuracy == than.accuracy && more_local));
  }

  [[nodiscard]] size_t best_for(const Vertex& vertex, std::span<const size_t> tried) const {
    const Box point = envelope(vertex, vertex);
    size_t best = kNone;
    for (size_t i = 0; i < operations_.size(); ++i) {
      if (operations_[i].region.contains(point) && std::ranges::count(tried, i) == 0 &&
          (best == kNone || is_better(operations_[i], operations_[best])))
        best = i;
    }
    return best;
  }

  [[nodiscard]] std::optional<Vertex> apply(size_t operation, const Vertex& vertex) const {
    PJ_CONTEXT* const context = proj::context();  // First, so that it outlives the pipelines.
    thread_local std::vector<proj::Handle> pipelines;
    if (pipelines.size() <= first_slot_ + operation) pipelines.resize(first_slot_ + operations_.size());
    proj::Handle& pipeline = pipelines[first_slot_ + operation];
    if (!pipeline) {
      pipeline.reset(proj_create(context, operations_[operation].pipeline.c_str()));
      const bool grids_are_still_installed = pipeline != nullptr;
      VARDE_CHECK(grids_are_still_installed);  // Stopping is better than saying that the point has no place.
    }
    return proj::transform(pipeline, PJ_FWD, vertex);
  }

  static inline std::atomic<size_t> slots_taken = 0;
  std::vector<CoordinateOperation> operations_;
  size_t first_slot_ = slots_taken.fetch_add(operations_.size());
};

namespace {

// A recipe that has been tried on this node.
struct Prepared {
  Prepared(uint32_t epsg, ConversionRecipe recipe)
      : system(recipe.system),
        largest_jump(recipe.largest_jump),
        showing(std::move(recipe.showing)),
        placing(std::move(recipe.placing)) {
    for (const Passage* passage : {&placing, &showing}) {
      if (const std::string obstacle = passage->obstacle(); !obstacle.empty())
        trouble = fmt::format("cannot convert EPSG:{} as the cluster does: {}", epsg, obstacle);
    }
  }

  System system;
  double largest_jump;
  Passage showing, placing;
  std::string trouble;
};

// Values that take long to make, and then stay where they are. No thread waits while another makes one.
template <class Key, class Value>
class Shelf {
 public:
  template <class Make>
  Result<const Value*> get(const Key& key, const Make& make) {
    std::unique_lock lock(mutex_);
    if (const auto found = values_.find(key); found != values_.end()) return &found->second;
    lock.unlock();
    Value made = TRY(make());
    lock.lock();
    return &values_.try_emplace(key, std::move(made)).first->second;
  }

 private:
  std::mutex mutex_;
  std::map<Key, Value> values_;
};

// The EPSG register bounds what is kept here.
struct Process {
  Shelf<uint32_t, System> systems;
  Shelf<uint32_t, Bytes> own_choices;
  Shelf<uint32_t, bool> gridless;
  Shelf<std::pair<uint32_t, Bytes>, Prepared> recipes;
  Shelf<std::pair<uint32_t, uint32_t>, Passage> direct;

  std::mutex mutex;  // For the rest.
  uint64_t edition = 0;
  std::map<uint32_t, Bytes> fixed;
  std::atomic<uint64_t> changes = 0;  // Of `fixed`.
};

Process& process() {
  static auto* const kept = new Process;  // Other threads may still convert while the process exits.
  return *kept;
}

// Spares a request the locks.
struct Recalled {
  uint64_t changes = 0;
  std::map<uint32_t, Bytes> fixed;
  std::map<uint32_t, const Prepared*> prepared;
  std::map<uint32_t, System> systems;
};

Recalled& recalled() {
  thread_local Recalled known;
  if (known.changes != process().changes) {
    const std::scoped_lock lock(process().mutex);
    known = {process().changes, process().fixed};
  }
  return known;
}

Result<const Bytes*> own_choice(uint32_t epsg) {
  return process().own_choices.get(epsg,
                                   [&]() -> Result<Bytes> { return encode(TRY(look_up_recipe(epsg))); });
}

Result<const Prepared*> prepared(Recalled& known, uint32_t epsg) {
  if (const auto found = known.prepared.find(epsg); found != known.prepared.end()) return found->second;
  const auto fixed = known.fixed.find(epsg);
  const Bytes* recipe = fixed == known.fixed.end() ? TRY(own_choice(epsg)) : &fixed->second;
  const auto prepare = [&]() -> Result<Prepared> {
    return Prepared(epsg, TRY(decode<ConversionRecipe>(*recipe)));
  };
  const Prepared* ready = TRY(process().recipes.get({epsg, *recipe}, prepare));
  return known.prepared[epsg] = ready;
}

Result<const Prepared*> usable(uint32_t epsg) {
  const Prepared* ready = TRY(prepared(recalled(), epsg));
  if (ready->trouble.empty()) return ready;
  return Error{Errc::unavailable, "a node " + ready->trouble};
}

}  // namespace

bool FixedConversion::is_needed_for(uint32_t epsg) { return epsg != kWgs84 && epsg != kWebMercator; }

Result<FixedConversion> FixedConversion::chosen_here(uint32_t epsg) {
  return FixedConversion{epsg, *TRY(own_choice(epsg))};
}

bool FixedConversion::is_well_formed() const {
  const Result<ConversionRecipe> read = decode<ConversionRecipe>(recipe);
  const auto is_text = [](const std::string& text) {
    return std::ranges::all_of(text, [](char c) { return c >= ' ' && c <= '~'; });
  };
  const auto is_sound = [&](const CoordinateOperation& operation) {
    return is_text(operation.pipeline) && std::ranges::all_of(operation.grids, is_text);
  };
  return is_needed_for(epsg) && read && read->largest_jump >= 0 && read->largest_jump <= 720 &&
         read->system.half_turn >= 1 && kWorld.contains(read->system.area_of_use) &&
         std::ranges::all_of(read->showing, is_sound) && std::ranges::all_of(read->placing, is_sound);
}

void follow_recipes(uint64_t edition, std::map<uint32_t, Bytes> recipes) {
  const std::scoped_lock lock(process().mutex);
  if (edition < process().edition) return;
  process().edition = edition;
  if (recipes == process().fixed) return;
  process().fixed = std::move(recipes);
  ++process().changes;
}

uint64_t changes_of_recipes() { return process().changes; }

std::string trouble_with_recipes() {
  Recalled& known = recalled();
  for (const auto& [epsg, recipe] : known.fixed) {
    const Result<const Prepared*> ready = prepared(known, epsg);
    if (!ready) return fmt::format("it cannot read how EPSG:{} is converted", epsg);
    if (!(*ready)->trouble.empty()) return "it " + (*ready)->trouble;
  }
  return "";
}

bool is_converted_alike(uint32_t epsg) {
  const auto look_up = [&]() -> Result<bool> { return !may_use_grids(epsg); };
  return recalled().fixed.contains(epsg) || **process().gridless.get(epsg, look_up);
}

Result<System> System::of(uint32_t epsg) {
  Recalled& known = recalled();
  if (const auto found = known.systems.find(epsg); found != known.systems.end()) return found->second;
  const System system = known.fixed.contains(epsg)
                            ? TRY(prepared(known, epsg))->system
                            : *TRY(process().systems.get(epsg, [&] { return look_up_system(epsg); }));
  return known.systems[epsg] = system;
}

Result<Projection> Projection::between(uint32_t from, uint32_t to) {
  Projection projection;
  if (from == to) return projection;
  projection.from_plane_ = from != kWgs84 && !TRY(System::of(from)).geographic;
  if (FixedConversion::is_needed_for(from) && FixedConversion::is_needed_for(to)) {
    const auto choose = [&]() -> Result<Passage> { return Passage(TRY(look_up_operations(from, to))); };
    projection.first_ = TRY(process().direct.get({from, to}, choose));
  } else if (from == kWgs84) {
    projection.first_ = &TRY(usable(to))->placing;
  } else {
    projection.first_ = &TRY(usable(from))->showing;
    projection.to_wgs84_ = true;
    if (to != kWgs84) projection.second_ = &TRY(usable(to))->placing;
  }
  return projection;
}

std::optional<Vertex> Projection::apply(Vertex vertex) const {
  if (first_ == nullptr) return vertex;
  const std::optional<Vertex> image = apply_first(vertex);
  return image && second_ != nullptr ? second_->apply(*image) : image;
}

// Rounding can put a pole a hair beyond the edge of a projection. It is then where the next step is.
std::optional<Vertex> Projection::apply_first(const Vertex& vertex) const {
  std::optional<Vertex> image = first_->apply(vertex);
  if (image || !from_plane_) return image;
  constexpr double kStep = 1 / kStepsPerMetre;
  for (const auto [east, north] : {std::pair(0.0, -kStep), {0, kStep}, {-kStep, 0}, {kStep, 0}}) {
    image = first_->apply(Vertex{vertex.x + east, vertex.y + north, vertex.z});
    if (image && (!to_wgs84_ || std::abs(image->y) <= 90)) return image;
  }
  return std::nullopt;
}

Result<double> largest_jump(uint32_t epsg) { return TRY(usable(epsg))->largest_jump; }

double ground_distance(const Vertex& a, const Vertex& b) {
  const double east = std::remainder(a.x - b.x, 360) * std::cos((a.y + b.y) * std::numbers::pi / 360);
  return std::hypot(east, a.y - b.y);
}

}  // namespace varde
