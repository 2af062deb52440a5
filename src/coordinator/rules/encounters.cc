#include "coordinator/rules/encounters.h"

namespace varde {
namespace {

using rules::Shape;

constexpr size_t kPairsInABatch = 1024, kBatchesAtOnce = 3;
// Each batch earns the request time. On a crowded machine, one takes many times its estimated cost.
constexpr Duration kCostOfABatch = 250ms;

Error too_slow(const Context& context) {
  if (context.stops_work_at)
    return {Errc::unavailable, "the node is stopping: repeat the request at another"};
  return {Errc::overloaded, "its rules take too long to check: write fewer features at once"};
}

Duration cost_to_compare(const Suspect& one, const Suspect& other) {
  return 10us + per_kilobyte(60us, one.image.size() + other.image.size());
}

}  // namespace

void Encounters::add(const SharedSuspect& written, const SharedSuspect& other) {
  const Ruling& ruling = *written->ruling;
  const CollectionId theirs = other->key.collection;
  charge(50ns);
  const size_t before = pairs_.size();
  if (ruling.no_overlap && theirs == written->key.collection)
    pairs_.push_back({written, other, Shape::Kind::polygons});
  if (ruling.crossers.contains(theirs)) pairs_.push_back({written, other, Shape::Kind::lines});
  if (ruling.obstacles.contains(theirs)) pairs_.push_back({written, other, Shape::Kind::lines, true});
  cost_ += cost_to_compare(*written, *other) * static_cast<int64_t>(pairs_.size() - before);
}

Encounters::Clashes Encounters::find_clashes(std::span<const Pair> pairs) {
  std::unordered_map<const Suspect*, Shape> shapes;
  const auto shape_of = [&](const SharedSuspect& suspect) -> Shape& {
    return shapes.try_emplace(suspect.get(), suspect->feature()).first->second;
  };
  Clashes clashes;
  for (const Pair& pair : pairs) {
    if (clashes.size() == kMostViolations) break;
    Shape &written = shape_of(pair.written), &other = shape_of(pair.other);
    const Result<bool> entered = pair.written_intrudes ? other.is_entered_by(written, pair.intruder)
                                                       : written.is_entered_by(other, pair.intruder);
    if (!entered || *entered)
      clashes.push_back({pair, entered ? std::nullopt : std::optional(entered.error())});
  }
  return clashes;
}

void Encounters::start_batch() {
  const Duration cost = std::exchange(cost_, {});
  if (!is_too_long(context_.env, cost)) charge(cost);
  auto job = [pairs = std::exchange(pairs_, {})]() -> Result<Clashes> { return find_clashes(pairs); };
  batches_.push_back(start(context_.env, scope_, run_whole(context_.env, cost, std::move(job))));
}

Task<Status> Encounters::await_all_but(size_t batches) {
  for (; batches_.size() > batches; batches_.pop_front()) {
    const Result<Clashes> clashes = co_await within(context_.env, leeway_.deadline() - context_.env.now(),
                                                    batches_.front(), Error{Errc::overloaded});
    if (!clashes) co_return too_slow(context_);
    for (const Clash& clash : *clashes) note(clash);
    if (batches_.size() > 1) leeway_.note_progress();
  }
  co_return Done{};
}

bool Encounters::has_a_batch() const { return pairs_.size() >= kPairsInABatch || cost_ >= kCostOfABatch; }

bool Encounters::needs_a_pause() { return has_a_batch() || meter_.spent(); }

Task<Status> Encounters::pause() {
  co_await meter_.pace();
  if (context_.env.now() >= leeway_.deadline()) co_return too_slow(context_);
  if (!has_a_batch()) co_return Done{};
  start_batch();
  CO_TRY(co_await await_all_but(kBatchesAtOnce - 1));
  leeway_.note_progress();
  co_return Done{};
}

Task<Result<Violations>> Encounters::finish() {
  start_batch();
  CO_TRY(co_await await_all_but(0));
  co_return std::move(violations_);
}

void Encounters::note(const Clash& clash) {
  if (has_enough()) return;
  const auto& [written, other, intruder, written_intrudes] = clash.pair;
  const bool overlaps = intruder == Shape::Kind::polygons;
  Violation violation{overlaps ? Violation::Rule::no_overlap : Violation::Rule::not_crossed_by,
                      culprit_of(context_.catalog.view(), *written), "geometry",
                      culprit_of(context_.catalog.view(), *other)};
  const std::string_view verb = overlaps ? "overlaps" : written_intrudes ? "crosses" : "is crossed by";
  violation.detail =
      fmt::format("{}: its geometry {} {}", describe(violation.feature),
                  clash.trouble ? "cannot be compared with" : verb, describe(*violation.other));
  if (other->write) violation.detail += fmt::format(" in write {}", *other->write);
  if (const std::optional<Error>& trouble = clash.trouble) {
    violation.detail +=
        fmt::format(", as one of them is {} ({})",
                    trouble->code == Errc::too_large ? "too intricate" : "not valid", trouble->detail);
  }
  violations_.push_back(std::move(violation));
}

}  // namespace varde
