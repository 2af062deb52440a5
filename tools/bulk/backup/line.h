#pragma once

#include "bulk/prepare.h"
#include "client/client.h"

namespace varde {

// One thread's blocking way to the cluster. Everything that it sends may be repeated.
class BlockingLine {
 public:
  explicit BlockingLine(const ClientOptions& cluster) : client_(io_, cluster) {}

  Result<Bytes> call(std::string method, std::string target, Bytes body = {}, std::optional<Key> near = {}) {
    HttpRequest request{std::move(method), std::move(target), {}, std::move(body)};
    return block_on(io_, client_.fetch(std::move(request), {.near = near, .repeatable = true}));
  }

  Status cut_and_spread(std::vector<Key> cuts) {
    return block_on(io_, spread_shards_at(client_, std::move(cuts), /*ask=*/true));
  }

  Result<ClusterMap> map() {
    TRY(block_on(io_, client_.refresh()));
    return client_.map();
  }

 private:
  boost::asio::io_context io_{1};
  Client client_;
};

}  // namespace varde
