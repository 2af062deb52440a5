#include "coordinator/archive/destination.h"

#include "catalog/admin.h"

namespace varde::archive {
namespace {

constexpr const char *kIdentity = "identity", *kStanding = "standing";

}  // namespace

Identity::Identity(const CatalogView& view, uint64_t mark)
    : name_(mark == 0 ? kIdentity : fmt::format("starts/{:016x}", mark)),
      text_(fmt::format("Varde archive of cluster {}\n", cluster_name(view.secret))) {}

Status Identity::check(ObjectStore& objects) const {
  const Result<Bytes> found = objects.get(name_);
  if (found.is(Errc::not_found) || (found && *found != text_))
    return Error{Errc::io,
                 "it does not see this cluster's archive there. Is the folder shared, and mounted?"};
  return found ? Status(Done{}) : found.error();
}

Status Identity::check_free(ObjectStore& objects) const {
  const Result<Bytes> found = objects.get(kIdentity);
  if (found && *found != text_) return Error{Errc::exists, "it has another cluster's archive"};
  if (!found && !found.is(Errc::not_found)) return found.error();
  const auto is_in_the_way = [](const std::string& name) { return !name.starts_with(kIdentity); };
  if (!found && std::ranges::any_of(TRY(list_top(objects)), is_in_the_way))
    return Error{Errc::exists, "it is not empty"};
  return Done{};
}

Status Identity::write(ObjectStore& objects) const {
  TRY(objects.put(kIdentity, text_));
  return name_ == kIdentity ? Done{} : objects.put(name_, text_);
}

Status check_is_plain(const Destination& destination) {
  if (!destination.is_bucket()) return Done{};
  const std::string path = '/' + destination.location.substr(Destination::kBucketScheme.size()) + '/';
  for (const char* odd : {"//", "/./", "/../", "\\"}) {
    if (path.find(odd) != std::string::npos)
      return fail(Errc::invalid, "a bucket's prefix must not have '{}'", odd);
  }
  return Done{};
}

Result<std::vector<std::string>> list_top(ObjectStore& objects) {
  std::vector<std::string> names = TRY(objects.list(""));
  std::erase(names, "lost+found");
  return names;
}

Result<std::optional<Standing>> read_standing(ObjectStore& objects) {
  const Result<Bytes> found = read_sealed(objects, kStanding);
  // The next link replaces one that is damaged.
  if (found.is(Errc::not_found) || found.is(Errc::invalid)) return std::nullopt;
  return std::optional(TRY(decode<Standing>(TRY(found))));
}

Status write_standing(ObjectStore& objects, const Standing& standing) {
  return write_sealed(objects, kStanding, encode(standing), kDatedArchiveFormat);
}

}  // namespace varde::archive
