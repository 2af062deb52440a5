// The database as a client sees it, served by any host. Each call is answered within 10 seconds, except
// large workspace commits. Receipts, cursors, `up_to` and session tokens are signed, URL-safe strings.
#pragma once

#include "base/env/memory_account.h"
#include "base/env/trace.h"
#include "base/soon.h"
#include "catalog/catalog.h"
#include "catalog/routing/router.h"
#include "coordinator/commit/transaction.h"
#include "coordinator/outlook.h"
#include "map/feature/predicate.h"
#include "map/feature/sketch.h"
#include "map/feature/traits.h"
#include "shard/protocol/changes.h"
#include "shard/protocol/credits.h"
#include "shard/protocol/pedigree.h"

namespace varde {

class Rights;

// One request's caller. `token` comes in as the client's session token, if any, and leaves raised to
// whatever the request saw or wrote. Without one, reads see every acknowledged commit.
struct Session {
  std::optional<Timestamp> token;
  std::string user;                       // Empty if the cluster has no accounts.
  bool admin = true;                      // May use other users' workspaces.
  std::function<bool()> gone;             // If set: whether the client has stopped waiting.
  std::shared_ptr<Reservation> reserved;  // For a large page. The caller keeps it until the reply has left.
  std::optional<FeatureId>
      record;  // Of a keyed change to a workspace, to join its commit. See coordinator/workspace/keys.h.
  std::optional<UnkeyedChange> unkeyed;
  std::function<bool()> has_projected;  // If set: PinScope::projected, for a request in a workspace.
  Duration spent{};                     // Of the request's time, on looking for an earlier try.
  uint64_t batch = 0;                   // Of a transaction, as in Credits.
  mutable RequestTrace trace;
  Account::Role role = Account::Role::admin;  // The highest that it has on anything.
  std::shared_ptr<const Rights> rights;       // Null if it has that role on everything.
  std::shared_ptr<Duration> more_time;        // If set: what the request has earned. See api/time_limit.h.
  std::shared_ptr<MemoryAccount> memory;      // Null for the node's own work.
  bool is_barred = false;  // A keyed request has been forbidden, and its key does not record that.
  Duration headway{};      // Of `more_time`, what long steps have earned. See coordinator/search/headway.h.
  Timestamp seen{};        // Of the map that the client has drawn on, if it says so.
  std::set<std::pair<double, double>> dropped_ends;  // Of its own lines that it has since given up.
  struct Parting {
    bool all_seen = false;         // It parts whatever ends it has seen meet,
    std::set<uint64_t> junctions;  // and those that refusals have shown it.
  } parts;

  using Need = MemoryAccount::Need;
  [[nodiscard]] bool try_hold(Need need, size_t bytes) const {
    return !memory || memory->try_hold(need, bytes);
  }
  [[nodiscard]] Soon<Status> hold(Need need, size_t bytes, Instant deadline) const {
    if (try_hold(need, bytes)) return Status(Done{});
    return memory->hold(need, bytes, deadline);
  }
  void allow(Duration more) const {
    if (more_time) *more_time += more;
  }
  [[nodiscard]] bool may_read(std::string_view collection) const;
  // Of a collection that the view lacks, only if it may read them all.
  [[nodiscard]] bool may_read(const CatalogView& view, CollectionId collection) const;
};

// Which replicas may answer a search of the live map. A follower's snapshot may be a little older.
enum class ReadFrom : uint8_t {
  leader,
  any,   // The leader while it is prompt.
  here,  // This host's replica if it has one, since the client has chosen it.
};

struct Search {
  WorkspaceId workspace = kLiveMap;
  Query query;                        // With query.id, the page has one row or none.
  uint32_t limit = 10;                // A page may end early, for want of room or of time.
  std::optional<Timestamp> snapshot;  // In a workspace: a recent time, and without `track`.
  std::string cursor;                 // From an earlier page of the same query.
  bool track = true;                  // Workspaces only.
  bool ordered = false;  // By position also within a page, and not only from one page to the next.
  ReadFrom from = ReadFrom::leader;
  bool compact = false;  // The caller would rather have compact rows.
  bool compact_from_afar =
      false;  // Or only if they are to come from another node, since they take half the bytes.
  uint32_t storage = kWgs84;  // The collection's CRS.
  // Without a box, the first page needs no shard beyond it. Later pages may then get Errc::history_gone.
  bool despite_stranded_shards = false;
};

using FeatureName = std::pair<CollectionId, FeatureId>;

struct Page {
  Bytes rows;  // See for_each_row. Whole features: the caller applies query.fields. A version is an ETag.
  uint32_t count = 0;
  Timestamp snapshot{};
  std::string receipt;
  std::string next;            // The cursor, if more remains.
  bool compact = false;        // The rows are as in compact_rows.h instead.
  std::vector<Key> distances;  // Of each row if the query has `near`, in the steps of nearness.h.
};

struct Conflict {
  enum class Change : uint8_t { inserted, updated, deleted };
  CollectionId collection = 0;
  FeatureId id;
  Bytes client_id;  // As Feature::client_id().
  Change change{};
  std::optional<Bytes> base, mine, theirs;  // Features. Workspaces only.
  std::vector<std::string> authors;  // Of `mine`, in a listing of a workspace's changes. The latest is last.
  // If splits or joins tie it to others. The first has only its own merge, and all that is contested in any.
  struct Piece {
    FeatureId id;
    Bytes client_id;
    std::optional<Bytes> base, mine, theirs, merged;
    std::vector<std::string> contested, authors;
  };
  std::vector<Piece> pieces;
  std::optional<Ties> ties;  // In a listing of a workspace's changes.
  Outlook outlook;
  static constexpr std::tuple kAdded{Added{4, &Conflict::authors}, Added{6, &Conflict::pieces}};
};

struct Conflicts {
  std::vector<Conflict> list;
  std::string up_to, next;  // Workspaces only.
  // A large answer has changed whose history is gone. Its suspects were written since, perhaps harmlessly.
  bool incomplete = false;
  std::vector<Conflict> suspects;
  Violations violations;  // If there are any, it was refused for these instead.
  static constexpr std::tuple kAdded{Added{2, &Conflicts::violations}};
};

// A workspace's features that differ from its base, in the order of the map. None has `theirs`.
struct OwnChanges {
  std::vector<Conflict> list;
  std::string next;
  std::string shown;  // On the last page. It lets the same account approve these changes.
};

// Of a commit or a rebase. If `refused` is set, nothing was written.
struct Outcome {
  Timestamp at{};              // The commit's timestamp, or the new base.
  std::vector<FeatureId> ids;  // One per write.
  std::optional<Conflicts> refused;
};

// Which reads become dependencies. An absent part restricts nothing.
struct Tracking {
  std::optional<std::vector<CollectionId>> collections;
  std::optional<std::vector<std::string>> fields;
  std::optional<Box> area;            // In longitude and latitude, as it was given.
  std::map<CollectionId, Box> areas;  // The same in the coordinates of each collection that then existed.
  std::set<std::string> names;        // Of `collections`. Their successors are tracked too.
  static constexpr std::tuple kAdded{Added{3, &Tracking::names}};

  static constexpr size_t kMostFields = 4096, kMostFieldBytes = 128 << 10;
  [[nodiscard]] bool has_too_many_fields() const {
    if (!fields) return false;
    if (fields->size() > kMostFields) return true;
    size_t bytes = 0;
    for (const std::string& field : *fields) bytes += field.size();
    return bytes > kMostFieldBytes;
  }
};

inline constexpr const char* kEveryAccount = "*";

struct Workspace {
  WorkspaceId id = 0;
  std::string name, owner;
  std::optional<Box> bbox;
  Tracking tracking;
  Timestamp base{};
  std::optional<Timestamp> commit;  // Once it has landed.
  std::set<std::string> reviewers;  // The accounts that may look, or kEveryAccount.
  std::string approver;             // Of its changes as they are now, if anyone has approved them.
  // The tracked area and its CRS, east first, if it was given in a projection other than Web Mercator.
  std::optional<std::pair<Box, uint32_t>> projected_area;
  std::set<std::string> editors;  // The accounts that may work in it beside the owner.
  std::set<std::string> authors;  // Those that have written in it.
  static constexpr std::tuple kAdded{Added{2, &Workspace::reviewers}, Added{3, &Workspace::projected_area},
                                     Added{4, &Workspace::editors}};
};

// What is absent stays as it is.
struct Sharing {
  std::optional<std::set<std::string>> reviewers, editors;
  std::optional<std::string> owner;
};

struct Dependency {
  FeatureId id;
  Query query;
};

// The commit of a workspace.
struct LandingRequest {
  std::string retry_key, message;
  std::string shown;  // Unless empty, it lands only the changes that this listing showed.
};

struct Rebase {
  enum class Keep : uint8_t {
    mine,    // See merge_changes().
    theirs,  // Drops the workspace's writes to the feature. No answer if there is one since the listing.
    merge,   // As `mine`, but no answer if anything is contested.
  };
  struct Answer {
    CollectionId collection = 0;
    FeatureId id;
    Keep keep{};
  };
  std::string up_to;
  std::vector<Answer> answers;
  std::optional<Keep> others;
  bool exact = false;  // No answer holds for a feature that the workspace has written since the listing.
};

// What an offline copy asks of one collection. It needs Sketch::kFirstFormat.
struct Comparison {
  Query query;
  Timestamp since{};  // Later versions are news.
  Timestamp at{};
  bool or_later = false;                 // At a fresh time that is no earlier.
  uint32_t width = Sketch::kUsualWidth;  // Any other costs a pass over all matches.
  size_t max_bytes = 0;                  // Of news.
};

struct Difference {
  Timestamp at{};
  Sketch sketch;          // Of all matches.
  Bytes news;             // Rows.
  bool too_much = false;  // Then only the time counts.
};

// The commits in (since, until] that changed the answer to any of the queries.
struct Feed {
  std::vector<Query> queries;  // At most one for each collection.
  Timestamp since{};
  std::optional<Timestamp> until;  // The present if absent.
  bool net = false;                // As one commit at `until`. Then `since` may be old, if it is pinned.
  uint32_t limit = 0;
  std::string cursor;
  Alike alike;
  bool from_now = false;  // In place of `since`: an empty page that ends at the present.
};

struct FeedEntry {
  // One that left exists, but no longer matches. Of one that was removed, its home no longer knows which it
  // was.
  enum class Kind : uint8_t { put, deleted, left, removed };
  Timestamp commit{};
  CollectionId collection = 0;
  FeatureId id;
  Bytes client_id;
  Kind kind{};
  Bytes feature;                     // For put,
  Timestamp version{};               // with its ETag.
  std::shared_ptr<const Ties> ties;  // If the commit split or joined it.
};

// Two commits may share a timestamp. Without accounts, a commit has no author.
struct People {
  std::set<std::string> authors, approvers, messages;

  void add(const Credits& credits) {
    authors.insert(credits.co_authors.begin(), credits.co_authors.end());
    if (!credits.message.empty()) messages.insert(credits.message);
  }
  void add(const std::string& author, const std::string& approver) {
    if (!author.empty()) authors.insert(author);
    if (!approver.empty()) approvers.insert(approver);
  }
};
using Authors = std::map<Timestamp, People>;

struct FeedPage {
  std::vector<FeedEntry> changes;  // In order of commit.
  Authors authors;
  Timestamp up_to{};  // This page and those before it hold every commit up to here, whole.
  std::string next;
  std::optional<Timestamp> continued;  // A commit that the last page cut, if none of `changes` is of it.
};

// Where a pin keeps history.
struct PinScope {
  std::optional<Box> box;  // In stored coordinates, as far as they look like degrees. See pin_covers().
  bool projected =
      false;  // If any collection is, `box` does not tell which shards must agree on the present.
};

struct Snapshot {
  uint64_t id = 0;
  Timestamp at{};
};

// Of the live map, a few seconds old at most; `features` counts a feature once per shard that holds it.
struct CollectionSummary {
  uint64_t features = 0;
  std::optional<Box> extent;
};

class Backups;
class Keys;
class Tiles;
struct HistoryPage;  // These are in coordinator/history/past.h.
struct Revert;
struct Reverted;
struct Whereabouts;  // In coordinator/workspace/whereabouts.h.

struct Traced;  // In coordinator/pieces/traced.h.
struct Sight;
struct OwnTies;    // In coordinator/workspace/own_ties.h.
struct Oversight;  // In coordinator/rules/oversights.h.
struct FeatureKey;

struct IndexReport;

class Database {
 public:
  Database(Rpc& rpc, Router& router, Catalog& catalog, std::shared_ptr<MemoryBudget> budget,
           size_t overview_bytes, size_t largest_commit);
  ~Database();

  void retire();  // The host is stopping, so no request earns time beyond that.

  // As in coordinator/rules/fence.h. A request that finds its change made already must still fence, since it
  // may be a repeat.
  Task<Status> fence(Instant deadline);
  Task<Result<Ending>> begin_ending(Instant deadline);
  Task<Status> check_definitions_current(std::optional<CollectionId> collection, Instant deadline);
  Task<> settle_proposal(CollectionId collection, uint64_t proposal,
                         Instant until);  // See coordinator/rules/proposals.h.

  Task<Result<std::vector<CollectionSummary>>> summarise(std::vector<CollectionId> collections);
  Task<IndexReport> index_progress(const Collection& collection);  // By the hosts that answer.
  // Of every feature, after every acknowledged write. It adds no dependency to a workspace.
  Task<Result<Traits>> survey(Session& session, WorkspaceId workspace, CollectionId collection,
                              bool with_remnants = false);
  Task<bool> has_stranded_shards();  // See search/stranded.h, also for remnants.
  // The Varde-Session header. Without a token it stands for the present.
  [[nodiscard]] std::string format_session(const Session& session);
  void catch_up(Session& session);  // Raises its token to the present.
  // A token that this cluster did not sign counts as none, which is always safe.
  [[nodiscard]] Result<std::optional<Timestamp>> parse_session(std::string_view text);
  // Errc::history_gone for a token from after the backup that was restored. No read can show all that it saw.
  [[nodiscard]] Status check_not_lost(std::string_view session) const;

  // With `near`, the nearest come first. With `ids_only`, the page has the whole count and no rows.
  // The search outlives the task.
  Task<Result<Page>> search(Session& session, const Search& search);
  // Visits those that exist, each with its place in `names` and its version. It sees every acknowledged
  // commit, but is not one snapshot, and adds no dependency to a workspace.
  Task<Status> look_up(Session& session, WorkspaceId workspace, std::span<const FeatureName> names,
                       FunctionRef<void(size_t, Feature, Timestamp)> visit, Instant deadline);
  // The features that splits and joins have tied to the seeds, each after the time that is given for it.
  Task<Result<Traced>> trace(Session& session, WorkspaceId workspace,
                             const std::map<FeatureKey, Sight>& seeds, Instant deadline);
  // A workspace's base, and which of these features have ties in it.
  Task<Result<OwnTies>> own_ties(Session& session, WorkspaceId workspace,
                                 std::span<const FeatureKey> features, Instant deadline);
  // What a request may take beyond others, if it must ask every shard.
  [[nodiscard]] Duration time_for_all_shards() const;
  [[nodiscard]] std::shared_ptr<MemoryAccount> open_account() const;
  Task<Result<Outcome>> commit(Session& session, Transaction transaction, Instant deadline);
  [[nodiscard]] bool has_references(CollectionId collection) const;  // Its own, or those of others to it.
  // Those for which its commit would be refused now. It writes and records nothing.
  Task<Result<std::vector<Oversight>>> oversights_of(Session& session, const Transaction& transaction,
                                                     Instant deadline);
  Task<Result<FeedPage>> changes(Session& session, Feed feed);
  Task<Result<Difference>> compare(Session& session, Comparison comparison);
  // Remembered as long as retry keys are, or with the history of a collection that it changed. It asks every
  // shard.
  Task<Result<People>> authors_of(const Session& session, Timestamp commit);
  Task<Result<HistoryPage>> history(Session& session, CollectionId collection, FeatureId id, uint32_t limit,
                                    std::string cursor);
  Task<Result<Reverted>> revert(Session& session, Revert revert);  // A large one may take longer.
  Task<Status> await_format(Format format, Instant deadline);  // Errc::unavailable until every node has it.

  // Here and in open_workspace, `retry_key` is empty or stands for the whole request.
  Task<Result<Snapshot>> pin_snapshot(Session& session, PinScope scope, Duration lifetime,
                                      std::string retry_key, std::optional<KeyedRequest>& keyed,
                                      const std::optional<KeyedRequest>& earlier);

  // Takes name, bbox, tracking, reviewers and editors from `workspace`.
  Task<Result<Workspace>> open_workspace(Session& session, Workspace workspace, PinScope scope,
                                         std::string retry_key);
  Task<Result<Workspace>> workspace(Session& session, WorkspaceId id);
  Task<Result<std::vector<Workspace>>> workspaces(Session& session);  // The open ones.
  Task<Result<std::vector<Whereabouts>>> workspaces_near(Box degrees, Instant deadline);
  Task<Status> discard(Session& session, WorkspaceId id);
  Task<Result<std::vector<Dependency>>> dependencies(Session& session, WorkspaceId id);
  Task<Status> drop_dependencies(Session& session, WorkspaceId id, std::optional<FeatureId> only);
  // Every page of a listing shows the same state of the workspace. One may end early, and even be empty.
  Task<Result<OwnChanges>> own_changes(Session& session, WorkspaceId id, uint32_t limit, std::string cursor);
  Task<Result<Workspace>> share(Session& session, WorkspaceId id, Sharing sharing);
  Task<Result<Workspace>> approve(Session& session, WorkspaceId id, std::string shown);
  Task<Status> withdraw_approval(Session& session, WorkspaceId id);
  Task<Result<Conflicts>> conflicts(Session& session, WorkspaceId id, uint32_t limit, std::string cursor);
  Task<Result<Violations>> violations(Session& session, WorkspaceId id);  // That a commit would list now.
  Task<Result<Outcome>> rebase(Session& session, WorkspaceId id, Rebase rebase);
  Task<Result<Duration>> hold(Session& session, WorkspaceId id);
  Task<Status> release_hold(Session& session, WorkspaceId id);
  // Once a try of a keyed request has been refused, so is every other, even after a rebase.
  Task<Result<Outcome>> land(Session& session, WorkspaceId id, LandingRequest request);

  [[nodiscard]] Backups& backups();
  [[nodiscard]] Keys& keys();
  [[nodiscard]] Tiles& tiles();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

// Sixteen hex digits, which sort as the timestamps do.
std::string format_timestamp(Timestamp at);
std::optional<Timestamp> parse_timestamp(std::string_view text);

}  // namespace varde
