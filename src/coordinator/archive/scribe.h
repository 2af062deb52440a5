// Every host's share in the archive: it writes the parts of the shards that it leads.
#pragma once

#include "coordinator/archive/gather.h"
#include "coordinator/archive/outside.h"
#include "coordinator/context.h"

namespace varde::archive {

// A link that is being written.
struct Sketch {
  Link link;
  std::map<CollectionId, CollectionId> skipped;  // Runs of collections that it leaves out.
  std::vector<Cursor> left;
};

// Where versions go: to an archive, or into the copy of a deleted collection that has this Shelved::restore.
using Sink = std::variant<Destination, uint64_t>;

struct WritePart {
  static constexpr Verb kVerb = 170;
  using Reply = Haul;
  Sink sink;
  TimeSpan span;
  std::set<CollectionId> whole;
  std::map<CollectionId, CollectionId> skipped;
  std::vector<Cursor> cursors;
  static constexpr Key key = 0;  // It goes to a host, and not to a shard.
};

Bytes identity_of(const CatalogView& view);
// A folder that is not mounted, or not shared, must not be taken for the archive.
Status check_identity(ObjectStore& objects, const Bytes& identity);

class Scribe {
 public:
  Scribe(const Context& context, Outside& outside);

  // Has the hosts work on what is left for some seconds. It fails if none of them got anywhere.
  // The live features that they get through are added to `features`.
  Task<Status> advance(Sketch& sketch, Sink sink, uint64_t* features = nullptr);

 private:
  Task<Result<Haul>> write(WritePart request);
  Task<Result<Haul>> copy(uint64_t restore, std::vector<Cursor> cursors);
  Task<std::map<HostId, std::vector<Cursor>>> deal(std::vector<Cursor> cursors);
  Task<Status> keep_busy(HostId host, WritePart request, Sketch& sketch, uint64_t* features);

  const Context& context_;
  Outside& outside_;
  std::map<HostId, Instant> shunned_;  // Until then, others write for those that have failed to.
};

}  // namespace varde::archive
