#include "shard/protocol/changes.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

namespace varde {

std::vector<CollectionId> collections_of(const Query& query, const Alike& alike) {
  const auto others = alike.find(query.collection);
  std::vector<CollectionId> all = others == alike.end() ? std::vector<CollectionId>() : others->second;
  all.push_back(query.collection);
  return all;
}

Status check_untorn(std::span<const Tear> tears, const ChangesRequest& request) {
  if (!any_outlasts(tears, request.since)) return Done{};
  for (const Query& query : request.queries) {
    const GridBox area = Predicate::area_of(query);
    for (const CollectionId collection : collections_of(query, request.alike)) {
      TRY(check_untorn(tears, {kLiveMap, collection, request.since}, area));
      TRY(check_untorn(
          tears, {kLiveMap, collection, request.net ? request.until : request.since, request.until}, area));
    }
  }
  return Done{};
}

void FirstMarks::add(const ChangeMark& mark, BytesView client_id) {
  marks_.emplace_back(mark, client_id);
  if (marks_.size() >= 2 * limit_) trim();
}

ChangeMarks FirstMarks::sorted() && {
  trim();
  return std::move(marks_);
}

void FirstMarks::trim() {
  const auto by_mark = [](const auto& a, const auto& b) { return a.first < b.first; };
  const auto added = marks_.begin() + static_cast<ptrdiff_t>(sorted_);
  boost::sort::pdqsort(added, marks_.end(), by_mark);
  ChangeMarks all;
  all.reserve(marks_.size());
  std::merge(std::move_iterator(marks_.begin()), std::move_iterator(added), std::move_iterator(added),
             std::move_iterator(marks_.end()), std::back_inserter(all), by_mark);
  const auto repeats = std::ranges::unique(all, {}, &ChangeMarks::value_type::first);
  sorted_ = std::min(all.size() - repeats.size(), limit_);
  all.resize(sorted_);
  marks_ = std::move(all);
  if (sorted_ == limit_) last_ = marks_.back().first;
}

}  // namespace varde
