#include "client/routes.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "base/numbers.h"
#include "base/small_cluster.h"

namespace varde {
namespace {

constexpr Duration kFirstProbePause = 250ms, kLongestProbePause = 4s;
constexpr Duration kKeepToTheReachedFor = 30s;
// A shard becomes popular, and ceases to be, without a correction from the leader.
constexpr Duration kAskForReadersAfter = 1s, kReadersLifetime = 3s;
// A client that knows fewer ranges works in few places, and would hear mostly of others.
constexpr size_t kManyRanges = 64;
// No request will go to a dead leader to find that out, once its ranges are known to have moved.
constexpr size_t kSuspiciousLoss = 4;
constexpr Duration kTimeForAProbe = 100ms;
constexpr size_t kMostGuessedFollowers = 4;
// In a larger cluster, a client soon hears of more: its seed, standing readers, or other shards' replicas.
constexpr size_t kPeersOfASmallCluster = 3;
constexpr double kSharePerPoint = 0.04;  // Of a thread's searches, for each point of load above another's.

std::string_view take_word(std::string_view& text, char end = ' ') {
  const std::string_view word = text.substr(0, text.find(end));
  text.remove_prefix(std::min(word.size() + 1, text.size()));
  return word;
}

std::optional<KeyRange> take_keys(std::string_view& text) {
  const auto take_key = [&] {
    const std::string_view digits = take_word(text);
    return digits.size() == 2 * sizeof(Key) ? parse_hex(digits) : std::nullopt;
  };
  const std::optional<Key> begin = take_key(), end = take_key();
  return begin && end && *begin < *end ? std::optional(KeyRange{*begin, *end}) : std::nullopt;
}

ReaderChoice::Replica known_of(const Routes::Place& place, Instant now) {
  ReaderChoice::Replica known = place.peer->sound(now) ? ReaderChoice::Replica{place.promptness().delay(now)}
                                                       : ReaderChoice::Replica::silent();
  known.load = place.promptness().load(now);
  return known;
}

}  // namespace

Routes::Routes(const std::vector<std::string>& seeds, uint64_t random_seed) : random_(random_seed) {
  for (const std::string& url : seeds) peer_at(url);
  if (!peers_.empty()) peers_.front()->reached = true;
}

Routes::Peer& Routes::peer_at(std::string_view url) {
  if (const auto known = by_url_.find(url); known != by_url_.end()) return known->second;
  return *peers_.emplace_back(&by_url_.emplace(url, Peer{std::string(url)}).first->second);
}

void Routes::learn(KeyRange keys, Range range) {
  auto& [leader, followers, popular_at] = range;
  const bool guessed = followers.empty();
  if (guessed) {
    const Range& before = range_of(keys.begin);
    followers = before.followers;
    if (followers.size() > kMostGuessedFollowers) followers.resize(kMostGuessedFollowers);
    if (before.leader.peer != nullptr) followers.push_back(before.leader);
  }
  std::erase_if(followers, [peer = leader.peer](const Place& follower) { return follower.peer == peer; });
  if (guessed && followers.size() > kMostGuessedFollowers) followers.erase(followers.begin());
  const auto after = ranges_.try_emplace(keys.end, range_of(keys.end)).first;
  ranges_.erase(ranges_.upper_bound(keys.begin), after);
  ranges_[keys.begin] = std::move(range);
}

void Routes::learn(KeyRange keys, Peer& leader, std::optional<uint8_t> thread,
                   const std::vector<Peer*>& holders) {
  Range range{{&leader, thread}};
  for (Peer* holder : holders) range.followers.push_back({holder, thread});
  learn(keys, std::move(range));
}

Routes::Peer* Routes::learn(std::string_view correction, std::string_view thread, std::string_view followers,
                            Instant popular_at) {
  const std::optional<KeyRange> keys = take_keys(correction);
  if (!keys || correction.empty()) return nullptr;
  Peer& leader = peer_at(correction);
  Range range{{&leader, parse_number<uint8_t>(thread)}, {}, popular_at};
  while (!followers.empty()) {
    const std::string_view url = take_word(followers);
    if (const auto lane = parse_number<uint8_t>(take_word(followers)))
      range.followers.push_back({&peer_at(url), lane});
  }
  learn(*keys, std::move(range));
  return &leader;
}

void Routes::learn_changes(const Place& from, std::string_view list, Instant now) {
  const std::optional<uint64_t> last = parse_hex(take_word(list, ','));
  if (!last) return;
  from.changes() = {.seen = *last, .due = true};
  while (!list.empty()) {
    std::string_view change = take_word(list, ',');
    const std::optional<KeyRange> keys = take_keys(change);
    if (!keys) return;
    const std::string_view url = take_word(change);
    const Place leader = url.empty() ? from : Place{&peer_at(url), parse_number<uint8_t>(change)};
    const Place before = range_of(keys->begin).leader;
    if (before == leader) continue;
    learn(*keys, Range{leader});
    if (before.peer != nullptr && before.peer != from.peer) note_loss(*before.peer, now);
  }
}

void Routes::note_loss(Peer& peer, Instant now) {
  if (++peer.ranges_lost != kSuspiciousLoss) return;
  note_failure(peer, now);
  next_probes_ = now;
  losers_.push_back(&peer);
}

Routes::Peer* Routes::take_deposed(Instant now) {
  std::erase_if(losers_, [](const Peer* peer) { return !peer->down || peer->unanswered == 0; });
  const auto found = std::ranges::find_if(
      losers_, [&](const Peer* peer) { return peer->silent(now) && now > peer->failed_at + kTimeForAProbe; });
  if (found == losers_.end()) return nullptr;
  Peer* const deposed = *found;
  losers_.erase(found);
  return deposed;
}

// Leaders seldom change one at a time.
void Routes::expect_changes(const Place& before, const Place& after) const {
  if (before.peer != nullptr && before != after && ranges_.size() >= kManyRanges)
    before.changes().due = after.changes().due = true;
}

Routes::Peer* Routes::leader_of(std::optional<Key> key) const {
  return key ? range_of(*key).leader.peer : nullptr;
}

Routes::Trip Routes::plan(std::optional<Key> near, Answerer answerer, Instant now, bool has_token) {
  const auto placed = [&](Trip trip) { return has_token ? to_any_thread(trip, now) : trip; };
  if (!near) answerer = Answerer::unspecified;
  if (const Peer* leader = leader_of(near); leader == nullptr || !leader->reached) {
    if (Peer* way = way_round_a_firewall(now)) return {near, {way}, answerer};
  }
  if (const std::optional<Place> follower =
          answerer == Answerer::quickest ? choose_follower(*near, now) : std::nullopt)
    return placed({near, *follower, answerer, /*to_follower=*/true});
  Peer& peer = choose(near, now);
  return placed({near, leader_of(near) == &peer ? range_of(*near).leader : Place{&peer}, answerer});
}

// The thread that has the replica also has its commits, so the busier of two draws passes some searches on.
Routes::Trip Routes::to_any_thread(Trip trip, Instant now) {
  Peer* const peer = trip.place.peer;
  if (trip.answerer != Answerer::quickest || !trip.place.thread || peer->searchers < 2 ||
      now > range_of(*trip.near).popular_at + kReadersLifetime)
    return trip;
  const Place one{peer, random_.below(peer->searchers)}, other{peer, random_.below(peer->searchers)};
  const ReaderChoice::Replica first = known_of(one, now), second = known_of(other, now);
  const int excess = first.load - std::max(second.load, kRoomyLoad);
  const bool is_slower = !choice_.is_prompt(first.delay) && first.delay > 2 * second.delay;
  trip.place = is_slower || random_.chance(kSharePerPoint * excess) ? other : one;
  trip.to_any_thread = true;
  return trip;
}

Headers Routes::begin(Trip& trip, Instant now) {
  trip.expected = leader_of(trip.near);
  trip.sent = now;
  if (trip.place.peer->unanswered++ == 0) trip.place.peer->owes_since = now;
  if (trip.answerer != Answerer::unspecified) trip.place.promptness().ask(now);
  Headers headers = headers_for_readers(trip, now);
  if (trip.place.thread && std::exchange(trip.place.changes().due, false))
    headers.emplace_back("varde-changes", format_hex(trip.place.changes().seen));
  return headers;
}

Headers Routes::headers_for_readers(const Trip& trip, Instant now) const {
  if (trip.answerer == Answerer::unspecified) return {};
  if (trip.answerer == Answerer::leader) return {{"varde-read", "leader"}};
  Headers headers;
  if (trip.to_follower || trip.to_any_thread) headers.emplace_back("varde-read", "here");
  if (trip.to_follower || now > range_of(*trip.near).popular_at + kAskForReadersAfter)
    headers.emplace_back("varde-readers", "?");
  return headers;
}

Routes::Lesson Routes::end(const Trip& trip, const Result<HttpResponse>& reply, bool withdrawn, Instant now) {
  Peer& peer = *trip.place.peer;
  const bool was_silent = peer.silent(now), served = reply && reply->status < 400;
  --peer.unanswered;
  if (trip.answerer != Answerer::unspecified) {
    trip.place.promptness().end(trip.sent, now, served);
    if (served) choice_.note_reply(now - trip.sent, now);
  }
  if (!reply) {
    if (!withdrawn) note_failure(peer, now);
    if (was_silent) doubt(peer, now);
    if (!withdrawn && was_silent && !peer.reached) note_hidden(peer, now);
    return {};
  }
  // That may be one shard's trouble, or the node may be cut off.
  if (reply->status == 503 || reply->status == 504) {
    doubt(peer, now);
    peer.failed_at = now;
  } else {
    peer.down = false;
  }
  peer.reached = true;
  peer.hidden = false;
  peer.owes_since = now;
  peer.ranges_lost = 0;
  const auto header = [&](std::string_view name) { return find_header(reply->headers, name); };
  const Place believed = trip.near ? range_of(*trip.near).leader : Place{};
  if (trip.answerer != Answerer::unspecified)
    trip.place.promptness().note_load(parse_number<StatedLoad>(header("varde-load")).value_or(0), now);
  learn_changes(trip.place, header("varde-changes"), now);
  const std::string_view readers = header("varde-readers");
  const std::optional<uint8_t> searchers = parse_number<uint8_t>(header("varde-threads"));
  peer.searchers = searchers.value_or(peer.searchers);
  Peer* const leader = learn(header("varde-route"), header("varde-thread"),
                             readers.empty() ? header("varde-followers") : readers,
                             readers.empty() && !searchers ? Instant() : now);
  if (leader != nullptr && trip.near) expect_changes(believed, range_of(*trip.near).leader);
  if (trip.expected == nullptr || trip.expected == leader) return {.deposed = take_deposed(now)};
  const bool deposed = served && trip.expected->silent(now);
  if (deposed) note_failure(*trip.expected, now);
  return {.replaced = leader != nullptr, .deposed = deposed ? trip.expected : take_deposed(now)};
}

void Routes::doubt(Peer& peer, Instant now) { doubts_.try_emplace(peer.url, Doubt{now, kFirstProbePause}); }

void Routes::note_failure(Peer& peer, Instant now) {
  peer.down = true;
  peer.failed_at = now;
  doubt(peer, now);
}

std::vector<Routes::Peer*> Routes::begin_probes(Instant now) {
  std::vector<Peer*> due;
  if (doubts_.empty() || peers_.size() == 1 || now < next_probes_) return due;
  next_probes_ = now + kFirstProbePause;
  for (auto& [url, doubt] : doubts_) {
    if (now < doubt.probe_at) continue;
    doubt.probe_at = Instant::max();
    due.push_back(&peer_at(url));
  }
  return due;
}

void Routes::end_probe(Peer& peer, const Result<HttpResponse>& reply, Instant now) {
  peer.down = !reply || reply->status >= 500;  // A node of version 0.3.0 answers 401 or 404.
  if (!peer.down) {
    peer.ranges_lost = 0;
    doubts_.erase(peer.url);
    return;
  }
  Doubt& doubt = doubts_.at(peer.url);
  doubt = {now + doubt.pause, std::min(2 * doubt.pause, kLongestProbePause)};
}

// A client behind a proxy may reach none of the addresses that it learns, and each try costs seconds.
void Routes::note_hidden(Peer& peer, Instant now) {
  peer.hidden = true;
  if (std::ranges::count_if(peers_, &Peer::hidden) >= std::ranges::count_if(peers_, &Peer::reached))
    keep_to_the_reached_until_ = now + kKeepToTheReachedFor;
}

Routes::Peer* Routes::way_round_a_firewall(Instant now) {
  if (now >= keep_to_the_reached_until_) return nullptr;
  const auto found = std::ranges::find_if(
      peers_, [](const Peer* peer) { return peer->reached && !peer->foreign && !peer->down; });
  return found == peers_.end() ? nullptr : *found;
}

std::optional<Routes::Place> Routes::choose_follower(Key key, Instant now) {
  const Range& range = range_of(key);
  if (range.followers.empty()) return std::nullopt;
  const bool popular = now <= range.popular_at + kReadersLifetime;
  boost::container::small_vector<ReaderChoice::Replica, 12> known{known_of(range.leader, now)};
  if (ReaderChoice::has_room(known[0].load) && (!popular || choice_.is_prompt(known[0].delay)))
    return std::nullopt;
  for (const Place& follower : range.followers) known.push_back(known_of(follower, now));
  const std::span<const ReaderChoice::Replica> replicas{known.data(), known.size()};
  const size_t chosen = peers_.size() <= kPeersOfASmallCluster
                            ? choose_in_small_cluster(choice_, replicas, popular, random_)
                            : choice_.choose(replicas, popular, random_);
  return chosen == 0 ? std::nullopt : std::optional(range.followers[chosen - 1]);
}

std::optional<Routes::Hedge> Routes::hedge_for(const Trip& first, Instant now) const {
  if (first.answerer != Answerer::quickest) return std::nullopt;
  const Range& range = range_of(*first.near);
  if (now > range.popular_at + kReadersLifetime && !first.to_follower) return std::nullopt;
  std::optional<Place> best;
  Duration least = ReaderChoice::Replica::silent().delay;
  const auto consider = [&](const Place& place) {
    if (const Duration delay = known_of(place, now).delay; place.peer != first.place.peer && delay < least)
      std::tie(best, least) = std::pair(place, delay);
  };
  std::ranges::for_each(range.followers, consider);
  if (first.to_follower) consider(range.leader);
  if (!best) return std::nullopt;
  return Hedge{
      {first.near, *best, first.answerer, /*to_follower=*/*best != range.leader},
      choice_.hedge_after(least, std::max(known_of(*best, now).load, known_of(range.leader, now).load))};
}

Routes::Peer& Routes::choose(std::optional<Key> near, Instant now) {
  if (Peer* leader = leader_of(near); leader && !leader->foreign && !leader->down) {
    if (!leader->silent(now) || now - leader->bypassed_at < 200ms) return *leader;
    leader->bypassed_at = now;
  }
  if (near) {
    std::vector<Place> followers = range_of(*near).followers;
    // One that has just answered 503 may be cut off together with the leader.
    std::erase_if(followers,
                  [&](const Place& at) { return !at.peer->sound(now) || doubts_.contains(at.peer->url); });
    if (!followers.empty()) return *followers[random_.below(followers.size())].peer;
  }
  for (int draws = 0; draws < 8; ++draws) {
    Peer& peer = *peers_[random_.below(peers_.size())];
    if (peer.sound(now)) return peer;
  }
  return **std::ranges::min_element(peers_, {}, [](const Peer* peer) {
    return std::tuple(peer->foreign, peer->down, peer->hidden, peer->failed_at);
  });
}

}  // namespace varde
