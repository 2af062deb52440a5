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
  uint64_t mark = 0;  // As in ArchiveTerms.
  static constexpr std::tuple kAdded{Added{kDatedArchiveFormat, &WritePart::mark}};
  static constexpr Key key = 0;  // It goes to a host, and not to a shard.
};

// Whether the host is still at work on a WritePart.
struct StillWriting {
  static constexpr Verb kVerb = 171;
  using Reply = bool;
  uint64_t digest = 0;  // Of its encoding.
  static constexpr Key key = 0;
};

class Scribe {
 public:
  Scribe(const Context& context, Outside& outside);

  // Has the hosts work on what is left for some seconds. It fails if none of them got anywhere.
  // The live features that they get through are added to `features`.
  Task<Status> advance(Sketch& sketch, Sink sink, uint64_t* features = nullptr, uint64_t mark = 0);
  Task<Status> advance(Sketch& sketch, const ArchiveTerms& terms) {
    return advance(sketch, terms.destination, nullptr, terms.mark);
  }

 private:
  struct Round {
    uint64_t features = 0;
    size_t late = 0;     // Hosts whose part took too long.
    Duration slowest{};  // Of the other parts.
  };

  Task<Result<Haul>> write(WritePart request);
  Task<Result<Haul>> copy(uint64_t restore, std::vector<Cursor> cursors);
  Task<std::map<HostId, std::vector<Cursor>>> deal(std::vector<Cursor> cursors);
  Task<Result<Haul>> serve(WritePart request);
  Task<Result<Haul>> ask(HostId host, WritePart request, Instant deadline);
  Task<> watch(HostId host, uint64_t digest, Future<Result<Haul>> reply);
  Task<Status> keep_busy(HostId host, WritePart request, Sketch& sketch, Round& round);

  const Context& context_;
  Outside& outside_;
  Duration part_time_;  // It follows the speed of the way to the destination, which all hosts may share.
  // As StillWriting names them. A request may outlive the scribe.
  std::shared_ptr<std::multiset<uint64_t>> serving_ = std::make_shared<std::multiset<uint64_t>>();
  std::map<HostId, Instant> shunned_;  // Until then, others write for those that have failed to.
};

}  // namespace varde::archive
