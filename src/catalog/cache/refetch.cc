#include "catalog/cache/refetch.h"

#include "catalog/cache/catch_up.h"
#include "catalog/old/mending.h"

namespace varde::catalog {
namespace {

constexpr Duration kCallTime = 5s;

Task<Status> take(Rpc& rpc, Editions& copy, CatalogUpdate update) {
  CO_TRY(copy.accept(update));
  while (update.backlog && copy.edition() < update.backlog->edition) {
    const uint64_t before = copy.edition();
    Fetched next = CO_TRY(co_await fetch_step(rpc, update.backlog->holder, before));
    CO_TRY(next.state ? copy.install(*std::move(next.state)) : copy.accept(next.commands));
    if (copy.edition() == before) co_return Error{Errc::unavailable, "the catalogue's leader has changed"};
  }
  co_return Done{};
}

}  // namespace

Task<Result<CatalogState>> fetch_anew(Rpc& rpc, LeaderLink& link, const CatalogState& astray) {
  Env& env = rpc.env();
  Editions fresh;
  const auto submit = [&](Command command) -> Task<Status> {
    Submit request{{rpc.clock().now(), env.random().next()}, std::move(command), fresh.edition()};
    Submit::Reply reply = CO_TRY(co_await link.call(std::move(request), env.now() + kCallTime));
    if (const auto* refusal = std::get_if<Error>(&reply.verdict)) co_return *refusal;
    co_return co_await take(rpc, fresh, std::move(reply.update));
  };
  CatalogUpdate whole = CO_TRY(co_await link.call(Refresh{0}, env.now() + kCallTime));
  CO_TRY(co_await take(rpc, fresh, std::move(whole)));
  if (fresh.state().view.secret != astray.view.secret && astray.view.edition != 0)
    co_return Error{Errc::forbidden, "it has the data of another cluster"};
  rpc.learn_format(fresh.state().view.format);

  const command::DisownCopy disown{confused_collections(astray, fresh.state())};
  if (fresh.state().view.format >= kDigestFormat) {
    CO_TRY(co_await submit(disown));
  } else if (!disown.confused.empty()) {  // This cache may be the only record of that.
    co_return Error{Errc::unavailable, "it can be mended only when all other nodes have been upgraded too"};
  }
  // All that a host derives from its cache relies on editions that never fall.
  while (fresh.edition() <= astray.view.edition) CO_TRY(co_await submit(command::Observe{}));
  co_return fresh.state();
}

}  // namespace varde::catalog
