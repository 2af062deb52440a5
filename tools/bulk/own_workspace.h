// The workspace that an atomic import opens for itself.
#pragma once

#include "client/client.h"

namespace varde {

class OwnWorkspace {
 public:
  Status open(const ClientOptions& cluster, std::string_view name);
  [[nodiscard]] const std::string& id() const { return id_; }  // Empty until it is open.
  // If it cannot land, it stays, and the error says how to go on.
  Status commit(const std::string& part_ends);
  void discard();  // Says so if it cannot.

 private:
  Result<std::string> post(std::string target, Bytes body, std::string_view member,
                           const std::string& part_ends = {});

  boost::asio::io_context io_{1};
  std::optional<Client> client_;
  std::string id_;
};

}  // namespace varde
