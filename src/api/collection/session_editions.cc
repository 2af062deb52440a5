#include "api/collection/session_editions.h"

#include "api/collection/rules.h"
#include "api/profile.h"
#include "coordinator/tokens.h"

namespace varde::api {
namespace {

// It rises when a collection is made, changed or deleted. The catalogue's own edition rises with every tick.
uint64_t edition_of(const CatalogView& view) {
  return 2 * view.definitions.revision + view.collections.size();
}

uint64_t edition_of_client(const Call& call) {
  const std::string_view token = call.header("varde-session").value_or("");
  if (token.size() <= kSignedSessionSize) return 0;
  const uint64_t edition = parse_hex(token.substr(kSignedSessionSize)).value_or(0);
  if (edition <= edition_of(call.catalog.view())) return edition;
  const Result<std::optional<Timestamp>> signed_here = call.database.parse_session(token);
  return signed_here && *signed_here ? edition : 0;
}

}  // namespace

std::string edition_for_token(const Call& call) {
  return format_hex(std::max(edition_of(call.catalog.view()), edition_of_client(call)));
}

bool client_knows_newer_collections(const Call& call) {
  return edition_of_client(call) > edition_of(call.catalog.view());
}

bool shards_can_vouch_for_descriptions(const Call& call) {
  const CatalogView& view = call.catalog.view();
  if (client_knows_newer_collections(call)) return false;
  // GIS clients keep no token, and need the list to open any layer.
  if (call.session.token || !call.profile->is_plain()) return true;
  const auto named = view.collections.find(call.collection);
  return named != view.collections.end() && !is_being_checked(named->second);
}

}  // namespace varde::api
