// Storage outside the cluster, which all nodes share: a folder, or a bucket of an S3-compatible store.
#pragma once

#include <vector>

#include "base/result.h"
#include "base/types.h"

namespace varde {

struct Destination {
  static constexpr std::string_view kBucketScheme = "s3://", kUsualRegion = "us-east-1";

  std::string location;  // An absolute path, or s3://BUCKET/PREFIX. The rest is for the latter.
  std::string endpoint, region, key_id, secret, token;
  bool operator==(const Destination&) const = default;

  [[nodiscard]] bool is_bucket() const { return location.starts_with(kBucketScheme); }
};

// Calls block, and any thread may make them. Slashes in a name make folders.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;
  // The object appears whole or not at all, and is durable on success. It replaces any of that name.
  virtual Status put(const std::string& name, BytesView content) = 0;
  virtual Result<Bytes> get(const std::string& name) = 0;  // Errc::not_found if absent.
  // The objects and folders directly in a folder, without its name and sorted. The top one is "".
  virtual Result<std::vector<std::string>> list(const std::string& folder) = 0;
  virtual Status remove(const std::string& name) = 0;  // Also succeeds if it is absent.
};

}  // namespace varde
