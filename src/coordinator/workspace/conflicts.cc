// Listing a workspace's clashes.
#include "coordinator/search/cells.h"
#include "coordinator/search/receipts.h"
#include "coordinator/workspace/landing.h"
#include "coordinator/workspace/merging.h"
#include "shard/protocol/pins.h"

namespace varde {
namespace {

constexpr size_t kCopiesOfConflicts = 5;  // The features, and their text with the merged ones.
constexpr Duration kTimePerRow = 100us;   // What a large workspace may take beyond other requests.

Conflict conflict_of(const FeatureKey& key, const Lander::Own& mine, const Lookup& theirs) {
  const Lookup base{.base = mine.base, .unknown = mine.unknown};
  Conflict conflict{key.collection,       key.id,
                    mine.client_id,       change_between(base, theirs),
                    bytes_of(mine.base),  bytes_of(mine.visible()),
                    bytes_of(theirs.base)};
  for (const auto* image : {&conflict.mine, &conflict.base, &conflict.theirs}) {
    if (*image) conflict.client_id = Feature(**image).client_id();
  }
  return conflict;
}

Lander::Own own_version(Lookup found) {
  Lander::Own mine{std::move(found)};
  if (mine.base) mine.client_id = mine.base->feature().client_id();
  if (!mine.edit) return mine;
  std::optional<Edit::Older> older = decode_trusted<Edit>(mine.edit->feature().payload()).older;
  if (older) mine.base = older->feature ? std::optional(Row{*std::move(older->feature)}) : std::nullopt;
  return mine;
}

// A listing's time may become the base, which must be fresh wherever the workspace can be read.
std::vector<GridBox> reach_of(const WorkspaceRecord& record, const Session& session) {
  if (!record.pinned || (session.has_projected && session.has_projected())) return {kEverywhere};
  std::vector<GridBox> areas = record.extent;
  areas.push_back(*record.pinned);
  return areas;
}

// As Lander::compare(). The account of `charged`, if any, pays for what the visits keep.
Task<Status> compare_with(const Context& context, Leeway leeway, const Draft& draft, Timestamp up_to,
                          std::span<const Finding> findings,
                          FunctionRef<Result<bool>(const Finding&, const Lander::Own&, const Lookup&)> visit,
                          const Session* charged) {
  constexpr size_t kBytesPerFinding = 256;
  const std::vector<FeatureKey> keys = keys_of(findings);
  const View own = draft.view();
  Reader reader(context, leeway);
  size_t bytes = 0;
  const auto take = [&](size_t first, size_t count) -> Task<Result<bool>> {
    const auto batch = std::span(keys).subspan(first, count);
    Reader::Lookups mine = CO_TRY(co_await reader.look_up(batch, own));
    const Reader::Lookups theirs = CO_TRY(co_await reader.look_up(batch, {ReadTime::exactly(up_to)}));
    for (size_t i = 0; i < count; ++i) {
      for (const auto* row : {&mine.found[i].base, &mine.found[i].image})
        bytes += *row ? (*row)->bytes.size() : 0;
      bytes += kBytesPerFinding + (theirs.found[i].base ? theirs.found[i].base->bytes.size() : 0);
    }
    if (charged != nullptr) CO_TRY(co_await charged->hold(Session::Need::kept, 2 * bytes, reader.deadline()));
    for (size_t i = 0; i < count; ++i) {
      if (!CO_TRY(visit(findings[first + i], own_version(std::move(mine.found[i])), theirs.found[i])))
        co_return false;
    }
    co_return true;
  };
  co_return co_await reader.in_batches(keys.size(), take);
}

}  // namespace

void Lander::count_attempt() {
  constexpr int kAttemptsThatEarnTime = 6;
  if (++attempts_ > kAttemptsThatEarnTime) headway_.stop();
}

void Lander::allow_time_for(const WorkspaceRecord& record) {
  if (std::exchange(has_more_time_, true)) return;
  const Duration more = kTimePerRow * record.rows + time_for_shards(context_, reach_of(record, session_));
  deadline_ += more;
  session_.allow(more);
  if (session_.unkeyed) session_.unkeyed->extend(more);
}

Task<Status> Lander::compare(const Draft& draft, Timestamp up_to, std::span<const Finding> findings,
                             Visit visit) {
  return compare_with(context_, leeway(), draft, up_to, findings, visit, &session_);
}

Task<Result<Conflicts>> Lander::describe(const Draft& draft, Timestamp up_to,
                                         std::span<const Finding> clashes, uint32_t limit,
                                         const Outlooks& outlooks) {
  const auto listed = clashes.first(std::min<size_t>(limit, clashes.size()));
  const Kindred kindred = CO_TRY(co_await kindred_of(draft, up_to, listed));
  PageRoom room(context_, session_, kCopiesOfConflicts);
  const auto fill = [&](size_t& bytes) -> Task<Result<Conflicts>> {
    Conflicts page{.up_to = sign(context_, Listing{id_, up_to})};
    const auto list = [&](const Finding& clash, const Own& mine, const Lookup& theirs) -> Result<bool> {
      if (theirs.unknown) return listing_too_old();
      const Kin* kin = kindred.headed_by(clash);
      Conflict& conflict =
          page.list.emplace_back(kin != nullptr ? kin->conflict() : conflict_of(key_of(clash), mine, theirs));
      if (mine.edit) {
        for (Edit::Writer& writer : decode_trusted<Edit>(mine.edit->feature().payload()).writers)
          conflict.authors.push_back(std::move(writer.account));
      }
      if (const auto outlook = outlooks.find({clash.collection, clash.id}); outlook != outlooks.end())
        bytes += (conflict.outlook = outlook->second).bytes();
      if (kin != nullptr) bytes += encoded_size(conflict.pieces);
      for (const auto* image : {&conflict.mine, &conflict.base, &conflict.theirs})
        bytes += *image ? (*image)->size() : 0;
      return !room.is_full(bytes);
    };
    CO_TRY(co_await compare_with(context_, deadline_, draft, up_to, listed, list, /*charged=*/nullptr));
    co_return std::move(page);
  };
  Conflicts conflicts = CO_TRY(co_await room.fill(deadline_, fill));
  // A cursor tells where its feature lies.
  const auto next = std::ranges::find_if(clashes.subspan(conflicts.list.size()), [&](const Finding& clash) {
    return session_.may_read(context_.catalog.view(), clash.collection);
  });
  if (next != clashes.end()) conflicts.next = sign(context_, Listing{id_, up_to, *next});
  co_return conflicts;
}

Task<Result<Conflicts>> Lander::conflicts(uint32_t limit, std::string cursor) {
  const Draft draft =
      CO_TRY(co_await Draft::read_open({context_, deadline_}, session_, id_, present_for(session_)));
  allow_time_for(draft.record);
  Listing listing{id_};
  if (cursor.empty()) {
    context_.clock.observe(draft.at());
    listing.up_to = CO_TRY(co_await Reader(context_, deadline_).fresh_time(reach_of(draft.record, session_)));
  } else {
    listing = CO_TRY(verify<Listing>(context_, cursor));
    if (listing.workspace != id_) co_return Error{Errc::invalid, "the cursor belongs to another workspace"};
  }
  // A reviewer's listing must not take the pin of the owner's.
  co_return co_await list(listing, limit,
                          /*pin=*/cursor.empty() && !is_reviewer(draft.record.about, session_));
}

// A listing is a pure function of the map and the workspace as they both were at its `up_to`.
Task<Result<Conflicts>> Lander::list(Listing listing, uint32_t limit, bool pin) {
  advance(session_, listing.up_to);
  const Draft draft = CO_TRY(
      co_await Draft::read_open({context_, deadline_}, session_, id_, ReadTime::exactly(listing.up_to)));
  // Otherwise only a review tells whether the shards still have all that the listing shows.
  const CatalogView& view = context_.catalog.view();
  const bool is_kept = context_.clock.now() < listing.up_to + view.settings.recent_window ||
                       is_pinned_for(view, id_, listing.up_to);
  Recent<Findings>::Kept clashes = is_kept ? context_.listings.find(id_, listing.up_to) : nullptr;
  if (!clashes) {
    Findings findings = CO_TRY(co_await review_changes(
        context_, draft, draft.record.about.base, listing.up_to, leeway(), session_, /*while_wanted=*/true));
    const Kindred kindred = CO_TRY(co_await kindred_of(draft, listing.up_to, findings));
    kindred.fold(findings);
    if (pin) CO_TRY(co_await pin_review(draft, listing.up_to, findings, kindred));
    std::erase_if(findings, [](const Finding& finding) { return !finding.clash; });
    clashes = std::make_shared<Findings>(std::move(findings));
    if (clashes->size() > limit) context_.listings.keep(id_, listing.up_to, clashes);
  }
  const auto first = listing.from ? std::ranges::lower_bound(*clashes, *listing.from) : clashes->begin();
  Recent<Outlooks>::Kept outlooks = context_.outlooks.find(id_, listing.up_to);
  if (!outlooks) {
    outlooks = std::make_shared<Outlooks>(CO_TRY(co_await outlooks_of(draft, listing.up_to, *clashes)));
    if (clashes->size() > limit) context_.outlooks.keep(id_, listing.up_to, outlooks);
  }
  co_return co_await describe(draft, listing.up_to, {first, clashes->end()}, limit, *outlooks);
}

// Without the pin, the listing is still good for as long as recent versions are kept.
Task<Status> Lander::pin_review(Draft draft, Timestamp up_to, const Findings& findings,
                                const Kindred& kindred) {
  for (const Finding& finding : findings) draft.keep_history_of(finding.id, std::nullopt);
  for (const FeatureKey& member : kindred.members()) draft.keep_history_of(member.id, std::nullopt);
  const Pin pin{Pin::Kind::review, id_, up_to, draft.record.pinned};
  const Status pinned = co_await context_.catalog.add_pin(pin, context_.env.now() + 1s);
  // Overload passes, so the client should ask again rather than review a listing that will lapse.
  co_return pinned.is(Errc::overloaded) ? pinned : Done{};
}

}  // namespace varde
