// The routes behind `varde backup` and `varde restore`. Their bodies are binary messages.
#include "coordinator/backup/backups.h"

#include "api/admin/archive.h"
#include "api/admin/manifest.h"
#include "api/collection/fixed_conversions.h"
#include "api/read/binary.h"
#include "api/routes.h"
#include "catalog/state/restore_commands.h"

namespace varde::api {
namespace {

Result<uint64_t> named_backup(const Call& call) {
  const std::optional<uint64_t> id = parse_hex(call.id);
  if (!id) return fail(Errc::not_found, "there is no backup '{}'", call.id);
  return *id;
}

Result<Manifest> read_manifest(const Call& call) {
  Manifest manifest = TRY(binary::read<Manifest>(call.request.body));
  if (manifest.id != TRY(named_backup(call))) return Error{Errc::invalid, "the manifest is another backup's"};
  return manifest;
}

}  // namespace

Reply begin_backup(Call& call) {
  co_return respond(201, binary::kMediaType, binary::write(CO_TRY(co_await call.database.backups().begin())));
}

Reply renew_backup(Call& call) {
  const uint64_t id = CO_TRY(named_backup(call));
  CO_TRY(co_await call.catalog.renew_pins(Pin::Kind::backup, id, /*lifetime=*/{}, call.deadline()));
  co_return no_content();
}

Reply end_backup(Call& call) {
  const uint64_t id = CO_TRY(named_backup(call));
  CO_TRY(co_await call.catalog.release_pins(Pin::Kind::backup, id, kForever, call.deadline()));
  co_return no_content();
}

Reply read_backup_page(Call& call) {
  auto request = CO_TRY(binary::read<ArchiveRequest>(call.request.body));
  request.backup = CO_TRY(named_backup(call));
  if (request.key >= request.end) co_return Error{Errc::invalid, "the range of keys is empty"};
  co_return respond(200, binary::kMediaType,
                    binary::write(CO_TRY(co_await call.database.backups().read(std::move(request)))));
}

Reply begin_restore(Call& call) {
  Manifest manifest = CO_TRY(read_manifest(call));
  CO_TRY(check_manifest(manifest));
  // The finish would refuse it too, but only after hours.
  CO_TRY(co_await call.catalog.refresh(call.deadline()));
  for (const NodeInfo& node : call.admin.known_nodes())
    CO_TRY(catalog::check_not_revoked(node, manifest.revoked));
  CO_TRY(co_await call.database.backups().begin_restore(std::move(manifest)));
  co_return no_content();
}

Reply restore_page(Call& call) {
  const uint64_t id = CO_TRY(named_backup(call));
  const auto page = CO_TRY(binary::read<BytesView>(call.request.body));
  CO_TRY(co_await call.database.backups().restore(id, page));
  co_return no_content();
}

Reply restore_collections(Call& call) {
  const uint64_t id = CO_TRY(named_backup(call));
  auto collections = CO_TRY(binary::read<std::vector<Collection>>(call.request.body));
  for (const Collection& collection : collections) CO_TRY(check_collection(collection));
  CO_TRY(co_await fix_conversions(call.env, collections));
  CO_TRY(co_await call.database.backups().restore_collections(id, std::move(collections)));
  co_return no_content();
}

Reply restore_instalment(Call& call) {
  Manifest some = CO_TRY(read_manifest(call));
  CO_TRY(check_manifest(some));
  CO_TRY(co_await call.database.backups().restore_instalment(std::move(some)));
  co_return no_content();
}

Reply finish_restore(Call& call) {
  Manifest manifest = CO_TRY(read_manifest(call));
  CO_TRY(co_await call.catalog.refresh(call.deadline()));
  const CatalogView& view = call.catalog.view();
  std::vector<const Collection*> ahead;
  for (const auto& [name, collection] : view.collections) {
    if (std::ranges::count(manifest.collections, name, &Collection::name) == 0) ahead.push_back(&collection);
  }
  // Otherwise nothing will come of the manifest, and the collections may have changed since.
  if (view.restoring()) {
    CO_TRY(check_manifest(manifest, std::move(ahead)));
    CO_TRY(co_await fix_conversions(call.env, manifest.collections));
  }
  CO_TRY(co_await call.database.backups().finish_restore(std::move(manifest)));
  co_return no_content();
}

}  // namespace varde::api
