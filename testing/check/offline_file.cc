#include "check/offline_file.h"

#include <fmt/format.h>

#include <ranges>

#include "check/side_show.h"

namespace varde::check {
namespace {

// The listing does not say what "mine" makes of some of its pieces.
bool is_unmerged(const Dispute& one) {
  return one.answer == Choice::mine && one.members.size() > 1 &&
         !std::ranges::all_of(std::views::values(one.members), &Dispute::Member::shows_merged);
}

}  // namespace

Task<bool> OfflineFile::sync(Steps steps) {
  constexpr int kTries = 7;
  bool withdraws = false, has_shown = false;
  for (int tries = 0; tries < kTries; ++tries) {
    const Reply reply = co_await steps.send(request(withdraws));
    if (reply.status != 409) co_return reply.status == 200;
    Listing listing = listing_in(reply.response.body);
    if (!steps.choose(listing, reply)) break;
    // Their fixes reach a feature that comes back only once the server has been shown it.
    has_shown = !has_shown && show_members(listing);
    withdraws = has_shown && !is_import_;
    if (has_shown) continue;
    if (!take_answers(listing)) break;
    steps.note_answers(listing);
    if (!is_import_) shown_.clear();
    if (std::ranges::all_of(std::views::values(rows_), [](const Row& row) { return row.was == row.mine; }))
      co_return true;
  }
  co_return false;
}

HttpRequest OfflineFile::request(bool withdraws) const {
  std::vector<std::string> edits;
  for (const auto& [name, row] : rows_) {
    const bool is_shown = shown_.contains(name);
    if (row.was == row.mine && (row.was.empty() || !is_shown)) continue;
    std::string text = fmt::format(R"({{"collection":"{}","id":"{}"{})", name.first, name.second, row.more);
    if (!row.was.empty()) text += R"(,"etag":)" + row.etag;
    if (!row.brief.empty() && !is_shown && !is_import_) {
      text += row.brief;
    } else {
      if (!row.was.empty()) text += R"(,"was":)" + row.was;
      if (!row.mine.empty()) text += R"(,"mine":)" + row.mine;
    }
    edits.push_back(text + '}');
  }
  HttpRequest request = sync_of(edits);
  if (withdraws) request.target += "?withdraw=true";
  return request;
}

bool OfflineFile::show_members(const Listing& listing) {
  for (const Dispute& one : listing | std::views::filter(is_unmerged))
    std::ranges::copy(std::views::keys(one.members), std::inserter(shown_, shown_.end()));
  return std::ranges::any_of(listing, is_unmerged);
}

// False if "mine" needs a feature that the file lacks, or that the listing does.
bool OfflineFile::take_answers(const Listing& listing) {
  const auto may_double = [](const Dispute& one) { return one.answer == Choice::mine && one.is_untraced; };
  if (std::ranges::any_of(listing, is_unmerged) || std::ranges::any_of(listing, may_double)) return false;
  for (const Dispute& one : listing) {
    for (const auto& [name, member] : one.members) {
      Row& row = rows_[name];
      const std::string mine = member.shows_merged ? member.merged : row.mine;
      row = {member.etag, member.theirs, one.answer == Choice::theirs ? member.theirs : mine};
      if (!one.seen.empty()) row.more = R"(,"seen":)" + one.seen;
    }
  }
  return true;
}

}  // namespace varde::check
