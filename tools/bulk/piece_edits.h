// The edits of an export that splits or joins may have touched, in the file or on the map. Only the cluster
// knows their pieces, so they travel as a sync's edits, and it merges them.
#pragma once

#include <map>
#include <set>

#include "client/client.h"
#include "map/pieces/ground.h"

namespace varde {

class ExportBase;
struct LoadRecord;

// Finds the records of a file that are stored together or not at all: a feature and the pieces cut from it.
class SplitFinder {
 public:
  void survey(uint64_t number, std::optional<Feature> exported, Feature in_file);
  void end_survey(bool keeps_junctions);  // If so, also the lines whose ends leave one place.
  [[nodiscard]] std::optional<uint64_t> split_of(uint64_t number) const;  // The same for all its records.

 private:
  std::vector<SharedReshaping> reshapings_;  // Their ids are their numbers.
  std::map<uint64_t, uint64_t> splits_;
};

// The body of a sync.
class SyncedEdits {
 public:
  SyncedEdits(std::string collection, std::span<const LoadRecord> records);

  [[nodiscard]] Bytes body() const;

  struct Clashes {
    bool has_pieces = false;  // Or anything else that only the cluster knows of.
    bool is_answered = true;  // False if "mine" would need a feature that neither side knows.
    std::string description;
    std::set<std::string> deleted;  // What colleagues have on the map, and "mine" takes from it.
  };
  // Reads a 409, and answers all its clashes with "mine".
  Result<Clashes> overrule(BytesView refusal, const ExportBase* base);

 private:
  void set(const std::string& id, BytesView etag, BytesView was, BytesView mine, BytesView seen = {});

  std::string collection_;
  std::string seen_;                    // As JSON: up to when clashes have shown what references tie to them.
  std::map<std::string, Bytes> edits_;  // By name.
  std::map<std::string, Bytes> own_;    // As the file has them, in GeoJSON.
};

}  // namespace varde
