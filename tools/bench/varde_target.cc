#include "bench/varde_target.h"

#include <deque>

#include "bench/fleet.h"
#include "bench/long_edit.h"
#include "bench/office.h"

namespace varde::bench {
namespace {

std::vector<Write> writes_for(const FixPlan& plan, std::vector<Row> rows, const Map& map) {
  std::vector<Write> writes;
  for (const auto& [what, pick, stamp] : plan.steps) {
    if (what == Change::What::insert) {
      writes.push_back({{.number = pick, .what = what, .stamp = stamp}});
      continue;
    }
    const auto unsuited = std::ranges::partition(rows, [&](const Row& row) {
      return what == Change::What::resurvey || map.kind(row.found.number) == Kind::building;
    });
    const size_t suited = rows.size() - unsuited.size();
    if (suited == 0) continue;
    const auto row = rows.begin() + static_cast<ptrdiff_t>(pick % suited);
    writes.push_back(
        {{.number = row->found.number, .what = what, .stamp = stamp, .seen = row->found.revision}, row->id});
    rows.erase(row);
  }
  return writes;
}

ClientOptions with_few_connections(ClientOptions cluster) {
  cluster.http.min_connections = 0;
  cluster.http.reconnects = false;
  return cluster;
}

class VardeTarget final : public Target {
 public:
  VardeTarget(boost::asio::io_context& io, Record& record, const Map& map, const ClientOptions& cluster,
              bool geojson, bool own_connections)
      : io_(io),
        map_(map),
        cluster_(with_few_connections(cluster)),
        geojson_(geojson),
        own_connections_(own_connections),
        tablet_(std::make_shared<Tablet>(io, map, cluster, geojson)),
        cartographer_(io, map, cluster_, geojson),
        record_(record) {}

  Async<Status> connect(uint64_t tablets) override {
    CO_TRY(co_await tablet_->client().refresh());
    const ClusterMap& nodes = tablet_->client().map();
    if (own_connections_) {
      const double rest = record_.offered_rate > 0 ? static_cast<double>(tablets) / record_.offered_rate : 1;
      fleet_.emplace(io_, map_, with_every_node(cluster_, nodes), geojson_,
                     std::chrono::round<Duration>(rest * 1s));
    } else {
      while (sessions_.size() < tablets) sessions_.push_back(std::make_shared<Session>(Session{tablet_}));
    }
    office_.emplace(io_, map_, with_every_node(cluster_, nodes), record_);
    co_return co_await cartographer_.client().refresh();
  }

  Async<Result<uint32_t>> search(Box box, bool sample) override {
    const std::shared_ptr<Session> session = session_for(box);
    const Result<Answer> answer = co_await read(
        *session, {box, sample ? Search::Detail::digests : Search::Detail::count}, Answerer::quickest);
    if (!answer) co_return answer.error();
    record_.reply_bytes.record(answer->bytes);
    if (sample) record_.samples.push_back(sample_of(box, *answer));
    co_return answer->count;
  }

  Async<Status> fix(FixPlan plan, bool sample) override {
    const std::shared_ptr<Session> held =
        session_for(plan.box ? *plan.box : map_.block(map_.block_of(plan.steps[0].pick)).box());
    Session& session = *held;
    for (int attempt = 0; attempt < kMostFixAttempts; ++attempt) {
      Result<Answer> answer = Answer{};
      if (plan.box)
        answer = co_await read(session, {*plan.box, sample ? Search::Detail::digests : Search::Detail::rows},
                               Answerer::leader);
      if (!answer) co_return answer.error();
      const std::vector<Write> writes = writes_for(plan, answer->rows, map_);
      if (writes.empty()) co_return Done{};
      const Result<Timestamp> commit =
          co_await session.tablet->commit({}, answer->receipt, writes, &session.token);
      if (commit.is(Errc::conflict) || commit.is(Errc::not_found)) {
        ++record_.fix_conflicts;
        continue;
      }
      record_commit(record_, writes, commit);
      if (!commit) co_return commit.error();
      session.newest = std::max(session.newest, *commit);
      acknowledge(*commit);
      if (sample && plan.box) record_.samples.push_back(sample_of(*plan.box, *answer, *commit));
      co_return Done{};
    }
    co_return fail(Errc::conflict, "a fix met {} conflicts in a row", kMostFixAttempts);
  }

  Async<Status> edit(EditPlan plan, Traffic& traffic, EditHost& host) override {
    return run_long_edit(plan, cartographer_, traffic, host, record_);
  }

  Async<Status> work(OfficeJob job, Traffic& traffic, Stopwatch& watch) override {
    const Timestamp acknowledged = acknowledged_.empty() ? kNever : acknowledged_.back().commit;
    return job == OfficeJob::open_layer ? office_->open_layer(acknowledged, watch)
                                        : office_->edit_street(acknowledged, traffic, watch);
  }

 private:
  struct Acknowledged {
    Timestamp commit{};
    Instant heard;
  };

  std::shared_ptr<Session> session_for(const Box& box) {
    if (!fleet_) return sessions_[random_.below(sessions_.size())];
    return fleet_->one_in(
        *std::ranges::find_if(map_.towns(), [&](const Town& town) { return town.footprint().touches(box); }));
  }

  void acknowledge(Timestamp commit) {
    if (!acknowledged_.empty() && commit <= acknowledged_.back().commit) return;
    acknowledged_.push_back({commit, std::chrono::steady_clock::now()});
    if (acknowledged_.back().heard - acknowledged_.front().heard > 1min) acknowledged_.pop_front();
  }

  Async<Result<Answer>> read(Session& session, Search search, Answerer answerer) {
    const Timestamp known = session.newest;
    const Instant sent = std::chrono::steady_clock::now();
    search.token = &session.token;
    search.answerer = answerer;
    Result<Answer> answer = co_await session.tablet->search(search);
    if (!answer) co_return answer;
    if (cluster_.session && answer->snapshot < known) ++record_.stale_answers;
    session.newest = std::max(session.newest, answer->snapshot);
    const auto missed = std::ranges::upper_bound(acknowledged_, answer->snapshot, {}, &Acknowledged::commit);
    const Duration stale =
        missed == acknowledged_.end() ? 0ns : std::max<Duration>(sent - missed->heard, 0ns);
    record_.staleness_microseconds.record(stale / 1us);
    co_return answer;
  }

  boost::asio::io_context& io_;
  const Map& map_;
  ClientOptions cluster_;
  bool geojson_, own_connections_;
  std::shared_ptr<Tablet> tablet_;
  Tablet cartographer_;  // On shared connections, an edit would queue behind the fixes that it holds.
  Record& record_;
  std::optional<Office> office_;
  std::optional<Fleet> fleet_;
  Random random_{fresh_seed()};
  std::vector<std::shared_ptr<Session>> sessions_;
  std::deque<Acknowledged> acknowledged_;  // Rising in both members.
};

}  // namespace

TargetFactory varde_targets(const Map& map, const ClientOptions& cluster, bool geojson,
                            bool own_connections) {
  return [&map, cluster, geojson, own_connections](boost::asio::io_context& io, Record& record) {
    ClientOptions counted = cluster;
    counted.on_resend = [&record](const Error& cause) { record.note_resend(cause); };
    return std::make_unique<VardeTarget>(io, record, map, counted, geojson, own_connections);
  };
}

}  // namespace varde::bench
