#include "coordinator/old/reads.h"

#include <re2/re2.h>

#include <cmath>

#include "map/feature/filter.h"

namespace varde {
namespace {

// It spelled the shapes that it converted in its own ways. A user who did so too only depends on more.
bool has_converted_vertices(const Query& read) {
  for (size_t at = 1; at + 1 < read.filter.size(); ++at) {
    const char before = read.filter[at - 1], after = read.filter[at + 1];
    if (read.filter[at] == ' ' && before >= '0' && before <= '9' && (after == ',' || after == ')'))
      return true;
  }
  return false;
}

bool has_traced_box(const Query& read) { return read.filter.find("MULTIPOLYGON(((") != std::string::npos; }

// It spelled these as users do, so only a read's age tells that they may have been converted.
bool has_heights(const Query& read) {
  static const RE2 vertex(R"([(,]\s*(?:-?[\d.][-+.\deE]*\s+){2}-?[\d.])");
  return RE2::PartialMatch(read.filter, vertex);
}

bool is_inexact(const Query& read, bool may_be_old) {
  return !read.filter_frame &&
         (has_converted_vertices(read) || has_traced_box(read) || (may_be_old && has_heights(read)));
}

Result<Query> widened(const Query& read) {
  // As shares of the diagonal. It traced a box with up to 64 chords a side, and other edges with one.
  constexpr double kTracedMargin = 0.01, kUntracedMargin = 0.5;
  const Filter filter = TRY(Filter::parse(read.filter, std::nullopt));
  Query wider{.collection = read.collection, .bbox = filter.required_box(), .fields = read.fields};
  if (wider.fields)
    wider.fields->insert(wider.fields->end(), filter.properties().begin(), filter.properties().end());
  // In degrees, an edge that is straight in Web Mercator stays within the box of its ends.
  if (std::optional<Box>& box = wider.bbox; box && !Box{-180, -90, 180, 90}.contains(*box)) {
    const double diagonal = std::hypot(box->max_x - box->min_x, box->max_y - box->min_y);
    box = box->grown(diagonal *
                     (has_converted_vertices(read) || has_heights(read) ? kUntracedMargin : kTracedMargin));
  }
  (wider.bbox ? wider.second_bbox : wider.bbox) = read.bbox;
  return wider;
}

Task<Result<std::map<RowKey, Query>>> inexact_reads(const Context& context, const Draft& draft,
                                                    Instant deadline) {
  std::map<RowKey, Query> reads = CO_TRY(co_await draft.reads(context, deadline));
  std::erase_if(reads, [](const auto& note) { return !is_inexact(note.second, /*may_be_old=*/true); });
  co_return reads;
}

}  // namespace

Task<Status> widen_old_reads(const Context& context, Workspaces& workspaces, Session& session,
                             WorkspaceId id) {
  // Only an upgrade from format 1 or a backup can have brought any.
  const CatalogView& view = context.catalog.view();
  const Timestamp old_until = std::max(view.history.stamped_from, view.restore ? view.restore->at : kNever);
  if (old_until == kNever) co_return Done{};
  const Instant deadline = context.deadline();
  Reader reader(context, deadline);
  const auto widen = [&](Draft& draft) -> Task<Status> {
    std::vector<FetchRequest::Wanted> wanted;
    const std::map<RowKey, Query> reads = CO_TRY(co_await inexact_reads(context, draft, deadline));
    for (const auto& [row, read] : reads) wanted.push_back({row});
    if (wanted.empty()) co_return Done{};
    FetchRequest::Reply notes = CO_TRY(co_await reader.fetch(wanted, draft.view().time));
    std::vector<Query> wider;
    for (size_t i = 0; i < wanted.size(); ++i) {
      std::optional<Row>& note = notes.found[i].row;
      const Query& read = reads.at(wanted[i].row);
      if (!note || !is_inexact(read, note->version <= old_until)) continue;
      wider.push_back(CO_TRY(widened(read)));
      draft.erase(wanted[i].row, *std::move(note));
    }
    if (wider.empty()) co_return Done{};
    // It is too late to keep more of the base, and the searches showed nothing of the rest.
    const std::optional<GridBox> pinned = draft.record.pinned;
    CO_TRY(co_await draft.depend_on(reader, std::move(wider)));
    draft.record.pinned = pinned;
    co_return Done{};
  };
  Session own{.token = session.token, .user = session.user, .admin = session.admin};
  const Result<Timestamp> done = harmless(co_await workspaces.amend(own, id, deadline, widen));
  session.token = own.token;
  if (!done && !done.is(Errc::not_found) && !done.is(Errc::forbidden)) co_return done.error();
  co_return Done{};
}

}  // namespace varde
