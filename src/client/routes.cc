#include "client/routes.h"

#include <algorithm>

#include "base/numbers.h"

namespace varde {
namespace {

// Followers move without a correction from the leader.
constexpr Duration kReadersLifetime = 2s;
constexpr Duration kUnsoundDelay = 1s;

std::string_view take_word(std::string_view& text) {
  const std::string_view word = text.substr(0, text.find(' '));
  text.remove_prefix(std::min(word.size() + 1, text.size()));
  return word;
}

Duration delay_of(const Routes::Place& place, Instant now) {
  return place.peer->sound(now) ? place.promptness().delay(now) : kUnsoundDelay;
}

}  // namespace

Routes::Routes(const std::vector<std::string>& seeds, uint64_t random_seed) : random_(random_seed) {
  for (const std::string& url : seeds) peer_at(url);
}

Routes::Peer& Routes::peer_at(std::string_view url) {
  if (const auto known = by_url_.find(url); known != by_url_.end()) return known->second;
  return *peers_.emplace_back(&by_url_.emplace(url, Peer{std::string(url)}).first->second);
}

void Routes::learn(KeyRange keys, Range range) {
  const auto after = ranges_.try_emplace(keys.end, range_of(keys.end)).first;
  ranges_.erase(ranges_.upper_bound(keys.begin), after);
  ranges_[keys.begin] = std::move(range);
}

Routes::Peer* Routes::learn(std::string_view correction, std::string_view thread, std::string_view readers,
                            Instant now) {
  constexpr size_t kField = 17;  // A key's digits, and a space.
  if (correction.size() <= 2 * kField) return nullptr;
  const std::optional<Key> begin = parse_hex(correction.substr(0, kField - 1)),
                           end = parse_hex(correction.substr(kField, kField - 1));
  if (!begin || !end || *begin >= *end) return nullptr;
  Peer& leader = peer_at(correction.substr(2 * kField));
  Range range{{&leader, parse_number<uint8_t>(thread)}, {}, now};
  while (!readers.empty()) {
    const std::string_view url = take_word(readers);
    if (const auto lane = parse_number<uint8_t>(take_word(readers)))
      range.followers.push_back({&peer_at(url), lane});
  }
  learn({*begin, *end}, std::move(range));
  return &leader;
}

Routes::Peer* Routes::leader_of(std::optional<Key> key) const {
  return key ? range_of(*key).leader.peer : nullptr;
}

std::optional<uint8_t> Routes::thread_of(std::optional<Key> key, const Peer& peer) const {
  return leader_of(key) == &peer ? range_of(*key).leader.thread : std::nullopt;
}

bool Routes::should_ask_for_readers(Key key, Instant now) const {
  return now > range_of(key).listed_at + kReadersLifetime;
}

std::optional<Routes::Place> Routes::choose_follower(Key key, Instant now) {
  const Range& range = range_of(key);
  if (range.followers.empty() || choice_.is_prompt(delay_of(range.leader, now))) return std::nullopt;
  std::vector<Duration> delays{delay_of(range.leader, now)};
  for (const Place& follower : range.followers) delays.push_back(delay_of(follower, now));
  const size_t chosen = choice_.choose(delays, random_);
  return chosen == 0 ? std::nullopt : std::optional(range.followers[chosen - 1]);
}

std::optional<Routes::Hedge> Routes::hedge_for(Key key, Place asked, Instant now) const {
  const Range& range = range_of(key);
  std::optional<Place> best;
  Duration least = kUnsoundDelay;
  for (const Place& follower : range.followers) {
    if (const Duration delay = delay_of(follower, now); follower.peer != asked.peer && delay < least)
      std::tie(best, least) = std::pair(follower, delay);
  }
  return best ? std::optional(Hedge{*best, choice_.hedge_after(least)}) : std::nullopt;
}

Routes::Peer& Routes::choose(std::optional<Key> near, Instant now) {
  if (Peer* leader = leader_of(near); leader && leader->avoid_until <= now) {
    if (!leader->silent(now) || now - leader->bypassed_at < 200ms) return *leader;
    leader->bypassed_at = now;
  }
  for (int draws = 0; draws < 8; ++draws) {
    Peer& peer = *peers_[random_.below(peers_.size())];
    if (peer.sound(now)) return peer;
  }
  return **std::ranges::min_element(peers_, {}, &Peer::avoid_until);
}

}  // namespace varde
