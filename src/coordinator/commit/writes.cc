#include "coordinator/commit/writes.h"

#include "base/env/sort.h"
#include "base/hash.h"
#include "coordinator/commit/plan.h"
#include "coordinator/rights.h"
#include "shard/protocol/overlay.h"

namespace varde {
namespace {

// Nothing tells a feature's size beforehand, so each look-up goes by the one before.
constexpr size_t kFirstLookUp = 64, kLargestLookUp = 2048, kBytesPerLookUp = 2 << 20;
constexpr size_t kRewritesAtOnce = 256, kBytesAtOnce = 256 << 10;
constexpr size_t kCopiesInProgress = 8, kCopiesKept = 2;  // Of a feature that is rewritten.
constexpr size_t kPiece = 64 << 10;                       // Of what is hashed.

std::optional<Key> home_of(const Write& write) {
  if (write.id) return write.id->home;
  const Feature feature(write.feature);
  return feature.has_geometry() ? std::optional(feature.birthplace()) : std::nullopt;
}

Status check(const Write& write, const Rewrite& state, size_t index) {
  using enum Write::Op;
  const auto is_one_of = [&](const std::vector<Timestamp>& versions) {
    const auto& row = state.was.visible();
    return state.image && (versions.empty() || (row && std::ranges::count(versions, row->version) > 0));
  };
  if (write.if_match && write.if_match->size() == 1 && write.if_match->front() == kForever) {
    return fail(Errc::stale,
                "write {}: that ETag is weak, or none of Varde's; a proxy that compresses replies puts W/ "
                "before them",
                index);
  }
  if (write.if_match && !is_one_of(*write.if_match))
    return fail(Errc::stale, "write {}: the feature has changed since that ETag was given", index);
  if (write.if_none_match && is_one_of(*write.if_none_match))
    return fail(Errc::stale, "write {}: the feature exists, and If-None-Match rules it out", index);
  if (write.op == insert && state.image) {
    return fail(Errc::exists, "write {}: a feature with id {} exists", index,
                Feature(*state.image).client_id());
  }
  if (write.op != insert && write.op != upsert && !state.image) {
    return fail(Errc::not_found, "write {}: there is no such feature", index);
  }
  return Done{};
}

// The write's feature, or its patch's, with each converted vertex settled.
Status settle_vertices(Write& write, const Lookup& was, const ShownVertices& shown) {
  const auto before = was.visible() ? std::optional(was.visible()->feature()) : std::nullopt;
  Bytes& feature = write.patch.geometry ? *write.patch.geometry : write.feature;
  feature = TRY(with_geometry(Feature(feature), write.converted.geometry->settled(before, shown)));
  write.converted = {};
  return Done{};
}

Duration cost_to_apply(const Write& write, const Rewrite& state) {
  const size_t old = state.image ? state.image->size() : 0;
  const size_t sent = write.feature.size() + (write.patch.geometry ? write.patch.geometry->size() : 0);
  if (write.converted.geometry) return 2 * cost_to_convert(old + sent);
  if (write.op == Write::Op::update)
    return 1us + per_kilobyte(2us, old + sent) + per_kilobyte(20us, write.patch.properties.size());
  return 200ns + per_kilobyte(200ns, sent);
}

// What a client writes is its own, whatever a rule had put there. A replacement may only repeat a value.
void take_over(const Write& write, Rewrite& state) {
  Provenance& provenance = state.provenance;
  if (provenance.effects.empty() && provenance.defaults.empty()) return;
  if (write.op == Write::Op::erase || !state.image) {
    provenance = {};
    return;
  }
  const bool is_update = write.op == Write::Op::update;
  const FieldSet named = is_update ? write.patch.fields() : FieldSet{};
  const auto is_written = [&](const std::string& field) {
    if (is_update) return named.all || named.properties.contains(field);
    return !same_field(Feature(*state.image), Feature(write.feature), field);
  };
  std::erase_if(provenance.defaults, is_written);
  std::erase_if(provenance.effects, [&](const Provenance::Effect& one) { return is_written(one.field); });
}

Status apply(const Write& write, size_t index, const ShownVertices* shown, Rewrite& state) {
  if (write.converted.geometry) {
    Write settled = write;
    TRY(settle_vertices(settled, state.was, *shown));
    return apply(settled, index, shown, state);
  }
  TRY(check(write, state, index));
  take_over(write, state);
  state.deliberate |= write.if_match.has_value();
  state.conditional |= write.if_match && !write.if_match->empty();
  if (write.op == Write::Op::update) {
    state.image = TRY(apply_patch(Feature(*state.image), write.patch));
    if (!state.fields.all) state.fields.add(write.patch.fields());
    return Done{};
  }
  state.fields = {.all = true};
  if (write.op == Write::Op::erase) {
    state.image.reset();
  } else {
    // An id keeps its JSON type, which a URL cannot state.
    const BytesView client_id = Feature(state.image ? *state.image : write.feature).client_id();
    state.image = with_id(Feature(write.feature), state.key.id, client_id);
    // Its id, or another coordinate system, may have made it larger than it was sent.
    if (state.image->size() > kMaxFeatureBytes) {
      return fail(Errc::too_large, "write {}: as it is stored, the feature takes {} bytes; the limit is {}",
                  index, state.image->size(), kMaxFeatureBytes);
    }
  }
  return Done{};
}

size_t bytes_of(std::span<const Lookup> found) {
  size_t bytes = 0;
  for (const Lookup& lookup : found) bytes += lookup.visible() ? lookup.visible()->bytes.size() : 0;
  return bytes;
}

Status start_from(Lookup&& was, Rewrite& state) {
  TRY(was.check_known());
  state.was = std::move(was);
  if (state.was.visible()) state.image = state.was.visible()->bytes;
  if (state.was.edit) {
    Edit edit = decode_trusted<Edit>(state.was.edit->feature().payload());
    state.fields = std::move(edit.fields);
    state.provenance = std::move(edit.provenance);
  }
  charge(200ns + per_kilobyte(200ns, state.image ? state.image->size() : 0));
  return Done{};
}

}  // namespace

std::optional<Key> first_home(const Transaction& transaction) {
  return transaction.writes.empty() ? std::nullopt : home_of(transaction.writes.front());
}

std::optional<Key> first_home_as_sent(const Transaction& transaction) {
  const bool converted = !transaction.writes.empty() && !transaction.writes.front().id &&
                         transaction.writes.front().converted.geometry;
  return converted ? std::nullopt : first_home(transaction);
}

Task<> hash_in_slices(Meter& meter, Hasher& hasher, BytesView bytes) {
  for (; !bytes.empty(); bytes.remove_prefix(std::min(kPiece, bytes.size()))) {
    if (meter.spent()) co_await meter.refill();
    charge(per_kilobyte(1us, std::min(kPiece, bytes.size())));
    hasher.add(bytes.substr(0, kPiece));
  }
}

Task<std::array<uint64_t, 2>> fingerprint(Env& env, const Transaction& transaction, std::string_view user) {
  codec::enrol<Transaction>();
  Meter meter(env);
  Hasher hasher;
  const auto absorb = [&](BytesView bytes) { return hash_in_slices(meter, hasher, bytes); };
  Bytes text = encode(std::pair(transaction.workspace, transaction.receipts.size()));
  for (const std::string& receipt : transaction.receipts) {
    encode_to(text, receipt);
    if (text.size() > kPiece) co_await absorb(std::exchange(text, {}));
  }
  encode_to(text, transaction.size());
  const auto& lineages = transaction.successors.lineages;
  const size_t encoded_here = lineages.empty() ? transaction.writes.size() : transaction.size();
  Write scratch;
  for (size_t index = 0; index < encoded_here; ++index) {
    const Write* write = &transaction.at(index, scratch);
    if (const auto lineage = lineages.find(write->collection); lineage != lineages.end()) {
      if (write != &scratch) scratch = *write;
      scratch.collection = lineage->second;
      write = &scratch;
    }
    encode_to(text, *write);
    if (text.size() > kPiece) co_await absorb(std::exchange(text, {}));
  }
  hasher.add(text);
  if (lineages.empty()) {
    for (const Bytes& chunk : transaction.more.chunks()) co_await absorb(chunk);
  }
  hasher.add(encode(transaction.retry_key));
  hasher.add(user);
  co_return hasher.finish();
}

Task<std::vector<FeatureId>> Rewriter::identify(uint64_t seed) {
  Random tags(seed_ = seed);
  std::vector<FeatureId> ids;
  ids.reserve(transaction_.size());
  steps_.reserve(transaction_.size());
  Write scratch;
  for (uint32_t index = 0; index < transaction_.size(); ++index) {
    if (meter_.spent()) co_await meter_.refill();
    charge(100ns);
    const Write& write = transaction_.at(index, scratch);
    const uint64_t tag = tags.next();
    ids.push_back(write.id ? *write.id : FeatureId{home_of(write).value_or(off_map_key(tag)), tag});
    steps_.push_back({{write.collection, ids.back()}, index, !write.id});
    cuts_.foresee(write, ids.back(), index);
    if (write.op == Write::Op::erase) deleted_in_.insert(write.collection);
    if (write.converted.geometry && !write.id) converted_inserts_.push_back(index);
    if (write.converted.geometry)
      showings_.try_emplace(write.collection, write.converted.geometry->showing());
  }
  co_await sort_in_slices(meter_, steps_);
  co_return ids;
}

std::vector<CollectionId> Rewriter::collections() const {
  std::vector<CollectionId> collections;
  const auto collection_of = [](const Step& step) { return step.key.collection; };
  for (auto step = steps_.begin(); step != steps_.end();
       step = std::ranges::upper_bound(steps_, collections.back(), {}, collection_of))
    collections.push_back(step->key.collection);
  return collections;
}

Task<std::vector<GridBox>> Rewriter::homes() {
  std::vector<GridBox> homes;
  for (const Step& step : steps_) {
    if (meter_.spent()) co_await meter_.refill();
    charge(20ns);
    if (!step.new_id) extend(homes, box_of(step.key.id.home));
  }
  co_return homes;
}

void Rewriter::restart(bool follows_cuts) {
  cuts_.restart(context_.catalog.format(), follows_cuts);
  shown_.clear();
  inspection_.restart();
  if (session_.seen != kNever) oversights_.emplace(context_);
  for (const auto& [collection, showing] : showings_)
    shown_[collection] = std::make_shared<ShownVertices>(showing);
}

Task<Status> Rewriter::run(View view, Take take, bool follows_cuts, std::optional<FindHeirs> find_heirs) {
  restart(follows_cuts);
  if (std::exchange(consequences_, nullptr))
    std::erase_if(steps_, [](const Step& step) { return step.write == kConsequence; });
  has_other_consequences_ = false;
  view_ = view;
  uuids_ = {};
  if (!inspection_.is_needed()) return run(view, steps_, take);
  return run_under_rules(view, take, follows_cuts, find_heirs);
}

Task<Status> Rewriter::run_again(View view, std::span<const FeatureKey> features, Take take) {
  std::vector<Step> steps;
  for (const FeatureKey& key : features) {
    CO_TRY(co_await pace());
    charge(300ns);
    std::ranges::copy(std::ranges::equal_range(steps_, key, {}, &Step::key), std::back_inserter(steps));
  }
  co_return co_await run(view, steps, take);
}

Task<Status> Rewriter::run(View view, Steps steps, Take take) {
  read_at_ = kNever;
  failure_.reset();
  batch_size_ = kFirstLookUp;
  const bool looks_twice = !shown_.empty() && steps.size() > batch_size_;
  for (Steps rest = steps; looks_twice && !rest.empty();) {
    const Steps batch = next_batch(rest);
    const std::vector<Lookup> found = CO_TRY(co_await look_up(view, batch));
    co_await note_vertices(batch, found);
    CO_TRY(co_await pace());
  }
  for (size_t bytes = 0; !steps.empty();) {
    const Steps batch = next_batch(steps);
    std::vector<Lookup> found = CO_TRY(co_await look_up(view, batch));
    const auto needed = [&] { return kCopiesInProgress * bytes_of(found) + kCopiesKept * bytes; };
    while (!session_.try_hold(Session::Need::attempt, needed())) {
      const size_t lacking = needed();
      found.clear();  // Modest rows come unannounced, and those that wait must hold nothing that is not
                      // counted.
      CO_TRY(co_await session_.hold(Session::Need::attempt, lacking, deadline_));
      found = CO_TRY(co_await look_up(view, batch));
    }
    if ((bytes += bytes_of(found)) > kMostFetchedBytes) co_return names_too_much();
    if (!shown_.empty() && !looks_twice) co_await note_vertices(batch, found);
    CO_TRY(co_await rewrite(batch, std::move(found), take));
  }
  if (!failure_) co_return inspection_.verdict();
  inspection_.restart();
  co_return failure_->second;
}

bool Rewriter::is_outdated() const {
  if (has_other_consequences_) return true;
  const Definitions& definitions = context_.catalog.view().definitions;
  const auto collection_of = [](const Step& step) { return step.key.collection; };
  for (auto step = steps_.begin(); step != steps_.end();
       step = std::ranges::upper_bound(steps_, collection_of(*step), {}, collection_of)) {
    const CollectionId collection = collection_of(*step);
    if (definitions.changed_since(collection, inspection_.revision()) &&
        (definitions.is_deleted(collection) || inspection_.has_old_rules()))
      return true;
  }
  return false;
}

Task<Status> Rewriter::check_rights(const Rewrite& one) {
  const auto before = one.was.visible() ? std::optional(one.was.visible()->feature()) : std::nullopt;
  const auto after = one.image ? std::optional(Feature(*one.image)) : std::nullopt;
  const Status allowed = co_await check_write(context_.env, context_.catalog, session_, one.key.collection,
                                              before, after, one.new_id);
  if (!allowed.is(Errc::forbidden)) co_return allowed;
  const bool follows = consequences_ && consequences_->all().contains(one.key);
  failure_ = {one.write,
              fail(Errc::forbidden, "write {}: {}", one.write,
                   follows ? "the deletion would change a feature that refers to it, which you may not write"
                           : allowed.error().detail)};
  co_return Done{};
}

Task<Status> Rewriter::inspect(std::span<const Rewrite> done) {
  std::vector<Inspection::Item> items;
  items.reserve(done.size());
  for (const Rewrite& one : done) {
    Inspection::Item& item = items.emplace_back(one.key, std::nullopt, std::nullopt, one.write, one.new_id);
    if (one.was.visible()) item.before = one.was.visible()->feature();
    if (one.was.visible()) item.replaced = one.was.visible()->version;
    if (one.image) item.after = Feature(*one.image);
    item.new_uuids = one.new_uuids;
  }
  co_return co_await inspection_.add(items, deadline_);
}

// All the writes to a feature are in one batch.
Rewriter::Steps Rewriter::next_batch(Steps& steps) const {
  const FeatureKey last = steps[std::min(batch_size_, steps.size()) - 1].key;
  const Steps batch(steps.begin(), std::ranges::upper_bound(steps, last, {}, &Step::key));
  steps = steps.subspan(batch.size());
  return batch;
}

std::vector<FeatureKey> Rewriter::named_in(Steps batch) {
  std::vector<FeatureKey> named;
  named.reserve(batch.size());
  for (const Step& step : batch) {
    if (!step.new_id && (named.empty() || named.back() != step.key)) named.push_back(step.key);
  }
  return named;
}

Task<Result<std::vector<Lookup>>> Rewriter::look_up(View view, Steps batch) {
  const std::vector<FeatureKey> named = named_in(batch);
  batch_size_ = kLargestLookUp;
  if (named.empty()) co_return std::vector<Lookup>();
  const auto make_room = [this](size_t bytes) {
    return session_.hold(Session::Need::attempt, kCopiesInProgress * bytes, deadline_);
  };
  Reader reader(context_, deadline_);
  reader.announce_large_rows(make_room);
  Reader::Lookups lookups = CO_TRY(co_await reader.look_up(named, view));
  read_at_ = std::max(read_at_, lookups.at);
  const size_t fitting = kBytesPerLookUp * named.size() / (bytes_of(lookups.found) + 1);
  batch_size_ = std::clamp<size_t>(fitting, 1, kLargestLookUp);
  co_return std::move(lookups.found);
}

Task<> Rewriter::note_vertices(Steps batch, std::span<const Lookup> found) {
  const std::vector<FeatureKey> named = named_in(batch);
  std::vector<std::pair<std::shared_ptr<ShownVertices>, Bytes>> features;
  Duration cost{};
  for (size_t i = 0; i < named.size(); ++i) {
    const auto shown = shown_.find(named[i].collection);
    if (shown == shown_.end() || !found[i].visible()) continue;
    co_await meter_.pace();
    const size_t bytes = features.emplace_back(shown->second, found[i].visible()->bytes).second.size();
    charge(per_kilobyte(200ns, bytes));
    cost += cost_to_convert(bytes);
  }
  auto add = [features = std::move(features)] {
    for (const auto& [shown, bytes] : features) shown->add(Feature(bytes));
    return Done{};
  };
  co_await run_whole(context_.env, cost, std::move(add));
}

Task<Status> Rewriter::rewrite(Steps batch, std::vector<Lookup> found, Take take) {
  std::vector<Rewrite> done;
  size_t bytes = 0;
  Write scratch;
  const auto is_ruled = [&](const Rewrite& one) { return inspection_.concerns(one.key.collection); };
  for (auto lookup = found.begin(); !batch.empty();) {
    const FeatureKey key = batch.front().key;
    if (done.empty()) done.reserve(std::min(batch.size(), kRewritesAtOnce));
    Rewrite& state = done.emplace_back(key);
    state.new_id = batch.front().new_id;
    if (!state.new_id) CO_TRY(start_from(std::move(*lookup++), state));
    if (transaction_.workspace == kLiveMap) state.fields.all = true;
    if (consequences_ && !consequences_->hold_for(key, state.was)) has_other_consequences_ = true;
    for (; !batch.empty() && batch.front().key == key; batch = batch.subspan(1)) {
      if (batch.front().write == kConsequence) {
        if (!failure_) follow_deletion(state);
        continue;
      }
      const uint32_t index = state.write = batch.front().write;
      if (failure_ && failure_->first < index) continue;
      if (meter_.spent()) CO_TRY(co_await pace());
      const Write& write = transaction_.at(index, scratch);
      const Duration cost = cost_to_apply(write, state);
      Status applied = Done{};
      if (is_too_long(context_.env, cost)) {
        applied = co_await apply_elsewhere(write, index, state);
      } else {
        charge(cost);
        applied = apply(write, index, shown_in(key.collection).get(), state);
      }
      if (!applied) failure_ = {index, applied.error()};
    }
    if (session_.rights && (!failure_ || state.write < failure_->first)) CO_TRY(co_await check_rights(state));
    if (failure_) {
      done.clear();
      continue;
    }
    if (inspection_.is_needed()) {
      const std::shared_ptr<const Ruling> ruling =
          context_.rule_book.of(context_.catalog.view(), key.collection);
      if (ruling) state.filler = ruling->filler;
      if (ruling && !ruling->referrals.empty()) note_references(state, ruling);
    }
    if (cuts_.is_watching()) {
      note_cut(state);
      CO_TRY(co_await session_.hold(Session::Need::pieces, cuts_.bytes(), deadline_));
    }
    if (state.filler && state.image) {
      CO_TRY(co_await pace());
      CO_TRY(co_await complete(state));
    }
    bytes += state.image ? state.image->size() : 0;
    if (batch.empty() || done.size() == kRewritesAtOnce || bytes > kBytesAtOnce) {
      if (inspection_.is_needed() && std::ranges::any_of(done, is_ruled)) CO_TRY(co_await inspect(done));
      if (inspection_.violations().empty()) CO_TRY(co_await take(std::move(done)));
      done = {};
      bytes = 0;
    }
  }
  co_return Done{};
}

Task<Status> Rewriter::apply_elsewhere(Write write, size_t index, Rewrite& state) {
  CO_TRY(check_time());
  const auto shown = shown_in(write.collection);
  auto job = [write = std::move(write), index, shown, state = std::move(state)]() mutable {
    const Status applied = apply(write, index, shown.get(), state);
    return std::pair(applied, std::move(state));
  };
  auto [applied, after] = co_await offload(context_.env, Work::costly, std::move(job));
  state = std::move(after);
  co_return applied;
}

std::shared_ptr<const ShownVertices> Rewriter::shown_in(CollectionId collection) const {
  const auto found = shown_.find(collection);
  return found == shown_.end() ? nullptr : found->second;
}

Status Rewriter::check_time() const {
  if (context_.env.now() < deadline_) return Done{};
  return Error{Errc::overloaded, "the node has too little time to spare for so large a transaction"};
}

Task<Status> Rewriter::pace() {
  if (!meter_.spent()) co_return Done{};
  co_await meter_.refill();
  co_return check_time();
}

}  // namespace varde
