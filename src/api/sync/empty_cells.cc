#include "api/sync/empty_cells.h"

#include "api/http/url.h"

namespace varde::api {

Result<EmptyColumns> read_empty_columns(const Call& call) {
  EmptyColumns columns;
  for (std::string_view rest = call.header("varde-empty").value_or(""); !rest.empty();) {
    charge(1us);
    std::string_view column = trim(take_until(rest, ','));
    if (column.find('/') == std::string_view::npos)
      return Error{Errc::invalid, "each part of Varde-Empty is COLLECTION/FIELD"};
    const std::string collection = TRY(percent_decode(take_until(column, '/'), /*in_query=*/false));
    std::string field = TRY(percent_decode(column, /*in_query=*/false));
    columns[collection].insert(std::move(field));
  }
  return columns;
}

}  // namespace varde::api
