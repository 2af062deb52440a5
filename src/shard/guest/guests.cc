#include "shard/guest/guests.h"

#include "base/rules.h"
#include "base/thread_stats.h"
#include "shard/guest/view_board.h"
#include "shard/protocol/overlay.h"
#include "shard/protocol/standing_grants.h"
#include "shard/read/granted.h"
#include "shard/read/scans.h"
#include "shard/read/staleness.h"
#include "shard/shard.h"
#include "shard/state/history.h"
#include "shard/state/known_conversions.h"

namespace varde {
namespace {

constexpr Duration kLongRest = 1s;

std::optional<SearchReply> search_view(const ReplicaView& view, const SearchRequest& request,
                                       const Predicate& read, Timestamp oldest) {
  const CollectionId collection = request.query.collection;
  const auto atlas = view.cells.find(collection);
  const std::optional<Timestamp> at = time_beneath(view.grant, request, read.area(), oldest, oldest);
  const auto is_in_the_way = [&](const auto& landed) {
    return landed.first == collection && landed.second.touches(read.area());
  };
  if (!at || atlas == view.cells.end() || std::ranges::any_of(view.unfolded, is_in_the_way))
    return std::nullopt;
  SearchReply reply{.at = *at, .end = std::min(view.grant.keys.end, request.end), .popular = true};
  if (!enforced("guest-view")) reply.at = view.grant.until + kViewGap;
  const storage::CellSearch cells(*atlas->second, read.area(), reply.at, reply.end);
  if (!cells.is_whole()) return std::nullopt;
  search_cells(cells, request, read, reply);
  view.searches.fetch_add(1, std::memory_order_relaxed);
  return reply;
}

}  // namespace

Guests::Guests(const ShardContext& context, std::shared_ptr<ViewBoard> board, Finder find)
    : context_(context), board_(std::move(board)), find_(std::move(find)) {}

Guests::~Guests() {
  for (const auto& [id, posting] : postings_) board_->post(id, nullptr);
}

std::optional<SearchReply> Guests::search(const SearchRequest& request) {
  const Predicate* read = request.compiled.predicate;
  const CatalogView& catalog = context_.catalog.view();
  if (!board_ || request.replica == 0 || read == nullptr || !suits_cells(request, *read) ||
      !knows_conversions(catalog, request) || request.needs_witness() ||
      context_.fence.definitions().is_deleted(request.query.collection))
    return std::nullopt;
  std::optional<SearchReply> reply;
  if (const ViewBoard::View view = board_->find(request.replica)) {
    context_.clock.observe(std::max(view->grant.until, request.time.at));
    const Timestamp oldest = std::max(view->oldest, context_.clock.now() - stalest_answer(catalog));
    if (!any_outlasts(catalog.history.tears, oldest)) reply = search_view(*view, request, *read, oldest);
  }
  ++(reply ? thread_stats.guest_searches : thread_stats.guest_misses);
  return reply;
}

void Guests::note_search(GroupId shard, const SearchRequest& request) {
  const bool is_from_afar = request.compiled.predicate == nullptr;
  if (!board_ || !is_from_afar || !request.compact || request.needs_witness()) return;
  const Instant now = context_.env.now();
  if (!context_.router.popularity().has(shard, now)) return;
  if (postings_.empty()) timer_.start(0ns, [this] { post_views(); });
  postings_[shard].wanted_at = now;
}

void Guests::withdraw(GroupId shard) {
  if (postings_.erase(shard) > 0) board_->post(shard, nullptr);
}

void Guests::post_views() {
  for (auto next = postings_.begin(); next != postings_.end();) {
    auto& [id, posting] = *next++;
    if (!renew(id, posting)) withdraw(id);
  }
  if (!postings_.empty()) timer_.start(kViewGap, [this] { post_views(); });
}

bool Guests::renew(GroupId id, Posting& posting) try {
  Shard* shard = find_(id);
  if (shard == nullptr || shard->ledger().frozen || shard->awaits_mending()) return false;
  Leader* leader = shard->leader().get();
  const Instant now = context_.env.now();
  const uint32_t searches = posting.view ? posting.view->searches.exchange(0, std::memory_order_relaxed) : 0;
  for (uint32_t left = searches; left > 0; --left) {
    if (leader != nullptr) {
      leader->count_search();
    } else {
      shard->follower()->count_guest();
    }
  }
  if (searches > 0) posting.wanted_at = now;
  if (now > posting.wanted_at + kLongRest || !context_.router.popularity().has(id, now) ||
      (leader != nullptr && leader->superseded()))
    return false;
  std::optional<Grant> grant = leader != nullptr ? leader->grant() : shard->follower()->held();
  if (!grant) return true;
  posting.view = view_of(*shard, *std::move(grant));
  board_->post(id, posting.view);
  return true;
} catch (const Damaged&) {
  return false;  // The next search at the owner meets it too, and reports it.
}

// It makes the checks that a follower makes of its replica, once for all the searches.
ViewBoard::View Guests::view_of(const Shard& shard, Grant grant) const {
  const CatalogView& catalog = context_.catalog.view();
  const ShardState& state = shard.state();
  const Timestamp oldest = std::max(grant.until - stalest_answer(catalog), catalog.horizon);
  if (behind_clean_up(catalog, state, oldest) || any_outlasts(catalog.history.tears, oldest)) return nullptr;
  charge(5us);
  const KeyRange keys = state.ledger().keys;
  grant.keys = {std::max(grant.keys.begin, keys.begin), std::min(grant.keys.end, keys.end)};
  const auto view = std::make_shared<ReplicaView>();
  view->grant = std::move(grant);
  view->oldest = oldest;
  view->cells = state.store().cells().share();
  const Definitions& fence = context_.fence.definitions();
  std::erase_if(view->cells, [&](const auto& each) { return fence.is_deleted(each.first); });
  for (const auto& [landed, space] : state.unfolded()) {
    for (const auto& [layer, info] : Overlay(state.store(), space).layers()) {
      if (layer.kind == Layer::Kind::features || layer.kind == Layer::Kind::edits)
        view->unfolded.emplace_back(layer.collection, info.bounds);
    }
  }
  return view;
}

}  // namespace varde
