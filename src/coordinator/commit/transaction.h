// What a client asks to have written.
#pragma once

#include <map>

#include "map/feature/converted.h"
#include "map/feature/patch.h"

namespace varde {

// A commit of more features than this stages them first. A batch of an import does not.
inline constexpr size_t kLargestCommit = 8192;

struct Write {
  enum class Op : uint8_t { insert, replace, update, erase, upsert };
  Op op{};
  CollectionId collection = 0;
  std::optional<FeatureId> id;  // Absent only for an insert that leaves the id to the server.
  Bytes feature;                // For insert, replace and upsert. Its FeatureId is ignored.
  Patch patch;                  // For update.
  std::optional<std::vector<Timestamp>> if_match;  // Empty: any version, but it must exist.
  // If the geometry came in another CRS, this replaces it. A retry is recognised by the rest.
  struct Origin {
    static constexpr bool kLeftOutOfEncoding = true;
    std::shared_ptr<const Converted> geometry;
  } converted;
  std::optional<std::vector<Timestamp>> if_none_match;  // Empty: it must not exist.
  std::optional<std::set<FeatureId>> sources;           // Whose ground it takes, if the client says so.
  static constexpr std::tuple kAdded{Added{2, &Write::if_none_match}, Added{6, &Write::sources}};
};

// Writes in their encoding. A small one takes a third of the memory, and a million are freed at once.
class PackedWrites {
 public:
  static constexpr bool kLeftOutOfEncoding = true;

  void add(const Write& write);
  [[nodiscard]] size_t size() const { return places_.size(); }
  [[nodiscard]] Write at(size_t index) const;
  [[nodiscard]] const std::vector<Bytes>& chunks() const { return chunks_; }  // All of them, in order.

 private:
  struct Place {
    uint32_t chunk, offset;
  };
  std::vector<Bytes> chunks_;
  std::vector<Place> places_;
  std::vector<Write::Origin> origins_;  // Up to the last that has one.
};

struct Transaction {
  static constexpr size_t kMostReceipts = 10'000;

  WorkspaceId workspace = kLiveMap;
  std::vector<std::string> receipts;
  // In order: a later one sees an earlier one to the same feature. Those beyond kLargestCommit are in `more`.
  std::vector<Write> writes;
  std::string retry_key;
  PackedWrites more;
  // Of the collections written that have a deleted one's name. A retry is recognised by their lineages.
  struct Successors {
    static constexpr bool kLeftOutOfEncoding = true;
    std::map<CollectionId, CollectionId> lineages;
    Timestamp since{};  // The latest of theirs.
  } successors;
  struct Retry {
    static constexpr bool kLeftOutOfEncoding = true;
    // Where its result is recorded, if it has a key. All but the last are for earlier releases.
    std::vector<FeatureId> records;
    std::set<CollectionId> collections;  // That it names, as far as it could be read and they exist.
    std::optional<Error> refusal;        // Its result, unless an earlier try has had another.
  } retry;
  // In a workspace: whether `if_match` holds until its commit. A retry is recognised without it.
  struct Conditions {
    static constexpr bool kLeftOutOfEncoding = true;
    bool tracked = true;
  } conditions;
  // Whether a feature that would not get the generated UUID that it is sent with is refused. Likewise.
  struct Uuids {
    static constexpr bool kLeftOutOfEncoding = true;
    bool are_own = false;
  } uuids;
  // The fields that count as null where a new feature lacks them, and that keeps a default away. Likewise.
  struct Empty {
    static constexpr bool kLeftOutOfEncoding = true;
    std::map<CollectionId, std::set<std::string>> fields;
  } empty;
  // Features that it rests on without writing them, each with its version, or none if it must be absent.
  // Any other state is Errc::stale. A workspace takes them as read. A retry is recognised without them.
  struct Unwritten {
    static constexpr bool kLeftOutOfEncoding = true;
    struct Expected {
      CollectionId collection = 0;
      FeatureId id;
      std::optional<Timestamp> version;
    };
    std::vector<Expected> features;
  } unwritten;
  // Of a sync, whose conditions are the server's own and tell nothing of what its writer has seen.
  struct Answers {
    static constexpr bool kLeftOutOfEncoding = true;
    bool is_sync = false;
    // For some of its features: up to when the writer has been shown what references tie to them.
    std::map<std::pair<CollectionId, FeatureId>, Timestamp> seen;
  } answers;

  void add(Write&& write);
  [[nodiscard]] size_t size() const { return writes.size() + more.size(); }
  // The result may be in `scratch`.
  [[nodiscard]] const Write& at(size_t index, Write& scratch) const;
};

}  // namespace varde
