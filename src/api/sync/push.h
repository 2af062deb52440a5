// The first half of a sync: a batch of offline edits becomes one commit, or none.
//
// Each edit is merged with the feature as it is now, and written on the condition that it still is. If a
// colleague comes between, the merge is made again. Every such round has its own retry record, which follows
// from the key, the body and the round's number. A try goes on to the next round only when this one's record
// says that it was overtaken, so all tries of a batch stop at the same record: one commit, or one refusal.
#pragma once

#include "api/sync/offline_edit.h"

namespace varde::api {

struct Pushed {
  // An edit that met no other change, so that the client can make the feature by itself.
  struct Unmerged {
    size_t edit = 0;
    Bytes feature;
  };
  std::optional<Timestamp> commit;
  std::map<FeatureName, Unmerged> unmerged;
  std::optional<HttpResponse> refusal;  // No try of the batch will land after this.
};

// Whether the error is that of a collection or workspace which is no more.
bool is_gone(const Call& call, const Error& error);

// Such an `obstacle` is the result, unless an earlier try has had another.
Task<Result<Pushed>> push_edits(Call& call, std::optional<Error> obstacle = {});

// What those edits would become by a merge with the map. It writes and records nothing.
Reply preview_edits(Call& call);

// As find_dataset(), but a refusal for want of rights is marked as one.
Result<Dataset> find_synced_dataset(Call& call, std::string_view name);

inline constexpr size_t kLargestEdits = 64 << 20;
size_t size_of_edits(const Call& call);  // Unpacked, as the body states it.

}  // namespace varde::api
