#include "shard/overview/overview.h"

#include "base/rules.h"
#include "shard/protocol/pins.h"
#include "shard/state/history.h"
#include "store/index/indexes.h"

namespace varde {
namespace {

using Topic = Question::Topic;

constexpr size_t kSurveysAtOnce = 8;  // Each may be waiting for the disk.
constexpr Duration kSurvey = 5us, kProbe = 1us;

Timestamp time_of_the_map(const Question& question) {
  return question.overlay ? question.overlay->base : question.at.value_or(kNever);
}

Task<TeamsRequest::Reply> tell_teams(const Quorums& quorums, HostId self) {
  TeamsRequest::Reply reply;
  std::vector<HostId> team;
  const auto may_fork = [](BytesView command) { return is_a_split(command); };
  quorums.for_each_vote(may_fork, [&](const std::vector<HostId>& voters, Key begin, Key end) {
    team = voters;
    std::ranges::sort(team);
    reply.teams[team][self].add({begin, end});
  });
  co_return reply;
}

}  // namespace

Overview::Overview(ShardContext context, Quorums& quorums) : context_(context), quorums_(quorums) {
  context.router.hosts().serve<Question>([this](const Question& question) { return answer(question); });
  context.router.hosts().serve<TeamsRequest>(
      [this](const TeamsRequest& /*request*/) { return tell_teams(quorums_, context_.rpc.self()); });
}

Seat Overview::add(Shard& shard) {
  leaders_[shard.id()] = &shard;
  commons_.stirred.insert(shard.id());
  return {&commons_, shard.id()};
}

void Overview::remove(const Shard& shard) {
  leaders_.erase(shard.id());
  holdings_.remove(shard.id());
  screens_.remove(shard.id());
  for (auto* set : {&commons_.stirred, &unsteady_, &with_pending_parts_}) set->erase(shard.id());
}

Task<Canvassed> Overview::answer(const Question& question) {
  const Instant deadline = context_.env.now() + HostTree::kTimeToAnswer;
  context_.clock.observe(question.at.value_or(kNever));
  if (question.at && question.settles) commons_.locks.raise_floor(*question.at);
  Quorums::Names pledges;
  if (question.confirm && enforced("canvass-confirms"))
    pledges = co_await quorums_.ask_followers(HostTree::kTimeToAnswer);
  if (question.at) co_await quorums_.await_ceilings(*question.at, deadline);
  if (question.topic == Topic::traits) co_await survey(question, deadline);
  screens_.drop_unused(context_.env.now());
  co_await catch_up();
  const Named finders = question.sought.empty() ? Named() : co_await probe(question);
  if (!can_answer(question)) co_return Canvassed{};
  if (question.topic == Topic::traits && !to_survey_.empty())
    co_return Canvassed{
        .rest = std::vector(1, KeyRange{}), .is_surveying = true, .coverage = holdings_.coverage()};
  Canvassed answer = compose(question, pledges, finders);
  if (question.topic == Topic::traits) co_await survey_the_rest(question, answer, deadline);
  co_return answer;
}

// It ends in the turn in which nothing is left to look at.
Task<> Overview::catch_up() {
  std::set<GroupId>& stirred = commons_.stirred;
  stirred.insert(unsteady_.begin(), unsteady_.end());
  for (Meter meter(context_.env); !stirred.empty();) {
    look_at(stirred.extract(stirred.begin()).value());
    if (!stirred.empty()) co_await meter.pace();
  }
}

// The shards whose indexes may have what is sought. It ends as catch_up() does. Those that change while it
// pauses are probed again, and in the end taken to have it.
Task<Overview::Named> Overview::probe(const Question& question) {
  constexpr int kRounds = 4;
  const Layer layer = live_layer(question.collections.front());
  Named finders;
  Meter meter(context_.env);
  uint64_t probed = 0;
  for (int round = 0;; ++round) {
    bool has_paused = false;
    std::optional<std::vector<GroupId>> due;
    if (round == 0) due = screens_.candidates(layer.collection, question.sought, context_.env.now());
    if (!due) due = holdings_.set_since(layer, probed);
    probed = holdings_.edition();
    for (const GroupId id : *due) {
      if (round < kRounds && meter.spent()) {
        has_paused = true;
        co_await meter.refill();
      }
      if (round == kRounds || may_have(id, question)) finders.insert(id);
    }
    if (!has_paused) co_return finders;
    co_await catch_up();
  }
}

bool Overview::may_have(GroupId id, const Question& question) {
  const Lifetimes lifetimes = question.since ? Lifetimes{} : Lifetimes::visible_at(time_of_the_map(question));
  const auto shard = leaders_.find(id);
  if (shard == leaders_.end()) return false;
  charge(kProbe);
  try {
    const Indexes indexes(shard->second->state().store());
    screens_.learn(id, question.collections.front(), indexes);
    return indexes.may_have(question.collections.front(), question.sought, lifetimes,
                            question.since.value_or(kNever));
  } catch (const Damaged&) {
    return true;  // It will find that out for itself.
  }
}

void Overview::look_at(GroupId id) {
  const Shard& shard = *leaders_.at(id);
  const Leader& leader = *shard.leader();
  screens_.touch(id);
  if (shard.ledger().frozen) {
    holdings_.remove(id);
  } else {
    holdings_.set(id, shard.ledger().keys, shard.state().store().layers());
  }
  const auto mark = [id](std::set<GroupId>& set, bool belongs) {
    set.erase(id);
    if (belongs) set.insert(id);
  };
  mark(unsteady_, !leader.may_be_read() || shard.state().folding() || shard.awaits_mending() ||
                      behind_clean_up(context_.catalog.view(), shard.state(), kNever));
  mark(with_pending_parts_, !leader.concurrency().pending().empty());
}

// If not, its shards will say why.
bool Overview::can_answer(const Question& question) const {
  const CatalogView& view = context_.catalog.view();
  const Timestamp at = question.at.value_or(kLatest), since = question.since.value_or(at);
  const auto is_kept = [&](CollectionId collection) {
    if (context_.fence.definitions().is_deleted(collection)) return false;
    const PastRead past{kLiveMap, collection, question.overlay ? question.overlay->base : since, at};
    if (!check_untorn(view.history.tears, past, question.area)) return false;
    if (const auto& overlay = question.overlay) {
      if (!check_untorn(view.history.tears, {overlay->space, collection, at}, question.area)) return false;
      // A survey does not mind that the base is pinned only in a box.
      return history_kept(view, {}, at, question.area) &&
             (history_kept(view, {}, overlay->base, question.area) ||
              (question.topic == Topic::traits && is_pinned_for(view, overlay->space, overlay->base)));
    }
    const Layer layer = live_layer(collection);
    return history_kept(view, {}, at, question.area, layer) &&
           history_kept(view, {}, since, question.area, layer, question.net ? since : at);
  };
  return !view.restoring() && std::ranges::all_of(question.collections, is_kept);
}

Canvassed Overview::compose(const Question& question, const Quorums::Names& pledges, const Named& finders) {
  Canvassed answer{.coverage = holdings_.coverage()};
  if (question.lists) answer.led = holdings_.ranges();
  if (question.topic == Topic::totals) {
    for (const CollectionId collection : question.collections)
      answer.totals[collection] = holdings_.totals(live_layer(collection));
    return answer;
  }

  Named named = unsteady_;
  const auto name = [&](const auto& shards) { named.insert(shards.begin(), shards.end()); };
  if (question.confirm && enforced("canvass-confirms")) name(quorums_.unconfirmed(pledges));
  if (question.at && enforced("canvass-ceiling")) name(quorums_.beyond_ceiling(*question.at));
  if (enforced("canvass-pending")) name_pending(question, named);
  if (question.fence) name_unfenced(*question.fence, named);
  if (question.topic == Topic::commits) name_committers(question, named);
  for (const CollectionId collection : question.collections) {
    const Layer layer = live_layer(collection);
    std::vector layers{layer};
    if (const auto& overlay = question.overlay)
      layers.insert(layers.end(),
                    {edit_layer(overlay->space, collection), image_layer(overlay->space, collection)});
    for (const Layer& each : layers)
      answer.looked_to = std::min(answer.looked_to, name_holders(question, each, finders, named));
    if (question.topic == Topic::traits) {
      name(holdings_.unsurveyed(layer));
      answer.add(holdings_.traits(layer, named));
    } else if (question.at && enforced("canvass-lock")) {
      commons_.locks.record({layer, question.area}, time_of_the_map(question));
    }
  }
  for (const GroupId id : named) {
    if (const std::optional<KeyRange> keys = holdings_.keys_of(id)) answer.rest.push_back(*keys);
  }
  return answer;
}

void Overview::name_unfenced(const Question::Fence& fence, Named& named) const {
  const auto is_older = [&](const Pending& pending) { return pending.part->revision < fence.revision; };
  for (const GroupId id : with_pending_parts_) {
    if (std::ranges::any_of(leaders_.at(id)->leader()->concurrency().pending(), is_older)) named.insert(id);
  }
  if (fence.told.empty()) return;
  const auto was_told = [&](HostId host) { return std::ranges::binary_search(fence.told, host); };
  charge(100ns * leaders_.size());
  for (const auto& [id, shard] : leaders_) {
    const Membership& members = shard->members();
    if (!std::ranges::all_of(members.voters, was_told) || !std::ranges::all_of(members.learners, was_told))
      named.insert(id);
  }
}

void Overview::name_committers(const Question& question, Named& named) const {
  const auto may_be_in_time = [&](const Pending& pending) { return pending.window.earliest <= *question.at; };
  for (const GroupId id : with_pending_parts_) {
    if (std::ranges::any_of(leaders_.at(id)->leader()->concurrency().pending(), may_be_in_time) &&
        enforced("canvass-pending"))
      named.insert(id);
  }
  for (const GroupId id : holdings_.committed_after(*question.since)) named.insert(id);
}

void Overview::name_pending(const Question& question, Named& named) const {
  const auto accompanied = [](const Pending& pending) { return !pending.alone(); };
  for (const GroupId id : with_pending_parts_) {
    const Concurrency& concurrency = leaders_.at(id)->leader()->concurrency();
    const auto is_written = [&](CollectionId collection) {
      charge(50ns);
      const auto matters = [&](const Pending& pending) {
        return pending.may_write(collection, question.sought);
      };
      return concurrency.blocker(time_of_the_map(question),
                                 Blocks(Region{live_layer(collection), question.area}, matters)) != nullptr;
    };
    try {
      if ((question.confirm && concurrency.blocker(kForever, Blocks(question.area, accompanied))) ||
          (question.at && std::ranges::any_of(question.collections, is_written)) ||
          (question.overlay && concurrency.blocker(kForever, Blocks(question.overlay->space))))
        named.insert(id);
    } catch (const Damaged&) {  // A landing's writes are in the store.
      named.insert(id);
    }
  }
}

Key Overview::name_holders(const Question& question, Layer layer, const Named& finders, Named& named) const {
  // The holdings have the traits of the present, which are those of a workspace's base unless a shard has
  // changed.
  const bool has_traits = question.topic == Topic::traits && layer.space == kLiveMap;
  const Timestamp at = layer.space == kLiveMap ? time_of_the_map(question) : kNever;
  const std::optional<Timestamp> since = !has_traits ? question.since : question.overlay ? at : kForever;
  Key looked_to = kEndKey;
  if (since && holdings_.newest(layer) <= *since) return looked_to;
  const bool is_probed = !question.sought.empty() && layer.space == kLiveMap;
  uint32_t count = 0;
  const auto consider = [&](GroupId id, KeyRange keys, const Store::LayerInfo& info) {
    if (keys.begin >= question.until) return false;
    const bool matters = since ? info.newest > *since : info.rows > 0 || info.newest > at;
    if (!matters || !info.bounds.touches(question.area)) return true;
    named.insert(id);
    if (++count == question.most) looked_to = keys.end;
    return count < question.most;
  };
  is_probed ? holdings_.for_each_of(finders, layer, question.from, consider)
            : holdings_.for_each(layer, question.from, consider);
  return looked_to;
}

// What is not done by the deadline goes on, for the next question.
Task<> Overview::survey(const Question& question, Instant deadline) {
  co_await catch_up();
  const CollectionId collection = question.collections.front();
  for (const GroupId id : holdings_.unsurveyed(live_layer(collection))) to_survey_.insert({id, collection});
  while (surveyors_ && surveyors_->size() < kSurveysAtOnce && !to_survey_.empty())
    surveyors_->spawn(work_off_surveys(*question.at));
  while (!to_survey_.empty() && co_await surveyed_.wait_until(deadline)) {
  }
}

Task<> Overview::work_off_surveys(Timestamp at) {
  for (Meter meter(context_.env); !to_survey_.empty(); co_await meter.pace()) {
    const auto [id, collection] = to_survey_.extract(to_survey_.begin()).value();
    const uint64_t edition = holdings_.edition_of(id);
    const std::optional<KeyRange> keys = holdings_.keys_of(id);
    if (!keys || unsteady_.contains(id) || with_pending_parts_.contains(id)) continue;
    charge(kSurvey);
    const auto reply =
        co_await context_.router.call_at(context_.rpc.self(), SurveyRequest{keys->begin, collection, {}, at},
                                         context_.env.now() + kRequestTime);
    if (reply && holdings_.edition_of(id) == edition)
      holdings_.set_traits(id, live_layer(collection), reply->traits);
  }
  surveyed_.notify();
}

// In an old workspace these may be all that others have edited since. Asking them from here takes no message.
Task<> Overview::survey_the_rest(const Question& question, Canvassed& answer, Instant deadline) {
  std::vector<KeyRange> left = std::exchange(answer.rest, {});
  const auto work = [&]() -> Task<Done> {
    for (Meter meter(context_.env); !left.empty() && context_.env.now() < deadline; co_await meter.pace()) {
      const KeyRange keys = left.back();
      left.pop_back();
      charge(kSurvey);
      const auto reply =
          co_await context_.router.call_at(context_.rpc.self(), question.survey_of(keys.begin), deadline);
      reply && reply->end == keys.end ? answer.add(reply->traits) : answer.rest.push_back(keys);
    }
    co_return Done{};
  };
  std::vector<Task<Done>> workers;
  while (workers.size() < std::min(kSurveysAtOnce, left.size())) workers.push_back(work());
  co_await all(context_.env, std::move(workers));
  answer.rest.insert(answer.rest.end(), left.begin(), left.end());
}

}  // namespace varde
