#include "runtime/metrics.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <functional>
#include <utility>

#include "runtime/allocator.h"
#include "runtime/posix.h"

namespace varde {
namespace {

// Their series start at zero, since rate() cannot see the rise of one that has just appeared.
constexpr std::array<size_t, 8> kWatchedStatuses{200, 401, 403, 429, 500, 503, 504, 507};

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

class Exposition {
 public:
  explicit Exposition(std::span<const Metrics* const> lanes) : lanes_(lanes) {}
  std::string text;

  template <class Pick>
  int64_t sum(Pick pick) const {
    int64_t total = 0;
    for (const Metrics* lane : lanes_) total += std::invoke(pick, *lane).get();
    return total;
  }

  void family(std::string_view name, std::string_view type, std::string_view help) {
    text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
  }

  template <class Number>
  void value(std::string_view name, Number value, std::string_view help) {
    family(name, name.ends_with("_total") ? "counter" : "gauge", help);
    text += fmt::format("{} {}\n", name, value);
  }

  void histogram(std::string_view name, Histogram Metrics::* which, std::string_view help) {
    family(name, "histogram", help);
    buckets(name, "", which);
  }

  template <class Pick>
  void buckets(std::string_view name, const std::string& label, Pick pick) {
    int64_t count = 0;
    for (size_t i = 0; i <= Histogram::kBounds.size(); ++i) {
      count += sum([&](const Metrics& lane) -> auto& { return std::invoke(pick, lane).buckets[i]; });
      const auto bound =
          i < Histogram::kBounds.size() ? fmt::to_string(seconds(Histogram::kBounds[i])) : "+Inf";
      text +=
          fmt::format("{}_bucket{{{}le=\"{}\"}} {}\n", name, label.empty() ? "" : label + ",", bound, count);
    }
    const Duration total{
        sum([&](const Metrics& lane) -> auto& { return std::invoke(pick, lane).nanoseconds; })};
    text += fmt::format("{0}_sum{1} {2}\n{0}_count{1} {3}\n", name, label.empty() ? "" : "{" + label + "}",
                        seconds(total), count);
  }

 private:
  std::span<const Metrics* const> lanes_;
};

Duration cpu_time(clockid_t clock) {
  timespec used{};
  clock_gettime(clock, &used);
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

}  // namespace

void LongestTurn::note_turn(Instant now) {
  if (now - sampled_ < 1ms) return;  // That clock takes a system call.
  sampled_ = now;
  if (now - period_began_ > 2s) {
    period_began_ = now;
    period_before_.set(period_.get());
    period_.set(0);
  }
  const Duration before = std::exchange(used_, cpu_time(CLOCK_THREAD_CPUTIME_ID));
  period_.set(std::max(period_.get(), (used_ - before).count()));
}

std::string format_metrics(std::span<const Metrics* const> lanes, std::span<const Figure> figures) {
  Exposition out(lanes);
  out.family("varde_http_replies_total", "counter", "Replies by status.");
  for (size_t status = 0; status < lanes.front()->replies.size(); ++status) {
    const int64_t count = out.sum([&](const Metrics& lane) -> auto& { return lane.replies[status]; });
    if (count > 0 || std::ranges::count(kWatchedStatuses, status) > 0)
      out.text += fmt::format("varde_http_replies_total{{status=\"{}\"}} {}\n", status, count);
  }
  out.histogram("varde_http_read_seconds", &Metrics::reads, "Time to answer a GET.");
  out.histogram("varde_http_write_seconds", &Metrics::writes, "Time to answer any other request.");
  out.family("varde_request_seconds", "histogram", "Time to answer, by kind of request.");
  for (size_t kind = 0; kind < kRequestKinds.size(); ++kind) {
    out.buckets("varde_request_seconds", fmt::format("kind=\"{}\"", kRequestKinds[kind]),
                [&](const Metrics& lane) -> auto& { return lane.by_kind[kind]; });
  }
  out.value("varde_slow_requests_total", out.sum(&Metrics::slow_requests),
            "Requests that took over --slow-request-ms.");
  out.value("varde_conflicts_total", out.sum(&Metrics::conflicts), "Writes and commits that got 409 or 412.");
  out.histogram("varde_loop_turn_seconds", &Metrics::turns, "Time that one turn of an event loop took.");
  Duration longest_turn{};
  for (const Metrics* lane : lanes) longest_turn = std::max(longest_turn, lane->longest_turn.get());
  out.value("varde_loop_longest_turn_seconds", seconds(longest_turn),
            "The most CPU time that one turn took, in the last two to four seconds.");
  out.histogram("varde_log_write_seconds", &Metrics::log_jobs, "Time to write and sync a batch of the log.");
  out.value("varde_http_connections", out.sum(&Metrics::connections), "Open client connections.");
  out.value("varde_http_connection_moves_total", out.sum(&Metrics::moved_connections),
            "Times that a connection moved to the thread that a request named.");
  out.value("varde_http_requests", out.sum(&Metrics::requests), "Requests in progress.");
  out.value("varde_http_buffered_bytes", out.sum(&Metrics::buffered_bytes), "Bodies on their way in or out.");
  out.value("varde_http_reply_bytes_total", out.sum(&Metrics::reply_bytes), "Bodies of replies.");
  out.value("varde_peer_links", out.sum(&Metrics::links), "Connections to other nodes.");
  out.value("varde_peer_sent_bytes_total", out.sum(&Metrics::sent_bytes), "Sent to other nodes.");
  out.value("varde_peer_received_bytes_total", out.sum(&Metrics::received_bytes),
            "Received from other nodes.");
  out.value("varde_peer_dropped_messages_total", out.sum(&Metrics::dropped_messages),
            "Dropped at a full queue.");
  for (const Figure& figure : figures) out.value(figure.name, figure.value, figure.help);
  out.value("varde_lanes", lanes.size(), "Event loops.");
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  out.value("varde_disk_read_bytes_total", usage.ru_inblock * 512, "Read from disks, for whatever purpose.");
  out.value("process_cpu_seconds_total", seconds(cpu_time(CLOCK_PROCESS_CPUTIME_ID)),
            "User and system CPU time.");
  out.value("process_resident_memory_bytes", resident_bytes().all, "Resident memory.");
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  out.value("process_max_fds", files.rlim_cur, "The limit on open files and connections.");
  out.value("process_open_fds", Fd::count(), "Open files and connections.");
  return std::move(out.text);
}

}  // namespace varde
