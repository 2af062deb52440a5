#include "coordinator/workspace/authorship.h"

#include "map/rules/filler.h"

namespace varde {
namespace {

FieldSet difference(const std::optional<Row>& before, std::optional<BytesView> after) {
  if (!before || !after) return {.all = before || after};
  charge(per_kilobyte(2us, before->feature().properties().size() + Feature(*after).properties().size()));
  return changed_fields(before->feature(), Feature(*after));
}

// Unless `taken` is all, an `all` in `fields` stays.
void remove(FieldSet& fields, const FieldSet& taken) {
  if (taken.all) fields = {};
  fields.geometry &= !taken.geometry;
  for (const std::string& name : taken.properties) fields.properties.erase(name);
}

}  // namespace

Authorship::Authorship(const WorkspaceRecord& workspace, const std::string& account, const Lookup& was,
                       const std::optional<Bytes>& image, const rules::Filler* filler) {
  if (was.edit) writers_ = decode_trusted<Edit>(was.edit->feature().payload()).writers;
  if (account.empty()) return;
  if (was.edit && writers_.empty() && !workspace.unnamed_writer().empty()) {
    const auto own = was.image ? std::optional<BytesView>(was.image->bytes) : std::nullopt;
    if (FieldSet fields = difference(was.base, own); !fields.empty())
      writers_.push_back({workspace.unnamed_writer(), std::move(fields)});
  }

  FieldSet changed = difference(was.visible(), image);
  if (filler != nullptr) remove(changed, filler->generated());
  // A save that changes nothing still lands as a version. It is the saver's, until someone makes a change.
  if (changed.empty()) {
    if (writers_.empty()) writers_.push_back({account});
    return;
  }
  if (writers_.size() == 1 && writers_.front().fields.empty()) writers_.clear();
  FieldSet unnamed = changed, own = changed;
  for (const Edit::Writer& writer : writers_)
    remove(unnamed, {false, writer.fields.geometry, writer.fields.properties});
  for (auto& [writer, fields] : writers_) {
    const bool loses =
        changed.overlaps({false, fields.geometry, fields.properties}) || (fields.all && !unnamed.empty());
    if (loses && writer != account && !workspace.about.editors.empty()) overwritten_ = writer;
    remove(fields, changed);
    if (writer != account) continue;
    own.all |= fields.all;
    own.geometry |= fields.geometry;
    own.properties.merge(fields.properties);
  }
  std::erase_if(writers_, [&](const Edit::Writer& writer) { return writer.account == account; });
  writers_.push_back({account, std::move(own)});
}

Status Authorship::check_spares_colleagues() const {
  if (overwritten_.empty()) return Done{};
  return fail(
      Errc::stale,
      "this would overwrite what {} has changed in the workspace: read the feature again, and send its ETag",
      overwritten_);
}

}  // namespace varde
