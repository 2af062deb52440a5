// Backup and restore. A backup is a read at one timestamp, so it stops nobody.
#pragma once

#include "coordinator/archive/archives.h"
#include "coordinator/backup/manifest.h"
#include "coordinator/context.h"
#include "shard/protocol/archive.h"

namespace varde {

// Adds all but the workspaces, as this host's view has it.
void add_catalogue_to(Manifest& manifest, const Context& context);

// A restore moves the cluster's clock beyond the backup's time.
Status check_not_far_ahead(const Manifest& manifest, Timestamp now);

// A request without versions, for the restore with that id: of the whole cluster, or of one collection.
Task<Result<RestoreRequest>> way_into(const Context& context, uint64_t restore);
// Sends checked versions to wherever they reside, in order.
Task<Status> spread(const Context& context, std::vector<LayerVersion> versions, RestoreRequest blank);

class Backups {
 public:
  explicit Backups(const Context& context) : context_(context) {}

  // Pins the present and every earlier time that is in use, for ten minutes unless renewed.
  Task<Result<Manifest>> begin();
  Task<Result<ArchiveRequest::Reply>> read(ArchiveRequest request);

  // Into a cluster without collections. Each step may be repeated, and pages may come in any order.
  Task<Status> begin_restore(Manifest manifest);
  Task<Status> restore(uint64_t backup, BytesView page);
  // For those that do not fit in one request beside the rest of the manifest.
  Task<Status> restore_collections(uint64_t backup, std::vector<Collection> collections);
  Task<Status> restore_instalment(Manifest some);  // Likewise for pins, accounts, groups and retry keys.
  Task<Status> finish_restore(Manifest manifest);

  Archives& archives() { return archives_; }

 private:
  // Workspaces and their bases that the catalogue was seen not to hold, and when.
  using Unpinned = std::map<std::pair<uint64_t, Timestamp>, Timestamp>;

  Status check_bases(const Manifest& manifest, Unpinned& unpinned) const;
  Task<Result<Manifest>> try_to_pin(uint64_t id, Instant deadline, Unpinned& unpinned);

  const Context& context_;
  Archives archives_{context_};
};

}  // namespace varde
