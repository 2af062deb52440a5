// The part of JSON Schema that constrains a value, on stored JSON (map/feature/json.h).
#pragma once

#include <map>
#include <memory>
#include <set>

#include "map/feature/json.h"

namespace re2 {
class RE2;
}

namespace varde::rules {

bool is_annotation(std::string_view keyword);

class Constraint {
 public:
  struct Breach {
    std::string path;  // From the value to the part at fault, such as .lines[0]
    std::string complaint;
  };

  // `path` is for errors. The size of each pattern's program is added to `program_size`.
  static Result<Constraint> compile(BytesView schema, const std::string& path, size_t& program_size);

  // A member that is null counts as absent, since that is how GIS clients send a field without a value.
  // A text that the `former` value had in the same place is matched however long it is: it is stored already.
  [[nodiscard]] std::optional<Breach> check(BytesView value, BytesView former = {}) const;

 private:
  // A long double holds every stored number exactly.
  using Number = long double;
  struct Bound {
    Number limit = 0;
    bool upper = false, exclusive = false;
    Bytes text;
  };
  struct Count {
    uint64_t least = 0, most = UINT64_MAX;
  };
  struct Choices {
    std::set<Number> numbers;
    std::set<Bytes, std::less<>> others;
    Bytes text;
  };

  Status add(std::string_view keyword, BytesView value, const std::string& path, size_t& program_size);
  Status add_types(BytesView value);
  Status add_choices(BytesView list);
  Status add_pattern(BytesView value, size_t& program_size);
  [[nodiscard]] std::string complain_of_scalar(BytesView value, bool is_stored) const;
  [[nodiscard]] std::string complain_of_text(BytesView value, bool is_stored) const;
  [[nodiscard]] std::optional<Breach> check_array(BytesView value, bool is_stored) const;
  [[nodiscard]] std::optional<Breach> check_object(BytesView value, BytesView former) const;

  bool forbidden_ = false;
  std::vector<std::string> types_;
  std::vector<Choices> choices_;
  std::vector<Bound> bounds_;
  Count length_, size_;
  std::string format_;
  std::shared_ptr<const re2::RE2> pattern_;
  std::shared_ptr<const Constraint> items_, other_members_;
  std::map<Bytes, std::shared_ptr<const Constraint>, std::less<>> members_;  // By key, with its quotes.
  std::set<Bytes, std::less<>> required_;
};

}  // namespace varde::rules
