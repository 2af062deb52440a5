// Random places, searches and writes, shaped so that they often meet.
#pragma once

#include "check/user.h"

namespace varde::check {

Area draw_area(Random& random, const Area& within, int32_t longest_side);
Area whole_map(const WorkloadOptions& options);
// The box of a request that means everything: none, unless the workload is confined.
std::optional<Area> everywhere(const WorkloadOptions& options);
// Sometimes paged, filtered, narrowed to some fields, or by one of the `known` ids.
SearchPlan draw_search(User& user, const Area& district, const std::vector<Ref>& known);
// Now and then makes a search a count, or one by distance, which may lose its box.
SearchPlan vary(User& user, SearchPlan plan);
// An insert into the district, or a change to one of the `known` features. A few are rivers across all of it.
Write draw_write(Random& random, const Area& district, const std::vector<Ref>& known);
Write draw_insert(Random& random, const Area& district);
// Changes or deletes each of the `known` features, and adds about as many as it deletes.
std::vector<Write> draw_redrawing(Random& random, const Area& district, const std::vector<Ref>& known);
Write draw_road(Random& random, const Area& district);
void add_refs(const Read& read, std::vector<Ref>& known);

}  // namespace varde::check
