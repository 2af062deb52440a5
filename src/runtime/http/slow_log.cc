#include "runtime/http/slow_log.h"

#include <spdlog/spdlog.h>

#include "api/http/url.h"
#include "base/thread_stats.h"

namespace varde {
namespace {

// The collection and the place.
std::string subject_of(std::string_view target) {
  constexpr size_t kLongestValue = 100;
  constexpr std::string_view kCollections = "/collections/";
  std::string text;
  const auto add = [&](std::string_view name, std::string_view value) {
    text += fmt::format(" {}={:?}", name, value.substr(0, kLongestValue));
  };
  std::string_view path = api::take_until(target, '?');
  if (const size_t at = path.find(kCollections); at != std::string_view::npos) {
    path.remove_prefix(at + kCollections.size());
    add("collection", api::take_until(path, '/'));
  }
  while (!target.empty()) {
    std::string_view value = api::take_until(target, '&');
    const std::string_view name = api::take_until(value, '=');
    if (name == "bbox" || name == "near" || name == "limit") add(name, value);
  }
  return text;
}

std::string stages_of(const RequestTrace& trace, Duration queued, Duration took) {
  std::string text;
  for (const auto& [name, time] : {std::pair{"queued", queued},
                                   {"reading", trace.reading},
                                   {"planning", trace.planning},
                                   {"voting", trace.voting},
                                   {"contending", trace.contending}}) {
    if (time >= 1ms) text += fmt::format(" {}={}ms", name, time / 1ms);
    took -= time;
  }
  if (took >= 1ms) text += fmt::format(" other={}ms", took / 1ms);
  if (trace.attempts > 1) text += fmt::format(" attempts={}", trace.attempts);
  return text;
}

std::string slow_call_since(Instant since) {
  const auto [at, shard, leader] = thread_stats.slow_call;
  if (at < since) return "";
  return fmt::format("; meanwhile this thread waited for shard {} {}", shard,
                     leader == kNoHost ? "to have a leader" : fmt::format("on node {}", node_of(leader)));
}

}  // namespace

void SlowLog::note(const HttpRequest& request, const HttpResponse& response, Instant arrived,
                   Instant started) {
  const RequestTrace& trace = response.trace;
  const auto kind = static_cast<size_t>(trace.kind);
  if (!kinds_[kind].throttle.allow()) {
    ++kinds_[kind].left_out;
    return;
  }
  const uint64_t left_out = std::exchange(kinds_[kind].left_out, 0);
  const Duration took = Loop::now() - arrived;
  spdlog::warn("slow request: {:.10} {} kind={}{} status={} took={}ms{}{}{}", request.method,
               trace.route.empty() ? "-" : trace.route, kRequestKinds[kind], subject_of(request.target),
               response.status, took / 1ms, stages_of(trace, started - arrived, took),
               slow_call_since(started),
               left_out == 0 ? "" : fmt::format("; {} more of its kind were not logged", left_out));
}

}  // namespace varde
