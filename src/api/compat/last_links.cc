#include "api/compat/last_links.h"

namespace varde::api {
namespace {

// No other cursor has a full stop.
constexpr std::string_view kSample = "sample.", kRetyped = "retyped.";

Error retyped() {
  return {Errc::conflict,
          "all features are loaded, but a field has got a value of another type since this layer was opened, "
          "and shows it wrongly; add the layer again, since reloading does not help"};
}

}  // namespace

void refuse_after_sample(Page& sample) { sample.next = kSample; }

Status refuse_after_last_page(Page& page) {
  if (page.count == 0) return retyped();
  page.next.insert(0, kRetyped);
  return Done{};
}

bool ends_in_a_refusal(const Call& call) {
  return call.parameter("cursor").value_or("").starts_with(kRetyped);
}

Result<Search> follow_last_links(Search search) {
  if (search.cursor == kSample)
    return Error{Errc::conflict,
                 "GDAL's first page went astray, so the features that it has read are not the layer's; "
                 "open it again"};
  if (search.cursor == kRetyped) return retyped();
  if (search.cursor.starts_with(kRetyped)) search.cursor.erase(0, kRetyped.size());
  return search;
}

}  // namespace varde::api
