// One client of the API: it asks any node, retries as the API says it may, and complains about what is wrong
// on its face. It makes one request at a time.
#pragma once

#include <functional>
#include <set>

#include "base/random.h"
#include "check/gateway.h"
#include "check/wire.h"

namespace varde::check {

// Which 429 a calm run takes. One that comes after a long wait is for contention, and always passes.
enum class Room : uint8_t {
  unknown,  // Any, since others may be loading the nodes.
  little,   // Also one that says that a disk cannot keep up.
  ample
};

enum class OpenStep : uint8_t;  // See open_steps.h.

struct WorkloadOptions {
  uint64_t seed = 1;  // Each process that works on one cluster needs its own.
  uint32_t fixers = 6, editors = 2, archivists = 1;
  int32_t map_size = 48;  // The side of the lattice. A small map is a contended one.
  uint32_t ballast = 0;   // Marks that nobody reads. They make shards large enough to split by load.
  uint32_t crowd = 0;     // Roads to start with. Thousands make for long answers, conflict lists and edits.
  bool blanket = false;   // It starts with a feature that covers the map, and that everybody may change.
  Duration think_time = 50ms;
  Duration recent_window = 5min;   // The cluster's setting.
  Duration time_for_shards{};      // What a request may take beyond ten seconds, on a map of very many.
  Duration time_for_own_shards{};  // Likewise, if it keeps to the lattice.
  bool calm = false;               // No faults are planned, so no request may fail.
  Room room = Room::unknown;
  Duration history{};    // If any, a historian has it kept for so long, reads it, and reverts commits.
  bool deletes = false;  // Its collections are deleted, after which a repeat may get another answer.
  bool confined =
      false;  // Every search, pin and workspace has a box, so that few of a large map's shards take part.
  bool starts_feeds = false;  // With since=now, which 0.3.0 lacks and 0.4.0 gets wrong.
  bool accounts = false;      // The gateway signs in as an admin, so that workspaces can need approval.
  std::set<OpenStep> open_steps;
};

// What all the users of one process share.
struct Recorder {
  Gateway& gateway;
  WorkloadOptions options;
  History history;
  bool stopping = false;
  Duration last_doubt{};  // When a try last went unanswered.
  std::string reviewer_token;
  std::map<std::string, Duration> holds;  // When each workspace's last hold ends at the latest.

  [[nodiscard]] bool plays(OpenStep step) const { return options.open_steps.contains(step); }
  // Whether what was the present at `then` must still be readable.
  [[nodiscard]] bool is_recent(Duration then, const Call& call) const {
    return call.answered - then < options.recent_window;
  }
  // Likewise for a cursor, whose last page was asked for at `then`.
  [[nodiscard]] bool is_prompt(Duration then, const Call& call) const {
    return call.answered - then < options.recent_window * 2 / 3;
  }
};

struct Reply {
  int status = 0;         // Zero if the user gave up.
  bool in_doubt = false;  // Some try went unanswered, and may have taken effect or still do so.
  Call call;              // From the first try.
  Duration last_sent{};
  Duration shed{};  // Spent on tries that were quickly refused because a disk could not keep up, and on
                    // pauses after them.
  Document document;
  HttpResponse response;

  [[nodiscard]] bool succeeded() const { return status / 100 == 2; }
};

// A read, with what a transaction needs in order to depend on it.
struct Evidence {
  Read read;
  std::string receipt, etag;
  bool in_doubt = false;  // A try failed, and may yet be recorded as a workspace's dependency.
};

struct SearchPlan {
  Query query;
  uint32_t limit = 10'000, most_pages = UINT32_MAX;
  std::string root;  // Empty, or a workspace's path.
  bool tracked = true;
  std::optional<Timestamp> snapshot;
  // 410 is wrong until the recent window after this time. Absent: the sending of the request.
  std::optional<Duration> recent_at;
  bool by_a_tablet = false;  // In binary, and of the node's own replica.
};
inline constexpr Duration kPinned = Duration::max() / 2, kLongAgo = -kPinned;

class User {
 public:
  User(Recorder& recorder, uint32_t id, bool uses_token);

  // A passing client with no session, which makes other random choices each time.
  User stranger();

  enum class Repeat : uint8_t { always, only_if_refused };
  // Any status but those expected is a complaint, and counts as giving up in doubt.
  Task<Reply> ask(HttpRequest request, std::vector<int> expected, Repeat repeat = Repeat::always);
  // Likewise, for the commit of a workspace.
  Task<Reply> commit(HttpRequest request, const Edit& edit);
  // Complains of a 410, for a workspace that wrote to no deleted collection.
  void check_if_gone(const Reply& commit);
  // Nothing if the first page could not be had.
  Task<std::optional<Evidence>> search(SearchPlan plan);
  // In GeoJSON, in binary or, where it can be, by the route for a single feature.
  HttpRequest write_request(const std::string& root, const std::vector<std::string>& receipts,
                            const std::vector<Write>& writes, const std::vector<Item>& marks = {});
  // Gives the writes the ids that the server made. False, with a complaint, if the reply does not fit them.
  bool take_ids(const Reply& reply, std::vector<Write>& writes);
  // A limit that makes a search take several pages.
  uint32_t small_limit();
  Task<> think(double scale = 1);
  void complain(std::string promise, const std::string& detail);

  Random& random() { return random_; }
  Recorder& recorder() { return recorder_; }
  Duration patience = 12s;    // How long to go on retrying one request, while there are faults.
  std::string account_token;  // If it is not the gateway's.

 private:
  Task<Reply> insist(HttpRequest request, std::vector<int> expected, Repeat repeat);
  Task<Result<HttpResponse>> try_once(HttpRequest request, Repeat repeat);
  void close_circle(Read& read, const Document& page, uint32_t limit);
  void add_page(Evidence& evidence, const Reply& page, const SearchPlan& plan);

  Recorder& recorder_;
  uint32_t id_;
  bool uses_token_;
  Random random_;
  std::string token_;
};

HttpRequest get(std::string target);
HttpRequest post(std::string target, Bytes body = {});
HttpRequest with_retry_key(HttpRequest request, uint64_t key);

}  // namespace varde::check
