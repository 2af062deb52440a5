// What an archive or a backup consists of, and under which names. See README.md and destination.h.
//
//   index/SINCE-UNTIL            a Link, written after all that it lists
//   parts/SINCE-UNTIL/DIGEST     a list of LayerVersion, or a CatalogueCopy
#pragma once

#include "base/hash.h"
#include "coordinator/backup/manifest.h"

namespace varde::archive {

inline constexpr size_t kPartBytes = 8 << 20;  // Before compression. The page that passes this is the last.

struct Part {
  uint64_t digest = 0;  // Of its stored bytes.
  uint64_t bytes = 0;   // Before compression.
  uint32_t stage = 0;   // A restore loads it after the link's parts of lower stages.
  Key home = 0;         // Of one of its versions.
};

struct CatalogueCopy {
  Manifest manifest;                 // Its workspaces do not count: see WorkspaceEvent.
  std::vector<Shelved> deleted;      // Since the link began.
  std::vector<DatedChange> changes;  // At least those since the last copy in the chain.
  static constexpr std::tuple kAdded{Added{kDatedArchiveFormat, &CatalogueCopy::changes}};
};

// The catalogue became so at some time in `when`.
struct Edition {
  TimeSpan when;
  Part copy;
};

// From then on, the workspace had that base, or was closed.
struct WorkspaceEvent {
  WorkspaceId id = 0;
  Timestamp at{};
  std::optional<Pin> base;
};

// What happened after `span.since`, up to and with `span.until`. A base is a link since kNever.
struct Link {
  TimeSpan span;
  bool precedes_a_base = false;  // So it is never merged with the next.
  std::vector<Part> parts;
  std::vector<Edition> editions;
  std::vector<WorkspaceEvent> workspaces;
  std::set<CollectionId> whole;  // What earlier links have of these does not count.
  std::vector<Key> cuts;         // Of a base: where shards began,
  Duration age{};                // and the cluster's age when it was whole.
  static constexpr std::tuple kAdded{Added{kDatedArchiveFormat, &Link::age}};

  [[nodiscard]] uint64_t bytes() const;
  void put_in_order();  // Its parts by stage, and its events by time, without those that change nothing.
};

inline bool is_base(TimeSpan span) { return span.since == kNever; }

std::string index_name(TimeSpan span);
std::string folder_name(TimeSpan span);
std::string part_name(TimeSpan span, const Part& part);
std::string sketch_name(Timestamp base);  // Where its progress is saved.
bool is_own_name(std::string_view name);  // Of an object in a folder of parts, or of its unfinished draft.
Result<std::set<TimeSpan>> list_links(ObjectStore& objects);
Result<std::set<TimeSpan>> list_folders(ObjectStore& objects);

struct Packed {
  Part part;
  Bytes stored;
};
Packed pack(BytesView content);
// Errors name the object that is damaged, or missing. The latter is Errc::not_found.
// `witness` is given the part as it is stored.
Result<Bytes> read_part(ObjectStore& objects, TimeSpan span, const Part& part, Hasher* witness = nullptr);
Result<Part> write_part(ObjectStore& objects, TimeSpan span, BytesView content);

// An object that nothing else vouches for. It starts with a line that names the format, and has a checksum.
// That is the cluster's format, so that all its nodes can read it.
Status write_sealed(ObjectStore& objects, const std::string& name, BytesView content, Format format);
Result<Bytes> read_sealed(ObjectStore& objects, const std::string& name);
Status write_link(ObjectStore& objects, Link link, Format format);
Result<Link> read_link(ObjectStore& objects, TimeSpan span);

}  // namespace varde::archive
