#include "coordinator/workspace/returns.h"

#include "base/rules.h"
#include "coordinator/rights.h"
#include "coordinator/rules/completion.h"
#include "coordinator/rules/references.h"
#include "coordinator/workspace/authorship.h"
#include "shard/protocol/past.h"

namespace varde {
namespace {

constexpr size_t kBytesPerReferrer = 512;

class Returner {
 public:
  Returner(const Returning& returning, const Context& context, const Draft& draft, const Session& session,
           Leeway leeway)
      : returning_(returning),
        context_(context),
        draft_(draft),
        session_(session),
        reader_(context, leeway),
        meter_(context.env) {}

  Task<Result<std::map<FeatureKey, Returned>>> run() {
    std::map<Timestamp, Wave, std::greater<>> by_commit;  // The latest is undone first.
    for (const auto& [key, image] : returning_.images) {
      if (meter_.spent()) co_await meter_.refill();
      Wave own;
      add(own, key, Feature(image));
      if (own.empty()) continue;
      if (const std::optional<Timestamp> commit = CO_TRY(co_await deletion_of(key)))
        add(by_commit[*commit], key, Feature(image));
    }
    for (auto& [commit, wave] : by_commit) {
      while (!wave.empty()) {
        const auto next = wave.extract(wave.begin());
        const Status followed = co_await follow(next.mapped().first, next.mapped().second, commit, wave);
        if (!followed && !followed.is(Errc::history_gone)) co_return followed.error();
      }
    }
    for (auto& [key, one] : referrers_) {
      if (meter_.spent()) co_await meter_.refill();
      one.causes = targets_that_are_back(key.collection, Feature(one.image));
    }
    co_return std::move(referrers_);
  }

 private:
  using Field = std::pair<CollectionId, std::string>;                  // That refers.
  using Wave = std::map<Field, std::pair<Referral, std::set<Bytes>>>;  // With names that are back.

  [[nodiscard]] std::shared_ptr<const Ruling> ruling_of(CollectionId collection) const {
    return context_.rule_book.of(context_.catalog.view(), collection);
  }

  // The workspace's edits over its new base. A listing and its rebase then agree, whatever lands between
  // them.
  [[nodiscard]] View rebased() const {
    View view = draft_.view();
    view.overlay->base = returning_.base;
    return view;
  }

  void add(Wave& wave, const FeatureKey& key, Feature target) {
    const CollectionId collection = key.collection;
    charge(100ns);
    const std::shared_ptr<const Ruling> ruling = ruling_of(collection);
    if (!ruling) return;
    for (const Referral& referral : ruling->referrals) {
      if (referral.to != collection || !referral.stands) continue;
      const Bytes name = Referable::of(target, collection, *ruling).own_name(referral);
      if (name.empty()) continue;
      const Field field{referral.from, referral.field};
      wave.try_emplace(field, referral, std::set<Bytes>()).first->second.second.insert(name);
      back_[field].emplace(name, key);
    }
  }

  std::set<FeatureKey> targets_that_are_back(CollectionId collection, Feature feature) {
    std::set<FeatureKey> targets;
    const std::shared_ptr<const Ruling> ruling = ruling_of(collection);
    if (!ruling) return targets;
    const Referable names = Referable::of(feature, collection, *ruling);
    for (const Referral& referral : ruling->referrals) {
      if (referral.from != collection) continue;
      const std::map<Bytes, FeatureKey>& back = back_[{collection, referral.field}];
      if (const auto found = back.find(names.named(referral).value_or("")); found != back.end())
        targets.insert(found->second);
    }
    return targets;
  }

  Task<Result<std::optional<Timestamp>>> deletion_of(const FeatureKey& key) {
    const Timestamp base = returning_.base;
    const VersionsRequest request{
        key.id.home, key.collection, key.id, {ReadTime::Mode::current, base}, base + 1ns, 1};
    const VersionsRequest::Reply reply =
        CO_TRY(harmless(co_await context_.router.call(request, reader_.deadline())));
    reader_.note_progress();
    CO_TRY(co_await reader_.pause());
    if (reply.versions.empty() || reply.versions.front().feature) co_return std::nullopt;
    co_return reply.versions.front().commit;
  }

  // Whether all that it refers to will be there.
  Task<Result<bool>> has_its_targets(CollectionId collection, Feature feature) {
    const std::shared_ptr<const Ruling> ruling = ruling_of(collection);
    if (!ruling) co_return true;
    for (const Referral& referral : ruling->referrals) {
      if (referral.from != collection) continue;
      const std::optional<Bytes> name = Referable::of(feature, collection, *ruling).named(referral);
      if (!name) co_return false;
      if (name->empty() || back_[{collection, referral.field}].contains(*name)) continue;
      bool exists = false;
      const auto found = [&](const Bytes& /*name*/, FeatureId /*id*/) { exists = true; };
      CO_TRY(co_await find_targets(reader_, rebased(), referral, {*name}, found));
      if (!exists) co_return false;
    }
    co_return true;
  }

  // A commit that has deleted what a feature referred to, and that feature around it.
  struct Step {
    Timestamp commit;
    Row before;
    std::optional<Row> after;
  };

  // The heir that a step gave to a referrer may have gone too. Nothing if not, or if the reference has been
  // changed by hand since.
  Task<Result<std::optional<Step>>> step_after(const Step& step, const FeatureKey& key,
                                               const Referral& referral) {
    const std::shared_ptr<const Ruling> ruling = ruling_of(key.collection);
    if (!step.after || !ruling) co_return std::nullopt;
    const std::optional<Bytes> name =
        Referable::of(step.after->feature(), key.collection, *ruling).named(referral);
    if (!name || name->empty()) co_return std::nullopt;
    std::optional<FeatureId> heir;
    const auto found = [&](const Bytes& /*name*/, FeatureId id) { heir = id; };
    CO_TRY(co_await find_targets(reader_, {ReadTime::exactly(step.commit)}, referral, {*name}, found));
    if (!heir) co_return std::nullopt;
    const std::optional<Timestamp> commit = CO_TRY(co_await deletion_of({referral.to, *heir}));
    if (!commit || *commit <= step.commit) co_return std::nullopt;
    const std::array keys{key};
    const Lookup before =
        CO_TRY(co_await reader_.look_up(keys, {ReadTime::exactly(*commit - 1ns)})).found.front();
    const Lookup after = CO_TRY(co_await reader_.look_up(keys, {ReadTime::exactly(*commit)})).found.front();
    if (!before.base || after.unknown ||
        !same_field(step.after->feature(), before.base->feature(), referral.field))
      co_return std::nullopt;
    co_return Step{*commit, *before.base, after.base};
  }

  // Undoes what the commit did to a feature's reference, unless somebody has changed that since.
  Task<Status> undo(const FeatureKey& key, const Referral& referral, Step step,
                    const std::optional<Row>& live, Wave& wave) {
    const Row first = step.before;
    const std::string& field = referral.field;
    charge(1us + per_kilobyte(2us, first.bytes.size()));
    if (step.after && same_field(first.feature(), step.after->feature(), field)) co_return Done{};
    const auto undone = referrers_.find(key);
    const Bytes* const now = undone != referrers_.end() ? &undone->second.image
                             : live                     ? &live->bytes
                                                        : nullptr;
    const auto is_as_left = [&] {
      return step.after && now ? same_field(step.after->feature(), Feature(*now), field)
                               : !step.after && !now;
    };
    while (!is_as_left()) {
      std::optional<Step> next = CO_TRY(co_await step_after(step, key, referral));
      if (!next) co_return Done{};
      step = *std::move(next);
    }
    Bytes image =
        lay_over(now ? Feature(*now) : step.before.feature(), first.feature(), {.properties = {field}});
    if (!now) {
      const bool is_whole = CO_TRY(co_await has_its_targets(key.collection, Feature(image)));
      if (!is_whole) co_return Done{};
      add(wave, key, Feature(image));
    }
    referrers_[key] = {live, std::move(image)};
    co_return Done{};
  }

  Task<Status> follow(const Referral& referral, const std::set<Bytes>& names, Timestamp commit, Wave& wave) {
    const std::shared_ptr<const Ruling> ruling = ruling_of(referral.from);
    if (!ruling) co_return Done{};
    std::vector<FeatureKey> keys;
    const auto found = [&](Feature feature) {
      const FeatureKey key{referral.from, feature.id()};
      const std::optional<Bytes> name = Referable::of(feature, referral.from, *ruling).named(referral);
      if (name && names.contains(*name) && !returning_.answered.contains(key)) keys.push_back(key);
      return true;
    };
    CO_TRY(co_await find_referrers(reader_, {ReadTime::exactly(commit - 1ns)}, referral, names, found));
    const auto take = [&](size_t first, size_t count) -> Task<Result<bool>> {
      const auto batch = std::span(keys).subspan(first, count);
      std::vector<std::vector<Lookup>> at;
      for (const View& view : {View{ReadTime::exactly(commit - 1ns)}, View{ReadTime::exactly(commit)},
                               View{ReadTime::exactly(returning_.base)}, rebased()})
        at.push_back(CO_TRY(co_await reader_.look_up(batch, view)).found);
      for (size_t i = 0; i < count; ++i) {
        if (meter_.spent()) co_await meter_.refill();
        const Lookup &before = at[0][i], &after = at[1][i], &live = at[2][i], &own = at[3][i];
        if (!before.base || after.unknown || live.unknown || own.edit) continue;
        bytes_ += kBytesPerReferrer + 2 * before.base->bytes.size();
        CO_TRY(co_await undo(batch[i], referral, {commit, *before.base, after.base}, live.base, wave));
      }
      CO_TRY(co_await session_.hold(Session::Need::kept, bytes_, reader_.deadline()));
      co_return true;
    };
    co_return co_await reader_.in_batches(keys.size(), take);
  }

  const Returning& returning_;
  const Context& context_;
  const Draft& draft_;
  const Session& session_;
  Reader reader_;
  Meter meter_;
  std::map<Field, std::map<Bytes, FeatureKey>> back_;
  std::map<FeatureKey, Returned> referrers_;
  size_t bytes_ = 0;
};

}  // namespace

Task<Result<std::map<FeatureKey, Returned>>> find_returning(const Returning& returning,
                                                            const Context& context, const Draft& draft,
                                                            const Session& session, Leeway leeway) {
  if (returning.images.empty() || !enforced("referrers-return")) co_return std::map<FeatureKey, Returned>();
  co_return co_await Returner(returning, context, draft, session, leeway).run();
}

Task<Status> write_returned(const FeatureKey& key, Returned one, const Context& context, Draft& draft,
                            const Session& session) {
  const SharedFiller filler = context.rule_book.filler(context.catalog.view(), key.collection);
  const Lookup was{one.live};
  if (!filler->generated().empty()) {
    one.image =
        CO_TRY(co_await fill_without_stalling(context.env, filler, was, std::move(one.image),
                                              occasion_of(context, session, context.env.random().next())));
  }
  charge(2us + per_kilobyte(2us, one.image.size()));
  const auto live = one.live ? std::optional(one.live->feature()) : std::nullopt;
  if (session.rights)
    CO_TRY(co_await check_write(context.env, context.catalog, session, key.collection, live,
                                Feature(one.image)));
  const FieldSet fields = live ? changed_fields(*live, Feature(one.image)) : FieldSet{.all = true};
  const Authorship authorship(draft.record, session.user, was, one.image, filler.get());
  if (!authorship.writers().empty()) draft.record.about.authors.insert(session.user);
  if (!live) draft.revive(key.collection, box_of(key.id.home));
  draft.write(key, was, one.live, std::move(one.image), fields, false, authorship.writers(),
              generated_in(filler.get(), fields));
  co_return Done{};
}

}  // namespace varde
