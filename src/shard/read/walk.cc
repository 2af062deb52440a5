#include "shard/read/walk.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

namespace varde {
namespace {

constexpr Duration kPlacing = 60ns, kSorting = 150ns;
constexpr size_t kLargestBatch = 8192;

bool keeps_batches(const Walk::Rows& rows) { return rows.layer || rows.find_shown; }

}  // namespace

void Walk::select(Evaluator& evaluator, const Rows& rows, size_t count) {
  KeyRange keys{from_.first.key, end_};
  // Among many wide features, each stretch meets mostly the same ones.
  const bool is_futile = stride_.passed_over > kLargestBatch + stride_.met / 8 * 7;
  const bool strides = rows.sifted != nullptr && !stride_.is_stuck() && !is_futile;
  batch_end_.reset();
  if (strides) {
    const Key first = next_key_in(area_, keys.begin).value_or(kEndKey);
    last_batch_ = first >= end_;
    if (last_batch_) return;
    keys = stride_.next(first, end_);
  }
  std::optional<Place> beyond;
  const auto trim = [&] {
    const auto cut = batch_.begin() + static_cast<ptrdiff_t>(count);
    std::ranges::nth_element(batch_, cut, {}, &Row::place);
    beyond = cut->place;
    keys.end = beyond->first.key + 1;
    batch_.erase(cut, batch_.end());
  };
  size_t offered = 0;
  const auto offer = [&](const Version& version, size_t tag) {
    ++offered;
    const Feature feature = version.feature;
    const std::optional<Key> key = feature.first_key_in(area_);
    const Place place{{key ? *key : first_key(feature.box().clipped(area_)), feature.id()}, version.begin};
    if (place < from_ || place.first.key >= end_ || (beyond && place >= *beyond)) return;
    batch_.push_back({place, version, tag});
    if (batch_.size() > 2 * count) trim();
  };
  if (!strides) {
    rows.scan(keys, offer);
  } else if (!stride_.pass(evaluator.env(), *rows.sifted, keys, rows.scan, offer)) {
    return batch_.clear();
  } else if (!evaluator.missed()) {
    stride_.succeed(evaluator.env());
  }
  if (batch_.size() > count) trim();
  boost::sort::pdqsort(batch_.begin(), batch_.end(),
                       [](const Row& a, const Row& b) { return b.place < a.place; });
  charge(kPlacing * offered + kSorting * batch_.size());
  if (!beyond && keys.end < end_) batch_end_ = keys.end;
  last_batch_ = !beyond && !batch_end_;
  // Trees cannot tell rows on one key apart, so each batch passes over them all, and had better be large.
  if (keeps_batches(rows)) least_batch_ = std::clamp<size_t>(offered / 16, 4, kLargestBatch);
}

std::optional<Version> Walk::find_again(const Store& store, const Rows& rows, const Place& place) {
  if (!rows.find_shown) return store.find(*rows.layer, place.first.id, place.second);
  const std::optional<Version> shown = (*rows.find_shown)(place.first.id);
  return shown && shown->begin == place.second ? shown : std::nullopt;
}

bool Walk::step(const Store& store, Evaluator& evaluator, const Rows& rows, Visit visit) {
  const bool fresh = batch_.empty();
  if (fresh) {
    const size_t count = std::max(least_batch_, Meter(evaluator.env()).affords(rows.cost_each + kSorting));
    const Duration before = effort.total;
    if (!evaluator.attempt(store, [&] { select(evaluator, rows, count); })) {
      batch_.clear();
      return false;
    }
    // Passing over a pile is enough for one step.
    if (keeps_batches(rows) && !batch_.empty() && is_too_long(evaluator.env(), effort.total - before)) {
      begun_ = true;
      return false;
    }
  }
  for (Meter meter(evaluator.env()); !batch_.empty();) {
    const Row& row = batch_.back();
    bool going = true;
    const auto examine = [&] {
      const std::optional<Version> version = fresh ? row.version : find_again(store, rows, row.place);
      if (version && !evaluator.missed())
        going = visit(*version, !fresh && rows.find_shown ? kShows : row.tag);
    };
    const bool done = evaluator.attempt(store, examine);
    if (done) {
      evaluator.advance();
      if (!going) return true;
      begun_ = true;
      from_ = {row.place.first, row.place.second + 1ns};
      batch_.pop_back();
    }
    if (!batch_.empty() && (!done || meter.spent())) {
      if (!keeps_batches(rows)) batch_.clear();
      begun_ |= !batch_.empty();
      return false;
    }
  }
  if (batch_end_) from_ = {{*batch_end_}, kNever};
  return last_batch_;
}

bool Walk::step(const Store& store, Evaluator& evaluator, Layer layer,
                std::initializer_list<Lifetimes> selections, Duration cost_each,
                FunctionRef<bool(const Version&)> visit) {
  const auto scan = [&](const KeyRange& keys, Offer offer) {
    for (const Lifetimes& lifetimes : selections) {
      store.scan(layer, area_, lifetimes, keys, [&](const Version& version) {
        offer(version, 0);
        return true;
      });
    }
  };
  return step(store, evaluator, {scan, layer, cost_each},
              [&](const Version& version, size_t /*tag*/) { return visit(version); });
}

KeyRange Walk::keys_at_hand() const { return {from_.first.key, batch_.front().place.first.key + 1}; }

}  // namespace varde
