#include "coordinator/history/feature_history.h"

#include "coordinator/commit/authors.h"
#include "coordinator/pieces/descent.h"
#include "coordinator/search/reader.h"
#include "coordinator/tokens.h"
#include "map/pieces/ground.h"
#include "shard/protocol/stamps.h"

namespace varde {
namespace {

struct HistoryCursor {
  static constexpr char kTag = 'v';
  static constexpr std::string_view kName = "cursor";
  CollectionId collection = 0;
  FeatureId id;
  Timestamp before{};
};

// For versions without a lasting stamp. A note does not tell its features, so it must be the only one there.
// That of a deletion lies where the version before it was, which may be on the next page.
Task<Status> add_noted_authors(const Context& context, std::vector<PastVersion>& versions,
                               VersionsRequest request, bool has_accounts, Instant deadline) {
  std::set<Timestamp> commits;
  std::vector<GridBox> areas;
  for (const PastVersion& version : versions) {
    if (version.author.empty() && version.credits.message.empty() &&
        (has_accounts || may_be_of_a_workspace(version.commit)) &&
        version.commit >= context.catalog.view().retries_horizon)
      commits.insert(version.commit);
    if (version.feature) extend(areas, Feature(*version.feature).box());
  }
  if (!versions.empty() && !versions.back().feature && commits.contains(versions.back().commit)) {
    request.before = versions.back().commit;
    request.limit = 1;
    const VersionsRequest::Reply older = CO_TRY(harmless(co_await context.router.call(request, deadline)));
    for (const PastVersion& version : older.versions) {
      if (version.feature) extend(areas, Feature(*version.feature).box());
    }
  }
  if (areas.empty()) areas.push_back(box_of(request.id.home));
  Authors noted = CO_TRY(co_await find_authors(context, std::move(areas), std::move(commits), deadline));
  for (PastVersion& version : versions) {
    const People& people = noted[version.commit];
    if (people.messages.size() == 1) version.credits.message = *people.messages.begin();
    if (people.authors.size() != 1) continue;
    version.author = *people.authors.begin();
    if (people.approvers.size() == 1) version.approver = *people.approvers.begin();
  }
  co_return Done{};
}

}  // namespace

Task<Result<HistoryPage>> read_history(const Context& context, Session& session, CollectionId collection,
                                       FeatureId id, uint32_t limit, std::string cursor) {
  const StageTimer timer(context.env, session.trace.reading);
  const Instant deadline = context.deadline() - session.spent;
  VersionsRequest request{id.home, collection, id, present_for(session), kForever, limit};
  if (!cursor.empty()) {
    const auto place = CO_TRY(verify<HistoryCursor>(context, cursor));
    if (place.collection != collection || place.id != id)
      co_return Error{Errc::invalid, "the cursor belongs to another feature"};
    request.before = place.before;
    request.time = {ReadTime::Mode::current, std::max(place.before, request.time.at)};
  }
  VersionsRequest::Reply reply = CO_TRY(harmless(co_await context.router.call(request, deadline)));
  for (const PastVersion& version : reply.versions)
    CO_TRY(
        check_untorn(context.catalog.view().history.tears, {kLiveMap, collection, version.commit}, id.home));
  for (const Tear& tear : context.catalog.view().history.tears) {
    if (tear.from != kNever || tear.collection != collection || !tear.homes.contains(id.home)) continue;
    if (reply.versions.empty() && cursor.empty())
      CO_TRY(check_untorn({&tear, 1}, {kLiveMap, collection, reply.since}, id.home));
    reply.since = std::max(reply.since, tear.until);  // Its earlier versions may have been lost.
  }
  advance(session, reply.at);
  HistoryPage page{std::move(reply.versions), reply.since};
  if (reply.more) page.next = sign(context, HistoryCursor{collection, id, page.versions.back().commit});
  Reader reader(context, deadline);
  const std::array feature{FeatureKey{collection, id}};
  auto pedigrees = CO_TRY(co_await read_pedigrees(reader, feature, reply.at));
  for (Pedigree::Event& event : pedigrees[feature[0]].events) page.ties[event.at] = std::move(event.ties);
  CO_TRY(co_await add_noted_authors(context, page.versions, request, !session.user.empty(), deadline));
  co_return std::move(page);
}

Task<Status> add_ties(Reader& reader, FeedPage& page, Timestamp until) {
  std::vector<FeatureKey> features;
  for (const FeedEntry& change : page.changes) {
    if (change.kind == FeedEntry::Kind::deleted ||
        (!change.feature.empty() && has_ground(Feature(change.feature))))
      features.push_back({change.collection, change.id});
  }
  std::ranges::sort(features);
  features.erase(std::ranges::unique(features).begin(), features.end());
  charge(Duration(100ns) * features.size());
  const auto pedigrees = CO_TRY(co_await read_pedigrees(reader, features, until));
  Meter meter(reader.env());
  for (FeedEntry& change : page.changes) {
    const auto found = pedigrees.find({change.collection, change.id});
    if (found == pedigrees.end()) continue;
    co_await meter.pace();
    charge(500ns);
    const auto& events = found->second.events;
    const auto event = std::ranges::lower_bound(events, change.commit, {}, &Pedigree::Event::at);
    if (event != events.end() && event->at == change.commit)
      change.ties = std::make_shared<Ties>(event->ties);
  }
  co_return Done{};
}

Task<Status> add_authors(const Context& context, FeedPage& page, std::vector<GridBox> areas,
                         bool has_accounts, Instant deadline) {
  std::map<Timestamp, Key> homes;  // Of one feature of each commit.
  for (const FeedEntry& change : page.changes) {
    if (has_accounts || may_be_of_a_workspace(change.commit)) homes[change.commit] = change.id.home;
  }
  std::set<Timestamp> commits;
  std::vector<KeyRange> keys;
  for (const auto& [commit, home] : homes) {
    commits.insert(commit);
    keys.push_back({home, home + 1});
  }
  page.authors =
      CO_TRY(co_await (has_accounts ? find_authors(context, std::move(areas), commits, deadline)
                                    : find_authors(context, {kEverywhere}, commits, deadline, keys)));

  // Those that are older than the notes are in the stamps of a collection with history.
  std::vector<FetchRequest::Wanted> wanted;
  for (const FeedEntry& change : page.changes) {
    const CatalogView& view = context.catalog.view();
    const bool noted = page.authors.contains(change.commit) && change.commit > view.retries_horizon;
    if (!noted && commits.contains(change.commit) && view.history.horizons.contains(change.collection))
      wanted.push_back({{stamp_layer(change.collection), change.id}, change.commit});
  }
  if (wanted.empty()) co_return Done{};
  const Timestamp last = *wanted.back().at;
  const FetchRequest::Reply reply =
      CO_TRY(co_await Reader(context, deadline).fetch(wanted, ReadTime::exactly(last)));
  for (size_t i = 0; i < wanted.size(); ++i) {
    const std::optional<Row>& row = reply.found[i].row;
    if (!row || row->version != wanted[i].at) continue;
    const auto stamp = decode_trusted<Stamp>(row->feature().payload());
    page.authors[row->version].add(stamp.author, stamp.approver);
    page.authors[row->version].add(stamp.credits);
  }
  co_return Done{};
}

}  // namespace varde
