#include "catalog/state/restore_commands.h"

#include <algorithm>
#include <ranges>

#include "catalog/state/access_commands.h"
#include "catalog/state/conversions.h"
#include "catalog/state/history_horizons.h"

namespace varde::catalog {

Status check_not_revoked(const NodeInfo& node, const std::set<CertificateId>& revoked) {
  if (node.certificate == 0 || !revoked.contains(node.certificate)) return Done{};
  return fail(Errc::unprocessable,
              "node {} at {} has a certificate that the backup's cluster had revoked. Give it a new one with "
              "`varde certs` and restart it, or remove it. Then run the restore again",
              node.id, node.url);
}

Result<uint64_t> run(CatalogState& state, const command::BeginRestore& begin) {
  CatalogView& view = state.view;
  if (view.restoring() && view.restore->backup == begin.backup) {
    if (view.format < kDatedArchiveFormat) return 0;
    // Shards clean nothing until the restore has finished, so these come in time.
    for (const Pin& pin : begin.pins) insert_pin(state, pin);
    return 0;
  }
  if (view.restore && view.restore->backup == begin.backup)
    return Error{Errc::exists, "a restore needs a new cluster, and this backup's has already finished here"};
  if (view.restore || state.last_collection != 0) {
    return Error{Errc::exists,
                 "a restore needs a new cluster, and this one has data or part of another backup"};
  }
  // A pin would be taken for proof that the backup has the versions of its time.
  const auto is_a_users = [](const Pin& pin) {
    return pin.kind == Pin::Kind::snapshot || pin.kind == Pin::Kind::workspace;
  };
  if (view.format >= 3 && std::ranges::any_of(view.pins | std::views::values, is_a_users))
    return Error{Errc::exists,
                 "a restore needs a new cluster: release this one's pins and discard its workspaces"};
  for (const Pin& pin : begin.pins) insert_pin(state, pin);
  view.horizon = std::max(view.horizon, begin.at);
  view.restore = {begin.backup, begin.at, view.edition + 1, /*finished=*/false, begin.resumed};
  return 0;
}

Result<uint64_t> run(CatalogState& state, const command::FinishRestore& finish) {
  CatalogView& view = state.view;
  if (!view.restore || view.restore->backup != finish.backup) {
    return Error{Errc::conflict, "that backup is not being restored"};
  }
  if (view.restore->finished) return 0;
  for (const auto& [id, node] : state.nodes) TRY(check_not_revoked(node, finish.revoked));
  std::ranges::copy_if(finish.revoked,
                       std::inserter(view.barred.certificates, view.barred.certificates.end()),
                       [](CertificateId certificate) { return certificate != 0; });
  for (const Collection& collection : finish.collections) {
    share_recipe(view, view.collections[collection.name] = collection);
    state.last_collection = std::max(state.last_collection, collection.id);
  }
  if (finish.more && view.format < kDatedArchiveFormat) return 0;
  for (const auto& [digest, request] : finish.requests) {
    const auto [kept, is_new] = view.requests.emplace(digest, request);
    // The cluster may have refused a repeat while it was empty. Editions have begun anew.
    if (is_new || kept->second.refusal) (kept->second = request).edition = 0;
  }
  view.accounts.insert(finish.accounts.begin(), finish.accounts.end());
  view.access.groups.insert(finish.access.groups.begin(), finish.access.groups.end());
  if (!view.access.issuer) view.access.issuer = finish.access.issuer;
  note_changed_rights(view);
  if (finish.more) return 0;
  view.restore->finished = true;
  view.restored_to.reset();
  view.settings.awaits_restore = false;
  view.restore->earlier = finish.gaps;
  view.tombstones = finish.tombstones;
  view.definitions = finish.definitions;
  for (const auto& [first, last] : finish.definitions.deleted)
    state.last_collection = std::max(state.last_collection, last);
  restore_history(state, finish.history);
  return 0;
}

}  // namespace varde::catalog
