#include "api/request_kind.h"

#include "api/routes.h"

namespace varde::api {

RequestKind kind_of(const Route& route, WorkspaceId workspace) {
  using enum RequestKind;
  if (route.handler == search_items) return search;
  if (route.handler == get_item) return feature;
  if (route.handler == count_items) return count;
  if (route.handler == list_changes) return changes;
  if (route.handler == sync_copy) return sync;
  if (route.handler == commit_workspace) return workspace_commit;
  if (route.writes_features()) return workspace == kLiveMap ? write : workspace_write;
  return other;
}

}  // namespace varde::api
