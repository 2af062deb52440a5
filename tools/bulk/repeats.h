// Where the server makes the ids, nothing else stops a second import of a file from adding it all again.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "api/read/binary.h"
#include "client/client.h"
#include "map/rules/filler.h"

namespace varde {

// Looks for an input's records among a collection's features.
class RepeatFinder {
 public:
  using Found = std::optional<uint64_t>;  // The number of a record that has an equal feature.

  // `workspace` is empty for the live map.
  RepeatFinder(Client& client, const std::string& workspace, const std::string& collection,
               const rules::Filler& filler);

  Async<Result<bool>> is_collection_empty();
  // It has no id. If the UUID that it may have is its own, a feature with another is not equal.
  void add(uint64_t number, Feature feature, bool has_own_uuid = false);
  Async<Result<Found>> find();                    // Among all that were added since the last call.
  Async<Result<std::set<FeatureId>>> find_all();  // Instead, the ids of all the equal features.

 private:
  using Place = std::pair<double, double>;

  [[nodiscard]] bool is_settled() const { return !outcome_ || outcome_->has_value(); }
  Async<> look_side_by_side(size_t at_once);  // Among all that is due.
  Async<> look_among(std::span<Place> places);
  // Whether it saw all that the search has, and no equal feature. It sets the outcome, unless that is
  // settled.
  Async<bool> search(std::string condition, size_t rows, bool to_the_end);
  [[nodiscard]] HttpRequest request_for(const std::string& parameters) const;
  [[nodiscard]] Found equal_in(BytesView rows);
  void tell_what_is_left();

  Client& client_;
  const rules::Filler& filler_;
  bool in_workspace_;
  std::string target_;
  std::string session_;                                    // Its own, which starts at the present.
  boost::unordered_flat_map<uint64_t, uint64_t> numbers_;  // By the record's hash.
  std::vector<Place> places_;                              // A vertex of each record.
  bool has_placeless_ = false;
  std::optional<std::set<FeatureId>> all_;  // While they are gathered, no find settles anything.

  Result<Found> outcome_ = Found();                     // The first equal feature or error is final.
  std::vector<std::span<Place>> due_, later_, points_;  // The searches of this round, the next and the last.
  size_t places_left_ = 0;
  Instant told_ = std::chrono::steady_clock::now();
};

}  // namespace varde
