#include "coordinator/archive/deputy.h"

#include <spdlog/spdlog.h>

#include "coordinator/archive/destination.h"

namespace varde::archive {
namespace {

constexpr Duration kRenewal = 1s, kTimeToLook = 2s, kTimeToAnswer = 3s, kTerm = 6s;
constexpr int kMostFailedLooks = 4;

}  // namespace

Deputy::Deputy(const Context& context, Outside& outside) : context_(context), outside_(outside) {
  context.router.serve<AppointDeputy>(
      [this](const AppointDeputy& request) { return accept(request.archive); });
  tasks_.spawn(keep_appointing());
}

bool Deputy::keeps_the_archive() const {
  return context_.catalog.leading() ? deputy_ == kNoHost : context_.env.now() < appointed_until_;
}

Task<Status> Deputy::look() {
  const CatalogView& view = context_.catalog.view();
  const ArchiveTerms terms = view.archive->terms;
  auto check = [identity = Identity(view, terms.mark)](ObjectStore& objects) {
    return identity.check(objects);
  };
  co_return co_await outside_.run(terms.destination, kTimeToLook, std::move(check));
}

// Only a missing folder counts at once. A line may just be busy, and a new archiver starts its link again.
Task<bool> Deputy::is_cut_off() {
  const ArchiveState& archive = *context_.catalog.view().archive;
  if (archive.progress.trouble.empty() || context_.env.now() < next_look_) {
    failed_looks_ = 0;
    co_return false;
  }
  const bool is_bucket = archive.terms.destination.is_bucket();
  const Status seen = co_await look();
  if (seen) next_look_ = context_.env.now() + kTerm;
  failed_looks_ = seen ? 0 : std::min(failed_looks_ + 1, kMostFailedLooks);
  co_return failed_looks_ == kMostFailedLooks || (seen.is(Errc::io) && !is_bucket);
}

// A line that is slow or down for all moves nothing, since a new deputy must have had an answer.
Task<Result<bool>> Deputy::accept(uint64_t archive) {
  const std::optional<ArchiveState>& known = context_.catalog.view().archive;
  if (!known || known->id != archive) co_return false;
  bool accepts = false;
  if (context_.env.now() < appointed_until_) {
    accepts = !co_await is_cut_off();
  } else {
    accepts = bool(co_await look());
    failed_looks_ = 0;
  }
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

// A deputy stays while it can, also when the leader reaches the archive again.
Task<> Deputy::keep_appointing() {
  const Catalog& catalog = context_.catalog;
  while (true) {
    co_await sleep(context_.env, catalog.leading() ? kRenewal : 2 * kRenewal);
    const std::optional<ArchiveState>& archive = catalog.view().archive;
    if (!catalog.leading() || !archive) {
      deputy_ = kNoHost;
      continue;
    }
    const uint64_t id = archive->id;
    if (deputy_ == kNoHost && !co_await is_cut_off()) continue;
    const HostId next = co_await appoint(id);
    if (std::exchange(deputy_, next) != next && next != kNoHost)
      spdlog::warn("this node cannot reach the archive, so node {} keeps it", node_of(next));
  }
}

}  // namespace varde::archive
