// The tablets of one thread of the load generator.
#pragma once

#include <deque>

#include "bench/tablet.h"

namespace varde::bench {

struct Session {
  std::shared_ptr<Tablet> tablet;
  std::string token;
  Timestamp newest = kNever;  // That it has seen or written.
  Instant used;
};

// Tablets that each have their own connections, learn their routes from replies, and stay within one town.
// They are switched on as a town's traffic needs them, and off when it has moved on.
class Fleet {
 public:
  // Each tablet knows a few of the cluster's URLs at first, and rests for `rest` between operations.
  Fleet(boost::asio::io_context& io, const Map& map, ClientOptions cluster, bool geojson, Duration rest);

  std::shared_ptr<Session> one_in(const Town& town);

 private:
  std::shared_ptr<Session> switch_on();
  void switch_off_the_idle(Instant now);

  boost::asio::io_context& io_;
  const Map& map_;
  ClientOptions cluster_;
  std::vector<std::string> urls_;
  bool geojson_;
  Duration rest_;
  Random random_;
  std::map<const Town*, std::deque<std::shared_ptr<Session>>> towns_;  // The longest rested first.
  Instant next_sweep_;
};

}  // namespace varde::bench
