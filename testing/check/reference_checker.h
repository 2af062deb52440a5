// What a commit may do to signs that refer to ways, by invariants 3 and 4 of docs/internals/simulator.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/types.h"

namespace varde::check {

using Fields = std::map<std::string, std::string>;  // As JSON, without those that are null.

// A way runs east. A sign is a point, at `from`.
struct Thing {
  int y = 0, from = 0, to = 0;
  Fields fields;
  std::string etag;

  [[nodiscard]] std::string operator[](const std::string& name) const {
    const auto found = fields.find(name);
    return found == fields.end() ? "null" : found->second;
  }
};
using Things = std::map<std::string, Thing>;

struct Streets {
  Timestamp at{};
  bool by_uuid = false;
  Things ways, signs;

  // What a sign has in its field "way".
  [[nodiscard]] std::string name_of(const std::string& id, const Thing& way) const {
    return by_uuid ? way["uuid"] : '"' + id + '"';
  }
};

// What the writer of a commit knows of the signs.
struct Knowledge {
  struct Promise {
    std::optional<Fields> theirs, stored;
    bool is_last = true;  // Or a later answer may have taken it back.
  };
  std::map<std::string, Fields> seen;
  std::map<std::string, Promise> listed;
  std::string own;        // A sign that it writes itself.
  bool is_blind = false;  // It does not tell what it has seen, and so takes whatever is there.
};

std::optional<std::string> find_breach(const Streets& before, const Streets& after, const Knowledge& writer);

}  // namespace varde::check
