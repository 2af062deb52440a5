#include "coordinator/archive/deputy.h"

#include <spdlog/spdlog.h>

#include "coordinator/archive/destination.h"

namespace varde::archive {
namespace {

constexpr Duration kRenewal = 1s, kTimeToLook = 1s, kTimeToAnswer = 3s, kTerm = 6s;

}  // namespace

Deputy::Deputy(const Context& context, Outside& outside) : context_(context), outside_(outside) {
  context.router.serve<AppointDeputy>(
      [this](const AppointDeputy& request) { return accept(request.archive); });
  tasks_.spawn(keep_appointing());
}

bool Deputy::keeps_the_archive() const {
  return context_.catalog.leading() ? deputy_ == kNoHost : context_.env.now() < appointed_until_;
}

// Silence does not count. A slow line is slow for all, and a new archiver would start its link again.
Task<bool> Deputy::lacks_the_folder() {
  const CatalogView& view = context_.catalog.view();
  const ArchiveTerms terms = view.archive->terms;
  if (terms.destination.is_bucket()) co_return false;
  auto look = [identity = Identity(view, terms.mark)](ObjectStore& objects) {
    return identity.check(objects);
  };
  const Status seen = co_await outside_.run(terms.destination, kTimeToLook, std::move(look));
  co_return seen.is(Errc::io);
}

Task<Result<bool>> Deputy::accept(uint64_t archive) {
  const std::optional<ArchiveState>& known = context_.catalog.view().archive;
  if (!known || known->id != archive) co_return false;
  const bool accepts = !co_await lacks_the_folder();
  appointed_until_ = accepts ? context_.env.now() + kTerm : Instant{};
  co_return accepts;
}

Task<HostId> Deputy::appoint(uint64_t archive) {
  std::vector<HostId> hosts = context_.catalog.hosts();
  std::erase_if(hosts, [&](HostId host) {
    return host != host_id(node_of(host), 0) || context_.router.is_on_this_node(host) ||
           context_.router.suspects(host);
  });
  std::ranges::stable_partition(hosts, [&](HostId host) { return host == deputy_; });
  for (const HostId host : hosts) {
    const Result<bool> accepted =
        co_await context_.router.call_at(host, AppointDeputy{archive}, context_.env.now() + kTimeToAnswer);
    if (accepted && *accepted) co_return host;
  }
  co_return kNoHost;
}

// A deputy stays while it can, also when the leader has the folder again.
Task<> Deputy::keep_appointing() {
  const Catalog& catalog = context_.catalog;
  while (true) {
    co_await sleep(context_.env, catalog.leading() ? kRenewal : 2 * kRenewal);
    const std::optional<ArchiveState>& archive = catalog.view().archive;
    if (!catalog.leading() || !archive || catalog.format() < AppointDeputy::kSince) {
      deputy_ = kNoHost;
      continue;
    }
    const uint64_t id = archive->id;
    if (deputy_ == kNoHost && (archive->progress.trouble.empty() || !co_await lacks_the_folder())) continue;
    const HostId next = co_await appoint(id);
    if (std::exchange(deputy_, next) != next && next != kNoHost)
      spdlog::warn("this node does not see the archive's folder, so node {} keeps the archive",
                   node_of(next));
  }
}

}  // namespace varde::archive
