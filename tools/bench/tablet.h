// The requests of the mix, in either encoding.
#pragma once

#include "bench/record.h"
#include "client/client.h"
#include "map/feature/feature.h"

namespace varde::bench {

struct Row {
  FeatureId id;
  Found found;
};

struct Answer {
  Timestamp snapshot{};
  uint32_t count = 0;
  size_t bytes = 0;  // Of its pages' bodies.
  std::string receipt;
  std::vector<Row> rows;
};

struct Search {
  enum class Detail : uint8_t { count, rows, digests };  // How much of the reply to decode.
  Box box;
  Detail detail{};
  std::string_view service;      // A workspace's path, or empty for the live map.
  std::string_view parameters;   // More of them, each after a '&'.
  std::string* token = nullptr;  // As in CallOptions.
  Answerer answerer{};
  Instant until = Instant::max();  // Pages that are left by then are not read.
};

struct Write {
  Change change;
  FeatureId id;  // Unless it is an insert.
};

class Tablet {
 public:
  Tablet(boost::asio::io_context& io, const Map& map, const ClientOptions& cluster, bool geojson);

  Async<Result<Answer>> search(Search search);  // All its pages.
  // In a workspace, the timestamp means nothing.
  Async<Result<Timestamp>> commit(std::string_view service, std::string receipt,
                                  const std::vector<Write>& writes, std::string* token = nullptr);

  [[nodiscard]] Client& client() { return client_; }
  [[nodiscard]] const Map& map() const { return map_; }

 private:
  [[nodiscard]] Bytes binary_transaction(BytesView receipt, const std::vector<Write>& writes) const;
  [[nodiscard]] Bytes json_transaction(BytesView receipt, const std::vector<Write>& writes) const;

  void sign(HttpRequest& request);

  const Map& map_;
  Client client_;
  bool geojson_;
  std::shared_ptr<const std::vector<std::string>> crowd_;
};

// Nothing for a feature that was planted beside the load, which is not part of the map that the oracle knows.
std::optional<Found> found_in_properties(BytesView properties);
Result<Answer> parse_geojson_page(BytesView body);  // With digests.
Sample sample_of(const Box& box, const Answer& answer, std::optional<Timestamp> commit = {});
Key centre_key(const Box& box);
// The value of a member of the server's JSON, without parsing the rest; empty if there is none. It must be
// a number or a string without escapes, and no nested member may have the same name.
std::string_view plain_member(BytesView json, std::string_view name);
std::string next_cursor(BytesView json);  // From the `next` link, or empty if there is none.
Timestamp timestamp_member(BytesView json, std::string_view name);

}  // namespace varde::bench
