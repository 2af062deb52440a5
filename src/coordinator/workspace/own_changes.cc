#include "coordinator/workspace/own_changes.h"

#include "coordinator/tokens.h"
#include "coordinator/workspace/approvals.h"
#include "map/feature/merge.h"
#include "shard/protocol/edits.h"

namespace varde {
namespace {

constexpr size_t kCopies = 4;  // The features, and their text.
constexpr size_t kFirstWave = 2, kWidestWave = 64, kMarksPerWave = 32'768;
// Writes that changed nothing are passed over. So many of them end a page, so that it comes in time.
constexpr size_t kMostUnchanged = 20'000, kMostUnchangedBytes = 64 << 20;
constexpr uint32_t kMarksAfterUnchanged = 2048;

struct ChangesCursor {
  static constexpr char kTag = 'o';
  static constexpr std::string_view kName = "cursor";
  Shown shown;             // Once the rest has been listed.
  Timestamp at{}, base{};  // A state of the workspace that had that content.
  EditMark from;
  // Writes that only respell are put off to a second pass, so that they bury no other. It starts at this one.
  std::optional<EditMark> put_off;
  bool in_second_pass = false;
  static constexpr std::tuple kAdded{Added{3, &ChangesCursor::put_off}};
};

std::optional<Key> next_key_in(std::span<const GridBox> extent, Key from) {
  std::optional<Key> next;
  for (const GridBox& box : extent) {
    if (const std::optional<Key> key = next_key_in(box, from)) next = std::min(next.value_or(*key), *key);
  }
  return next;
}

Error outdated() {
  return {Errc::history_gone, "the workspace has changed since this listing began: list its changes again"};
}

// One page.
class Lister {
 public:
  Lister(const Context& context, Session& session)
      : context_(context),
        session_(session),
        deadline_(context.deadline() - session.spent),
        reader_(context, deadline_, &session) {}

  Task<Result<OwnChanges>> list(WorkspaceId id, uint32_t limit, std::optional<ChangesCursor> earlier) {
    const Draft draft = CO_TRY(co_await Draft::read_open(reader_, session_, id, present_for(session_)));
    advance(session_, draft.at());
    extent_ = draft.record.extent;
    const ChangesCursor now{{id, draft.record.content(), session_.user}, draft.at(), draft.record.about.base};
    behind_ = earlier && earlier->shown.content != now.shown.content;
    cursor_ = behind_ ? *earlier : now;
    cursor_.shown.partial = earlier && earlier->shown.partial;
    if (cursor_.base != now.base) co_return outdated();
    // An approver must see all that will land. And before format 3, a revert could not mark its edits.
    shows_spelling_ = is_second_person(draft.record, session_) || !draft.record.written_is_whole;

    PageRoom room(context_, session_, kCopies);
    const auto fill_page = [&](size_t& bytes) {
      const ChangesCursor& start = earlier ? *earlier : now;
      cursor_.from = start.from;
      cursor_.put_off = start.put_off;
      cursor_.in_second_pass = start.in_second_pass;
      return fill(limit, room, bytes);
    };
    OwnChanges page = CO_TRY(co_await room.fill(deadline_, fill_page));
    if (draft.record.has_ties) CO_TRY(co_await add_ties(page.list));
    co_return page;
  }

  [[nodiscard]] bool behind() const { return behind_; }  // It has listed a state that the workspace has left.

 private:
  [[nodiscard]] bool is_hidden(CollectionId id) const {
    const CatalogView& view = context_.catalog.view();
    return !session_.may_read(view, id) && !view.definitions.is_deleted(id);
  }

  Task<Status> add_ties(std::vector<Conflict>& changes) {
    const auto take = [&](size_t first, size_t count) -> Task<Result<bool>> {
      std::vector<FetchRequest::Wanted> wanted;
      for (const Conflict& change : std::span(changes).subspan(first, count))
        wanted.push_back({{ties_layer(cursor_.shown.workspace, change.collection), change.id}});
      const auto reply = CO_TRY(co_await reader_.fetch(std::move(wanted), ReadTime::exactly(cursor_.at)));
      charge(Duration(200ns) * count);
      for (size_t i = 0; i < count; ++i) {
        if (const std::optional<Row>& row = reply.found[i].row)
          changes[first + i].ties.emplace(decode_trusted<Ties>(row->feature().payload())).former.reset();
      }
      co_return true;
    };
    co_return co_await reader_.in_batches(changes.size(), take);
  }

  // Whether this pass lists a write that keeps the feature.
  bool is_due(const EditMark& mark, const Lookup& write) {
    if (write.base->bytes == write.image->bytes) return false;
    if (!is_no_change(write.base->feature(), write.image->feature()) ||
        decode_trusted<Edit>(write.edit->feature().payload()).restores)
      return !cursor_.in_second_pass;
    if (cursor_.in_second_pass) return true;
    if (shows_spelling_ && !cursor_.put_off) cursor_.put_off = mark;
    return false;
  }

  Task<Result<OwnChanges>> fill(uint32_t limit, PageRoom& room, size_t& bytes) {
    OwnChanges page;
    size_t unchanged = 0, unchanged_bytes = 0;
    const auto add = [&](const EditMark& mark, Lookup lookup) {
      if (!lookup.base && !lookup.image) return;
      if (lookup.base && lookup.image ? !is_due(mark, lookup) : cursor_.in_second_pass) {
        ++unchanged;
        unchanged_bytes += (lookup.base ? lookup.base : lookup.image)->bytes.size();
        return;
      }
      using enum Conflict::Change;
      Conflict& change = page.list.emplace_back(mark.collection, mark.position.id);
      change.change = !lookup.base ? inserted : lookup.image ? updated : deleted;
      change.client_id = (lookup.base ? lookup.base : lookup.image)->feature().client_id();
      for (Edit::Writer& writer : decode_trusted<Edit>(lookup.edit->feature().payload()).writers)
        change.authors.push_back(std::move(writer.account));
      if (lookup.base) change.base = std::move(lookup.base->bytes);
      if (lookup.image) change.mine = std::move(lookup.image->bytes);
      bytes += (change.base ? change.base->size() : 0) + (change.mine ? change.mine->size() : 0);
    };

    const View view{ReadTime::exactly(cursor_.at), OverlayView{cursor_.shown.workspace, cursor_.base}};
    for (uint32_t wanted = limit;; wanted = std::max(limit, kMarksAfterUnchanged)) {
      // One more than is looked up, to tell where the rest begins.
      const std::vector<EditMark> marks = CO_TRY(co_await find_readable_marks(wanted + 1));
      size_t seen = 0;
      bool full = false;
      const auto take = [&](size_t first, size_t count) -> Task<Result<bool>> {
        std::vector<FeatureKey> keys;
        for (const EditMark& mark : std::span(marks).subspan(first, count))
          keys.push_back({mark.collection, mark.position.id});
        Reader::Lookups lookups = CO_TRY(co_await reader_.look_up(keys, view));
        for (size_t i = 0; i < count && !full; ++i, ++seen) {
          if (!lookups.found[i].edit) co_return outdated();
          add(marks[first + i], std::move(lookups.found[i]));
          full = page.list.size() == limit || room.is_full(bytes) || unchanged >= kMostUnchanged ||
                 unchanged_bytes >= kMostUnchangedBytes;
        }
        co_return !full;
      };
      CO_TRY(co_await reader_.in_batches(std::min<size_t>(marks.size(), wanted), take));
      if (seen < marks.size()) {
        cursor_.from = marks[seen];
      } else if (cursor_.put_off && !cursor_.in_second_pass) {
        cursor_.from = *cursor_.put_off;
        cursor_.in_second_pass = true;
      } else {
        page.shown = sign(context_, cursor_.shown);
        co_return page;
      }
      if (full) break;
    }
    page.next = sign(context_, cursor_);
    co_return page;
  }

  // A cursor tells where its feature lies, so it must not come to rest on a hidden one.
  Task<Result<std::vector<EditMark>>> find_readable_marks(uint32_t count) {
    std::vector<EditMark> readable;
    for (uint32_t wanted = count;; wanted = std::max(count, kMarksAfterUnchanged)) {
      const std::vector<EditMark> marks = CO_TRY(co_await find_marks(wanted));
      const CatalogView& view = context_.catalog.view();
      for (const EditMark& mark : marks) {
        if (!session_.may_read(view, mark.collection)) {
          cursor_.shown.partial |= is_hidden(mark.collection);
        } else if (readable.size() < count) {
          readable.push_back(mark);
        }
      }
      if (readable.size() == count || marks.size() < wanted) co_return readable;
      cursor_.from = following(marks.back());
    }
  }

  // The first from the cursor on. It asks the shards in order, and more at once while they have few.
  Task<Result<std::vector<EditMark>>> find_marks(uint32_t count) {
    std::vector<EditMark> marks;
    std::optional<Key> next = next_key_in(extent_, cursor_.from.position.key);
    for (size_t wave = kFirstWave; next; wave = std::min(2 * wave, kWidestWave)) {
      const auto limit =
          static_cast<uint32_t>(std::min(count - marks.size(), std::max<size_t>(kMarksPerWave / wave, 2)));
      std::vector<Key> ends;
      std::vector<Task<Result<EditsRequest::Reply>>> calls;
      for (std::optional<Key> key = next; key && calls.size() < wave; key = after(ends.back())) {
        ends.push_back(context_.router.cell_of(*key).end);
        const EditMark from = marks.empty() ? cursor_.from : following(marks.back());
        calls.push_back(context_.router.call(
            EditsRequest{*key, cursor_.shown.workspace, cursor_.at, from, limit}, deadline_));
      }
      auto replies = co_await all(context_.env, std::move(calls));
      for (size_t i = 0; i < replies.size(); ++i) {
        const EditsRequest::Reply reply = CO_TRY(harmless(std::move(replies[i])));
        marks.insert(marks.end(), reply.marks.begin(), reply.marks.end());
        if (marks.size() >= count) {
          marks.resize(count);
          co_return marks;
        }
        const bool has_more = reply.marks.size() == limit;
        next = has_more ? marks.back().position.key : after(reply.end);
        if (has_more) wave = 1;
        if (has_more || reply.end != ends[i]) break;
      }
      CO_TRY(co_await reader_.pause());
    }
    co_return marks;
  }

  static EditMark following(EditMark mark) { return {mark.position, mark.collection + 1}; }
  [[nodiscard]] std::optional<Key> after(Key end) const {
    return end == kEndKey ? std::nullopt : next_key_in(extent_, end);
  }

  const Context& context_;
  Session& session_;
  Instant deadline_;
  Reader reader_;
  std::vector<GridBox> extent_;
  ChangesCursor cursor_;
  bool behind_ = false, shows_spelling_ = false;
};

}  // namespace

Task<Result<OwnChanges>> list_own_changes(const Context& context, Session& session, WorkspaceId id,
                                          uint32_t limit, std::string cursor) {
  std::optional<ChangesCursor> earlier;
  if (!cursor.empty()) earlier = CO_TRY(verify<ChangesCursor>(context, cursor));
  if (earlier && (earlier->shown.workspace != id || earlier->shown.user != session.user))
    co_return Error{Errc::invalid, "the cursor belongs to another workspace or account"};
  Lister lister(context, session);
  Result<OwnChanges> page = co_await lister.list(id, limit, earlier);
  // The workspace may just have left its base, or this host's clock was behind.
  if (page.is(Errc::history_gone)) page = co_await lister.list(id, limit, earlier);
  if (!page.is(Errc::history_gone)) co_return page;
  co_return lister.behind() ? outdated() : Error{Errc::unavailable, "the listing took too long"};
}

}  // namespace varde
