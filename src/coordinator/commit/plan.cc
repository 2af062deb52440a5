#include "coordinator/commit/plan.h"

#include <cmath>

#include "base/env/meter.h"
#include "coordinator/commit/authors.h"
#include "coordinator/commit/commit_size.h"
#include "coordinator/search/changed_shards.h"
#include "shard/protocol/outline.h"
#include "shard/protocol/overlay.h"

namespace varde {
namespace {

// So few parts all name each other, and any of them can finish the commit. More have an anchor.
constexpr size_t kMostPeers = 8;
constexpr size_t kExtentBoxes = 16, kMostCanvasses = 64;
constexpr Duration kCell = 300ns;
// Each shard gets a copy of every premise that touches it. Beyond this, wide ones are joined into outlines.
constexpr size_t kMostExactBytes = 64 << 20, kFewPremises = 8, kFewCells = 4;
constexpr size_t kFewWrites = 8;

using Cells = CopyCells;

size_t bytes_of(const Premise& premise) { return sizeof premise + text_in({&premise, 1}); }

Error reads_too_much() {
  return fail(Errc::too_large,
              "a commit's receipts may take {} MB at most, counting a copy for each shard that they cover",
              kMostWrittenBytes >> 20);
}

RowWrite::Expect expectation_of(const Change& change) {
  using enum RowWrite::Expect;
  return change.new_id ? new_id : change.before ? version : absent;
}

bool rests_on_deleted(const Plan& plan, const Definitions& definitions) {
  const auto reads = [&](const Premise& premise) { return definitions.is_deleted(premise.query.collection); };
  const auto writes = [&](const Change& change) {
    return change.row.layer.is_of_a_collection() && definitions.is_deleted(change.row.layer.collection);
  };
  return !definitions.deleted.empty() &&
         (std::ranges::any_of(plan.premises, reads) || std::ranges::any_of(plan.changes, writes));
}

uint16_t residue_for(const Plan& plan) {
  CollectionId first = plan.first_collection;
  for (const Change& change : plan.changes) {
    const CollectionId collection = change.row.layer.collection;
    if (change.row.layer == live_layer(collection) && (first == 0 || collection < first)) first = collection;
  }
  if (first == 0) return 0;
  return residue_of(first, plan.landing && !is_staging(plan.landing->space));
}

class Divider {
 public:
  Divider(const Context& context, Plan& plan, Timestamp first_tried, uint64_t revision)
      : context_(context),
        plan_(plan),
        first_tried_(first_tried),
        revision_(revision),
        signature_(signature_of(context, plan)),
        residue_(residue_for(plan)) {}

  Task<Result<Parts>> run() {
    Plan& plan = plan_;
    const AuthorNote author(plan);
    for (const GridBox& area : plan.extent) {
      if (meter_.spent()) co_await meter_.refill();
      cells_of(area, {}, [&](KeyRange cell) { part_of(cell); });
    }
    if (plan.premises.size() > kFewPremises && co_await copies_take_too_much(plan.premises))
      plan.premises = co_await with_wide_ones_outlined(std::move(plan.premises));
    for (Premise& premise : plan.premises) {
      if (meter_.spent()) co_await meter_.refill();
      const size_t most_narrow = most_shards_of_a_narrow_read(context_);
      Cells cells = cells_under(premise, most_narrow + 1);
      if (cells.size() > most_narrow) {
        if (plan.may_canvass && wide_.size() < kMostCanvasses &&
            is_wide(context_, Predicate::area_of(premise.query))) {
          wide_.push_back(std::move(premise));
          continue;
        }
        cells = cells_under(premise);
      }
      if ((bytes_ += cells.size() * bytes_of(premise)) > kMostWrittenBytes) co_return reads_too_much();
      const size_t divided = &premise - plan.premises.data();
      for (size_t i = 0; divided > kFewPremises && i < cells.size(); ++i) {
        if (meter_.spent()) co_await meter_.refill();
        make_room(part_of(cells[i]).premises, divided);
      }
      for (size_t i = 1; i < cells.size(); ++i) part_of(cells[i]).premises.push_back(premise);
      if (!cells.empty()) part_of(cells.front()).premises.push_back(std::move(premise));
    }
    bytes_ = 0;
    if (!std::ranges::is_sorted(plan.changes, {}, &Change::row))
      std::ranges::sort(plan.changes, {}, &Change::row);
    for (Change& change : plan.changes) {
      if (meter_.spent()) co_await meter_.refill();
      CO_TRY(add(change));
    }
    if (!wide_.empty()) CO_TRY(co_await add_wide_premises());
    co_return link(author);
  }

  // The map may change between two slices, and parts must never overlap. So it keeps to the cells that it has
  // used, and trims others to fit between them. A shard refuses a part that does not have its extent.
  [[nodiscard]] KeyRange cell_of(Key key) const {
    const auto next = parts_.upper_bound(key);
    const Key free_from = next == parts_.begin() ? 0 : std::prev(next)->second->keys.end;
    if (key < free_from) return std::prev(next)->second->keys;
    const KeyRange cell = context_.router.cell_of(key);
    return {std::max(cell.begin, free_from),
            next == parts_.end() ? cell.end : std::min(cell.end, next->first)};
  }

 private:
  // For as large a share of all the premises as a part has of those `divided`, but at most for 32 times as
  // many.
  void make_room(std::vector<Premise>& known, size_t divided) const {
    if (known.size() < known.capacity() || known.size() <= kFewPremises) return;
    charge(kCell * known.size());
    const size_t likely = known.size() * plan_.premises.size() / divided;
    known.reserve(std::clamp(likely, known.size() * 5 / 4, known.size() * 32));
  }

  void cells_of(const GridBox& area, KeyRange within, FunctionRef<void(KeyRange)> visit) {
    for_each_cell(*this, area, within, [&](Key /*key*/, KeyRange cell) {
      charge(kCell);
      visit(cell);
      return true;
    });
  }

  Cells cells_under(const Premise& premise, size_t most = SIZE_MAX) {
    charge(200ns + per_kilobyte(1us, premise.query.filter.size()));
    const Key end = premise.query.before ? premise.query.before->key + 1 : kEndKey;
    Cells cells;
    for_each_cell(*this, Predicate::area_of(premise.query), {0, end}, [&](Key /*key*/, KeyRange cell) {
      charge(kCell);
      cells.push_back(cell);
      return cells.size() < most;
    });
    return cells;
  }

  Task<bool> copies_take_too_much(std::span<const Premise> premises) {
    size_t bytes = 0;
    for (const Premise& premise : premises) {
      if (meter_.spent()) co_await meter_.refill();
      if ((bytes += cells_under(premise).size() * bytes_of(premise)) > kMostExactBytes) co_return true;
    }
    co_return false;
  }

  // An outline covers more than was read, and from no later. Any change there has the planner compare
  // answers.
  Task<std::vector<Premise>> with_wide_ones_outlined(std::vector<Premise> premises) {
    struct Outline {
      std::vector<GridBox> extent;
      Timestamp at = kForever;
    };
    std::map<CollectionId, Outline> outlines;
    std::vector<Premise> kept;
    for (Premise& premise : premises) {
      if (meter_.spent()) co_await meter_.refill();
      if (cells_under(premise, kFewCells + 1).size() <= kFewCells) {
        kept.push_back(std::move(premise));
        continue;
      }
      Outline& outline = outlines[premise.query.collection];
      extend(outline.extent, Predicate::area_of(premise.query));
      outline.at = std::min(outline.at, premise.at);
    }
    for (const auto& [collection, outline] : outlines) {
      for (const GridBox& area : outline.extent) {
        kept.push_back({{collection}, outline.at});
        if (kWholeMap.contains(area)) kept.back().query.bbox = from_grid(area);
      }
    }
    co_return kept;
  }

  // They get parts only where something has changed. One more part vouches for the other shards.
  Task<Status> add_wide_premises() {
    std::vector<Task<std::vector<KeyRange>>> canvasses;
    for (const Premise& premise : wide_)
      canvasses.push_back(keys_changed_under(context_, premise.query, premise.at,
                                             std::max(premise.at, context_.clock.now())));
    const std::vector<std::vector<KeyRange>> changed = co_await all(context_.env, std::move(canvasses));
    for (size_t i = 0; i < wide_.size(); ++i) {
      const GridBox area = Predicate::area_of(wide_[i].query);
      for (const KeyRange keys : changed[i]) {
        if (meter_.spent()) co_await meter_.refill();
        cells_of(area, keys, [&](KeyRange cell) { part_of(cell); });
      }
      if (parts_.empty()) part_of(cell_of(first_key(area)));
    }
    std::optional<KeyRange> left_out;
    for (const Premise& premise : wide_) {
      if (meter_.spent()) co_await meter_.refill();
      const GridBox area = Predicate::area_of(premise.query);
      const Key end = end_of(premise.query);
      for (const auto& [begin, part] : parts_) {
        charge(kCell);
        if (begin >= end || !touches(area, {begin, std::min(end, part->keys.end)})) continue;
        if ((bytes_ += bytes_of(premise)) > kMostWrittenBytes) co_return reads_too_much();
        part->premises.push_back(premise);
      }
      // Near the others if it can be, or every such commit would choose the same shard.
      for (const Key from : {parts_.begin()->first, Key{0}}) {
        for_each_cell(*this, area, {from, end}, [&](Key /*key*/, KeyRange cell) {
          if (!left_out && !parts_.contains(cell.begin)) left_out = cell;
          return !left_out;
        });
      }
    }
    if (!left_out) co_return Done{};
    Part& voucher = part_of(*left_out);
    voucher.landing.reset();
    voucher.staged.reset();
    voucher.premises = std::move(wide_);
    voucher.vouches_until = kNever;
    co_return Done{};
  }

  Part& part_of(KeyRange cell) {
    std::shared_ptr<Part>& part = parts_[cell.begin];
    if (part) return *part;
    part = std::make_shared<Part>(Part{.keys = cell,
                                       .after = plan_.after,
                                       .first_tried = first_tried_,
                                       .landing = plan_.landing,
                                       .staged = plan_.staged,
                                       .revision = revision_,
                                       .holder = plan_.holder,
                                       .signature = signature_,
                                       .residue = residue_});
    part->writes.reserve(std::min(plan_.changes.size(), kFewWrites));
    return *part;
  }

  Cells cells_with_old_copies(const Change& change, KeyRange home) {
    Cells cells;
    if (change.before) cells = cells_with_copies(*this, change.before->feature(), home);
    if (!change.stray) return cells;
    const std::ptrdiff_t known = std::ssize(cells);
    cells_of(*change.stray, {}, [&](KeyRange cell) {
      if (cell != home &&
          !std::ranges::binary_search(cells.begin(), cells.begin() + known, cell.begin, {}, &KeyRange::begin))
        cells.push_back(cell);
    });
    return cells;
  }

  // So that a hold need not take every change to a stub for a clash.
  void note_altered_fields(const Change& change, const Cells& cells) {
    constexpr size_t kFewFields = 16, kShortName = 256;
    if (change.row.layer != live_layer(change.row.layer.collection)) return;
    const Feature before = change.before->feature(), after(*change.after);
    charge(per_kilobyte(2us, before.properties().size() + after.properties().size()));
    const FieldSet fields = changed_fields(before, after);
    const auto is_long = [](const std::string& name) { return name.size() > kShortName; };
    if (fields.geometry || fields.properties.size() > kFewFields ||
        std::ranges::any_of(fields.properties, is_long))
      return;
    for (const KeyRange cell : cells) part_of(cell).altered[change.row] = fields;
  }

  Status add(Change& change) {
    charge(kCell);
    const KeyRange home = cell_of(change.row.id.home);
    RowWrite write{change.row, expectation_of(change), change.before ? change.before->version : kNever};
    Cells cells;
    if (change.after) {
      cells = cells_with_copies(*this, Feature(*change.after), home);
      const size_t largest_copy =
          largest_whole_copy(context_.catalog.view().settings.copy_bytes, cells.size());
      const auto stub = cells.empty() ? std::nullopt : stub_for(Feature(*change.after), largest_copy);
      const Bytes& copy = stub ? *stub : *change.after;
      bytes_ += change.after->size() + cells.size() * copy.size();
      if (bytes_ > kMostWrittenBytes) return writes_too_much();
      for (const KeyRange cell : cells) part_of(cell).writes.emplace_back(write).image = copy;
      if (!cells.empty() && change.before && (stub || change.before->bytes.size() > largest_copy))
        note_altered_fields(change, cells);
    }
    for (const KeyRange cell : cells_with_old_copies(change, home)) {
      if (std::ranges::binary_search(cells, cell.begin, {}, &KeyRange::begin)) continue;
      if ((bytes_ += kStubBytes) > kMostWrittenBytes) return writes_too_much();
      part_of(cell).writes.push_back(write);
    }
    write.image = std::move(change.after);
    part_of(home).writes.push_back(std::move(write));
    return Done{};
  }

  Parts link(const AuthorNote& author) {
    const bool wide = parts_.size() > kMostPeers;
    Parts linked;
    linked.reserve(parts_.size());
    for (const auto& [begin, shared] : parts_) {
      Part& part = *shared;
      VARDE_CHECK(linked.empty() || linked.back()->keys.end <= begin);
      part.anchored = wide && !linked.empty();
      for (const auto& other : parts_) {
        if (other.first != begin) part.others.push_back(other.first);
        if (part.anchored) break;
      }
      author.add_to(part, context_.env.random());
      linked.push_back(shared);
    }
    return linked;
  }

  const Context& context_;
  Plan& plan_;
  Timestamp first_tried_;
  uint64_t revision_;
  std::shared_ptr<const Signature> signature_;
  uint16_t residue_;
  Meter meter_{context_.env};
  std::map<Key, std::shared_ptr<Part>> parts_;
  std::vector<Premise> wide_;
  size_t bytes_ = 0;
};

}  // namespace

void extend(std::vector<GridBox>& extent, const GridBox& box) {
  if (std::ranges::any_of(extent, [&](const GridBox& known) { return known.contains(box); })) return;
  extent.push_back(box);
  if (extent.size() <= kExtentBoxes) return;
  charge(1us);
  std::tuple<double, size_t, size_t> cheapest{INFINITY, 0, 0};
  for (size_t j = 1; j < extent.size(); ++j) {
    for (size_t i = 0; i < j; ++i) {
      const double added = size_of(extent[i].merged(extent[j])) - size_of(extent[i]) - size_of(extent[j]);
      cheapest = std::min(cheapest, {added, i, j});
    }
  }
  const auto [added, kept, dropped] = cheapest;
  extent[kept] = extent[kept].merged(extent[dropped]);
  extent.erase(extent.begin() + static_cast<ptrdiff_t>(dropped));
}

Task<Result<Parts>> divide(const Context& context, Plan& plan, Timestamp first_tried, uint64_t revision) {
  if (rests_on_deleted(plan, context.catalog.view().definitions)) co_return collection_deleted();
  for (const Premise& premise : plan.premises) plan.after = std::max(plan.after, premise.at);
  // In the past, it could break a rule that still stood then.
  if (!plan.changes.empty() || plan.staged) {
    const Ending ending = context.rule_book.last_ending(context.catalog.view());
    plan.after = std::max({plan.after, ending.at, ending.fenced ? kNever : context.clock.now()});
  }
  Divider divider(context, plan, first_tried, revision);
  Parts parts = CO_TRY(co_await divider.run());
  // A commit is named by this host's clock. After a start that may be so slow that shards would take the
  // commit for one whose votes they have forgotten. Any leader's reply sets it right.
  if (!parts.empty() && !context.catalog.has_answered()) {
    const StampRequest request{.key = parts.front()->keys.begin, .area = box_of(off_map_key(0))};
    std::ignore = co_await context.router.call(request, context.env.now() + 1s);
  }
  co_return parts;
}

}  // namespace varde
