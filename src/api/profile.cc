#include "api/profile.h"

#include "api/collection/outage.h"
#include "api/routes.h"
#include "api/write/edit.h"

namespace varde::api {

const Profile& plain_profile() {
  static const Profile profile;
  return profile;
}

Task<Status> Save::add(Edit& edit, Stated& stated) { return edit.add(stated); }
Task<Result<Outcome>> Save::commit(Edit& edit) { return edit.commit(); }
Task<> Save::note_refusal() { co_return; }

const std::vector<Route>& Profile::routes() const { return api::routes(); }
Task<Status> Profile::prepare(Call& /*call*/, const Route& /*route*/) const { co_return Done{}; }
Task<> Profile::conclude(Call& /*call*/, Result<HttpResponse>& /*response*/) const { co_return; }

std::vector<Crs> Profile::offered_crs(const Call& /*call*/, const Dataset& dataset) const {
  return dataset.offered_crs();
}

Result<Crs> Profile::crs(const Call& /*call*/, const Dataset& dataset, std::optional<std::string_view> named,
                         bool binary) const {
  return dataset.crs(named, binary);
}

std::string Profile::crs_name(const Call& /*call*/, Crs crs) const { return name_in_reply(crs); }

Task<Result<Page>> Profile::search(Call& call, const Search& search) const {
  return call.database.search(call.session, search);
}

Task<Result<std::optional<uint64_t>>> Profile::number_matched(Call& /*call*/,
                                                              const Dataset& /*dataset*/) const {
  co_return std::optional<uint64_t>();
}

Task<Status> Profile::show(Call& /*call*/, const Dataset& /*dataset*/, Page& /*page*/) const {
  co_return Done{};
}

std::unique_ptr<Save> Profile::save(Call& /*call*/) const { return std::make_unique<Save>(); }

Bytes made_up_client_id(uint64_t seed) {
  constexpr uint64_t kFirst = uint64_t{1} << 52;
  return std::to_string(kFirst + seed % kFirst);
}

std::vector<Route> routes_with(std::initializer_list<std::pair<Handler, Handler>> replacements) {
  std::vector<Route> table = routes();
  for (const auto& [plain, own] : replacements)
    std::ranges::find(table, plain, &Route::handler)->handler = own;
  return table;
}

Task<Result<Page>> first_rows(Call& call, Session& session, Search search) {
  search.despite_stranded_shards = is_in_an_outage(call);
  while (true) {
    Page page = CO_TRY(co_await call.database.search(session, search));
    if (page.count > 0 || page.next.empty()) co_return std::move(page);
    search.cursor = std::move(page.next);
  }
}

}  // namespace varde::api
