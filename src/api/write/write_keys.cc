#include "api/write/write_keys.h"

#include "coordinator/commit/writes.h"

namespace varde::api {
namespace {

constexpr size_t kUsualHead = 120;  // In bytes.

Result<bool> puts_north_first(const Call& call) {
  const std::optional<std::string_view> named = call.header("content-crs");
  if (!named) return false;
  const Result<Crs> crs = requested_crs(*named);
  if (crs.is(Errc::unavailable)) return crs.error();
  return crs && crs->north_first;
}

}  // namespace

Result<std::optional<Key>> place_as_sent(const Call& call, const Stated& first) {
  if (first.binary_id) return std::optional(first.binary_id->home);
  if (!first.id.empty()) {
    const std::string name = name_of_client_id(first.id);
    const std::optional<FeatureId> made_here = parse_id(name);
    return std::optional((made_here ? *made_here : id_for_name(name)).home);
  }
  const Feature feature(first.feature);
  if (feature.has_geometry()) {
    const Key vertex = feature.birthplace();
    GridPoint point = point_of(vertex);
    if (vertex < kOffMap && TRY(puts_north_first(call))) std::swap(point.x, point.y);
    return std::optional(key_of(point));
  }
  if (feature.client_id().empty()) return std::optional<Key>();
  return std::optional(id_for_name(name_of_client_id(feature.client_id())).home);
}

Task<FeatureId> record_as_sent(const Call& call, std::optional<Key> place) {
  // Not the URL, since several lead to the same feature.
  const std::array<BytesView, 4> names{call.session.user, call.request.method, call.collection, call.id};
  Bytes head;
  head.reserve(kUsualHead);
  encode_to(head, std::pair(call.workspace, call.sent_binary()));
  for (const BytesView name : names) encode_to(head, name);
  for (const char* name : {"idempotency-key", "content-crs", "if-match", "if-none-match"})
    encode_to(head, call.header(name));
  Hasher hasher;
  hasher.add(head);
  Meter meter(call.env);
  co_await hash_in_slices(meter, hasher, call.request.body);
  const auto [anywhere, tag] = hasher.finish();
  co_return FeatureId{place.value_or(off_map_key(anywhere)), tag};
}

Result<std::optional<Error>> withdrawal_of(const Call& call) {
  const std::optional<std::string_view> asked = call.header("varde-withdraw");
  if (!asked) return std::optional<Error>();
  if (*asked != "true" || !call.header("idempotency-key"))
    return Error{Errc::invalid, "Varde-Withdraw must be true, and needs the request's Idempotency-Key"};
  return std::optional(Error{Errc::stale, "this request has been withdrawn"});
}

}  // namespace varde::api
