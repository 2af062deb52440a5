#include "map/feature/feature.h"

#include "base/hash.h"
#include "map/feature/layout.h"
#include "map/feature/version.h"

namespace varde {
namespace {

std::optional<Cover> stored_cover(Feature feature) {
  if ((layout::flags(feature) & layout::kHasCover) == 0 ||
      feature.bytes().size() < layout::kHeaderBytes + sizeof(Cover::Rows))
    return std::nullopt;
  return Cover(feature.box(), load_fixed<Cover::Rows>(feature.bytes().data() + layout::kHeaderBytes));
}

Bytes header(FeatureId id, const GridBox& box, uint8_t flags, size_t bytes_to_follow) {
  Bytes out;
  out.reserve(layout::kHeaderBytes + bytes_to_follow);
  put_fixed(out, id);
  put_fixed(out, box);
  put_fixed<uint8_t>(out, layout::kVersion | flags);
  return out;
}

}  // namespace

bool Feature::has_geometry() const { return (layout::flags(*this) & layout::kHasGeometry) != 0; }
bool Feature::is_stub() const { return (layout::flags(*this) & layout::kStub) != 0; }
BytesView Feature::client_id() const { return layout::split(*this).client_id; }
BytesView Feature::properties() const { return layout::split(*this).properties; }
BytesView Feature::payload() const { return bytes_.substr(layout::kHeaderBytes); }

void Feature::cover(FunctionRef<void(const GridBox&)> visit) const {
  if (const std::optional<Cover> cells = stored_cover(*this)) {
    cells->for_each_box(visit);
  } else {
    visit(box());
  }
}

bool Feature::resides_in(KeyRange keys) const {
  if (keys.contains(id().home)) return true;
  bool found = false;
  if (touches(box(), keys)) cover([&](const GridBox& part) { found = found || touches(part, keys); });
  return found;
}

std::optional<Key> Feature::first_key_in(const GridBox& area) const {
  if (!box().touches(area)) return std::nullopt;
  if (const std::optional<Cover> cells = stored_cover(*this)) return cells->first_key_in(area);
  return first_key(box().clipped(area));
}

Bytes layout::join(const Sections& sections) {
  const Shape& shape = sections.shape;
  constexpr size_t kLengthBytes = 6;
  Bytes out = header(sections.id, shape.box ? *shape.box : box_of(sections.id.home),
                     (shape.box ? kHasGeometry : 0) | (shape.cover.empty() ? 0 : kHasCover),
                     shape.cover.size() + kLengthBytes + sections.client_id.size() +
                         sections.properties.size() + shape.geometry.size());
  out.append(shape.cover);
  encode_to(out, sections.client_id);
  encode_to(out, sections.properties);
  out.append(shape.geometry);
  return out;
}

Result<Bytes> layout::join_within_limit(const Sections& sections) {
  Bytes bytes = join(sections);
  if (bytes.size() > kMaxFeatureBytes) {
    return fail(Errc::too_large, "the feature takes {} bytes; the limit is {}", bytes.size(),
                kMaxFeatureBytes);
  }
  return bytes;
}

bool is_note(BytesView bytes) {
  const Feature note(bytes);
  if (bytes.size() < layout::kHeaderBytes || layout::flags(note) != (layout::kVersion | layout::kNote))
    return false;
  const GridBox box = note.box();
  return box.min_x <= box.max_x && box.min_y <= box.max_y && kEverywhere.contains(box) &&
         is_point(note.id().home);
}

Bytes make_note(FeatureId id, const GridBox& box, BytesView payload) {
  Bytes out = header(id, box, layout::kNote, payload.size());
  out.append(payload);
  return out;
}

std::optional<Bytes> stub_for(Feature feature, size_t copy_bytes) {
  if (feature.bytes().size() <= copy_bytes || !feature.has_geometry() || feature.is_stub())
    return std::nullopt;
  const auto hash = hash128(feature.bytes());
  layout::Sections sections = layout::split(feature);
  sections.properties = "null";
  sections.shape.geometry = {reinterpret_cast<const char*>(hash.data()), sizeof hash};
  Bytes stub = layout::join(sections);
  stub[layout::kFlagsAt] |= layout::kStub;
  return stub;
}

bool has_stubs(std::span<const Version> versions) {
  return std::ranges::any_of(versions, [](const Version& version) { return version.feature.is_stub(); });
}

Bytes with_id(Feature feature, FeatureId id, BytesView client_id) {
  if ((layout::flags(feature) & layout::kNote) != 0) return make_note(id, feature.box(), feature.payload());
  layout::Sections sections = layout::split(feature);
  sections.id = id;
  sections.client_id = client_id;
  return layout::join(sections);
}

}  // namespace varde
