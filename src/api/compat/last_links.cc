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

void refuse_after_sample(Page& sample) { sample.next.insert(0, kSample); }

Status check_follows_no_sample(const Call& call) {
  if (!call.parameter("cursor").value_or("").starts_with(kSample)) return Done{};
  return Error{
      Errc::conflict,
      "GDAL's sample of this layer went astray, so it may lack fields or misread them; open it again"};
}

Status refuse_after_last_page(Page& page) {
  if (page.count == 0) return retyped();
  page.next.insert(0, kRetyped);
  return Done{};
}

bool ends_in_a_refusal(const Call& call) {
  return call.parameter("cursor").value_or("").starts_with(kRetyped);
}

Result<Search> follow_last_links(Search search) {
  if (search.cursor.starts_with(kSample)) search.cursor.erase(0, kSample.size());
  if (search.cursor == kRetyped) return retyped();
  if (search.cursor.starts_with(kRetyped)) search.cursor.erase(0, kRetyped.size());
  return search;
}

}  // namespace varde::api
