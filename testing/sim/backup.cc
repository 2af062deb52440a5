#include "sim/backup.h"

#include "api/read/binary.h"
#include "check/inspector.h"
#include "coordinator/archive/gather.h"
#include "coordinator/backup/backup_pages.h"

namespace varde::sim {
namespace {

Task<Status> restore(Cluster& cluster, const Backup& backup) {
  const std::string path = fmt::format("/cluster/restores/{:016x}", backup.manifest.id);
  CO_TRY(co_await insist(cluster, {"PUT", path, {}, binary::write(backup.manifest)}));
  CO_TRY(co_await insist(cluster, split_request({key_at({8, 8}), key_at({20, 4})})));
  for (const BytesView page : backup.pages) {
    co_await cluster.sleep(cluster.world().random().between(0ms, 200ms));
    CO_TRY(co_await insist(cluster, {"POST", path + "/pages", {}, binary::write(page)}));
  }
  CO_TRY(co_await insist(cluster, {"POST", path + "/finish", {}, binary::write(backup.manifest)}));
  co_return Done{};
}

}  // namespace

Task<Result<Bytes>> insist(Cluster& cluster, HttpRequest request) {
  while (true) {
    const size_t node = cluster.world().random().below(cluster.nodes());
    Result<HttpResponse> response = co_await cluster.send(node, request, 11s);
    if (response && response->status < 300) co_return std::move(response->body);
    if (response && response->status != 429 && response->status != 503 && response->status != 504)
      co_return fail(Errc::invalid, "{} {} got {}", request.method, request.target, response->body);
    co_await cluster.sleep(100ms);
  }
}

Task<Result<Backup>> take_backup(Cluster& cluster) {
  Manifest manifest = CO_TRY(co_await begin_backup(cluster));
  co_return co_await finish_backup(cluster, std::move(manifest));
}

Task<Result<Manifest>> begin_backup(Cluster& cluster) {
  co_return binary::read<Manifest>(CO_TRY(co_await insist(cluster, {"POST", "/cluster/backups"})));
}

Task<Result<Backup>> finish_backup(Cluster& cluster, Manifest manifest) {
  Backup backup{std::move(manifest)};
  const std::string path = fmt::format("/cluster/backups/{:016x}", backup.manifest.id);
  const auto read = [&](const ArchiveRequest& request) -> Task<Result<ArchiveRequest::Reply>> {
    co_await cluster.sleep(cluster.world().random().between(0ms, 300ms));
    const Bytes body =
        CO_TRY(co_await insist(cluster, {"POST", path + "/pages", {}, binary::write(request)}));
    co_return binary::read<ArchiveRequest::Reply>(body);
  };
  for (std::vector<archive::Cursor> left{{}}; !left.empty();) {
    archive::Gathered gathered = CO_TRY(co_await archive::gather(first_request(backup.manifest), left, read,
                                                                 [](size_t bytes) { return bytes == 0; }));
    backup.pages.push_back(gathered.versions.page());
    left = std::move(gathered.haul.left);
  }
  CO_TRY(co_await insist(cluster, {"DELETE", path}));
  co_return std::move(backup);
}

bool restore_into(Cluster& cluster, const Backup& backup) {
  cluster.world().run_for(3s);
  const auto send = [&](const char* method, std::string_view step, Bytes body) {
    const std::string path = fmt::format("/cluster/restores/{:016x}{}", backup.manifest.id, step);
    const Result<HttpResponse> reply = cluster.call(1, {method, path, {}, std::move(body)});
    return reply && reply->status == 204;
  };
  const auto send_page = [&](BytesView page) { return send("POST", "/pages", binary::write(page)); };
  return send("PUT", "", binary::write(backup.manifest)) && std::ranges::all_of(backup.pages, send_page) &&
         send("POST", "/finish", binary::write(backup.manifest));
}

void restore_and_inspect(const Backup& backup, uint64_t seed, const ClusterOptions& options,
                         check::History& history, const std::vector<Fault>& faults) {
  load_and_inspect([&](Cluster& cluster) { return restore(cluster, backup); }, backup.manifest.at, seed,
                   options, history, faults);
}

void load_and_inspect(FunctionRef<Task<Status>(Cluster&)> load, Timestamp at, uint64_t seed,
                      const ClusterOptions& options, check::History& history,
                      const std::vector<Fault>& faults) {
  World world(Random(seed).next());  // Or it would draw the same ids as the cluster that was backed up.
  Cluster cluster(world, options);
  world.run_for(1s);
  Nemesis nemesis(cluster, seed);
  Scope scope;
  const Future<Status> restoring = start(cluster.clients(), scope, load(cluster));
  if (!faults.empty()) {
    nemesis.rage({faults, 300ms, 1s}, 3s);
    nemesis.heal();
    world.run_for(10s);
  }
  const Status restored = world.run(restoring).value_or(Error{Errc::unavailable, "it hangs"});
  if (!restored) return history.complaints.push_back({"backup", "restoring: " + restored.error().detail});
  // By then only the pins keep history.
  if (options.settings.recent_window < 1min) world.run_for(3 * options.settings.recent_window);
  history.merge(cluster.run(check::inspect_restored(cluster, at, history)).value_or(check::History{}));
  history.complaints.insert(history.complaints.end(), cluster.complaints().begin(),
                            cluster.complaints().end());
}

}  // namespace varde::sim
