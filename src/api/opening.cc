#include "api/opening.h"

#include "api/http/call.h"
#include "base/hash.h"

namespace varde::api {
namespace {

// A token is a session's, then the base, and then a random number, whose last digit is the purpose.
constexpr size_t kNumberChars = 16;

Result<Opening> parse_opening(Call& call, std::string_view token) {
  const Error unknown = fail(Errc::not_found, "there is nothing at {}{}", kOpened, token);
  if (token.size() <= 2 * kNumberChars) return unknown;
  const std::string_view session = token.substr(0, token.size() - 2 * kNumberChars);
  const Result<std::optional<Timestamp>> at = call.database.parse_session(session);
  const std::optional<Timestamp> base = parse_timestamp(token.substr(session.size(), kNumberChars));
  if (!at || !base || !parse_hex(token.substr(session.size() + kNumberChars))) return unknown;
  return Opening{std::string(token), at->value_or(kNever), *base};
}

}  // namespace

Key Opening::home() const { return off_map_key(hash64(token)); }

Result<std::string_view> enter_opening(Call& call, std::string_view path) {
  if (!path.starts_with(kOpened)) return path;
  path.remove_prefix(kOpened.size());
  const std::string_view token = path.substr(0, path.find('/'));
  call.opening = TRY(parse_opening(call, token));
  return path.substr(token.size());
}

Task<Status> begin_opening(Call& call, std::string_view profile_root, Purpose purpose) {
  call.profile_root = profile_root;
  Timestamp base = kNever;
  if (call.workspace != kLiveMap)
    base = CO_TRY(co_await call.database.workspace(call.session, call.workspace)).base;
  Session present = call.session;
  call.database.catch_up(present);
  const uint64_t number = call.env.random().next() << 4 | static_cast<uint64_t>(purpose);
  call.opening = {call.database.format_session(present) + format_timestamp(base) + format_hex(number),
                  *present.token, base};
  if (purpose == Purpose::reading_in_an_outage) call.recent_steps->begin_giving(*call.opening);
  co_return Done{};
}

bool may_store_note(Call& call, size_t bytes) {
  return !call.is_stranger || call.recent_steps->take_from_guests_quota(call.env.now(), bytes);
}

// Two small notes a second, and a minute's worth at once.
bool RecentSteps::take_from_guests_quota(Instant now, size_t bytes) {
  constexpr size_t kSmallNote = 128;
  const Instant paid = std::max(guests_paid_until_, now) + Duration(500ms) * (1 + bytes / kSmallNote);
  if (paid > now + 1min) return false;
  guests_paid_until_ = paid;
  return true;
}

void RecentSteps::record(std::string step, Status end) {
  constexpr size_t kMostSteps = 4096;
  if (steps_.size() == kMostSteps) steps_.pop_back();
  steps_.emplace_front(std::move(step), std::move(end));
}

std::optional<Status> RecentSteps::find(std::string_view step) const {
  const auto found = std::ranges::find_if(steps_, [&](const auto& one) { return one.first == step; });
  return found == steps_.end() ? std::nullopt : std::optional(found->second);
}

void RecentSteps::begin_giving(const Opening& opening) {
  constexpr size_t kMostOpenings = 256;
  if (given_.size() == kMostOpenings) given_.pop_back();
  given_.emplace_front(opening.token, std::make_shared<Given>());
}

std::shared_ptr<RecentSteps::Given> RecentSteps::given_to(const Opening& opening) const {
  const auto found =
      std::ranges::find_if(given_, [&](const auto& one) { return one.first == opening.token; });
  return found == given_.end() ? nullptr : found->second;
}

}  // namespace varde::api
