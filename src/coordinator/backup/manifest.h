// What a backup holds besides versions. Its encoding is part of the backup format.
#pragma once

#include "catalog/cache/view.h"
#include "store/store.h"

namespace varde {

inline constexpr Format kLineageFormat = 3;  // Backups list deleted collections and earlier restores.
inline constexpr Format kRevocationsFormat = 5;

struct Manifest {
  uint64_t id = 0;       // Owns the backup's pins while it is being taken,
  uint64_t edition = 0;  // from this edition of the catalogue on.
  Timestamp at{};
  std::vector<Collection> collections;
  std::vector<Pin> pins;  // Users' snapshots, and the bases of the workspaces that were open.
  std::map<std::string, Account> accounts;
  Duration lead{};               // How far leaps had put `at` ahead of the wall clock.
  Format format = kFirstFormat;  // The cluster's. No version in the backup has a later one.
  Definitions definitions;
  LongHistory history;
  std::vector<Tombstone> tombstones;
  std::vector<Gap> gaps;
  KeyedRequests requests;
  AccessPolicy access;
  std::set<CertificateId> revoked;  // Of nodes.
  static constexpr std::tuple kAdded{Added{2, &Manifest::lead}, Added{3, &Manifest::tombstones},
                                     Added{4, &Manifest::access},
                                     Added{kRevocationsFormat, &Manifest::revoked}};

  // Before 0.3.0, `lead` counted only the leaps of restores.
  [[nodiscard]] Timestamp taken() const { return std::min(at - lead, history.date_of(at)); }
};

// A backup comes from outside, and its checksums may be forged. These accept only what a cluster could have
// written, so that the code which later reads it may trust it. Collections and accounts are api/'s to check.
Status check_times(const Manifest& manifest);  // Its own and its pins'.
bool is_possible(const Era& era);
bool are_sound(const Violations& violations);
bool are_sound(const KeyedRequests& requests);
Status check_version(const LayerVersion& version, Timestamp at);
Result<std::vector<LayerVersion>> checked_versions(BytesView page, Timestamp at);
Result<std::vector<LayerVersion>> framed_versions(BytesView page);  // Only their ids and boxes may be read.

inline bool is_live_feature(const LayerVersion& version) {
  return version.layer.space == kLiveMap && version.layer.kind == Layer::Kind::features &&
         version.end == kForever;
}

}  // namespace varde
