#include "coordinator/commit/authors.h"

#include <ranges>
#include <sstream>

#include "coordinator/search/canvass.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/changed_shards.h"
#include "shard/protocol/changes.h"
#include "shard/protocol/overlay.h"

namespace varde {
namespace {

// A note has the author, the approver, the co-authors and the message. No account's name has one of these.
constexpr char kBetweenParts = '\n', kAfterCoAuthor = '\t';

// An earlier release let such a name into a workspace, where it may still be.
std::string without_separators(std::string name) {
  std::ranges::replace_if(name, [](char c) { return c == kBetweenParts || c == kAfterCoAuthor; }, ' ');
  return name;
}

void add_note(People& people, const std::string& note) {
  std::istringstream parts(note);
  std::string author, approver, co_authors;
  for (std::string* part : {&author, &approver, &co_authors}) std::getline(parts, *part, kBetweenParts);
  people.add(author, approver);
  Credits credits{.message = {std::istreambuf_iterator(parts), {}}};
  std::istringstream names(co_authors);
  for (std::string name; std::getline(names, name, kAfterCoAuthor);) credits.co_authors.insert(name);
  people.add(credits);
}

}  // namespace

AuthorNote::AuthorNote(const Plan& plan) : names_(without_separators(plan.author)) {
  const bool has_credits = plan.credits != Credits{};
  if (!plan.approver.empty() || has_credits) names_ += kBetweenParts + plan.approver;
  if (has_credits) {
    names_ += kBetweenParts;
    for (const std::string& name : plan.credits.co_authors)
      names_ += without_separators(name) + kAfterCoAuthor;
    names_ += kBetweenParts + plan.credits.message;
  }
  if (names_.empty()) return;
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
  const auto& histories = context.catalog.view().history.horizons;
  const auto is_feature = [](const Change& change) {
    return change.row.layer == live_layer(change.row.layer.collection);
  };
  const auto features = std::ranges::count_if(plan.changes, is_feature);
  const uint64_t batch = plan.credits.batch;
  if (!plan.landing && features < (batch == 0 && (plan.author.empty() || histories.empty()) ? 2 : 1))
    return nullptr;

  Signature signature{batch != 0     ? batch
                      : plan.landing ? plan.landing->space
                                     : context.env.random().next(),
                      plan.author, plan.approver};
  std::set<CollectionId> changed;
  for (const Change& change : plan.changes | std::views::filter(is_feature))
    changed.insert(changed.end(), change.row.layer.collection);
  signature.collections.assign(changed.begin(), changed.end());
  signature.credits = plan.credits;
  signature.unnamed_writer = plan.unnamed_writer;
  if ((!plan.author.empty() || !plan.credits.message.empty()) && plan.landing) {
    std::ranges::copy(std::views::keys(histories), std::back_inserter(signature.lasting));
  } else if (!plan.author.empty()) {
    std::ranges::copy_if(changed, std::back_inserter(signature.lasting),
                         [&](CollectionId id) { return histories.contains(id); });
  }
  if (!plan.landing && batch == 0 && features == 1 && signature.lasting.empty()) return nullptr;
  return std::make_shared<const Signature>(std::move(signature));
}

Task<Result<Authors>> find_authors(const Context& context, std::vector<GridBox> areas,
                                   std::set<Timestamp> commits, Instant deadline,
                                   std::optional<std::vector<KeyRange>> only) {
  Authors authors;
  if (commits.empty()) co_return authors;
  if (!only && std::ranges::any_of(areas, [&](const GridBox& area) { return is_wide(context, area); }))
    only = co_await keys_with_commits(context, *commits.begin(), *commits.rbegin(), /*settles=*/false);
  if (!only) only = nobody_canvassed().rest;
  const AuthorsRequest request{0, areas, std::move(commits)};
  for (const AuthorsRequest::Reply& reply :
       CO_TRY(co_await sweep(context, std::move(areas), request, deadline, *only))) {
    for (const auto& [commit, names] : reply.authors) {
      add_note(authors[commit], names);
    }
  }
  co_return authors;
}

}  // namespace varde
