// The public HTTP interface (docs/reference/api.md): OGC API - Features, with transactions and workspaces.
#pragma once

#include <array>
#include <functional>
#include <optional>

#include "api/collection/fixed_conversions.h"
#include "api/http/http.h"
#include "api/opening.h"
#include "base/task.h"

namespace varde {

class Admin;
class Database;
namespace api {
class Callers;
}

// What checks the tokens that belong to no account.
struct Access {
  std::array<uint64_t, 2> root_digest{};  // Of the built-in admin's token.
  // For the token with which a node of this cluster's authority asks to join.
  std::function<std::optional<CertificateId>(std::string_view token)> certificate_behind;
  std::string entropy;  // Known to this process alone. It makes new tokens unguessable.
  // GETs an HTTPS URL, trusting these certificates if any are given. It blocks, and any thread may call it.
  Result<Bytes> (*download)(const std::string& url, const std::string& authority) = nullptr;
};

// What the routes work with. All of it outlives the Api.
struct Services {
  Env& env;
  Database& database;
  Catalog& catalog;
  Admin& admin;
  const Access* access;  // Null if no request needs a token.
};

class Api {
 public:
  explicit Api(Services services);
  ~Api();

  // Answers any request, however malformed. Every reply carries Varde-Session.
  // The request outlives the task. Its time counts from `began`.
  Task<HttpResponse> handle(const HttpRequest& request, Instant began);

 private:
  uint64_t cluster();  // As cluster_digest().

  Services services_;
  Bytes digested_secret_;
  uint64_t cluster_ = 0;
  api::RecentSteps recent_steps_;
  std::unique_ptr<api::Callers> callers_;  // With Services::access.
  Scope chores_;
};

}  // namespace varde
