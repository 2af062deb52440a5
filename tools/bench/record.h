// What a run measured, wrote and saw. Records of the same map merge, also from different machines.
#pragma once

#include "bench/histogram.h"
#include "bench/map.h"

namespace varde::bench {

enum class Operation : uint8_t {
  search,
  large_search,
  fix,
  insert,
  edit_step,
  landing,
  // The requests of the office.
  listing,
  description,
  schema,
  first_page,
  opening,
  street_read,
  street_edit,
  conflicts,
  commit,
};
constexpr bool of_a_tablet(Operation operation) { return operation < Operation::edit_step; }
constexpr bool of_the_office(Operation operation) { return operation >= Operation::listing; }

// Operations count in the second in which they were meant to start.
struct Second {
  std::map<Operation, Histogram> microseconds;
  uint64_t failed = 0;
};

// One feature's part in a commit.
struct Change {
  // Only 0.6.0 made the last.
  enum class What : uint8_t { insert, reshape, resurvey, erase, inherit };
  Timestamp commit{};  // kForever if the writer never learnt the outcome.
  uint64_t number = 0;
  What what{};
  uint32_t stamp = 0;            // The new shape or survey.
  std::optional<Revision> seen;  // The revision that a fix read.
};

struct Found {
  uint64_t number = 0;
  Revision revision;
  std::optional<uint64_t> digest;  // See digest_of().
};

// A search's whole answer.
struct Sample {
  Box box;
  Timestamp snapshot{};
  std::optional<Timestamp> commit;  // Of a fix that rested on it.
  std::vector<Found> features;
};

// A long edit that landed, or gave up after too many rebases.
struct EditOutcome {
  struct Attempt {
    Timestamp base{};
    Timestamp until{};  // The next base if it was refused, and otherwise its commit.
    bool refused = false;
  };
  Box area;                   // It read the roads here:
  bool read_surveys = false;  // their shapes, and perhaps their surveys too.
  uint64_t writes = 0;
  std::vector<Attempt> attempts;
  Duration commit_time{};       // Of the request that succeeded.
  bool met_a_tied_fix = false;  // It was first refused for a fix of a road whose ground it had exchanged.
  static constexpr std::tuple kAdded{Added{6, &EditOutcome::met_a_tied_fix}};
};

struct Record {
  uint64_t run = 0;  // Random.
  uint64_t seed = 0;
  MapSpec map;
  std::vector<uint64_t> writers;  // Every run that had begun to edit the map when this one ended.

  double offered_rate = 0;  // Zero for a closed loop.
  double seconds = 0;
  uint64_t completed = 0;  // Searches, fixes and inserts that succeeded within those seconds, whenever due.
  double server_cpu_seconds = 0, own_cpu_seconds = 0;
  uint64_t open_edits = 0;
  std::map<int64_t, Second> timeline;  // By Unix time.
  Histogram result_sizes;
  uint64_t fix_conflicts = 0, office_failures = 0;
  std::map<std::string, uint64_t> failures, resends;  // By cause.

  std::vector<Change> changes;
  std::vector<Sample> samples;
  std::vector<Sample> first_pages;  // These have no box.
  std::vector<std::string> wrong;   // Answers that needed no oracle to tell.
  std::vector<EditOutcome> edits;
  uint64_t stale_answers = 0;  // From a snapshot older than its session had already seen or written.
  // How long before a search was sent its thread had heard of a commit that the snapshot lacks, anywhere.
  Histogram staleness_microseconds;
  Histogram lateness_microseconds;  // From when an operation was due until the generator started it.
  Histogram reply_bytes;            // Of searches.

  void note_resend(const Error& cause);
  void add(Record other);  // Of load that ran at the same time.
  [[nodiscard]] Second total() const;
};

// Of a feature's exact coordinates and its minified properties, in any order.
uint64_t digest_of(const Geometry& geometry, BytesView properties);

std::string record_path(const std::string& folder, uint64_t run);
Status save_record(const Record& record, const std::string& path);
Result<Record> load_record(const std::string& path);

}  // namespace varde::bench
