#include "bulk/export_source.h"

#include "api/http/url.h"
#include "bulk/earlier_rounds.h"
#include "bulk/loader.h"
#include "map/feature/json.h"

namespace varde {
namespace {

constexpr size_t kRowsToRecognise = 100;

Async<Result<bool>> is_made_anew(Client& client, std::string collection, std::string since) {
  const std::string target = fmt::format("/collections/{}/items/0?snapshot={}",
                                         api::percent_encode(collection), api::percent_encode(since));
  const Result<HttpResponse> reply = co_await client.send(json_request("GET", target));
  if (!reply) co_return reply.error();
  if (reply->status == 410) co_return reply->body.find(R"("collection-deleted")") != Bytes::npos;
  if (reply->status != 200 && reply->status != 404) co_return error_of(*reply);
  co_return false;
}

// Only a restore or an undeletion brings versions into another collection.
Async<Result<bool>> has_a_version_of(const ExportBase& base, Client& client, std::string collection) {
  const Bytes some = base.some_rows(kRowsToRecognise);
  for (BytesView rows = some; !rows.empty();) {
    const auto [feature, version] = take_row(rows);
    const Result<EditOrigin> present = co_await read_stored(client, {}, collection, name_of(feature));
    if (!present) co_return present.error();
    if (present->version == version) co_return true;
  }
  co_return false;
}

Async<Result<bool>> never_had(const ExportBase::Entry& entry, Client& client, std::string collection,
                              std::string snapshot) {
  const std::string name = name_of(Feature(entry.stored));
  const Result<EditOrigin> present = co_await read_stored(client, {}, collection, name);
  if (!present) co_return present.error();
  if (present->version && *present->version <= entry.version) co_return *present->version < entry.version;
  const Result<EditOrigin> then = co_await read_stored(client, {}, collection, name, snapshot);
  if (then.is(Errc::history_gone)) co_return false;
  if (!then) co_return then.error();
  co_return then->version != entry.version;
}

}  // namespace

Async<Result<ExportSource>> source_of(const ExportBase& base, Client& client, std::string cluster,
                                      const ImportOptions& options) {
  const auto export_of = [](std::string_view what) {
    return fail(Errc::unprocessable, "the file is an export of {}. {}", what, kOverwriteAllAdvice);
  };
  const Error foreign = export_of("another collection or cluster, says its .varde file");
  if (base.about("collection") != json::quote(options.collection)) co_return foreign;
  const std::string workspace = json::unquote(base.about("workspace")),
                    snapshot = json::unquote(base.about("snapshot"));
  if (!workspace.empty() && workspace != options.workspace) {
    // Its changes are in the file, but are no edits.
    const Result<bool> open = co_await has_state(client, workspace, "open");
    if (CO_TRY(open))
      co_return export_of(
          fmt::format("the open workspace {}, so pass that as --workspace, or commit it first", workspace));
  }
  const bool is_of_this_cluster = base.about("cluster") == json::quote(cluster);
  Result<bool> is_another = true;
  if (is_of_this_cluster) is_another = co_await is_made_anew(client, options.collection, snapshot);
  if (CO_TRY(is_another)) {
    const Result<bool> is_restored = co_await has_a_version_of(base, client, options.collection);
    if (CO_TRY(is_restored))
      co_return is_of_this_cluster ? ExportSource::before_a_return : ExportSource::before_a_restore;
    co_return is_of_this_cluster ? export_of("a collection that has since been deleted and made anew")
                                 : foreign;
  }
  const ExportBase::Entry* newest = base.newest();
  if (newest == nullptr || !workspace.empty()) co_return ExportSource::this_collection;
  const Result<bool> is_apart = co_await never_had(*newest, client, options.collection, snapshot);
  co_return CO_TRY(is_apart) ? ExportSource::diverged_node : ExportSource::this_collection;
}

}  // namespace varde
