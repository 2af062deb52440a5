#include "bench/fleet.h"

#include "bench/traffic.h"

namespace varde::bench {
namespace {

constexpr Duration kLongestRest = 10s;
constexpr size_t kSeeds = 3;

}  // namespace

Fleet::Fleet(boost::asio::io_context& io, const Map& map, ClientOptions cluster, bool geojson, Duration rest)
    : io_(io),
      map_(map),
      cluster_(std::move(cluster)),
      urls_(std::exchange(cluster_.urls, {})),
      geojson_(geojson),
      rest_(rest),
      random_(fresh_seed()) {}

std::shared_ptr<Session> Fleet::one_in(const Town& town) {
  const Instant now = std::chrono::steady_clock::now();
  if (now >= next_sweep_) switch_off_the_idle(now);
  std::deque<std::shared_ptr<Session>>& sessions = towns_[&town];
  // The last of those that have rested, so that a town which needs fewer leaves the first ones idle.
  const auto busy = std::ranges::upper_bound(sessions, now - rest_, {}, &Session::used);
  std::shared_ptr<Session> session = busy == sessions.begin() ? switch_on() : *std::prev(busy);
  if (busy != sessions.begin()) sessions.erase(std::prev(busy));
  session->used = now;
  return sessions.emplace_back(std::move(session));
}

std::shared_ptr<Session> Fleet::switch_on() {
  ClientOptions own = cluster_;
  while (own.urls.size() < kSeeds) own.urls.push_back(urls_[random_.below(urls_.size())]);
  return std::make_shared<Session>(Session{std::make_shared<Tablet>(io_, map_, own, geojson_)});
}

void Fleet::switch_off_the_idle(Instant now) {
  next_sweep_ = now + 1s;
  for (auto& [town, sessions] : towns_) {
    while (!sessions.empty() && sessions.front()->used + rest_ + kLongestRest < now) sessions.pop_front();
  }
}

}  // namespace varde::bench
