// What users of a desktop GIS add to the day. They are plain clients: GeoJSON, any node, no token and no box.
#pragma once

#include "bench/tablet.h"
#include "bench/target.h"

namespace varde::bench {

// It notes wrong answers in the record, or leaves samples there for the oracle.
class Office {
 public:
  Office(boost::asio::io_context& io, const Map& map, ClientOptions cluster, Record& record);

  // Both must see the commit `acknowledged`.
  Async<Status> open_layer(Timestamp acknowledged, Stopwatch& watch);
  Async<Status> edit_street(Timestamp acknowledged, Traffic& traffic, Stopwatch& watch);

 private:
  Async<Result<Bytes>> timed(Operation operation, HttpRequest request, Stopwatch& watch);
  Async<Result<bool>> work_in(std::string service, Timestamp base, Traffic& traffic,
                              Stopwatch& watch);  // Whether it has committed.
  Async<Status> check_clash(std::string service, Sample read, BytesView conflicts);
  void check_description(BytesView json);
  void expect(bool holds, std::string_view otherwise);

  Tablet desk_;
  Record& record_;
};

}  // namespace varde::bench
