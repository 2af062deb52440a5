#include "coordinator/backup/mender.h"

#include <spdlog/spdlog.h>

#include <list>

#include "coordinator/backup/backups.h"
#include "coordinator/backup/tear_finder.h"
#include "coordinator/search/cells.h"
#include "coordinator/workspace/draft.h"
#include "shard/protocol/copies.h"
#include "shard/protocol/overlay.h"

namespace varde {
namespace {

constexpr Duration kPause = 200ms;
constexpr uint32_t kLargestPage = 512;
constexpr size_t kFinders = 8;  // Unlike the present, the past can be compared in any order.
// An operator overrules several nodes in a row. A pass this young begins again, rather than need a second.
constexpr Duration kYoungPass = 3s;

// A workspace's record may be older than its rows, and its commit would then leave out their shards.
bool is_within(std::span<const GridBox> extent, Feature row) {
  const auto has = [&](const GridBox& box) {
    return std::ranges::any_of(extent, [&](const GridBox& known) { return known.contains(box); });
  };
  return has(row.box()) && has(box_of(row.id().home));
}

class Pass {
 public:
  Pass(const Context& context, Committer& committer) : context_(context), committer_(committer) {}

  [[nodiscard]] bool is_done() const { return begun_ && left_.empty(); }
  [[nodiscard]] size_t rewritten() const { return rewritten_; }
  [[nodiscard]] const std::vector<TearFinder::Stretch>& stretches() const { return stretches_; }
  [[nodiscard]] const std::vector<Tear>& losses() const { return losses_; }

  // After a failure it is where it was, and tries less at once.
  Task<Status> step() {
    deadline_ = context_.deadline() + time_for_shards(context_, kEverywhere);
    const Status stepped = co_await (begun_ ? mend_page() : begin());
    if (stepped.is(Errc::not_found) && begun_ && layer_.space != kLiveMap) co_return skip_layer();  // Closed.
    limit_ = stepped ? std::min(2 * limit_, kLargestPage) : std::max(limit_ / 4, 1U);
    co_return stepped;
  }

  Task<Status> rewrite(Layer layer, const std::vector<Torn>& torn, Instant deadline) {
    std::tie(layer_, deadline_) = std::pair(layer, deadline);
    CO_TRY(co_await committer_.commit([&](auto /*refusal*/) { return plan(torn); }, deadline_));
    rewritten_ += torn.size();
    co_return Done{};
  }

 private:
  struct Stretch {
    Layer layer;
    KeyRange keys;
    bool adds_copies = false;  // It is a second visit, for the rows that had to wait.
  };

  [[nodiscard]] Reader reader() const { return Reader(context_, deadline_).for_mending(); }

  Task<Status> begin() {
    const auto shards = CO_TRY(co_await sweep(context_, {kEverywhere}, InventoryRequest{}, deadline_));
    std::set<WorkspaceId> landed;
    for (const InventoryRequest::Reply& shard : shards) {
      context_.clock.observe(shard.at);
      landed.insert(shard.landed.begin(), shard.landed.end());
      std::ranges::copy(shard.lost, std::back_inserter(lost_));
      newest_[shard.end] = shard.newest.value_or(kForever);
    }
    for (const auto& [name, collection] : context_.catalog.view().collections)
      left_.push_back({live_layer(collection.id), {0, kEndKey}});
    for (const auto& [id, shelved] : context_.catalog.view().shelved)
      left_.push_back({live_layer(id), {0, kEndKey}});
    // Edits are mended first, so an image that has none by its turn has lost it.
    for (const bool edits : {false, true}) {
      for (const InventoryRequest::Reply& shard : shards) {
        for (const Layer layer : shard.layers) {
          if (!landed.contains(layer.space) && (layer.kind == Layer::Kind::edits) == edits)
            left_.push_back({layer, {shard.begin, shard.end}});
        }
      }
    }
    for (const Stretch& stretch : left_) {
      if (stretch.layer.space != kLiveMap) stretches_.emplace_back(stretch.layer, stretch.keys);
    }
    std::set<Key> edges{0};
    for (size_t i = 0; i < kFinders; ++i) edges.insert(shards[i * shards.size() / kFinders].begin);
    edges.insert(kEndKey);
    for (const auto& [name, collection] : context_.catalog.view().collections) {
      for (auto edge = edges.begin(); *edge != kEndKey; ++edge)
        stretches_.push_back({live_layer(collection.id), {*edge, *std::next(edge)}});
      note_losses_of(collection.id);
    }
    for (const auto& [id, shelved] : context_.catalog.view().shelved) note_losses_of(id);
    begun_ = true;
    co_return Done{};
  }

  void note_losses_of(CollectionId collection) {
    for (const KeyRange keys : lost_) {
      if (!is_recorded(collection, keys))
        losses_.push_back(tear_of_lost_keys(collection, keys, context_.clock.now()));
    }
  }

  // A shard records a loss as it takes on the keys. Those from before format 4 fall to the first pass
  // that compares the past.
  [[nodiscard]] bool is_recorded(CollectionId collection, KeyRange lost) const {
    const LongHistory& history = context_.catalog.view().history;
    return !history.compared.empty() || std::ranges::any_of(history.tears, [&](const Tear& tear) {
      return tear.from == kNever && tear.collection == collection && tear.homes == lost;
    });
  }

  Task<Status> mend_page() {
    layer_ = left_.back().layer;
    const bool is_deleted = context_.catalog.view().collection_with(layer_.collection) == nullptr;
    if (is_deleted && !may_be_undeleted()) co_return skip_layer();
    KeyRange& keys = left_.back().keys;
    const Timestamp at = context_.clock.now();
    const SharedRowsRequest::Reply page = CO_TRY(
        co_await context_.router.call(SharedRowsRequest{keys.begin, layer_, at, from_, limit_}, deadline_));
    if (from_ != Position{} && page.keys != shard_) {
      from_ = {};
      co_return Done{};
    }
    std::vector<Torn> torn = CO_TRY(co_await compare(page, at));
    // To end a copy now would end a later one with it, or pass for its deletion, before that has come home.
    const auto must_wait = [&](const Torn& one) {
      const bool is_to_end =
          layer_.space == kLiveMap && one.home.version == kNever && !may_be_the_last_copy(one);
      return page.keys.contains(one.row.feature().id().home) || is_to_end;
    };
    if (is_deleted) {
      CO_TRY(co_await put_back(torn));
    } else {
      if (!left_.back().adds_copies && std::erase_if(torn, must_wait) > 0) visit_again(page.keys);
      if (!torn.empty()) CO_TRY(co_await rewrite(layer_, torn, deadline_));
    }
    shard_ = page.keys;
    from_ = page.next.value_or(Position{});
    if (!page.next) keys.begin = page.keys.end;
    if (keys.begin >= keys.end) left_.pop_back();
    co_return Done{};
  }

  [[nodiscard]] bool may_be_undeleted() const {
    const auto& shelved = context_.catalog.view().shelved;
    const auto found = shelved.find(layer_.collection);
    return layer_.space == kLiveMap && found != shelved.end() && !found->second.is_arriving();
  }

  Task<Status> put_back(const std::vector<Torn>& torn) {
    RestoreRequest blank{.copy_bytes = context_.catalog.view().settings.copy_bytes,
                         .arriving = layer_.collection};
    std::vector<LayerVersion> versions;
    for (const Torn& one : torn) {
      if (!may_be_the_last_copy(one)) continue;
      versions.push_back({layer_, one.row.version, kForever, one.row.bytes});
      blank.at = std::max(blank.at, one.row.version);
    }
    CO_TRY(co_await spread(context_, versions, blank));
    rewritten_ += versions.size();
    co_return Done{};
  }

  // After every stretch of this layer that is left.
  void visit_again(KeyRange keys) {
    const auto last = std::ranges::find(left_, layer_, &Stretch::layer);
    if (!last->adds_copies || last->keys != keys) left_.insert(last, {layer_, keys, /*adds_copies=*/true});
  }

  Done skip_layer() {
    left_.pop_back();
    from_ = {};
    return {};
  }

  Task<Result<Draft>> read_draft(ReadTime time) {
    const Session session;
    co_return co_await Draft::read_open(reader(), session, layer_.space, time);
  }

  Task<Result<std::vector<Torn>>> compare(const SharedRowsRequest::Reply& page, Timestamp at) {
    std::vector<GridBox> extent{kEverywhere}, areas;
    if (layer_.space != kLiveMap) extent = CO_TRY(co_await read_draft(ReadTime::exactly(at))).record.extent;
    CopiesRequest request{.layer = layer_, .at = at};
    std::map<FeatureId, size_t> differing;
    for (const Row& row : page.rows) {
      const FeatureId id = row.feature().id();
      if (!is_within(extent, row.feature())) differing.emplace(id, request.wanted.size());
      areas.push_back(box_of(id.home));
      if (page.keys.contains(id.home)) areas.push_back(row.feature().box());
      request.wanted.emplace_back(id, areas.back());
    }
    std::vector<CopiesRequest::Copy> homes(page.rows.size());
    for (const CopiesRequest::Reply& reply : CO_TRY(co_await sweep(context_, areas, request, deadline_))) {
      co_await give_way(context_.env);
      const KeyRange keys{reply.begin, reply.end};
      for (size_t i = 0; i < page.rows.size(); ++i) {
        const Feature feature = page.rows[i].feature();
        const Key home = feature.id().home;
        if (keys.contains(home)) homes[i] = reply.copies[i];
        if (must_agree(feature, page.keys, keys) &&
            (reply.copies[i].version != page.rows[i].version || homes[i].stub))
          differing.emplace(feature.id(), i);
      }
    }
    for (const size_t i : CO_TRY(co_await images_without_edits(page)))
      differing.emplace(page.rows[i].feature().id(), i);
    std::vector<Torn> torn;
    torn.reserve(differing.size());
    for (const auto& [id, i] : differing) torn.emplace_back(page.rows[i], homes[i]);
    if (layer_.space == kLiveMap) CO_TRY(co_await find_fates(torn, at));
    co_return torn;
  }

  // A copy may be on a survivor that lags too, so every shard in which it belongs is asked.
  Task<Status> find_fates(std::vector<Torn>& torn, Timestamp at) {
    CopiesRequest request{.layer = layer_, .at = at};  // For each, that version and then the present one.
    std::vector<GridBox> areas;
    std::vector<Torn*> asked;
    for (Torn& one : torn) {
      if (one.home.version != kNever) continue;
      const Feature feature = one.row.feature();
      areas.insert(areas.end(), {box_of(feature.id().home), feature.box()});
      request.wanted.emplace_back(feature.id(), feature.box(), one.row.version);
      request.wanted.emplace_back(feature.id(), feature.box());
      one.fate = Torn::Fate::missed;
      asked.push_back(&one);
    }
    if (asked.empty()) co_return Done{};
    for (const CopiesRequest::Reply& reply : CO_TRY(co_await sweep(context_, areas, request, deadline_))) {
      co_await give_way(context_.env);
      for (size_t i = 0; i < asked.size(); ++i) {
        const Torn::Fate fate =
            fate_in({reply.begin, reply.end}, asked[i]->row, reply.copies[2 * i], reply.copies[2 * i + 1]);
        asked[i]->fate = std::max(asked[i]->fate, fate);
      }
    }
    co_return Done{};
  }

  [[nodiscard]] Torn::Fate fate_in(KeyRange keys, const Row& row, const CopiesRequest::Copy& then,
                                   const CopiesRequest::Copy& now) const {
    using enum Torn::Fate;
    if (now.version > row.version) return replaced;
    if (!row.feature().resides_in(keys) || now.version != kNever) return missed;
    if (then.version != kNever) return then.version == row.version ? ended : unknown;
    const auto shard = newest_.upper_bound(keys.begin);
    const bool has_had_no_commit_since = shard != newest_.end() && shard->second < row.version;
    const bool went_on_empty =
        !keys.contains(row.feature().id().home) && std::ranges::any_of(lost_, [&](KeyRange lost) {
          return lost.begin < keys.end && keys.begin < lost.end && row.feature().resides_in(lost);
        });
    return then.end == row.version || has_had_no_commit_since || went_on_empty ? missed : unknown;
  }

  // The heir of a lost area may have had a copy of an image, which then agrees with itself.
  Task<Result<std::vector<size_t>>> images_without_edits(const SharedRowsRequest::Reply& page) {
    std::vector<size_t> suspects, found;
    if (layer_.space == kLiveMap || layer_.kind != Layer::Kind::features) co_return found;
    std::vector<FetchRequest::Wanted> wanted;
    for (size_t i = 0; i < page.rows.size(); ++i) {
      const FeatureId id = page.rows[i].feature().id();
      if (!page.keys.contains(id.home) || !was_lost(id.home)) continue;
      suspects.push_back(i);
      wanted.push_back({{edit_layer(layer_.space, layer_.collection), id}});
    }
    const FetchRequest::Reply edits = CO_TRY(co_await reader().fetch(wanted, {ReadTime::Mode::fresh}));
    for (size_t i = 0; i < suspects.size(); ++i) {
      if (!edits.found[i].row) found.push_back(suspects[i]);
    }
    co_return found;
  }

  [[nodiscard]] bool was_lost(Key key) const {
    return std::ranges::any_of(lost_, [&](KeyRange keys) { return keys.contains(key); });
  }

  // Its home has lost or missed it.
  [[nodiscard]] bool may_be_the_last_copy(const Torn& torn) const {
    const Torn::Fate worst =
        was_lost(torn.row.feature().id().home) ? Torn::Fate::unknown : Torn::Fate::missed;
    return torn.home.version == kNever && !torn.row.feature().is_stub() && torn.fate <= worst;
  }

  Task<Result<Plan>> plan(const std::vector<Torn>& torn) {
    std::vector<FetchRequest::Wanted> wanted;
    wanted.reserve(torn.size());
    for (const Torn& one : torn) wanted.push_back({{layer_, one.row.feature().id()}});
    FetchRequest::Reply homes = CO_TRY(co_await reader().fetch(wanted, {ReadTime::Mode::fresh}));
    Plan plan{.after = homes.at};
    for (size_t i = 0; i < torn.size(); ++i)
      plan.changes.push_back(change_for(wanted[i].row, torn[i], std::move(homes.found[i].row)));
    if (layer_.space == kLiveMap) co_return plan;

    Draft draft = CO_TRY(co_await read_draft({ReadTime::Mode::fresh}));
    if (layer_.kind == Layer::Kind::features) CO_TRY(co_await add_lost_edits(plan, draft.record.about.base));
    // The map gets the feature back at its empty home. A review would take that for a new one, and pass it
    // over.
    for (const Torn& one : torn) {
      const Key home = one.row.feature().id().home;
      if (layer_.kind != Layer::Kind::features || !was_lost(home)) continue;
      const FeatureId note{home, draft.record.rows++};
      plan.changes.push_back({.row = {{layer_.space, Layer::Kind::revivals, layer_.collection}, note},
                              .after = make_note(note, box_of(home), {})});
    }
    ++draft.record.edition;
    draft.record.about.approver.clear();
    for (const Change& change : plan.changes) {
      extend(draft.record.extent, box_of(change.row.id.home));
      if (change.after) extend(draft.record.extent, Feature(*change.after).box());
    }
    plan.after = std::max(plan.after, draft.at());
    plan.changes.push_back(std::move(draft).touch().changes.front());
    co_return plan;
  }

  // The edit of an insertion lies only at its home. An image without one would land, and not be listed.
  Task<Status> add_lost_edits(Plan& plan, Timestamp base) {
    std::vector<FetchRequest::Wanted> wanted;  // Each edit, and then what it must hide.
    for (const Change& change : plan.changes) {
      if (!change.after) continue;
      wanted.push_back({{edit_layer(layer_.space, layer_.collection), change.row.id}});
      wanted.push_back({{live_layer(layer_.collection), change.row.id}, base});
    }
    if (wanted.empty()) co_return Done{};
    Result<FetchRequest::Reply> fetched = co_await reader().fetch(wanted, {ReadTime::Mode::fresh});
    if (fetched.is(Errc::history_gone)) co_return Done{};  // The workspace has lost its base too.
    const FetchRequest::Reply rows = CO_TRY(std::move(fetched));
    plan.after = std::max(plan.after, rows.at);
    const Bytes whole = encode(Edit{.fields = {.all = true}, .mergeable = false});
    for (size_t i = 0; i < wanted.size(); i += 2) {
      if (rows.found[i].row) continue;
      const RowKey& row = wanted[i].row;
      const std::optional<Row>& hidden = rows.found[i + 1].row;
      const GridBox box = hidden ? hidden->feature().box() : box_of(row.id.home);
      plan.changes.push_back({.row = row, .after = make_note(row.id, box, whole)});
    }
    co_return Done{};
  }

  [[nodiscard]] Change change_for(RowKey key, const Torn& torn, std::optional<Row> home) const {
    Change change{.row = key, .before = std::move(home), .stray = torn.row.feature().box()};
    if (change.before) {
      change.after = change.before->bytes;
    } else if (torn.home.stub) {
      // A shard has taken on the keys of its lost home, and had only a stub.
      change.before = Row{torn.row.bytes, torn.home.version};
    } else if (may_be_the_last_copy(torn)) {
      change.after = torn.row.bytes;
    }
    return change;
  }

  const Context& context_;
  Committer& committer_;
  Instant deadline_;  // These two are of the step.
  Layer layer_;
  bool begun_ = false;
  std::vector<KeyRange> lost_;
  std::map<Key, Timestamp> newest_;  // Of each shard when the pass began, by the end of its keys.
  std::vector<Tear> losses_;
  std::vector<TearFinder::Stretch> stretches_;
  std::list<Stretch> left_;  // The next is last.
  KeyRange shard_;           // That `from_` is a place in.
  Position from_;
  uint32_t limit_ = kLargestPage;
  size_t rewritten_ = 0;
};

std::set<uint64_t> awaiting_a_pass(const Catalog& catalog) { return catalog.view().history.uncompared(); }

// False if it was no longer due.
template <class Steps>
Task<bool> complete(Env& env, Steps& steps, FunctionRef<bool()> is_due) {
  while (!steps.is_done() && is_due()) {
    if (co_await steps.step()) {
      co_await give_way(env);
    } else {
      co_await sleep(env, kPause);
    }
  }
  co_return steps.is_done();
}

Task<bool> add_tears(const Context& context, Committer& committer, std::vector<TearFinder::Stretch> stretches,
                     FunctionRef<bool()> is_due, std::vector<Tear>& tears) {
  Pass writer(context, committer);
  TearFinder finder(context, std::move(stretches), std::bind_front(&Pass::rewrite, &writer));
  if (!co_await complete(context.env, finder, is_due)) co_return false;
  tears.insert(tears.end(), finder.tears().begin(), finder.tears().end());
  coarsen(tears);
  co_return true;
}

Task<std::optional<std::vector<Tear>>> find_tears(const Context& context, Committer& committer,
                                                  const Pass& pass, FunctionRef<bool()> is_due) {
  std::array<std::vector<TearFinder::Stretch>, kFinders> shares;
  for (size_t i = 0; i < pass.stretches().size(); ++i) shares[i % kFinders].push_back(pass.stretches()[i]);
  std::vector<Tear> tears = pass.losses();
  std::vector<Task<bool>> finders;
  finders.reserve(kFinders);
  for (auto& share : shares)
    finders.push_back(add_tears(context, committer, std::move(share), is_due, tears));
  if (!std::ranges::all_of(co_await all(context.env, std::move(finders)), std::identity()))
    co_return std::nullopt;
  co_return tears;
}

}  // namespace

Task<> mend_after_overrides(const Context& context, Committer& committer) {
  while (true) {
    co_await sleep(context.env, kPause);
    const std::set<uint64_t> overrides = awaiting_a_pass(context.catalog);
    // A pass that has begun goes on if the catalogue gets another leader, since shards wait for it.
    const auto is_due = [&, began = context.env.now()] {
      const std::set<uint64_t> now = awaiting_a_pass(context.catalog);
      const auto covered =
          std::ranges::count_if(now, [&](uint64_t name) { return overrides.contains(name); });
      return !context.catalog.view().restoring() && covered > 0 &&
             (covered == std::ssize(now) || context.env.now() > began + kYoungPass);
    };
    if (!context.catalog.leading() || !is_due()) continue;
    Pass pass(context, committer);
    if (!co_await complete(context.env, pass, is_due)) continue;
    std::optional<std::vector<Tear>> tears = co_await find_tears(context, committer, pass, is_due);
    if (!tears) continue;
    if (!tears->empty())
      spdlog::warn("after an override, the past is torn in {} places, and cannot be read there",
                   tears->size());
    if (pass.rewritten() > 0)
      spdlog::warn("after an override, {} rows disagreed with other shards, and were mended",
                   pass.rewritten());
    std::ignore = co_await context.catalog.confirm_mended(overrides, std::move(tears), context.deadline());
  }
}

}  // namespace varde
