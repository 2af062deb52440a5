// Reads across shards. Every answer is from one timestamp.
#pragma once

#include "coordinator/search/headway.h"
#include "coordinator/search/page_room.h"
#include "shard/protocol/evaluator.h"
#include "shard/protocol/messages.h"

namespace varde {

// The live map, or a workspace, at some time.
struct View {
  ReadTime time;
  std::optional<OverlayView> overlay;
  bool ordered = false;  // A page's rows come by position.
  ReadFrom from = ReadFrom::leader;
  bool compact = false;  // They may come as in compact_rows.h.
};

// What a session's next read must see.
inline ReadTime present_for(const Session& session) {
  return session.token ? ReadTime{ReadTime::Mode::current, *session.token} : ReadTime{ReadTime::Mode::fresh};
}

struct Answer {
  Bytes rows;
  uint32_t count = 0;
  uint64_t digest = 0;
  Timestamp at{};
  bool stubs = false;            // Never in an answer that leaves the Reader.
  std::optional<Position> next;  // Just after the last row, if more remains.
  bool compact = false;
  std::vector<Seen> roster;    // Of a few compact rows, or of a small count.
  std::vector<Key> distances;  // Of each row, in a search by distance.
};

// One feature in a view.
struct Lookup {
  std::optional<Row> base;         // In the live map.
  std::optional<Row> edit, image;  // In the overlay.
  bool unknown = false;            // There may have been a base, but that history is gone.

  // A cursor's pin may keep an old image and not its edit, which lies where the base does.
  [[nodiscard]] const std::optional<Row>& visible() const { return edit || image ? image : base; }
  [[nodiscard]] Status check_known() const;
};

struct FeatureKey {
  CollectionId collection = 0;
  FeatureId id;
  auto operator<=>(const FeatureKey&) const = default;
};

// How many shards to ask at once, at most. Each is sent the query's text, and has to compile it.
inline size_t widest_wave(const Query& query, size_t most) {
  constexpr Duration kWaveOfQueries = 100ms;
  constexpr size_t kWaveOfNames = 50'000;  // Each is a string to copy.
  if (query.fields) most = std::min(most, 1 + kWaveOfNames / (1 + query.fields->size()));
  return std::clamp<size_t>(kWaveOfQueries / Predicate::cost_to_compile(query), 1, most);
}

inline constexpr size_t kMostFetchedBytes = 128 << 20;
inline Error names_too_much() {
  return fail(Errc::too_large, "the features that one request names may take {} MB at most",
              kMostFetchedBytes >> 20);
}

class Reader {
 public:
  // With a session, long reads end when its client has gone.
  Reader(const Context& context, Instant deadline, const Session* session = nullptr)
      : context_(context), deadline_(deadline), session_(session) {}
  // Its deadline moves with the leeway's, and in_batches() notes progress.
  Reader(const Context& context, Leeway leeway, const Session* session = nullptr)
      : context_(context), deadline_(leeway.deadline()), session_(session), leeway_(leeway) {}

  [[nodiscard]] Env& env() const { return context_.env; }
  [[nodiscard]] const Context& context() const { return context_; }
  [[nodiscard]] Instant deadline() const { return deadline_; }
  // As in FetchRequest.
  [[nodiscard]] Reader for_mending() const;
  // It fetches a large row only once `make_room` has been told the size of all that it will then have.
  using MakeRoom = FunctionRef<Soon<Status>(size_t bytes)>;
  void announce_large_rows(MakeRoom make_room) { make_room_ = make_room; }
  // Moves the deadline, if the read has very many shards. A page still ends as early as before, if it can.
  void allow_time_for(const Predicate& read);
  void allow_time_for(std::span<const GridBox> areas);
  // For a page that is short of time, and cannot end where it is.
  void go_on() { page_ends_ = std::min(deadline_, env().now() + kRequestTime); }
  // For a read that cannot end early, and has just got further.
  void allow_more_time() { put_off(std::max<Duration>(env().now() + kRequestTime - deadline_, 0s)); }
  void note_progress();  // As in Leeway.
  // These may wait for another thread, but no longer than the request has.
  Soon<Result<Predicate>> compile(const Query& query);
  Task<Result<std::shared_ptr<const QuerySet>>> index(std::vector<Query> queries);
  Task<Status> settle(Evaluator& evaluator, FunctionRef<void()> step);  // Repeats it until it misses nothing.

  Task<Result<Answer>> page(const Predicate& read, View view, Position from, uint32_t limit, PageRoom& room,
                            Layer::Kind kind = Layer::Kind::features);
  // Every page. Returns the time of the read.
  Task<Result<Timestamp>> for_each(const Predicate& read, View view,
                                   FunctionRef<void(Feature, Timestamp)> visit,
                                   Layer::Kind kind = Layer::Kind::features);

  // Unless the time is exact, each shard chooses its own, and the reply has the latest.
  Task<Result<FetchRequest::Reply>> fetch(std::vector<FetchRequest::Wanted> wanted, ReadTime time);
  struct Lookups {
    std::vector<Lookup> found;
    Timestamp at{};
  };
  Task<Result<Lookups>> look_up(std::span<const FeatureKey> features, View view);

  // Leaders on this host answer without a wait, so a loop of reads must let other requests in, and keep time.
  Task<Status> pause();
  // Whether a page should end where it is, rather than go on with another step like the one since `began`.
  [[nodiscard]] bool is_short_of_time(Instant began) const;
  // For a read that may keep leaders busy for long. Cancels it at the deadline, or when the client has gone.
  template <class T>
  Task<Result<T>> while_wanted(Task<Result<T>> read) {
    Scope scope;
    const Future<Result<T>> result = start(context_.env, scope, std::move(read));
    if (!result.ready()) scope.spawn(detail::fulfil(until_unwanted<T>(), result));
    co_return co_await result;
  }
  // Calls take(first, count) for all the items, until it returns false. A batch that takes much memory
  // to look up fails with Errc::too_large, and comes again in smaller ones.
  Task<Status> in_batches(size_t items, FunctionRef<Task<Result<bool>>(size_t, size_t)> take);

  // An exact time for a read of the view from several shards.
  Task<Result<Timestamp>> common_time(GridBox area, View view);
  // A time at or above every commit to the areas that has been acknowledged.
  Task<Result<Timestamp>> fresh_time(std::vector<GridBox> areas);
  // Calls `read` with such a time. It first tries a guess, which saves a round, if the areas have few shards.
  // The reads that it then makes must go to all those, and check the guess.
  Task<Status> at_a_fresh_time(std::vector<GridBox> areas, FunctionRef<Task<Status>(ReadTime)> read);
  // As fresh_time(), for a pin: commits that are sent afterwards go above it.
  Task<Result<Timestamp>> settled_time(std::optional<GridBox> only = {});

 private:
  using FoundRow = std::pair<Feature, Timestamp>;

  void put_off(Duration more);  // Its deadline, and that of its session's request.
  [[nodiscard]] Status check_wanted(Duration grace = {}) const;
  // The grace lets the router speak first, if the cause is a shard without a majority.
  template <class T>
  Task<Result<T>> until_unwanted() {
    constexpr Duration kPeriod = 100ms;
    while (true) {
      co_await sleep(context_.env, kPeriod);
      CO_TRY(check_wanted(kPeriod));
    }
  }

  Task<Result<Answer>> page_by_id(const Predicate& read, View view);
  enum class Stubs : uint8_t { kept, replaced };
  Task<Result<Answer>> gather(const Predicate& read, View view, Position from, uint32_t limit, PageRoom& room,
                              Layer::Kind kind, Stubs stubs);
  Task<Result<Answer>> replace_stubs(const Predicate& read, View view, Position from, uint32_t limit,
                                     PageRoom& room, Layer::Kind kind, Answer part);
  Task<Status> append_whole(const Predicate& read, View view, const Answer& part, uint32_t limit,
                            PageRoom& room, Answer& answer);
  Task<Status> fetch_whole(CollectionId collection, View view, std::span<const FoundRow> rows);

  const Context& context_;
  Instant deadline_;
  Instant page_ends_ = deadline_;
  const Session* session_;
  std::optional<Leeway> leeway_;
  size_t whole_batch_ = 8;
  bool in_batch_ = false;  // Of several items, so that a fetch can be repeated with fewer.
  bool for_mending_ = false;
  size_t fetched_bytes_ = 0;
  std::optional<MakeRoom> make_room_;
};

}  // namespace varde
