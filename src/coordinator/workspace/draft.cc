#include "coordinator/workspace/draft.h"

#include "base/hash.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/changed_shards.h"
#include "map/pieces/ground.h"
#include "shard/protocol/overlay.h"
#include "shard/protocol/pins.h"

namespace varde {
namespace {

constexpr size_t kMostEarlierStates = 32, kMostEarlierBytes = 256 << 10;
constexpr size_t kMostWideReads = 64, kMostWideReadBytes = 16 << 10;  // Each change rewrites them all.

Edit next_edit(const Lookup& was, const FieldSet& fields, const std::optional<Bytes>& image) {
  Edit edit{.fields = fields, .mergeable = !fields.all};
  if (!was.edit || !was.image || !image || fields.all) return edit;
  Edit old = decode_trusted<Edit>(was.edit->feature().payload());
  const bool is_full =
      old.earlier.size() >= kMostEarlierStates || was.edit->bytes.size() >= kMostEarlierBytes;
  edit.mergeable = old.mergeable;
  if (!edit.mergeable) return edit;
  edit.forgotten = old.forgotten;
  if (is_full) {
    for (const auto& [written, state] : std::exchange(old.earlier, {}))
      edit.forgotten = Feature(state).box().merged(edit.forgotten.value_or(Feature(state).box()));
  }
  edit.earlier = std::move(old.earlier);
  if (lay_over(Feature(*image), was.image->feature(), old.fields) != *image ||
      encode(old.fields) != encode(fields)) {
    edit.earlier.emplace_back(std::move(old.fields), was.image->bytes);
  }
  return edit;
}

// The same search, however far it is paged, has one note.
RowKey note_row(WorkspaceId space, Query search) {
  search.before.reset();
  return {dependency_layer(space, search),
          search.id.value_or(FeatureId{first_key(Predicate::area_of(search)), hash128(encode(search))[0]})};
}

GridBox box_of_note(const RowKey& row, const Query& read) {
  const GridBox box = Predicate::area_of(read);
  // Every match touches the second box too, so that may do.
  const GridBox second = Predicate::area_of({.bbox = read.second_bbox});
  if (read.second_bbox && box.contains(second)) return second;
  if (!read.before) return box;
  return box.clipped(bounds_of({row.id.home, std::max(row.id.home, read.before->key) + 1}));
}

// Widens a dependency to cover another with the same note.
void widen(Query& query, const Query& other) {
  query.before = query.before && other.before ? std::max(query.before, other.before) : std::nullopt;
  if (!query.fields || !other.fields) return query.fields.reset();
  if (*query.fields == *other.fields) return;
  std::set<std::string> known(query.fields->begin(), query.fields->end());
  for (const std::string& field : *other.fields) {
    if (known.insert(field).second) query.fields->push_back(field);
  }
}

// Before format 5 an approval outlived the deletion of a collection with some of the changes, and a rebase
// then left no trace of that.
bool may_have_lost_changes(const WorkspaceRecord& record, const Definitions& definitions) {
  const bool lost_an_older_one =
      !definitions.deleted.empty() &&
      (record.newest_collection == 0 || definitions.deleted.begin()->first <= record.newest_collection);
  return !record.lost.empty() || (record.last_rebase != 0 && lost_an_older_one);
}

}  // namespace

RowKey record_row(WorkspaceId id) { return {{kLiveMap, Layer::Kind::workspaces}, {off_map_key(id), id}}; }

RowKey committed_row(WorkspaceId id) { return {{kLiveMap, Layer::Kind::retries, 1}, record_row(id).id}; }

Bytes record_note(const RowKey& row, const WorkspaceRecord& record) {
  return make_note(row.id, box_of(row.id.home), encode(record));
}

Pin base_pin(const WorkspaceRecord& record) {
  return {Pin::Kind::workspace, record.about.id, record.about.base, record.pinned};
}

WorkspaceRecord read_record(Feature note, const CatalogView& view) {
  auto record = decode_trusted<WorkspaceRecord>(note.payload());
  // Earlier releases took any list. To track every field instead is safe.
  if (Tracking& tracking = record.about.tracking; tracking.has_too_many_fields()) tracking.fields.reset();
  if (!record.approval_is_vetted && may_have_lost_changes(record, view.definitions))
    record.about.approver.clear();
  return record;
}

Timestamp since_of(const Lookup& found) {
  return found.edit ? decode_trusted<Edit>(found.edit->feature().payload()).since : kNever;
}

Provenance provenance_of(const Lookup& found) {
  if (!found.edit) return {};
  charge(300ns + per_kilobyte(1us, found.edit->bytes.size()));
  return decode_trusted<Edit>(found.edit->feature().payload()).provenance;
}

Task<Result<Draft>> Draft::read(Reader reader, const Session& session, WorkspaceId id, ReadTime time) {
  std::vector<FetchRequest::Wanted> wanted{{record_row(id)}, {committed_row(id)}};
  FetchRequest::Reply reply = CO_TRY(co_await reader.fetch(std::move(wanted), time));
  std::optional<Row>& open = reply.found[0].row;
  std::optional<Row>& committed = reply.found[1].row;
  if (!open && !committed) co_return Error{Errc::not_found, "there is no such workspace"};

  Draft draft;
  draft.at_ = reply.at;
  draft.home_ = std::move(open ? *open : *committed);
  draft.record = read_record(draft.home_.feature(), reader.context().catalog.view());
  if (reader.context().catalog.format() >= kPiecesFormat)
    draft.seen_ = std::min(draft.record.about.base, session.seen == kNever ? kForever : session.seen);
  if (!open) draft.record.about.commit = draft.revision();
  if (!is_reviewer(draft.record.about, session)) CO_TRY(check_may_edit(draft.record.about, session));
  co_return draft;
}

Task<Result<Draft>> Draft::read_open(Reader reader, const Session& session, WorkspaceId id, ReadTime time) {
  Draft draft = CO_TRY(co_await read(reader, session, id, time));
  if (draft.record.about.commit) co_return Error{Errc::not_found, "the workspace has been committed"};
  co_return draft;
}

Draft Draft::unopened(WorkspaceRecord record) {
  Draft draft;
  draft.home_ = {record_note(record_row(record.about.id), record), kNever};
  draft.at_ = record.about.base;
  draft.record = std::move(record);
  return draft;
}

Task<Result<std::map<RowKey, Query>>> Draft::reads(const Context& context, Instant deadline) const {
  const auto replies =
      CO_TRY(co_await sweep(context, record.extent, DependenciesRequest{0, id(), at_}, deadline));
  std::map<RowKey, Query> reads = record.wide_reads;
  std::erase_if(reads, [&](const auto& read) {
    return context.catalog.view().definitions.is_deleted(read.second.collection);
  });
  Meter meter(context.env);
  for (const DependenciesRequest::Reply& reply : replies) {
    for (const auto& [layer, bytes] : reply.notes) {
      co_await meter.pace();
      charge(500ns + per_kilobyte(500ns, bytes.size()));
      if (context.catalog.view().definitions.is_deleted(layer.collection)) continue;
      reads[{layer, Feature(bytes).id()}] = decode_trusted<Query>(Feature(bytes).payload());
    }
  }
  co_return reads;
}

Task<Status> Draft::for_each_edit(const Context& context, Instant deadline,
                                  FunctionRef<Task<Status>(std::span<const EditMark>)> take,
                                  bool with_void) const {
  constexpr uint32_t kFirstPage = 128, kLaterPage = 4096;
  const EditsRequest first{.space = id(), .at = at(), .limit = kFirstPage, .with_void = with_void};
  for (EditsRequest::Reply& reply : CO_TRY(co_await sweep(context, record.extent, first, deadline))) {
    const Key end = reply.end;
    for (EditsRequest request = first;;
         reply = CO_TRY(harmless(co_await context.router.call(request, deadline)))) {
      CO_TRY(co_await take(reply.marks));
      if (reply.marks.size() == request.limit) {
        request.from = {reply.marks.back().position, reply.marks.back().collection + 1};
        request.key = request.from.position.key;
      } else if (reply.end < end) {
        request.key = reply.end;
      } else {
        break;
      }
      request.limit = kLaterPage;
    }
  }
  co_return Done{};
}

void Draft::write(const FeatureKey& key, const Lookup& was, const std::optional<Row>& base,
                  std::optional<Bytes> image, const FieldSet& fields, bool new_id,
                  std::optional<std::vector<Edit::Writer>> writers, std::optional<GeneratedFields> generated,
                  std::optional<Provenance> provenance) {
  Edit edit = next_edit(was, fields, image);
  Edit old = was.edit ? decode_trusted<Edit>(was.edit->feature().payload()) : Edit();
  if (record.older_edits) edit.older = std::move(old.older);
  edit.writers = std::move(writers ? *writers : old.writers);
  edit.generated = std::move(generated ? *generated : old.generated);
  edit.provenance = std::move(provenance ? *provenance : old.provenance);
  put(key, was, base, std::move(image), std::move(edit), new_id);
}

void Draft::write_back(const FeatureKey& key, const Lookup& was, std::optional<Bytes> image,
                       std::optional<Edit::Older> older, std::vector<Edit::Writer> writers,
                       GeneratedFields generated) {
  record.older_edits |= older.has_value();
  put(key, was, was.base, std::move(image),
      {.fields = {.all = true},
       .mergeable = false,
       .older = std::move(older),
       .restores = true,
       .writers = std::move(writers),
       .generated = std::move(generated)},
      false);
}

void Draft::put(const FeatureKey& key, const Lookup& was, const std::optional<Row>& base,
                std::optional<Bytes> image, Edit edit, bool new_id) {
  ++record.edition;
  written_.insert(key.collection);
  // Anyone may take a name, and the workspace has then deleted what they made. A feature that was born
  // without a geometry has its home among the names, but need not have one.
  const bool is_a_name =
      key.id.home >= kOffMap && !new_id && (!was.image || !was.image->feature().client_id().empty());
  edit.is_void = !base && !image;
  const bool has_effects = !edit.provenance.effects.empty();
  if (has_effects) record.referring.insert(key.collection);
  if (edit.is_void && !is_a_name && !edit.older && !has_effects) return unwrite(key, was);
  if (base) keep_history_of(key.id, base);
  const auto note_place = [&](Feature feature) {
    if (feature.has_geometry()) extend(record.places[key.collection], feature.box());
  };
  if (const auto before = base ? std::optional(base->feature()) : std::nullopt;
      moves_ground(before, std::optional<Feature>(image))) {
    record.reshapings[key.collection] |= Reshaping::kind_of(before, std::optional<Feature>(image));
    edit.since = edit.restores && record.undone ? record.undone->first : since_of(was);
    if (edit.since == kNever) edit.since = seen_.value_or(kNever);
  }
  if (base) note_place(base->feature());
  if (image) note_place(Feature(*image));
  const GridBox box = base ? base->feature().box() : box_of(key.id.home);
  change(
      {{edit_layer(id(), key.collection), key.id}, was.edit, make_note(key.id, box, encode(edit)), new_id});
  change({{image_layer(id(), key.collection), key.id}, was.image, std::move(image), new_id});
}

void Draft::unwrite(const FeatureKey& key, const Lookup& was) {
  change({{edit_layer(id(), key.collection), key.id}, was.edit});
  change({{image_layer(id(), key.collection), key.id}, was.image});
}

void Draft::tie(const FeatureKey& key, std::optional<Row> was, const Ties& ties) {
  std::optional<Bytes> note;
  if (ties.is_needed()) note = ties_note(key.id, ties);
  if (was && was->bytes == note) return;
  record.has_ties |= note.has_value();
  change({{ties_layer(id(), key.collection), key.id}, std::move(was), std::move(note)});
}

void Draft::revive(CollectionId collection, const GridBox& homes) {
  const FeatureId note{first_key(homes), record.rows};
  change({{{id(), Layer::Kind::revivals, collection}, note}, std::nullopt, make_note(note, homes, {}), true});
}

Task<Status> Draft::depend_on(Reader& reader, std::vector<Query> queries) {
  std::map<RowKey, Query> notes;
  Meter meter(reader.env());
  for (const Query& query : queries) {
    co_await meter.pace();
    charge(1us + per_kilobyte(2us, query.filter.size()));
    widen(notes.try_emplace(note_row(id(), query), query).first->second, query);
  }
  std::vector<FetchRequest::Wanted> wanted;
  for (const auto& [row, query] : notes) {
    wanted.push_back({row});
    if (!query.id) continue;
    wanted.push_back({{live_layer(query.collection), *query.id}, record.about.base});
    wanted.push_back({{edit_layer(id(), query.collection), *query.id}});
  }
  FetchRequest::Reply reply = CO_TRY(co_await reader.fetch(std::move(wanted), view().time));

  auto found = reply.found.begin();
  for (auto& [row, query] : notes) {
    std::optional<Row> known = std::move(found++->row);
    if (query.id) {
      const std::optional<Row>& base = found++->row;
      // An edit keeps what history it needs, and one without a base needs none.
      if (!found++->row) keep_history_of(*query.id, base);
    }
    if (known || record.wide_reads.contains(row)) {
      const Query old = known ? decode_trusted<Query>(known->feature().payload()) : record.wide_reads.at(row);
      const Query asked = std::exchange(query, old);
      widen(query, asked);
      if (query == old) continue;
    }
    const GridBox box = box_of_note(row, query);
    if (!query.id) keep_history_in(box);
    if (known || !keep_as_wide(reader.context(), row, query))
      change({row, std::move(known), make_note(row.id, box, encode(query))});
  }
  co_return Done{};
}

bool Draft::keep_as_wide(const Context& context, const RowKey& row, const Query& search) {
  record.wide_reads.erase(row);
  if (search.id || record.wide_reads.size() == kMostWideReads || record.hold_until > context.clock.now() ||
      encoded_size(record.wide_reads) + encoded_size(search) > kMostWideReadBytes ||
      !is_wide(context, box_of_note(row, search)))
    return false;
  record.wide_reads[row] = search;
  ++record.rows;
  return true;
}

void Draft::spread_wide_reads() {
  for (const auto& [row, search] : std::exchange(record.wide_reads, {}))
    change({row, std::nullopt, make_note(row.id, box_of_note(row, search), encode(search))});
}

void Draft::note_losses(const Catalog& catalog) {
  const CatalogView& view = catalog.view();
  // What is left is not what anyone has approved, or has been shown.
  const auto lose = [&](const std::string& name) {
    record.lost[name] = false;
    ++record.edition;
    record.about.approver.clear();
  };
  for (const auto& [id, name] : std::exchange(record.written, {})) {
    if (view.definitions.is_deleted(id)) {
      lose(name);
    } else {
      record.written[id] = name;
    }
  }
  if (!record.lost.contains(WorkspaceRecord::kLostArea) &&
      has_lost_keys(view.history.tears, record.extent, record.about.base))
    lose(WorkspaceRecord::kLostArea);
  if (record.written_is_whole || record.content() == 0) return;
  // Its earlier writes may have been to any collection that is not newer than its newest.
  for (const Tombstone& deleted : view.tombstones) {
    if ((deleted.fenced == kNever || deleted.fenced > record.about.base) &&
        (record.newest_collection == 0 || deleted.lineage <= record.newest_collection) &&
        !record.lost.contains(deleted.name))
      lose(deleted.name);
  }
}

void Draft::keep_history_of(FeatureId id, const std::optional<Row>& base) {
  if (!record.pinned || !base || !record.pinned->touches(base->feature().box()))
    keep_history_in(box_of(id.home));
}

void Draft::keep_history_in(const GridBox& area) {
  if (!pin_covers(record.pinned, area)) record.pinned = record.pinned->merged(area);
}

void Draft::change(Change change) {
  if (!change.before && !change.after) return;
  if (change.after) {
    extend(record.extent, box_of(change.row.id.home));
    extend(record.extent, Feature(*change.after).box());
  }
  ++record.rows;
  charge(300ns);
  const Layer::Kind kind = change.row.layer.kind;
  if (kind != Layer::Kind::features && kind != Layer::Kind::edits && kind != Layer::Kind::ties)
    return changes_.push_back(std::move(change));
  size_.own += bytes_of(change);
  writes_.push_back(std::move(change));
}

Task<Status> Draft::unload(const Context& context, Committer& committer, Leeway leeway,
                           const Session* session) {
  if (!staging_) {
    if (size_.is_worth_counting(context, writes_.size()))
      co_await size_.count_copies(context, std::span(writes_).subspan(std::exchange(sized_, writes_.size())));
    if (session != nullptr)
      CO_TRY(co_await session->hold(Session::Need::copies, size_.memory_for_copies(), leeway.deadline()));
    if (!size_.needs_staging(context, writes_.size() / 2)) co_return Done{};
    staging_ = std::make_shared<Staging>(context, committer, id(), leeway.deadline());
  }
  co_return co_await staging_->add(std::exchange(writes_, {}), leeway);
}

void Draft::resume(const Draft& earlier) {
  staging_ = earlier.staging_;
  written_ = earlier.written_;
  record.edition = earlier.record.edition;
  record.places = earlier.record.places;
  record.reshapings = earlier.record.reshapings;
  record.has_ties = earlier.record.has_ties;
  record.stale_pieces = earlier.record.stale_pieces;
  record.referring = earlier.record.referring;
  record.rows = std::max(record.rows, earlier.record.rows) + 1;
  for (const GridBox& box : earlier.record.extent) extend(record.extent, box);
  if (earlier.record.pinned) keep_history_in(*earlier.record.pinned);
}

Task<Result<Plan>> Draft::finish(const Context& context, Committer& committer, Instant deadline) && {
  CO_TRY(co_await unload(context, committer, deadline));
  const auto old = decode_trusted<WorkspaceRecord>(home_.feature().payload());
  VARDE_CHECK(!old.about.commit && old.about.base <= record.about.base);
  if (old.about.base != record.about.base || old.pinned != record.pinned) {
    const Status pinned = co_await context.catalog.add_pin(base_pin(record), deadline);
    if (pinned.is(Errc::history_gone)) {
      co_return Error{
          Errc::history_gone,
          "history is not kept there: it is outside the workspace's bbox, or upTo is not the newest"};
    }
    CO_TRY(harmless(pinned));
  }
  if (record.content() != old.content()) record.about.approver.clear();
  if (context.catalog.format() < kPiecesFormat) record.reshapings.clear();
  record.approval_is_vetted = !record.about.approver.empty();
  if (record.about.owner != old.about.owner) record.first_owner = old.unnamed_writer();
  if (record.content() != old.content()) record.last_write = context.clock.now();
  for (const CollectionId id : written_) {
    record.newest_collection = std::max(record.newest_collection, id);
    // Otherwise the votes refuse the plan. Staged rows are in no plan.
    if (staging_ && context.catalog.view().definitions.is_deleted(id)) co_return collection_deleted();
    if (record.written.contains(id)) continue;
    if (const Collection* collection = context.catalog.view().collection_with(id))
      record.written[id] = collection->name;
    record.written_is_whole |= old.content() == 0;
  }
  Bytes note = record_note(record_row(id()), record);
  if (revision() == kNever) {
    changes_.push_back({record_row(id()), std::nullopt, std::move(note), true});
  } else if (note != home_.bytes) {
    changes_.push_back({record_row(id()), std::move(home_), std::move(note)});
  }
  std::ranges::move(changes_, std::back_inserter(writes_));
  Plan plan{.after = at_, .changes = std::move(writes_)};
  if (staging_) CO_TRY(co_await staging_->complete(plan));
  co_return plan;
}

Plan Draft::touch() && {
  return {.after = at_, .changes = {{record_row(id()), home_, record_note(record_row(id()), record)}}};
}

Plan Draft::close() && {
  writes_.push_back({record_row(id()), std::move(home_)});
  return {.after = at_, .changes = std::move(writes_)};
}

}  // namespace varde
