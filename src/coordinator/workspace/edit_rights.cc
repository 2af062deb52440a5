#include "coordinator/workspace/edit_rights.h"

namespace varde {

Task<Status> check_rights_to_edits(const Context& context, const Session& session, const Draft& draft,
                                   Instant deadline) {
  const auto is_free = [&](const auto& written) {
    return has_role(session, Account::Role::editor, written.second);
  };
  if (!session.rights ||
      (draft.record.written_is_whole && std::ranges::all_of(draft.record.written, is_free)))
    co_return Done{};
  Reader reader(context, deadline);
  Meter meter(context.env);
  const auto take = [&](std::span<const EditMark> marks) -> Task<Status> {
    std::vector<FeatureKey> keys;
    for (const EditMark& mark : marks) {
      if (!context.catalog.view().definitions.is_deleted(mark.collection))
        keys.push_back({mark.collection, mark.position.id});
    }
    const auto check = [&](size_t first, size_t count) -> Task<Result<bool>> {
      const Reader::Lookups lookups =
          CO_TRY(co_await reader.look_up(std::span(keys).subspan(first, count), draft.view()));
      for (const Lookup& edit : lookups.found) {
        co_await meter.pace();
        const auto before = edit.base ? std::optional(edit.base->feature()) : std::nullopt;
        const auto after = edit.image ? std::optional(edit.image->feature()) : std::nullopt;
        CO_TRY(co_await check_write(context.env, context.catalog, session, keys[first++].collection, before,
                                    after));
      }
      co_return true;
    };
    co_return co_await reader.in_batches(keys.size(), check);
  };
  co_return co_await draft.for_each_edit(context, deadline, take);
}

}  // namespace varde
