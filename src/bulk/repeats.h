// Where the server makes the ids, nothing else stops a second import of a file from adding it all again.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "bulk/loader.h"

namespace varde {

// Looks for an input's records among a collection's features.
class RepeatFinder {
 public:
  using Found = std::optional<uint64_t>;  // The number of a record that has an equal feature.

  // `workspace` is empty for the live map.
  RepeatFinder(Client& client, const std::string& workspace, const std::string& collection);

  Async<Result<bool>> is_collection_empty();
  void add(uint64_t number, Feature feature);  // It has no id.
  Async<Result<Found>> find();                 // Among all that were added since the last call.

 private:
  using Place = std::pair<double, double>;
  struct Seen {
    Found found;
    bool is_whole = false;  // Whether it was all that the search has.
  };

  [[nodiscard]] HttpRequest request_for(const std::string& parameters) const;
  Async<Result<Seen>> search(std::string parameters, bool to_the_end);
  Async<Result<Found>> find_at(std::span<Place> places);

  Client& client_;
  std::string target_;
  boost::unordered_flat_map<uint64_t, uint64_t> numbers_;  // By the record's hash.
  std::vector<Place> places_;                              // A vertex of each record.
  bool has_placeless_ = false;
};

}  // namespace varde
