#include "bench/long_edit.h"

#include "bench/families.h"

namespace varde::bench {
namespace {

constexpr size_t kMostRebases = 10;
constexpr size_t kWritesPerRequest = 2000;
constexpr Duration kLargeCommitTimeout = 2min, kDiscardTimeout = 20s;

Instant now() { return std::chrono::steady_clock::now(); }

class LongEdit {
 public:
  LongEdit(EditPlan plan, Tablet& tablet, Traffic& traffic, EditHost& host, Record& record)
      : plan_(plan), tablet_(tablet), map_(tablet.map()), traffic_(traffic), host_(host), record_(record) {}

  Async<Status> run() {
    if (Status opened = co_await open(); !opened) co_return opened;
    const Status worked = co_await work();
    if (!landed_) (void)co_await call("DELETE", "");
    co_return worked;
  }

 private:
  Async<Result<Bytes>> call(std::string method, std::string_view path, Bytes body = {}) {
    HttpRequest request = json_request(std::move(method), service_ + std::string(path), std::move(body));
    if (request.method == "POST" && (path.empty() || path == "/commit"))
      request.headers.emplace_back("idempotency-key", tablet_.client().new_retry_key());
    const Duration timeout =
        request.method == "DELETE" ? kDiscardTimeout : std::min(kLargeCommitTimeout, host_.time_left());
    if (timeout <= 0s) co_return Error{Errc::unavailable, "it was still landing long after the run's end"};
    co_return co_await tablet_.client().fetch(
        std::move(request), {.near = centre_key(plan_.area()), .repeatable = true, .timeout = timeout});
  }

  Async<Status> open() {
    const Box area = plan_.area();
    const double margin = 2 * plan_.town->block_width;
    const Result<Bytes> opened =
        co_await call("POST", "",
                      fmt::format(R"({{"name":"benchmark","bbox":[{},{},{},{}]}})", area.min_x - margin,
                                  area.min_y - margin, area.max_x + margin, area.max_y + margin));
    if (!opened) co_return opened.error();
    service_.append("/").append(plain_member(*opened, "id"));
    base_ = timestamp_member(*opened, "base");
    co_return Done{};
  }

  Async<Status> work() {
    if (plan_.city_wide) {
      // A capital's roads take minutes. If the run ends first, so does the edit.
      CO_TRY(co_await read_roads(plan_.area(), Search::Detail::count, now() + host_.time_left()));
    }
    for (uint32_t row = 0; row < plan_.rows; ++row) {
      if (!co_await host_.reach(static_cast<double>(row) / plan_.rows)) co_return Done{};
      const Instant start = now();
      if (Status done = co_await redraw_row(row); !done) co_return done;
      host_.timed(Operation::edit_step, start);
    }
    if (!co_await host_.reach(1)) co_return Done{};
    const Instant start = now();
    const Status landed = co_await land();
    if (landed) host_.timed(Operation::landing, start);
    co_return landed;
  }

  Async<Result<Answer>> read_roads(const Box& box, Search::Detail detail, Instant until = Instant::max()) {
    return tablet_.search({.box = box,
                           .detail = detail,
                           .service = service_,
                           .parameters = plan_.contested ? "&filter=kind%3D%27road%27"
                                                         : "&filter=kind%3D%27road%27&properties=n,shape",
                           .until = until});
  }

  Async<Status> redraw_row(uint32_t row) {
    const Result<Answer> roads = co_await read_roads(plan_.rows_box(row, 1), Search::Detail::rows);
    if (!roads) co_return roads.error();
    const uint64_t first_block =
        plan_.town->first_block + uint64_t{plan_.row + row} * plan_.town->columns + plan_.column;
    const uint64_t quota = plan_.writes * (row + 1) / plan_.rows;
    const size_t sent = writes_.size();
    for (const auto& [id, road] : roads->rows) {
      if (writes_.size() < quota && map_.block_of(road.number) - first_block < plan_.columns) {
        writes_.push_back(
            {{.number = road.number, .what = Change::What::reshape, .stamp = traffic_.stamp()}, id});
      }
    }
    while (writes_.size() < quota) {
      const uint64_t number = traffic_.new_number(first_block + traffic_.random().below(plan_.columns));
      writes_.push_back({{.number = number, .what = Change::What::insert, .stamp = traffic_.stamp()}});
    }
    co_return co_await send_from(sent);
  }

  Async<Status> send_from(size_t sent) {
    for (; sent < writes_.size(); sent += kWritesPerRequest) {
      const std::span some =
          std::span(writes_).subspan(sent, std::min(kWritesPerRequest, writes_.size() - sent));
      const Result<Timestamp> written = co_await tablet_.commit(service_, {}, {some.begin(), some.end()});
      if (!written) co_return written.error();
    }
    co_return Done{};
  }

  Async<Result<Timestamp>> try_commit() {
    const Result<Bytes> reply = co_await call("POST", "/commit");
    const Result<Timestamp> commit =
        reply ? Result<Timestamp>(timestamp_member(*reply, "commit")) : reply.error();
    record_commit(record_, writes_, commit);
    landed_ = static_cast<bool>(commit);
    co_return commit;
  }

  // The first rebase holds nobody up. If the edit is outrun even so, it takes a hold for the next.
  Async<Status> land() {
    EditOutcome outcome{plan_.area(), plan_.contested, writes_.size()};
    while (outcome.attempts.size() <= kMostRebases) {
      const Instant start = now();
      const Result<Timestamp> commit = co_await try_commit();
      if (!commit.is(Errc::conflict)) {
        if (!commit) co_return commit.error();
        outcome.attempts.push_back({base_, *commit});
        outcome.commit_time = now() - start;
        break;
      }
      const Result<Timestamp> base = co_await rebase(!outcome.attempts.empty());
      if (!base) co_return base.error();
      if (outcome.attempts.empty()) outcome.met_a_tied_fix = families_.has_met_a_fix();
      outcome.attempts.push_back({std::exchange(base_, *base), *base, true});
      CO_TRY(co_await redraw_overruled());
    }
    record_.edits.push_back(std::move(outcome));
    if (!landed_)
      co_return fail(Errc::conflict, "a long edit was still refused after {} rebases", kMostRebases);
    co_return Done{};
  }

  Async<Result<Timestamp>> rebase(bool with_hold) {
    // Without the hold, if it is refused, the rebase may still succeed.
    if (with_hold) (void)co_await call("POST", "/hold");
    Result<Bytes> conflicts = co_await call("GET", "/conflicts");
    for (; conflicts; conflicts = co_await call("GET", "/conflicts?cursor=" + next_cursor(*conflicts))) {
      families_.read(*conflicts);
      if (next_cursor(*conflicts).empty()) break;
    }
    if (!conflicts) co_return conflicts.error();
    const Result<Bytes> rebased =
        co_await call("POST", "/rebase",
                      fmt::format(R"({{"upTo":"{}","others":"mine"}})", plain_member(*conflicts, "upTo")));
    if (!rebased) co_return rebased.error();
    co_return timestamp_member(*rebased, "base");
  }

  // A neighbour that has got back an old shape would otherwise keep a colleague's stamp.
  Async<Status> redraw_overruled() {
    std::map<uint64_t, FeatureId> roads = families_.take_contested();
    for (const Write& write : writes_) roads.erase(write.change.number);
    const size_t sent = writes_.size();
    for (const auto& [number, id] : roads)
      writes_.push_back({{.number = number, .what = Change::What::reshape, .stamp = traffic_.stamp()}, id});
    co_return co_await send_from(sent);
  }

  EditPlan plan_;
  Tablet& tablet_;
  const Map& map_;
  Traffic& traffic_;
  EditHost& host_;
  Record& record_;
  std::string service_ = "/workspaces";
  Timestamp base_{};
  std::vector<Write> writes_;
  Families families_{map_};
  bool landed_ = false;
};

}  // namespace

Async<Status> run_long_edit(EditPlan plan, Tablet& tablet, Traffic& traffic, EditHost& host, Record& record) {
  LongEdit edit(plan, tablet, traffic, host, record);
  co_return co_await edit.run();
}

void record_commit(Record& record, const std::vector<Write>& writes, const Result<Timestamp>& commit) {
  if (!commit && !commit.is(Errc::outcome_unknown)) return;
  for (const Write& write : writes)
    record.changes.emplace_back(write.change).commit = commit ? *commit : kForever;
}

}  // namespace varde::bench
