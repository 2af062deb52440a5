// The table of routes. Dispatch, OPTIONS and the OpenAPI document all come from it.
#pragma once

#include "api/http/call.h"

namespace varde::api {

struct Route {
  // Whether the path starts at the root, below /workspaces/{workspaceId}, or both.
  enum class Root : uint8_t { live, workspace, both };
  // Where the result of a request with an Idempotency-Key is recorded. See api/write/keys.h.
  enum class Retry : uint8_t {
    reads,           // A GET, and nothing else.
    its_own,         // The handler passes the key on, and its commit makes the record.
    catalogue,       // By the handler's one command, which needs Call::errand(). Repeats get its note.
    catalogue_anew,  // Likewise, but the handler answers repeats, from Call::earlier.
    home,            // By the commit that rewrites the workspace's home record.
    opening,         // By the new workspace itself.
    unrecorded,      // Nowhere. Only for a change whose second try undoes nothing.
  };

  static constexpr std::string_view kBinary = "binary";  // A body that has no schema.

  std::string_view method;
  std::string_view path;
  Root root{};
  Reply (*handler)(Call&) = nullptr;
  Retry retry{};  // Before the summary, so that no row can leave it out.
  std::string_view summary;
  // These name components of the OpenAPI document. Any other query parameter is refused, and so is a change
  // with a body, if none is named.
  std::vector<std::string_view> parameters;
  std::string_view body;
  int status = 200;
  std::string_view reply;
  bool decides_a_save = false;  // It is a GET only so that it can be a link.

  [[nodiscard]] bool writes_features() const {
    return method != "GET" && (path == "/transactions" || path.find("/items") != std::string_view::npos);
  }
  [[nodiscard]] bool records_keys() const { return retry != Retry::reads && retry != Retry::unrecorded; }
  [[nodiscard]] bool serves(WorkspaceId workspace) const {
    return root != (workspace == kLiveMap ? Root::workspace : Root::live);
  }
};

const std::vector<Route>& routes();

// api/service/service.cc and api/service/openapi.cc
Reply get_landing_page(Call& call);
Reply get_conformance(Call& call);
Reply get_openapi(Call& call);
JsonText service_links(const Call& call);

// api/service/map_page.cc
Reply get_map_page(Call& call);

// api/collection/collections.cc and api/collection/schema.cc
Reply list_collections(Call& call);
Reply create_collection(Call& call);
Reply get_collection(Call& call);
Reply patch_collection(Call& call);
Reply get_schema(Call& call);
Reply get_queryables(Call& call);

// api/collection/rules.cc
Reply list_violations(Call& call);

// api/collection/deletion.cc
Reply delete_collection(Call& call);

// api/read/items.cc
Reply search_items(Call& call);
Reply count_items(Call& call);
Reply get_item(Call& call);

// api/read/changes.cc
Reply list_changes(Call& call);
Reply get_commit(Call& call);

// api/read/history.cc
Reply get_history(Call& call);
Reply revert_commit(Call& call);

// api/write/writes.cc
Reply create_item(Call& call);
Reply replace_item(Call& call);
Reply patch_item(Call& call);
Reply delete_item(Call& call);
Reply commit_transaction(Call& call);

// api/sync/sync.cc
Reply sync_copy(Call& call);

// api/read/snapshots.cc
Reply list_snapshots(Call& call);
Reply create_snapshot(Call& call);
Reply get_snapshot(Call& call);
Reply renew_snapshot(Call& call);
Reply delete_snapshot(Call& call);

// api/write/workspaces.cc
Reply list_workspaces(Call& call);
Reply open_workspace(Call& call);
Result<HttpResponse> respond_with_new(Call& call, const Workspace& workspace);
Reply get_workspace(Call& call);
Reply share_workspace(Call& call);
Reply approve_workspace(Call& call);
Reply withdraw_approval(Call& call);
Reply discard_workspace(Call& call);
Reply list_own_changes(Call& call);
Reply list_dependencies(Call& call);
Reply get_dependency(Call& call);
Reply drop_dependencies(Call& call);
Reply list_conflicts(Call& call);
Reply rebase_workspace(Call& call);
Reply take_hold(Call& call);
Reply release_hold(Call& call);
Reply commit_workspace(Call& call);

// api/admin/accounts.cc
Reply list_accounts(Call& call);
Reply issue_token(Call& call);
Reply revoke_account(Call& call);
Reply list_groups(Call& call);
Reply set_group(Call& call);
Reply remove_group(Call& call);
Reply get_issuer(Call& call);
Reply set_issuer(Call& call);
Reply remove_issuer(Call& call);

// api/admin/backups.cc
Reply begin_backup(Call& call);
Reply renew_backup(Call& call);
Reply end_backup(Call& call);
Reply read_backup_page(Call& call);
Reply begin_restore(Call& call);
Reply restore_page(Call& call);
Reply restore_collections(Call& call);
Reply finish_restore(Call& call);

// api/admin/cluster.cc and api/admin/metrics.cc
Reply get_metrics(Call& call);
Reply get_cluster(Call& call);
Reply get_cluster_nodes(Call& call);
Reply get_cluster_routes(Call& call);
Reply admit_node(Call& call);
Reply drain_node(Call& call);
Reply remove_node(Call& call);
Reply trust_disk(Call& call);
Reply accept_loss(Call& call);
Reply get_settings(Call& call);
Reply patch_settings(Call& call);
Reply split_shards(Call& call);

}  // namespace varde::api
