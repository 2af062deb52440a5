#include "coordinator/commit/authors.h"

#include <ranges>

#include "coordinator/search/cells.h"
#include "shard/protocol/changes.h"
#include "shard/protocol/overlay.h"

namespace varde {
namespace {

constexpr char kBeforeApprover = '\n';  // No account's name has one.

}  // namespace

AuthorNote::AuthorNote(const Plan& plan) : names_(plan.author) {
  if (names_.empty()) return;
  if (!plan.approver.empty()) names_ += kBeforeApprover + plan.approver;
  const auto include = [this](const GridBox& box) { box_ = box_.value_or(box).merged(box); };
  for (const GridBox& area : plan.extent) include(area);
  for (const Change& change : plan.changes) {
    if (change.row.layer != live_layer(change.row.layer.collection)) continue;
    if (change.before) include(change.before->feature().box());
    if (change.after) include(Feature(*change.after).box());
  }
}

void AuthorNote::add_to(Part& part, Random& random) const {
  if (!box_ || (part.writes.empty() && !part.landing) || !touches(*box_, part.keys)) return;
  const RowKey row{kAuthorsLayer, {*next_key_in(*box_, part.keys.begin), random.next()}};
  part.writes.insert(
      std::ranges::lower_bound(part.writes, row, {}, &RowWrite::row),
      {.row = row, .expect = RowWrite::Expect::new_id, .image = make_note(row.id, *box_, names_)});
}

std::shared_ptr<const Signature> signature_of(const Context& context, const Plan& plan) {
  if (context.catalog.format() < kHistoryFormat) return nullptr;
  const auto& histories = context.catalog.view().history.horizons;
  const auto is_feature = [](const Change& change) {
    return change.row.layer == live_layer(change.row.layer.collection);
  };
  const auto features = std::ranges::count_if(plan.changes, is_feature);
  if (!plan.landing && features < (plan.author.empty() || histories.empty() ? 2 : 1)) return nullptr;

  Signature signature{plan.landing ? plan.landing->space : context.env.random().next(), plan.author,
                      plan.approver};
  std::set<CollectionId> changed;
  for (const Change& change : plan.changes | std::views::filter(is_feature))
    changed.insert(changed.end(), change.row.layer.collection);
  signature.collections.assign(changed.begin(), changed.end());
  if (!plan.author.empty() && plan.landing) {
    std::ranges::copy(std::views::keys(histories), std::back_inserter(signature.lasting));
  } else if (!plan.author.empty()) {
    std::ranges::copy_if(changed, std::back_inserter(signature.lasting),
                         [&](CollectionId id) { return histories.contains(id); });
  }
  if (!plan.landing && features == 1 && signature.lasting.empty()) return nullptr;
  return std::make_shared<const Signature>(std::move(signature));
}

Task<Result<Authors>> find_authors(const Context& context, std::vector<GridBox> areas,
                                   std::set<Timestamp> commits, Instant deadline) {
  Authors authors;
  if (commits.empty()) co_return authors;
  const AuthorsRequest request{0, areas, std::move(commits)};
  for (const AuthorsRequest::Reply& reply :
       CO_TRY(co_await sweep(context, std::move(areas), request, deadline))) {
    for (const auto& [commit, names] : reply.authors) {
      const size_t end = names.find(kBeforeApprover);
      authors[commit].add(names.substr(0, end), end == std::string::npos ? "" : names.substr(end + 1));
    }
  }
  co_return authors;
}

}  // namespace varde
