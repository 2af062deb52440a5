#include "api/corrections.h"

#include "base/numbers.h"
#include "base/promptness.h"
#include "catalog/admin.h"
#include "catalog/routing/lead_changes.h"

namespace varde::api {
namespace {

constexpr size_t kBytesOfHeaders = 2900;  // Some proxies allow a reply 4 KB of headers.

void correct_route(const Call& call, HttpResponse& response) {
  const std::optional<Key> near = parse_hex(call.header("varde-near").value_or(""));
  const bool wants_readers = call.header("varde-readers").has_value();
  const std::optional<Lead> route = near ? call.admin.route_of(*near, wants_readers) : std::nullopt;
  if (!route) return;
  if (route->searchers > 1) {
    if (route->is_on_this_node && !wants_readers && call.header("varde-read") == "here") return;
    response.headers.emplace_back("Varde-Threads", std::to_string(route->searchers));
  }
  response.headers.emplace_back("Varde-Route", fmt::format("{:016x} {:016x} {}", route->keys.begin,
                                                           route->keys.end, route->leader.url));
  response.headers.emplace_back("Varde-Thread", std::to_string(route->leader.lane));
  std::string list;
  for (const auto& [url, lane] : route->followers)
    fmt::format_to(std::back_inserter(list), "{}{} {}", list.empty() ? "" : " ", url, lane);
  if (!list.empty())
    response.headers.emplace_back(route->popular ? "Varde-Readers" : "Varde-Followers", std::move(list));
}

void state_load(const Call& call, HttpResponse& response) {
  if (const StatedLoad load = to_state(call.admin.load()); load > 0 && call.header("varde-near"))
    response.headers.emplace_back("Varde-Load", std::to_string(load));
}

void list_changes(const Call& call, std::string_view after, HttpResponse& response) {
  uint64_t last = parse_hex(after).value_or(0);
  std::string list;
  size_t others = 0;
  for (const auto& [name, value] : response.headers) others += name.size() + value.size();
  for (const LeadChanges::Change& change : call.admin.lead_changes().after(last, call.env.now())) {
    if (others + list.size() >= kBytesOfHeaders) break;
    last = change.number;
    if (const std::optional<Lead> route = call.admin.route_of(change.keys.begin, /*even_here=*/false)) {
      fmt::format_to(std::back_inserter(list), ",{:016x} {:016x} {} {}", route->keys.begin, route->keys.end,
                     route->leader.url, route->leader.lane);
    } else if (change.gained) {
      fmt::format_to(std::back_inserter(list), ",{:016x} {:016x}", change.keys.begin, change.keys.end);
    }
  }
  if (!list.empty()) response.headers.emplace_back("Varde-Changes", format_hex(last) + list);
}

}  // namespace

void correct_routes(const Call& call, HttpResponse& response) {
  if (call.is_stranger) return;
  correct_route(call, response);
  state_load(call, response);
  if (const auto after = call.header("varde-changes"); after && response.status < 400)
    list_changes(call, *after, response);
}

}  // namespace varde::api
