#include "bench/driver.h"

#include <atomic>
#include <cmath>
#include <csignal>
#include <set>
#include <thread>

#include "bulk/loader.h"

namespace varde::bench {
namespace {

constexpr double kEditsPerOperationRate = 3000.0 / 68'000, kTabletsPerOperationRate = 40'000.0 / 68'000;
constexpr double kClosedLoopRate = 20'000;  // What is assumed in counting its tablets.
constexpr uint32_t kLargeResult = 1000;
constexpr size_t kMostUnderWay = 8192;   // In the process. Further operations wait, and their delay counts.
constexpr Duration kLongestDelay = 10s;  // An operation that cannot start by then has failed.
constexpr Duration kTimeToLand = 20s;    // After the end. An edit that takes longer has failed.
constexpr size_t kMostFailureCauses = 20;
constexpr size_t kAuditors = 8;

std::atomic<bool> stop_requested = false;

Instant now() { return std::chrono::steady_clock::now(); }
Duration from_seconds(double seconds) { return Duration(static_cast<int64_t>(seconds * 1e9)); }
double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

struct Schedule {
  Instant start, measure_from, end;
  int64_t measure_from_unix = 0;
  Instant opening_from, opening_end;  // Of the first long edits.
};

// Measuring starts on a whole second of the wall clock, so that timelines of several machines line up.
Schedule plan_schedule(const LoadOptions& options) {
  const double unix_now = to_seconds(std::chrono::system_clock::now().time_since_epoch());
  const double start = options.start_at ? static_cast<double>(*options.start_at) : unix_now + 0.3;
  const double measure_from = std::ceil(start + options.opening_seconds + options.warm_up_seconds);
  const Instant from = now() + from_seconds(measure_from - unix_now);
  const Instant warm_up = from - from_seconds(options.warm_up_seconds);
  return {.start = warm_up,
          .measure_from = from,
          .end = from + from_seconds(options.seconds),
          .measure_from_unix = static_cast<int64_t>(measure_from),
          .opening_from = warm_up - from_seconds(options.opening_seconds),
          .opening_end = options.opening_seconds > 0 ? warm_up : from};
}

// One thread's share of the load.
class Lane : Stopwatch {
 public:
  Lane(const Map& map, const LoadOptions& options, const Schedule& schedule, unsigned index)
      : map_(map),
        options_(options),
        schedule_(schedule),
        index_(options.part.index * options.threads + index),
        lanes_(options.part.count * options.threads),
        traffic_(map, options.traffic, options.seed, 2 * index_),
        edit_traffic_(map, options.traffic, options.seed, 2 * index_ + 1) {}

  Result<Record> run(const TargetFactory& make_target) {
    target_ = make_target(io_, record_);
    const double rate = options_.clients > 0 ? 0 : options_.rate;
    const uint64_t tablets = options_.tablets.value_or(
        std::llround(kTabletsPerOperationRate * (rate > 0 ? rate : kClosedLoopRate)));
    record_.offered_rate = rate / lanes_;
    TRY(block_on(io_, target_->connect(std::max<uint64_t>(share_of(tablets), 1))));
    record_.open_edits =
        share_of(options_.traffic.edits.value_or(std::llround(rate * kEditsPerOperationRate)));
    for (uint64_t edit = 0; edit < record_.open_edits; ++edit) spawn(keep_an_edit_open());
    for (uint64_t client = 0; client < share_of(options_.clients); ++client) spawn(closed_loop());
    if (rate > 0) spawn(open_loop());
    if (options_.traffic.office > 0) {
      for (const OfficeJob job : {OfficeJob::open_layer, OfficeJob::edit_street}) spawn(office_loop(job));
    }
    finish_tasks();
    audit();
    target_.reset();
    return std::move(record_);
  }

 private:
  class EditClock final : public EditHost {
   public:
    EditClock(Lane& lane, Duration lifetime) : lane_(lane), opened_(now()), lifetime_(lifetime) {}
    Async<bool> reach(double share) override {
      const bool reached = co_await lane_.wait_until(opened_ + from_seconds(share * to_seconds(lifetime_)));
      // Thousands of workspaces are not discarded at once, nor while the last operations are timed.
      if (!reached)
        co_await sleep_for(
            lane_.edit_traffic_.random().between(100ms, 100ms + 2ms * lane_.record_.open_edits));
      co_return reached;
    }
    [[nodiscard]] Duration time_left() const override { return lane_.schedule_.end + kTimeToLand - now(); }
    void timed(Operation operation, Instant start) override { lane_.succeeded(operation, start); }

   private:
    Lane& lane_;
    Instant opened_;
    Duration lifetime_;
  };

  [[nodiscard]] uint64_t share_of(uint64_t total) const { return (total + lanes_ - 1 - index_) / lanes_; }
  [[nodiscard]] bool over(Instant time) const { return stop_requested || time >= schedule_.end; }

  void spawn(Async<> task) {
    ++tasks_;
    boost::asio::co_spawn(io_, std::move(task), [this](const std::exception_ptr& thrown) {
      if (thrown) std::rethrow_exception(thrown);
      --tasks_;
    });
  }

  void finish_tasks() {
    io_.restart();
    while (tasks_ > 0) io_.run_one();
  }

  // False if the run ends first.
  Async<bool> wait_until(Instant time) {
    for (Instant present = now(); !over(present); present = now()) {
      if (present >= time) co_return true;
      co_await sleep_for(std::min<Duration>(std::min(time, schedule_.end) - present, 2s));
    }
    co_return false;
  }

  bool is_spared_by_the_ramp(Instant due) {
    const double passed = to_seconds(due - schedule_.start);
    const double ramp = std::min(options_.ramp_seconds, options_.warm_up_seconds);
    return passed < ramp && !traffic_.random().chance(passed / ramp);
  }

  Async<> open_loop() {
    const size_t most_tasks = kMostUnderWay / options_.threads + record_.open_edits;
    for (Instant due = schedule_.start; !over(due); due += traffic_.next_gap(record_.offered_rate)) {
      if (is_spared_by_the_ramp(due)) continue;
      if (const Duration wait = due - now(); wait > 0ns) co_await sleep_for(wait);
      while (tasks_ > most_tasks && now() - due < kLongestDelay) co_await sleep_for(1ms);
      if (const Duration late = now() - due; late < kLongestDelay) {
        if (due >= schedule_.measure_from) record_.lateness_microseconds.record(std::max(late, 0ns) / 1us);
        spawn(operate(due));
      } else {
        failed(due, {Errc::overloaded, "too many operations were under way to start another"});
      }
    }
  }

  Async<> office_loop(OfficeJob job) {
    const double rate = options_.traffic.office / static_cast<double>(lanes_);
    for (Instant due = schedule_.start; co_await wait_until(due += edit_traffic_.next_gap(rate));)
      spawn(work(job, due));
  }

  Async<> work(OfficeJob job, Instant due) {
    edit_traffic_.set_time(due - schedule_.start);
    const Status done = co_await target_->work(job, edit_traffic_, *this);
    if (done) co_return;
    failed(due, {done.error().code, "office: " + done.error().detail});
    if (due >= schedule_.measure_from) ++record_.office_failures;
  }

  Async<> closed_loop() {
    co_await wait_until(schedule_.start);
    for (Instant start = now(); !over(start); start = now()) co_await operate(start);
  }

  Async<> operate(Instant due) {
    traffic_.set_time(due - schedule_.start);
    const bool sample = due >= next_sample_;
    if (sample)
      next_sample_ = due + from_seconds(options_.threads / std::max(options_.samples_per_second, 1e-6));
    const Operation operation = traffic_.next_operation();
    if (operation == Operation::search) {
      const Result<uint32_t> found = co_await target_->search(traffic_.search_box(), sample);
      if (!found) co_return failed(due, found.error());
      if (due >= schedule_.measure_from) record_.result_sizes.record(*found);
      co_return succeeded(*found > kLargeResult ? Operation::large_search : Operation::search, due);
    }
    const Status fixed =
        co_await target_->fix(operation == Operation::fix ? traffic_.fix() : traffic_.insert(), sample);
    fixed ? succeeded(operation, due) : failed(due, fixed.error());
  }

  // The first edits have only part of their lifetime left, so that they land at the steady rate at once.
  Async<> keep_an_edit_open() {
    Random& random = edit_traffic_.random();
    const Duration lifetime = from_seconds(options_.traffic.edit_seconds);
    Instant next =
        schedule_.opening_from + random.between({}, schedule_.opening_end - schedule_.opening_from);
    for (Duration left = random.between({}, lifetime); co_await wait_until(next); left = lifetime) {
      const Instant start = now();
      edit_traffic_.set_time(std::max(start, schedule_.start) - schedule_.start);
      EditClock clock(*this, left);
      const Status done = co_await target_->edit(edit_traffic_.edit(), edit_traffic_, clock);
      if (!done)
        failed(std::min(now(), schedule_.end - 1ns),
               {done.error().code, "long edit: " + done.error().detail});
      next = done ? start : now() + 1s;
    }
  }

  void audit() {
    std::set<uint64_t> edited;
    for (const Change& change : record_.changes) edited.insert(map_.block_of(change.number));
    std::vector<uint64_t> blocks(edited.begin(), edited.end());
    for (size_t index = blocks.size(); index > 1; --index)
      std::swap(blocks[index - 1], blocks[traffic_.random().below(index)]);
    blocks.resize(std::min<size_t>(blocks.size(), options_.audited_blocks / options_.threads));
    for (size_t auditor = 0; auditor < kAuditors; ++auditor) spawn(read_back(blocks));
    finish_tasks();
  }

  Async<> read_back(std::vector<uint64_t>& blocks) {
    while (!blocks.empty()) {
      const Box box = map_.block(blocks.back()).box();
      blocks.pop_back();
      if (const Result<uint32_t> found = co_await target_->search(box, true); !found) {
        failed(schedule_.end - 1ns, {found.error().code, "final audit: " + found.error().detail});
        co_return;
      }
    }
  }

  Second* second_of(Instant time) {
    if (time < schedule_.measure_from) return nullptr;
    return &record_.timeline[schedule_.measure_from_unix + (time - schedule_.measure_from) / 1s];
  }

  void succeeded(Operation operation, Instant start) {
    const Instant end = now();
    if (Second* second = second_of(start)) second->microseconds[operation].record((end - start) / 1us);
    if (of_a_tablet(operation) && end >= schedule_.measure_from && !over(end)) ++record_.completed;
  }

  void timed(Operation operation, Instant start) override { succeeded(operation, start); }

  void failed(Instant start, const Error& error) {
    if (options_.verbose)
      fmt::print(stderr, "{:.3f} s: {}\n", to_seconds(start - schedule_.measure_from), error.detail);
    Second* second = second_of(start);
    if (second == nullptr) return;
    ++second->failed;
    const bool room = record_.failures.size() < kMostFailureCauses || record_.failures.contains(error.detail);
    ++record_.failures[room ? error.detail : "other causes"];
  }

  const Map& map_;
  const LoadOptions& options_;
  const Schedule& schedule_;
  uint64_t index_, lanes_;  // Among all threads of all parts.
  Traffic traffic_, edit_traffic_;
  Record record_;
  boost::asio::io_context io_{1};
  std::unique_ptr<Target> target_;
  size_t tasks_ = 0;
  Instant next_sample_;
};

void stop_on_signals() {
  struct sigaction action{};
  action.sa_handler = [](int) { stop_requested = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
}

void measure_cpu(const std::stop_token& abandoned, const LoadOptions& options, const Schedule& schedule,
                 Record& record) {
  const auto pause_before = [&](Instant time) {
    std::this_thread::sleep_until(std::min(time, now() + 500ms));
    return now() < time && !stop_requested && !abandoned.stop_requested();
  };
  while (pause_before(schedule.measure_from)) {
  }
  CpuMeter servers(options.servers);
  const double own_before = own_cpu_seconds();
  while (pause_before(schedule.end)) servers.seconds();
  record.server_cpu_seconds = servers.seconds();
  record.own_cpu_seconds = own_cpu_seconds() - own_before;
  record.seconds = std::clamp(to_seconds(now() - schedule.measure_from), 0.0, options.seconds);
}

}  // namespace

Result<Record> drive(const Map& map, const LoadOptions& options, const TargetFactory& make_target) {
  stop_on_signals();
  const Schedule schedule = plan_schedule(options);
  Record record{.seed = options.seed, .map = map.spec()};
  std::jthread meter(
      [&](const std::stop_token& abandoned) { measure_cpu(abandoned, options, schedule, record); });
  std::vector<Record> lanes(options.threads);
  TRY(run_in_threads(options.threads, [&](unsigned index) -> Status {
    lanes[index] = TRY(Lane(map, options, schedule, index).run(make_target));
    return Done{};
  }));
  meter.join();
  for (Record& lane : lanes) record.add(std::move(lane));
  return record;
}

bool interrupted() { return stop_requested; }

}  // namespace varde::bench
