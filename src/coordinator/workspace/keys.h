// The retry records of requests about a workspace, as opposed to writes in it. A change makes its record in
// its own commit: see add_record() in coordinator/commit/retries.h. A refusal takes that record's place
// before it is told.
#pragma once

#include "coordinator/commit/stored_requests.h"

namespace varde {

class Workspaces;

class Keys {
 public:
  // The workspace as the request left it, or why it was refused.
  using Settled = std::variant<Workspace, Error>;

  Keys(const Context& context, Committer& committer, Workspaces& workspaces)
      : context_(context), committer_(committer), workspaces_(workspaces), stored_(context, committer) {}

  // For Session::record. It lies beside the workspace's own record, and so costs no further shard.
  static FeatureId record_of(WorkspaceId workspace, const RequestDigest& request);
  // What a try has made of the session's request, if one has.
  Task<Result<std::optional<Settled>>> find(Session& session, Instant deadline);
  // Makes `why` the result of every try. Gives nothing if it has, or else the result that came first.
  Task<Result<std::optional<Settled>>> refuse(Session& session, Error why, Instant deadline);
  // As in workspaces.h.
  Task<Result<Workspace>> refuse_opening(Session& session, const std::string& retry_key, Error why,
                                         Instant deadline);

  // Of a request to the catalogue.
  Task<Result<std::optional<KeyedRequest>>> find(KeyedRequest request, Instant deadline) {
    return stored_.find(std::move(request), deadline);
  }

  // Of a write of features, which makes its record in coordinator/commit/transactions.h.
  Task<Result<std::optional<Row>>> find(FeatureId record, Instant deadline);

  // For api/old/keys.h: 0.3.0's record of a write that does not fit its collection's kind of ids or
  // CRS. It is recorded before any successor exists, or else fails with Errc::deleted.
  Task<Status> refuse_misfit(RequestDigest request, CollectionId collection, Error why, Instant deadline);
  Task<Status> check_no_misfit(RequestDigest request, Instant deadline);  // Fails with that refusal.

  // A fact that is kept as long as a retry record, at the shard of `home`.
  Task<Status> note(Bytes fact, Key home, Instant deadline);
  Task<Result<bool>> is_noted(Bytes fact, Key home, Instant deadline);
  // Likewise a shape, under a name. Errc::exists if that has one.
  Task<Status> keep_shape(Bytes name, Key home, Bytes shape, Instant deadline);
  Task<Result<std::optional<Bytes>>> kept_shape(Bytes name, Key home, Instant deadline);

 private:
  Task<Status> insert(Change record, Instant deadline);

  const Context& context_;
  Committer& committer_;
  Workspaces& workspaces_;
  StoredRequests stored_;
};

}  // namespace varde
