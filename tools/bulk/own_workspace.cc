#include "bulk/own_workspace.h"

#include <simdjson.h>

#include "bulk/progress.h"
#include "map/feature/json.h"

namespace varde {

// Returns one member of the reply.
Result<std::string> OwnWorkspace::post(std::string target, Bytes body, std::string_view member,
                                       const std::string& part_ends) {
  HttpRequest request = json_request("POST", std::move(target), std::move(body));
  request.headers.emplace_back("idempotency-key", client_->new_retry_key());
  if (!part_ends.empty()) request.headers.emplace_back("varde-parts", part_ends);
  const Bytes reply = TRY(block_on(io_, client_->fetch(std::move(request))));
  simdjson::dom::parser parser;
  std::string_view text;
  if (parser.parse(reply)[member].get(text) != simdjson::SUCCESS)
    return fail(Errc::outcome_unknown, "the server's reply has no \"{}\"", member);
  return std::string(text);
}

Status OwnWorkspace::open(const ClientOptions& cluster, std::string_view name) {
  client_.emplace(io_, cluster);
  id_ = TRY(post("/workspaces", fmt::format(R"({{"name":{}}})", json::quote(name)), "id"));
  return Done{};
}

Status OwnWorkspace::commit(const std::string& part_ends) {
  const Result<std::string> at = post(fmt::format("/workspaces/{}/commit", id_), {}, "commit", part_ends);
  if (at) {
    print_note("committed at " + *at);
    return Done{};
  }
  return fail(at.error().code,
              "{}. The import {} in workspace {}; to land it, run: varde workspace commit {}",
              at.error().detail,
              at.is(Errc::outcome_unknown) ? "may still be" : "is not on the map, but waits", id_, id_);
}

void OwnWorkspace::discard() {
  if (id_.empty()) return;
  const Result<Bytes> done =
      block_on(io_, client_->fetch({"DELETE", "/workspaces/" + id_}, {.repeatable = true}));
  print_note(done || done.is(Errc::not_found)
                 ? "nothing was put on the map"
                 : "nothing was put on the map; to free the space, run: varde workspace discard " + id_);
}

}  // namespace varde
