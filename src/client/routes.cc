#include "client/routes.h"

#include <algorithm>

#include "base/numbers.h"

namespace varde {

Routes::Routes(const std::vector<std::string>& seeds, uint64_t random_seed) : random_(random_seed) {
  for (const std::string& url : seeds) peer_at(url);
}

Routes::Peer& Routes::peer_at(std::string_view url) {
  if (const auto known = by_url_.find(url); known != by_url_.end()) return known->second;
  return *peers_.emplace_back(&by_url_.emplace(url, Peer{std::string(url)}).first->second);
}

void Routes::learn(KeyRange keys, Peer& leader, std::optional<uint8_t> thread) {
  const auto after = leaders_.try_emplace(keys.end, std::prev(leaders_.upper_bound(keys.end))->second).first;
  leaders_.erase(leaders_.lower_bound(keys.begin), after);
  leaders_[keys.begin] = {&leader, thread};
}

Routes::Peer* Routes::learn(std::string_view correction, std::string_view thread) {
  constexpr size_t kField = 17;  // A key's digits, and a space.
  if (correction.size() <= 2 * kField) return nullptr;
  const std::optional<Key> begin = parse_hex(correction.substr(0, kField - 1)),
                           end = parse_hex(correction.substr(kField, kField - 1));
  if (!begin || !end || *begin >= *end) return nullptr;
  Peer& leader = peer_at(correction.substr(2 * kField));
  learn({*begin, *end}, leader, parse_number<uint8_t>(thread));
  return &leader;
}

Routes::Place Routes::place_of(std::optional<Key> key) const {
  return key ? std::prev(leaders_.upper_bound(*key))->second : Place{};
}

Routes::Peer* Routes::leader_of(std::optional<Key> key) const { return place_of(key).peer; }

std::optional<uint8_t> Routes::thread_of(std::optional<Key> key, const Peer& peer) const {
  const Place place = place_of(key);
  return place.peer == &peer ? place.thread : std::nullopt;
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
