// What a caller's grants allow. Every way of writing asks check_write() about each feature.
#pragma once

#include "coordinator/database.h"

namespace varde {

// For one thread.
class Rights {
 public:
  using Role = Account::Role;
  using StorageOf = uint32_t (*)(const Collection&);  // Its CRS, which only api/ can read.
  using Areas = std::vector<std::shared_ptr<const Area>>;
  using Grants = std::vector<std::shared_ptr<const AccountGrants>>;  // A group's are shared by its members.

  Rights(Grants grants, StorageOf storage_of) : grants_(std::move(grants)), storage_of_(storage_of) {}

  // Whether it has at least this role on the whole of a collection, or on all of them.
  [[nodiscard]] bool has(Role role, std::optional<std::string_view> collection) const;
  // Those to which its grants limit writing there.
  [[nodiscard]] Result<Areas> areas_in(const Collection& collection) const;

 private:
  Grants grants_;
  StorageOf storage_of_;
  // By grant and CRS.
  mutable std::map<std::pair<const Account::Grant*, uint32_t>, std::shared_ptr<const Area>> areas_;
};

// As Rights::has().
bool has_role(const Session& session, Account::Role role, std::optional<std::string_view> collection = {});

bool may_read_any(const Session& session, const CatalogView& view, const std::set<CollectionId>& collections);

// Errc::forbidden unless the session may replace `before` with `after`. Requires Session::rights.
Task<Status> check_write(Env& env, const Catalog& catalog, const Session& session, CollectionId id,
                         std::optional<Feature> before, std::optional<Feature> after, bool new_id = false);

}  // namespace varde
