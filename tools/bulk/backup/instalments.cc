#include "bulk/backup/instalments.h"

#include "api/read/binary.h"
#include "runtime/http/http_parser.h"

namespace varde {
namespace {

constexpr size_t kBytesAtOnce = 8 << 20;

// Leaves the last batch in the list.
template <class List, class Send>
void send_ahead(List& list, Send send) {
  List batch;
  size_t bytes = 0;
  for (auto& item : list) {
    if (bytes > kBytesAtOnce) {
      send(std::exchange(batch, {}));
      bytes = 0;
    }
    bytes += encoded_size(item);
    batch.insert(batch.end(), std::move(item));
  }
  list = std::move(batch);
}

}  // namespace

// The lists that are not cut have limits of their own, which add up to less than a request holds.
Result<Instalments> instalments_of(const Manifest& manifest) {
  const Manifest blank{.id = manifest.id,
                       .at = manifest.at,
                       .lead = Duration(raw(manifest.at) - raw(manifest.taken())),
                       .format = manifest.format};
  Instalments all;
  const auto cut = [&](Manifest& from, auto list_of, std::vector<Instalments::Request>& requests) {
    send_ahead(std::invoke(list_of, from), [&](auto batch) {
      Manifest some = blank;
      std::invoke(list_of, some) = std::move(batch);
      requests.push_back({"POST", "/instalments", binary::write(some)});
    });
  };
  Manifest first = blank, last = manifest;
  first.revoked = manifest.revoked;
  first.pins = std::exchange(last.pins, {});
  cut(first, &Manifest::pins, all.before_versions);
  all.before_versions.insert(all.before_versions.begin(), {"PUT", "", binary::write(first)});

  send_ahead(last.collections, [&](const std::vector<Collection>& batch) {
    all.after_versions.push_back({"POST", "/collections", binary::write(batch)});
  });
  cut(last, [](Manifest& one) -> auto& { return one.access.groups; }, all.after_versions);
  cut(last, &Manifest::accounts, all.after_versions);
  cut(last, &Manifest::requests, all.after_versions);
  all.after_versions.push_back({"POST", "/finish", binary::write(last)});

  const auto is_too_large = [](const Instalments::Request& one) { return one.body.size() > kMaxBodyBytes; };
  if (std::ranges::any_of(all.before_versions, is_too_large) ||
      std::ranges::any_of(all.after_versions, is_too_large))
    return Error{Errc::too_large, "the backup's catalogue has an entry that is too large to restore"};
  return all;
}

}  // namespace varde
