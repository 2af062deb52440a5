#include "api/write/joints.h"

#include <boost/algorithm/string/trim.hpp>
#include <cmath>

#include "api/read/resume_token.h"
#include "base/numbers.h"

namespace varde::api {
namespace {

constexpr size_t kTokenDigits = 16;

bool is_about_a_landing(const Route& route) {
  return route.handler == commit_workspace || route.handler == list_violations;
}

Status read_dropped_ends(std::string_view list, Session& session) {
  while (!list.empty()) {
    const std::string place = boost::trim_copy(std::string(take_until(list, ',')));
    std::string_view north = place;
    const std::optional<double> x = parse_number<double>(take_until(north, ' ')),
                                y = parse_number<double>(north);
    if (!x || !y || !std::isfinite(*x) || !std::isfinite(*y))
      return Error{Errc::invalid, R"(Varde-Dropped lists places as "x y", separated by commas)"};
    session.dropped_ends.emplace(*x, *y);
  }
  return Done{};
}

}  // namespace

bool takes_parting(const Route& route) {
  return route.writes_features() || route.handler == sync_copy || is_about_a_landing(route);
}

Status read_joint_headers(Call& call, const Route& route) {
  const std::optional<std::string_view> seen = call.header("varde-seen"), parts = call.header("varde-parts");
  if (seen && takes_parting(route)) {
    const std::optional<Resumed> resumed = read_resume_token(call.catalog, *seen);
    const std::optional<Timestamp> at = resumed ? resumed->at : parse_timestamp(*seen);
    if (!at || *at == kNever) return Error{Errc::invalid, "Varde-Seen must be a snapshot, or a resume token"};
    const std::optional<Restore>& restore = call.catalog.view().restore;
    // Another restore of the same backup may have given out any time.
    const bool is_foreign = resumed && !resumed->is_ours && restore && restore->may_lack(*at);
    call.session.seen = is_foreign && !restore->lost(*at) ? restore->at + 1ns : *at;
  }
  if (takes_parting(route)) TRY(read_dropped_ends(call.header("varde-dropped").value_or(""), call.session));
  if (!parts) return Done{};
  if (!takes_parting(route) || (call.workspace != kLiveMap && !is_about_a_landing(route)))
    return Error{Errc::invalid, "Varde-Parts is for writes to the live map, and for a workspace's commit"};
  for (std::string_view rest = *parts; !rest.empty();) {
    const std::string word = boost::trim_copy(std::string(take_until(rest, ',')));
    const std::optional<uint64_t> token = word.size() == kTokenDigits ? parse_hex(word) : std::nullopt;
    if (!token && word != "all")
      return Error{Errc::invalid, R"(Varde-Parts lists "all", or the tokens of junctions from a refusal)"};
    if (token) call.session.parts.junctions.insert(*token);
    call.session.parts.all_seen |= !token;
  }
  return Done{};
}

}  // namespace varde::api
