#include "shard/scans.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/rules.h"
#include "feature/compact_rows.h"

namespace varde {
namespace {

constexpr size_t kReviewSlice = 256;
constexpr Duration kStackedRow = 200ns, kMarkedRow = 400ns;

struct Hit {
  Version version;
  Position position;
};

constexpr auto kByPosition = [](const Hit& a, const Hit& b) {
  return a.position.key != b.position.key ? a.position.key < b.position.key : a.position.id < b.position.id;
};

// Keeps the `limit` + 1 lowest rows offered, and narrows keys() so that scans skip the rest.
class Lowest {
 public:
  using Place = FunctionRef<Position(Feature)>;

  // While all of `area` is in range and the rows are few, it has no need of their positions.
  Lowest(const GridBox& area, Position from, Key end, size_t limit, Place place)
      : from_(from),
        keys_{from.key, end},
        keep_(limit + 1),
        place_(place),
        placed_(from > Position{first_key(area)} || last_key(area) >= end) {
    hits_.reserve(std::min<size_t>(keep_, 256));
  }

  [[nodiscard]] const KeyRange& keys() const { return keys_; }

  void offer(const Version& version) {
    Hit& hit = hits_.emplace_back(version);
    if (placed_) {
      hit.position = place_(version.feature);
      if (hit.position.key >= keys_.end || hit.position < from_) return hits_.pop_back();
    }
    offered_bytes_ += kRowHeaderBytes + version.feature.bytes().size();
    if (hits_.size() >= 2 * keep_) trim();
  }

  Key trimmed_end() {
    if (hits_.size() > keep_) trim();
    return keys_.end;
  }

  [[nodiscard]] bool fits_in(size_t bytes) const { return hits_.size() < keep_ && offered_bytes_ < bytes; }
  std::vector<Hit> unsorted() && { return std::move(hits_); }

  std::vector<Hit> sorted() && {
    if (hits_.size() > keep_) trim();
    place_all();
    boost::sort::pdqsort_branchless(hits_.begin(), hits_.end(), kByPosition);
    return std::move(hits_);
  }

 private:
  void place_all() {
    if (std::exchange(placed_, true)) return;
    for (Hit& hit : hits_) hit.position = place_(hit.version.feature);
  }

  void trim() {
    place_all();
    const auto last = hits_.begin() + static_cast<ptrdiff_t>(keep_) - 1;
    std::ranges::nth_element(hits_, last, kByPosition);
    keys_.end = last->position.key + 1;
    hits_.erase(last + 1, hits_.end());
  }

  Position from_;
  KeyRange keys_;
  size_t keep_;
  Place place_;
  bool placed_;
  size_t offered_bytes_ = 0;
  std::vector<Hit> hits_;
};

// What a search sees: the live layer, under the workspaces that have landed but are not yet folded, under
// its own workspace. Each hides what it has edited in those below.
class Stack {
 public:
  Stack(const ShardState& state, const SearchRequest& request, const GridBox& area, Timestamp at)
      : store_(state.store()),
        area_(area),
        form_(request.compact && !request.query.fields ? Form::coded : Form::plain),
        bottom_{kLiveMap, request.kind, request.query.collection},
        bottom_at_(request.overlay ? request.overlay->base : at) {
    if (request.kind != Layer::Kind::features) return;
    for (const auto& [landed, space] : state.unfolded()) {
      if (landed <= bottom_at_ && enforced("read-through")) push({space, kLatest, landed});
    }
    if (request.overlay) push({request.overlay->space, at});
  }

  [[nodiscard]] bool flat() const { return overlays_.empty(); }

  // Calls visit(version, level), also for what is hidden.
  template <class Visit>
  void scan(const KeyRange& keys, Visit visit) const {
    for (size_t level = overlays_.size(); level > 0; --level) {
      const Level& overlay = overlays_[level - 1];
      store_.scan(
          image_layer(overlay.space, bottom_.collection), area_, Lifetimes::visible_at(overlay.at), keys,
          [&](Version image) {
            image.begin = overlay.landed.value_or(image.begin);
            visit(image, level);
            return true;
          },
          form_);
    }
    store_.scan(
        bottom_, area_, Lifetimes::visible_at(bottom_at_), keys,
        [&](const Version& version) {
          visit(version, 0);
          return true;
        },
        form_);
  }

  // An edit's note has the box of what it hides, so one walk finds all that matter within these keys.
  void find_hidden(const KeyRange& keys) {
    for (size_t level = 1; level <= overlays_.size(); ++level) {
      const Level& overlay = overlays_[level - 1];
      store_.scan(edit_layer(overlay.space, bottom_.collection), area_, Lifetimes::visible_at(overlay.at),
                  keys, [&](const Version& note) {
                    edited_at_[note.feature.id()] = level;
                    return true;
                  });
    }
  }

  [[nodiscard]] bool hides(FeatureId id, size_t level) const {
    if (edited_at_.empty()) return false;
    const auto found = edited_at_.find(id);
    return found != edited_at_.end() && found->second > level;
  }

 private:
  struct Level {
    WorkspaceId space;
    Timestamp at;
    std::optional<Timestamp> landed;
  };

  void push(Level level) {
    if (Overlay(store_, level.space, level.at).writes(bottom_.collection, area_)) overlays_.push_back(level);
  }

  const Store& store_;
  GridBox area_;
  Form form_;
  Layer bottom_;
  Timestamp bottom_at_;
  std::vector<Level> overlays_;
  boost::unordered_flat_map<FeatureId, size_t, FeatureIdHash> edited_at_;  // The highest level.
};

// Boxes alone tell how far a slice of so many rows may reach, before any row is paid for.
template <class Scan>
Key end_of_slice(const GridBox& area, KeyRange keys, size_t rows, Scan scan) {
  const auto by_box = [&](Feature feature) { return Position{first_key(feature.box().clipped(area))}; };
  Lowest lowest(area, {keys.begin}, keys.end, rows, by_box);
  scan(lowest.keys(), [&](const Version& version, auto /*where*/) {
    lowest.offer(version);
    return true;
  });
  return lowest.trimmed_end();
}

// These two return how many of the hits they have added.
size_t add_plain_rows(std::span<const Hit> hits, size_t bytes, SearchReply& reply) {
  const size_t earlier = reply.rows.size();
  reply.rows.resize(bytes);
  char* out = &reply.rows[earlier];
  for (const Hit& hit : hits) out = write_row(out, hit.version.feature, hit.version.begin);
  return hits.size();
}

// `bytes` does not count dictionary entries, so a page may turn out to be full early.
size_t add_compact_rows(std::span<const Hit> hits, size_t bytes, size_t full_at, const Predicate& read,
                        SearchReply& reply) {
  CompactWriter writer(reply.rows, bytes - reply.rows.size());
  size_t count = 0;
  for (; count < hits.size() && writer.size() < full_at; ++count) {
    const auto& [row, position] = hits[count];
    writer.add(row.feature, row.begin, row.dictionary);
    reply.last = std::max(reply.last, position);
  }
  if (reply.count + count > kRosterFeatures) return count;
  reply.roster.reserve(reply.count + count);
  for (const Hit& hit : hits.first(count))
    reply.roster.push_back(read.seen(hit.version.feature, hit.version.hash));
  return count;
}

}  // namespace

std::optional<Key> search_slice(const ShardState& state, const SearchRequest& request, const Predicate& read,
                                Key from, Meter meter, PatientRead& patient, SearchReply& reply) {
  const size_t limit = request.limit - reply.count;
  Key reached = 0;
  std::optional<Lowest> lowest;
  Expander expander;
  const auto place = [&](Feature feature) { return read.position(feature); };
  const auto find_hits = [&] {
    Stack stack(state, request, read.area(), reply.at);
    const auto scan = [&](const KeyRange& keys, auto visit) { stack.scan(keys, visit); };
    reached = read.is_plain() && stack.flat() ? reply.end
                                              : end_of_slice(read.area(), {from, reply.end},
                                                             meter.affords(read.cost() + kStackedRow), scan);
    if (patient.missed()) return;
    stack.find_hidden({from, reached});
    lowest.emplace(read.area(), Position{from, from == request.key ? request.first_id : FeatureId{}}, reached,
                   limit, place);
    stack.scan(lowest->keys(), [&](const Version& version, size_t level) {
      if (stack.hides(version.feature.id(), level)) return;
      const bool expand = version.dictionary != nullptr && !read.query().filter.empty();
      if (read.matches(expand ? expander.expand(version.feature, *version.dictionary) : version.feature))
        lowest->offer(version);
    });
  };
  if (!patient.attempt(state.store(), find_hits)) return from;

  const bool sorted =
      request.ordered ||
      !lowest->fits_in(request.max_bytes - std::min<size_t>(request.max_bytes, reply.rows.size()));
  const std::vector<Hit> hits = sorted ? std::move(*lowest).sorted() : std::move(*lowest).unsorted();
  size_t count = 0, bytes = reply.rows.size();
  while (count < std::min(hits.size(), limit) && bytes < request.max_bytes) {
    const size_t size = hits[count].version.feature.bytes().size();
    if (request.max_row_bytes != 0 && size > request.max_row_bytes) {
      reply.withheld = size;
      break;
    }
    bytes += kRowHeaderBytes + size;
    reply.stubs |= hits[count++].version.feature.is_stub();
  }
  if (request.compact && reply.stubs) return std::nullopt;
  const std::span page = std::span(hits).first(count);
  count = request.compact ? add_compact_rows(page, bytes, sorted ? request.max_bytes : SIZE_MAX, read, reply)
                          : add_plain_rows(page, bytes, reply);
  if (count < page.size()) reply.withheld = 0;
  for (const Hit& hit : page.first(count))
    reply.digest += read.fingerprint(hit.version.feature, hit.version.hash);
  reply.count += count;
  reply.more = count < hits.size();
  return reply.more || reached == reply.end ? std::nullopt : std::optional(reached);
}

std::optional<Key> changes_slice(const Store& store, const ChangesRequest& request, const Predicate& read,
                                 Key from, Meter meter, PatientRead& patient, FirstMarks& marks) {
  const CollectionId collection = read.query().collection;
  const auto by_box = [&](Feature feature) {
    return Position{first_key(feature.box().clipped(read.area()))};
  };
  // It only bounds the slice. A row from beyond that is met again, to no effect.
  Lowest lowest(read.area(), {from}, kEndKey, meter.affords(read.cost() + kMarkedRow), by_box);
  const auto collect = [&](Lifetimes lifetimes, Timestamp Version::* when, Timestamp Lifetimes::* last) {
    store.scan(live_layer(collection), read.area(), lifetimes, lowest.keys(), [&](const Version& version) {
      lowest.offer(version);
      const ChangeMark mark{request.net ? request.until : version.*when, collection, version.feature.id()};
      if (request.from <= mark && mark < marks.bound() && read.matches(version.feature))
        marks.add(mark, version.feature.client_id());
      lifetimes.*last = std::min(lifetimes.*last, marks.bound().at);
      return true;
    });
  };
  const Timestamp since = request.since, until = request.until;
  const auto collect_both = [&] {
    collect({.begun_after = since, .begun_by = until, .ended_after = request.net ? until : kNever},
            &Version::begin, &Lifetimes::begun_by);
    collect({.begun_by = request.net ? since : kForever, .ended_after = since, .ended_by = until},
            &Version::end, &Lifetimes::ended_by);
  };
  if (!patient.attempt(store, collect_both)) return from;
  return lowest.keys().end == kEndKey ? std::nullopt : std::optional(lowest.keys().end);
}

bool changed_at(const Store& store, const Predicate& read, FeatureId id, Timestamp at) {
  const Layer layer = live_layer(read.query().collection);
  return read.affected_by(feature_of(store.find(layer, id, at - 1ns)), feature_of(store.find(layer, id, at)));
}

std::optional<Key> first_change_slice(const Store& store, const Predicate& read, Timestamp since,
                                      std::optional<Key> from, Meter& meter, Timestamp& first) {
  const Layer layer = live_layer(read.query().collection);
  const auto consider = [&](FeatureId id, Timestamp at) {
    if (at < first && changed_at(store, read, id, at)) first = at;
  };
  if (const std::optional<FeatureId>& id = read.query().id) {
    if (std::optional<Version> version = store.find(layer, *id, since)) {
      for (; version && version->end < first; version = store.find(layer, *id, version->end))
        consider(*id, version->end);
      return std::nullopt;
    }
  }

  const GridBox area = read.query().id ? kEverywhere : read.area();
  const auto scan = [&](const KeyRange& keys, auto visit) {
    bool going = true;
    store.scan(layer, area, {.begun_after = since}, keys,
               [&](const Version& version) { return going = visit(version, version.begin); });
    if (!going) return false;
    store.scan(layer, area, {.ended_after = since, .ended_by = kLatest}, keys,
               [&](const Version& version) { return going = visit(version, version.end); });
    return going;
  };
  // Nearly always the changes are few, and one walk sees them all.
  const Duration each = read.cost();
  const KeyRange keys{from.value_or(0),
                      from ? end_of_slice(area, {*from}, meter.affords(each + kStackedRow), scan) : kEndKey};
  const bool whole = scan(keys, [&](const Version& version, Timestamp at) {
    if (at < first && read.matches(version.feature)) consider(version.feature.id(), at);
    return from || !meter.spent();
  });
  if (!whole) return keys.begin;
  return keys.end == kEndKey ? std::nullopt : std::optional(keys.end);
}

Review::Review(const Store& store, KeyRange keys, const ReviewRequest& request)
    : store_(store),
      keys_(keys),
      since_(request.since),
      up_to_(request.up_to),
      overlay_(store, request.space, request.overlay_at) {
  for (const CollectionId collection : overlay_.collections()) {
    if (const std::optional<GridBox> area = overlay_.reach(collection)) {
      walks_.push_back({collection, *area, true});
      walks_.push_back({collection, *area, false});
    }
  }
}

Review::Slice Review::examine(const Walk& walk) {
  const Layer layer = live_layer(walk.collection);
  const Lifetimes lifetimes =
      walk.begun ? Lifetimes{.begun_after = since_, .begun_by = up_to_, .ended_after = up_to_}
                 : Lifetimes{.begun_by = since_, .ended_after = since_, .ended_by = up_to_};
  const auto by_box = [&](Feature feature) {
    return Position{first_key(feature.box().clipped(walk.area)), feature.id()};
  };
  Lowest lowest(walk.area, walk.from, kEndKey, kReviewSlice, by_box);
  store_.scan(layer, walk.area, lifetimes, lowest.keys(), [&](const Version& version) {
    lowest.offer(version);
    return true;
  });
  Slice slice;
  for (const Hit& hit : std::move(lowest).sorted()) {
    ++slice.rows;
    slice.last = hit.position;
    if (!overlay_.concerns(walk.collection, hit.version.feature)) continue;
    const FeatureId id = hit.position.id;
    std::optional<Feature> before = hit.version.feature;
    std::optional<Feature> after = feature_of(store_.find(layer, id, walk.begun ? since_ : up_to_));
    if (walk.begun) std::swap(before, after);
    const Effect effect = overlay_.effect_of(walk.collection, id, before, after, keys_.contains(id.home));
    if (effect == Effect::none) continue;
    if ((before && before->is_stub()) || (after && after->is_stub())) {
      slice.doubts.push_back({walk.collection, id, overlay_.reads_of(walk.collection, hit.version.feature)});
    } else {
      slice.findings.push_back({walk.collection, id, effect == Effect::clash});
    }
  }
  return slice;
}

bool Review::step(PatientRead* patient) {
  for (size_t work = 0; !walks_.empty() && work < kReviewSlice;) {
    Slice slice;
    const auto read = [&] { slice = examine(walks_.back()); };
    if (patient == nullptr) {
      read();
    } else if (!patient->attempt(store_, read)) {
      break;
    }
    findings_.insert(slice.findings.begin(), slice.findings.end());
    std::ranges::move(slice.doubts, std::back_inserter(doubts_));
    work += slice.rows;
    if (slice.rows > kReviewSlice) {
      walks_.back().from = slice.last;
    } else {
      walks_.pop_back();
    }
  }
  return !walks_.empty();
}

}  // namespace varde
