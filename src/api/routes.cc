#include "api/routes.h"

#include "api/admin/archive.h"
#include "api/tiles/tiles.h"

namespace varde::api {

const std::vector<Route>& routes() {
  using enum Route::Root;
  constexpr std::string_view kCollection = "/collections/{collectionId}";
  constexpr std::string_view kItems = "/collections/{collectionId}/items";
  constexpr std::string_view kItem = "/collections/{collectionId}/items/{featureId}";
  constexpr std::string_view kDependency = "/dependencies/{dependencyId}";
  constexpr std::string_view kDrain = "/cluster/nodes/{nodeId}/drain";
  // Tried in order, so the busiest come first.
  // clang-format off
  static const std::vector<Route> table{
      {"GET", kItems, both, search_items, "Search one snapshot, and get a receipt",
       {"bbox", "limit", "cursor", "filter", "properties", "snapshot", "track", "crs", "bbox-crs", "filter-crs",
        "filter-lang", "datetime", "near", "near-crs", "etags"}, "", 200, "Page"},
      {"POST", "/transactions", both, commit_transaction, "Commit writes if the receipts' answers still stand",
       {"track"}, "Transaction", 200, "Commit"},
      {"GET", "/collections/{collectionId}/items/{featureId}/history", live, get_history,
       "A feature's versions, newest first", {"limit", "cursor", "crs"}, "", 200, "History"},
      {"GET", kItem, both, get_item, "Read a feature; the receipt is in Varde-Receipt, also on a 404",
       {"properties", "snapshot", "track", "crs"}, "", 200, "Feature"},
      {"POST", kItems, both, create_item, "Insert a feature", {}, "Feature", 201, "Inserted"},
      {"PUT", kItem, both, replace_item, "Replace a feature", {"track"}, "Feature", 204},
      {"PATCH", kItem, both, patch_item, "Change a feature's geometry or properties", {"track"}, "Patch", 204},
      {"DELETE", kItem, both, delete_item, "Delete a feature", {"track"}, "", 204},
      {"GET", "/collections/{collectionId}/count", both, count_items, "Count a search's features, and get a receipt",
       {"bbox", "limit", "filter", "properties", "snapshot", "track", "crs", "bbox-crs", "filter-crs", "filter-lang",
        "datetime", "near", "near-crs", "etags"}, "", 200, "Count"},
      {"GET", "/collections/{collectionId}/tiles/WebMercatorQuad/{tileMatrix}/{tileRow}/{tileCol}", both, get_tile,
       "A Mapbox vector tile; 204 if it is empty", {}, "", 200, "Tile"},
      {"GET", "/changes", live, list_changes, "Whole commits in an area since a timestamp, in order",
       {"collections", "since", "until", "net", "bbox", "filter", "limit", "cursor", "crs", "bbox-crs",
        "filter-crs"}, "", 200, "Changes"},
      {"GET", "/sync", live, sync_copy, "How the present differs from an offline copy",
       {"collections", "have", "bbox", "filter", "cursor", "bbox-crs", "filter-crs"}, "", 200, "Synced"},
      {"POST", "/sync", both, sync_copy, "Commit a copy's edits, and get how the present differs from it",
       {"collections", "have", "bbox", "filter", "bbox-crs", "filter-crs", "triedAfter", "withdraw"},
       "OfflineEdits", 200, "Synced"},
      {"GET", "/commits/{commitId}", live, get_commit, "Who made the commit with this timestamp or ETag"},
      {"POST", "/commits/{commitId}/revert", live, revert_commit, "Open a workspace that undoes a commit",
       {"pick", "batch"}, "Revert", 201, "Workspace"},

      {"GET", "", live, get_landing_page, "The landing page"},
      {"GET", "/conformance", both, get_conformance, "The OGC conformance classes"},
      {"GET", "/api", both, get_openapi, "This document"},
      {"GET", "/map", live, get_map_page, "The map page, for a browser"},
      {"GET", "/map/{file}", live, get_map_page, "A script or style of the map page"},
      {"GET", "/collections", both, list_collections, "List the collections"},
      {"POST", "/collections", live, create_collection, "Create a collection", {}, "Collection", 201},
      {"GET", kCollection, both, get_collection, "Describe a collection"},
      {"PATCH", kCollection, live, patch_collection, "Change a title, description, schema or rules", {}, "Description"},
      {"DELETE", kCollection, live, delete_collection, "Delete a collection and all its features", {}, "", 204},
      {"GET", "/collections/{collectionId}/schema", both, get_schema, "The JSON Schema of the features", {"profile"}},
      {"GET", "/collections/{collectionId}/queryables", both, get_queryables, "What a filter can name"},
      {"GET", "/collections/{collectionId}/tiles", both, list_tilesets, "List the tilesets"},
      {"GET", "/collections/{collectionId}/tiles/WebMercatorQuad", both, get_tileset, "Describe the tiles, also as TileJSON"},
      {"GET", "/tileMatrixSets", both, list_tile_matrix_sets, "List the grids of tiles"},
      {"GET", "/tileMatrixSets/WebMercatorQuad", both, get_tile_matrix_set, "Describe the grid of tiles"},

      {"GET", "/snapshots", live, list_snapshots, "List the pinned snapshots"},
      {"POST", "/snapshots", live, create_snapshot, "Pin the present", {"bbox-crs"}, "Pin", 201, "Snapshot"},
      {"GET", "/snapshots/{snapshotId}", live, get_snapshot, "Describe a pin", {}, "", 200, "Snapshot"},
      {"PATCH", "/snapshots/{snapshotId}", live, renew_snapshot, "Renew a pin", {}, "Renewal", 200, "Snapshot"},
      {"DELETE", "/snapshots/{snapshotId}", live, delete_snapshot, "Release a pin", {}, "", 204},

      {"GET", "/workspaces", live, list_workspaces, "List your open workspaces, or everyone's in a box", {"bbox"}},
      {"POST", "/workspaces", live, open_workspace, "Open a workspace",
       {"bbox-crs"}, "NewWorkspace", 201, "Workspace"},
      {"GET", "", workspace, get_workspace, "Describe a workspace; also its landing page", {}, "", 200, "Workspace"},
      {"PATCH", "", workspace, share_workspace, "Choose who may look or edit, or hand it over", {}, "Sharing", 200, "Workspace"},
      {"GET", "/changes", workspace, list_own_changes, "List how the workspace differs from its base",
       {"limit", "cursor", "crs"}, "", 200, "OwnChanges"},
      {"POST", "/approval", workspace, approve_workspace, "Approve the changes that a listing showed",
       {}, "Approval", 200, "Workspace"},
      {"DELETE", "/approval", workspace, withdraw_approval, "Withdraw the approval", {}, "", 204},
      {"DELETE", "", workspace, discard_workspace, "Discard a workspace", {}, "", 204},
      {"GET", "/dependencies", workspace, list_dependencies, "List the recorded reads"},
      {"DELETE", "/dependencies", workspace, drop_dependencies, "Drop every recorded read", {}, "", 204},
      {"GET", kDependency, workspace, get_dependency, "Describe a recorded read"},
      {"DELETE", kDependency, workspace, drop_dependencies, "Drop a recorded read", {}, "", 204},
      {"GET", "/conflicts", workspace, list_conflicts, "List the clashes with the live map",
       {"limit", "cursor", "crs"}, "", 200, "Conflicts"},
      {"GET", "/violations", workspace, list_violations, "List what the rules would refuse"},
      {"POST", "/rebase", workspace, rebase_workspace, "Move the base, answering the clashes", {"crs"}, "Rebase"},
      {"POST", "/hold", workspace, take_hold, "Make clashing writes wait for a few seconds"},
      {"DELETE", "/hold", workspace, release_hold, "Release the hold", {}, "", 204},
      {"POST", "/commit", workspace, commit_workspace, "Commit the workspace", {"crs"}, "Message", 200, "Commit"},

      {"GET", "/cluster", live, get_cluster, "Nodes, shards and pins"},
      {"GET", "/cluster/nodes", live, get_cluster_nodes, "Nodes, from this node's cache", {"confirm"}},
      {"GET", "/cluster/routes", live, get_cluster_routes, "Nodes and shard leaders, from this node's cache"},
      {"GET", "/cluster/settings", live, get_settings, "The cluster's settings", {}, "", 200, "Settings"},
      {"PATCH", "/cluster/settings", live, patch_settings, "Change settings", {}, "Settings", 200, "Settings"},
      {"POST", "/cluster/splits", live, split_shards, "Start a shard at each of these keys", {}, "Splits", 204},
      {"POST", "/cluster/nodes", live, admit_node, "Get an id and peers for a new node", {}, "", 201},
      {"PUT", kDrain, live, drain_node, "Start moving a node's replicas away", {}, "", 204},
      {"DELETE", kDrain, live, drain_node, "Stop draining a node", {}, "", 204},
      {"POST", "/cluster/nodes/{nodeId}/trust-disk", live, trust_disk,
       "Let a node's replicas resume without their dead peers, at the risk of losing commits", {}, "Override"},
      {"DELETE", "/cluster/lost-areas/{areaId}", live, accept_loss, "Let an area that no disk has go on empty", {}, "", 204},
      {"DELETE", "/cluster/nodes/{nodeId}", live, remove_node, "Forget a drained node", {}, "", 204},
      {"POST", "/cluster/backups", live, begin_backup, "For varde backup: pin the present", {}, "", 201},
      {"PUT", "/cluster/backups/{backupId}", live, renew_backup, "Renew a backup's pins", {}, "", 204},
      {"DELETE", "/cluster/backups/{backupId}", live, end_backup, "Release a backup's pins", {}, "", 204},
      {"POST", "/cluster/backups/{backupId}/pages", live, read_backup_page, "Read a page of a backup",
       {}, Route::kBinary},
      {"PUT", "/cluster/restores/{backupId}", live, begin_restore, "For varde restore: begin",
       {}, Route::kBinary, 204},
      {"POST", "/cluster/restores/{backupId}/pages", live, restore_page, "Restore a page",
       {}, Route::kBinary, 204},
      {"POST", "/cluster/restores/{backupId}/collections", live, restore_collections, "Restore collections",
       {}, Route::kBinary, 204},
      {"POST", "/cluster/restores/{backupId}/finish", live, finish_restore, "End a restore",
       {}, Route::kBinary, 204},
      {"GET", "/cluster/restores", live, get_restore, "How far the restore has come"},
      {"POST", "/cluster/restores/{backupId}/parts", live, restore_part, "Check or restore a part that the node fetches",
       {}, Route::kBinary},
      {"PUT", "/cluster/restores/{backupId}/mark", live, note_restore, "Record that progress", {}, Route::kBinary, 204},
      {"PUT", "/cluster/restores/{backupId}/arrival", live, begin_arrival, "Begin to restore one collection",
       {}, Route::kBinary, 204},
      {"POST", "/cluster/restores/{backupId}/arrival", live, finish_arrival, "Give that collection its name", {}, "", 204},
      {"GET", "/cluster/archive", live, get_archive, "What the archive can restore"},
      {"PUT", "/cluster/archive", live, start_archive, "Start archiving, or change how", {}, "Archive", 204},
      {"DELETE", "/cluster/archive", live, stop_archive, "Stop archiving"},
      {"GET", "/cluster/deleted-collections", live, list_deleted_collections, "The deleted collections that are kept"},
      {"POST", "/cluster/deleted-collections/{number}/undelete", live, undelete_collection,
       "Bring one back; repeat it after a 202", {}, "Undeletion", 201},
      {"DELETE", "/cluster/deleted-collections/{number}", live, purge_collection, "Remove one for good", {}, "", 204},
      {"GET", "/metrics", live, get_metrics, "Figures for Prometheus", {"cluster"}},

      {"GET", "/accounts", live, list_accounts, "List the accounts"},
      {"PUT", "/accounts/{accountName}", live, issue_token, "Give an account a role and a new token", {}, "Account"},
      {"DELETE", "/accounts/{accountName}", live, revoke_account, "Revoke an account", {}, "", 204},
  };
  // clang-format on
  return table;
}

}  // namespace varde::api
