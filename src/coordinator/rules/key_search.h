// Finding features by the values of indexed fields, anywhere on the map.
#pragma once

#include "coordinator/search/reader.h"

namespace varde {

inline constexpr size_t kLongestKeyValue = 1024;

using KeyValues = std::vector<Bytes>;  // As JSON, with one spelling for each number.
using KeyFields = std::vector<std::string>;

struct KeyOf {
  KeyValues values;  // Empty if one is null or missing.
  const std::string* unfit = nullptr;
};
KeyOf key_of(BytesView properties, std::span<const std::string> fields);

// The live map as it is at `at`, or a workspace's edits over that. Unlike the workspace's base, this has no
// bounds.
View present_of(const View& view);

// Of one collection. It also finds values of other types, and other combinations of the same values.
class KeySearch {
 public:
  using Visit = FunctionRef<bool(Feature)>;  // False ends the search.

  // The view's time must be exact.
  KeySearch(Reader& reader, View view, CollectionId collection, KeyFields fields)
      : reader_(reader), view_(view), collection_(collection), fields_(std::move(fields)) {}

  Task<Status> run(std::span<const KeyValues* const> keys, Visit visit);
  Task<Status> run(const std::set<Bytes>& values, Visit visit);  // With one field.
  std::vector<Query> searches;                                   // That it has made.

 private:
  Reader& reader_;
  View view_;
  CollectionId collection_;
  KeyFields fields_;
};

}  // namespace varde
