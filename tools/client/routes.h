// Which node to ask. Any node answers anything, so a stale choice costs one hop, and the reply corrects it.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "api/http/http.h"
#include "base/promptness.h"
#include "base/random.h"
#include "base/result.h"
#include "base/types.h"
#include "map/geo/grid.h"

namespace varde {

// Who should answer a cheap search of the live map that has a key. How long these take is how nodes are
// judged.
enum class Answerer : uint8_t {
  unspecified,
  leader,    // For a search that a commit will rest on: an older snapshot is more likely to be refused.
  quickest,  // Any replica. It may be sent twice.
};

class Routes {
 public:
  // How far a client has read a thread's changes of leader, and whether it has cause to read on.
  struct Changes {
    uint64_t seen = 0;
    bool due = false;
  };
  struct Peer {
    std::string url;
    bool down = false;  // Since it failed. It gets requests only if all are, until a probe finds it ready.
    Instant failed_at;
    bool foreign = false;  // Its address leads to another cluster, or to a server that is not trusted.
    bool reached = false;  // It has answered, or is the first that the user named.
    bool hidden = false;   // It has only ever been silent.
    size_t unanswered = 0;
    Instant owes_since;  // Its last reply, or the first request after that.
    Instant bypassed_at, probed_at;
    std::map<uint8_t, Promptness> threads;  // At searches.
    uint8_t searchers = 1;                  // How many of them can search any popular shard that it has.
    std::map<uint8_t, Changes> changes;
    size_t ranges_lost = 0;  // Since its last reply, by the lists of other nodes.

    // A machine without power or network closes no connection, and shows only this way.
    [[nodiscard]] bool silent(Instant now) const { return unanswered > 0 && now - owes_since > 400ms; }
    [[nodiscard]] bool sound(Instant now) const { return !foreign && !down && !silent(now); }
  };

  // Where a range of keys is served. Requests for one of a node's threads keep to connections of their own.
  struct Place {
    Peer* peer = nullptr;
    std::optional<uint8_t> thread;

    [[nodiscard]] Promptness& promptness() const { return peer->threads[thread.value_or(0)]; }
    [[nodiscard]] Changes& changes() const { return peer->changes[thread.value_or(0)]; }
    bool operator==(const Place&) const = default;
  };
  // One request's way to a node and back.
  struct Trip {
    std::optional<Key> near;
    Place place;
    Answerer answerer{};
    bool to_follower = false;
    Peer* expected = nullptr;  // To lead, when it was sent.
    Instant sent;
    bool to_any_thread = false;
  };
  struct Hedge {
    Trip trip;
    Duration after;
  };
  // What the end of a trip has shown.
  struct Lesson {
    bool replaced = false;    // Requests that wait for their turn at the expected leader should choose again.
    Peer* deposed = nullptr;  // It is silent and the cluster has gone on, so give up those under way there.
  };

  Routes(const std::vector<std::string>& seeds, uint64_t random_seed);

  // Peers are never forgotten, so requests under way may point to them.
  Peer& peer_at(std::string_view url);
  // The other replicas are taken to be on the same thread as the leader, until one of them corrects that.
  void learn(KeyRange keys, Peer& leader, std::optional<uint8_t> thread = {},
             const std::vector<Peer*>& holders = {});
  // From a reply's Varde-Route, Varde-Thread and Varde-Followers or Varde-Readers, which may be empty. Only
  // the last says that the shard is popular. Returns the leader that they name, or null.
  Peer* learn(std::string_view correction, std::string_view thread = {}, std::string_view followers = {},
              Instant popular_at = {});

  [[nodiscard]] Peer* leader_of(std::optional<Key> key) const;  // Null if it is not known.

  // The first key of its range, as far as that is known.
  [[nodiscard]] Key shard_of(Key key) const { return std::prev(ranges_.upper_bound(key))->first; }

  // The leader for the key if it is known and has not failed lately. Otherwise one of the shard's replicas,
  // which are the first to know the next leader; and failing those any peer, sound ones first.
  // Only a few requests go round a silent leader, to find out: it may just be busy.
  Peer& choose(std::optional<Key> near, Instant now);
  [[nodiscard]] size_t peer_count() const { return peers_.size(); }

  // Without a session token, only the thread that has a replica can answer from it.
  Trip plan(std::optional<Key> near, Answerer answerer, Instant now, bool has_token = true);
  [[nodiscard]] std::optional<Hedge> hedge_for(const Trip& first, Instant now) const;
  // Returns the headers to add. Each begin() needs an end().
  [[nodiscard]] Headers begin(Trip& trip, Instant now);
  // A trip is `withdrawn` if its caller has stopped waiting, which is no fault of the node's.
  Lesson end(const Trip& trip, const Result<HttpResponse>& reply, bool withdrawn, Instant now);

  // The peers that are due to be asked for /ready. Each needs an end_probe().
  [[nodiscard]] std::vector<Peer*> begin_probes(Instant now);
  void end_probe(Peer& peer, const Result<HttpResponse>& reply, Instant now);
  static constexpr Duration kProbeTimeout = 6s;

 private:
  struct Doubt {
    Instant probe_at;
    Duration pause;
  };
  struct Range {
    Place leader;
    std::vector<Place> followers;  // The last few that were said to have a replica, the latest last.
    Instant popular_at;
  };
  void learn(KeyRange keys, Range range);
  void learn_changes(const Place& from, std::string_view list, Instant now);
  void expect_changes(const Place& before, const Place& after) const;
  [[nodiscard]] Headers headers_for_readers(const Trip& trip, Instant now) const;
  std::optional<Place> choose_follower(Key key, Instant now);  // Nothing if the leader is the better choice.
  Trip to_any_thread(Trip trip, Instant now);
  void doubt(Peer& peer, Instant now);
  void note_loss(Peer& peer, Instant now);
  Peer* take_deposed(Instant now);
  void note_failure(Peer& peer, Instant now);
  void note_hidden(Peer& peer, Instant now);
  Peer* way_round_a_firewall(Instant now);  // Null unless one seems to hide the nodes.
  [[nodiscard]] const Range& range_of(Key key) const { return std::prev(ranges_.upper_bound(key))->second; }

  Random random_;
  std::map<std::string, Peer, std::less<>> by_url_;
  std::vector<Peer*> peers_;
  std::map<Key, Range> ranges_{{0, {}}};      // Each holds until the next key.
  std::map<std::string_view, Doubt> doubts_;  // By the peer's URL.
  std::vector<Peer*> losers_;                 // Of many ranges, which have yet to show that they are alive.
  Instant next_probes_;
  ReaderChoice choice_;
  Instant keep_to_the_reached_until_;
};

}  // namespace varde
