#include "coordinator/history/reversal.h"

#include <ranges>

#include "base/rules.h"
#include "coordinator/pieces/descent.h"
#include "coordinator/workspace/merging.h"
#include "map/pieces/ground.h"

namespace varde {
namespace {

// In one group. Lines that are joined into one and split again would have ties by the square.
constexpr size_t kMostHandedDown = 100'000, kMostTiesOfATangle = 4096;

void for_each_relation(const Pedigree::Event& event, FunctionRef<void(FeatureId, const Bytes&)> visit) {
  for (const Relations* relations : {&event.ties.sources, &event.ties.heirs}) {
    charge(Duration(200ns) * relations->size());
    for (const auto& [id, client_id] : *relations) visit(id, client_id);
  }
}

// What one commit did in a group.
struct Step {
  std::map<FeatureId, std::map<FeatureId, bool>> heirs;  // Of each source, with whether they are sure.
  std::set<FeatureId> born, deleted;

  // Both ends tell of a tie, and one of them may have forgotten it.
  void add(FeatureId id, const Pedigree::Event& event) {
    const Ties& ties = event.ties;
    charge(Duration(200ns) * (1 + ties.sources.size() + ties.heirs.size()));
    for (const FeatureId source : std::views::keys(ties.sources)) heirs[source][id] = ties.is_sure(source);
    for (const FeatureId heir : std::views::keys(ties.heirs)) heirs[id].try_emplace(heir, ties.is_sure(heir));
    if (ties.is_new) born.insert(id);
    if (event.shape == 0) deleted.insert(id);
  }
};

}  // namespace

bool Reversal::is_undone(const Pedigree::Event& event) const {
  return event.at <= undone_.last && (undone_.batch == 0 || event.batch == undone_.batch);
}

Pedigree Reversal::trimmed(Pedigree pedigree) const {
  std::erase_if(pedigree.events,
                [&](const Pedigree::Event& event) { return event.at < undone_.first || event.at > base_; });
  return pedigree;
}

Task<Status> Reversal::note(Reader& reader, std::span<const PastChange> changes) {
  std::vector<FeatureKey> keys;
  std::vector<Written> writes;
  Meter meter(reader.env());
  for (const PastChange& change : changes) {
    if (meter.spent()) co_await meter.refill();
    charge(200ns);
    const std::optional<Feature> before(change.before), after(change.after);
    keys.push_back(key_of(change));
    writes.push_back({std::max(change.first, undone_.first),
                      change.last == kNever ? undone_.last : change.last, before.has_value(),
                      after.has_value(), moves_ground(before, after), change.interrupted,
                      change.has_overwritten});
  }
  auto pedigrees = CO_TRY(co_await read_pedigrees(reader, keys, base_));
  for (size_t i = 0; i < keys.size() && !pedigrees.empty(); ++i) {
    if (meter.spent()) co_await meter.refill();
    charge(200ns);
    const auto found = pedigrees.find(keys[i]);
    if (found == pedigrees.end()) continue;
    if (Pedigree pedigree = trimmed(std::move(found->second)); !pedigree.events.empty())
      members_[keys[i]] = {std::move(pedigree), writes[i]};
  }
  co_return Done{};
}

Task<Status> Reversal::add_relatives(Reader& reader) {
  Meter meter(reader.env());
  const auto known = std::views::keys(members_);
  for (std::vector<FeatureKey> last(known.begin(), known.end()); !last.empty();) {
    std::vector<FeatureKey> next;
    for (const FeatureKey& key : last) {
      for (const Pedigree::Event& event : members_.at(key).pedigree.events) {
        if (meter.spent()) co_await meter.refill();
        for_each_relation(event, [&](FeatureId id, const Bytes& client_id) {
          const auto [relative, is_new] = members_.try_emplace({key.collection, id});
          relative->second.client_id = client_id;
          if (is_new) next.push_back(relative->first);
        });
      }
    }
    for (auto& [key, pedigree] : CO_TRY(co_await read_pedigrees(reader, next, base_)))
      members_.at(key).pedigree = trimmed(std::move(pedigree));
    reader.allow_more_time();
    last = std::move(next);
  }
  co_return Done{};
}

Task<Status> Reversal::judge(Reader& reader) {
  CO_TRY(co_await add_relatives(reader));
  // A member that has forgotten a tie is found from the other end, so the links must lead both ways.
  Meter meter(reader.env());
  for (const auto& [key, member] : members_) {
    for (const Pedigree::Event& event : member.pedigree.events) {
      if (meter.spent()) co_await meter.refill();
      for_each_relation(event, [&](FeatureId id, const Bytes& /*client_id*/) {
        members_.at(key).relatives.insert(id);
        members_.at({key.collection, id}).relatives.insert(key.id);
      });
    }
  }
  for (const auto& [key, member] : members_) {
    if (!member.head) CO_TRY(co_await judge(reader, meter, co_await group_of(meter, key)));
  }
  co_return Done{};
}

Task<Reversal::Group> Reversal::group_of(Meter& meter, FeatureKey head) {
  Group group{head.collection, {head.id}};
  members_.at(head).head = head.id;
  for (size_t i = 0; i < group.ids.size(); ++i) {
    if (meter.spent()) co_await meter.refill();
    const Member& member = members_.at({head.collection, group.ids[i]});
    charge(Duration(200ns) * (1 + member.relatives.size()));
    if (member.written) {
      group.first = std::min(group.first, member.written->first);
      group.last = std::max(group.last, member.written->last);
    }
    for (const FeatureId id : member.relatives) {
      if (!std::exchange(members_.at({head.collection, id}).head, head.id)) group.ids.push_back(id);
    }
  }
  co_return group;
}

// Others' changes to a feature in between are told from the batch's own only while its ground stays with it.
bool Reversal::was_disturbed(const Group& group, const Member& member) const {
  const std::optional<Written>& written = member.written;
  const bool is_interrupted = written && written->is_interrupted;
  if (is_interrupted && member.pedigree.forgotten >= written->first) return true;
  charge(Duration(20ns) * member.pedigree.events.size());
  return std::ranges::any_of(member.pedigree.events, [&](const Pedigree::Event& event) {
    if (!is_undone(event)) return event.at >= group.first && event.at <= group.last;
    return is_interrupted && (event.at > written->first || written->has_overwritten);
  });
}

// Whose earlier ground each member was left with. Nothing, if that is too much to tell.
Task<std::optional<Reversal::Origins>> Reversal::compose(Meter& meter, const Group& group) const {
  std::map<Timestamp, Step> steps;
  Origins origins;
  for (const FeatureId id : group.ids) {
    const Member& member = members_.at({group.collection, id});
    if (member.written && member.written->existed) origins[id][id] = true;
    for (const Pedigree::Event& event : member.pedigree.events) {
      if (meter.spent()) co_await meter.refill();
      if (is_undone(event)) steps[event.at].add(id, event);
    }
  }
  size_t handed_down = 0;
  for (const Step& step : std::views::values(steps)) {
    Origins gains;
    for (const auto& [source, heirs] : step.heirs) {
      std::map<FeatureId, bool>& own = origins[source];
      // No record tells which part of a join each of its pieces has.
      if (own.size() > 1 && (heirs.size() > 1 || !step.deleted.contains(source))) {
        for (bool& is_sure : std::views::values(own)) is_sure = false;
      }
      if (own.size() > 1 && (handed_down += own.size() * heirs.size()) > kMostHandedDown)
        co_return std::nullopt;
      for (const auto& [heir, is_heir] : heirs) {
        if (meter.spent()) co_await meter.refill();
        charge(Duration(200ns) * (1 + own.size()));
        for (const auto& [origin, is_sure] : own) gains[heir][origin] |= is_sure && is_heir;
      }
    }
    for (const std::set<FeatureId>* emptied : {&step.born, &step.deleted}) {
      for (const FeatureId id : *emptied) origins.erase(id);
    }
    for (const auto& [heir, gain] : gains) {
      for (const auto& [origin, is_sure] : gain) origins[heir][origin] |= is_sure;
    }
  }
  // One that has its shape back has neither given ground nor taken any.
  const auto is_reshaped = [&](FeatureId id) {
    const std::optional<Written>& written = members_.at({group.collection, id}).written;
    return written && written->is_reshaped;
  };
  for (auto& [heir, own] : origins) {
    if (meter.spent()) co_await meter.refill();
    charge(Duration(200ns) * (1 + own.size()));
    if (!is_reshaped(heir) || !members_.at({group.collection, heir}).written->is_left) own.clear();
    std::erase_if(own,
                  [&](const auto& origin) { return origin.first == heir || !is_reshaped(origin.first); });
  }
  co_return origins;
}

// Whether others have since tied it to one that the undone commits had not.
bool Reversal::has_new_ties(const Group& group, FeatureId id, const Origins& origins) const {
  const auto descends = [&](FeatureId heir, FeatureId source) {
    const auto found = origins.find(heir);
    return found != origins.end() && found->second.contains(source);
  };
  bool found = false;
  for (const Pedigree::Event& event : members_.at({group.collection, id}).pedigree.events) {
    if (event.at <= group.last) continue;
    for_each_relation(event, [&](FeatureId other, const Bytes& /*client_id*/) {
      found |= !descends(id, other) && !descends(other, id);
    });
  }
  return found;
}

Task<Status> Reversal::judge(Reader& reader, Meter& meter, const Group& group) {
  const std::optional<Origins> origins = co_await compose(meter, group);
  if (!origins) co_return co_await entangle(reader, meter, group);
  bool has_spread = false;
  for (const FeatureId id : group.ids) {
    if (meter.spent()) co_await meter.refill();
    const Member& member = members_.at({group.collection, id});
    const bool is_retied = has_new_ties(group, id, *origins);
    // It was deleted, and has returned. Its ground may be with others now, though it is absent as before.
    const bool has_returned = is_retied && member.written && !member.written->is_left;
    if (has_returned || was_disturbed(group, member)) co_return co_await entangle(reader, meter, group);
    has_spread |= is_retied;
  }
  // To undo a split is to join its pieces, and the other way round.
  for (const auto& [piece, own] : *origins) {
    for (const auto& [origin, is_sure] : own) {
      if (meter.spent()) co_await meter.refill();
      tie(group.collection, piece, origin, is_sure);
    }
  }
  for (const FeatureId id : group.ids) {
    if (meter.spent()) co_await meter.refill();
    charge(300ns);
    Member& member = members_.at({group.collection, id});
    member.verdict.at = group.last;
    const auto ties = ties_.find({group.collection, id});
    if (ties == ties_.end()) continue;
    ties->second.is_new = !member.written->is_left;
    // A piece that has simply been deleted is absent as before, but its ground has gone with it.
    member.verdict.has_passed_on =
        has_spread || (!member.written->existed && member.pedigree.events.back().at <= group.last &&
                       enforced("deleted-pieces-clash"));
  }
  co_return Done{};
}

// Each member goes back to what it was before the first tie or undone write that it had in the group's time.
Task<Status> Reversal::entangle(Reader& reader, Meter& meter, const Group& group) {
  has_tangles_ = true;
  Tangle tangle = Tangle::known;
  for (const FeatureId id : group.ids) {
    if (meter.spent()) co_await meter.refill();
    charge(300ns);
    const std::array key{FeatureKey{group.collection, id}};
    Member& member = members_.at(key.front());
    const bool is_whole = member.pedigree.forgotten < group.first;
    if (!is_whole && !(member.written && member.written->first == group.first)) tangle = Tangle::forgotten;
    const auto& events = member.pedigree.events;
    const auto first = std::ranges::lower_bound(events, group.first, {}, &Pedigree::Event::at);
    if (first == events.end() || (member.written && member.written->first <= first->at)) continue;
    member.is_recalled = true;
    PastChange& change = recalled_.emplace_back(group.collection, id);
    if (first->ties.is_new || tangle == Tangle::forgotten) continue;
    const Result<Reader::Lookups> then = co_await reader.look_up(key, {ReadTime::exactly(first->at - 1ns)});
    reader.allow_more_time();
    if (!then && !then.is(Errc::history_gone)) co_return then.error();
    if (then) change.before = bytes_of(then->found.front().base);
    if (!change.before) tangle = Tangle::forgotten;
  }
  for (const FeatureId id : group.ids)
    members_.at({group.collection, id}).verdict = {base_, tangle, tangle == Tangle::forgotten};
  co_return Done{};
}

Reversal::Verdict Reversal::verdict_on(const FeatureKey& key) const {
  const auto found = members_.find(key);
  return found == members_.end() ? Verdict{} : found->second.verdict;
}

bool Reversal::awaits(const FeatureKey& key) const {
  const auto found = members_.find(key);
  return found != members_.end() && found->second.written && !found->second.is_recalled;
}

void Reversal::note_written(const PastChange& change) {
  const auto member = members_.find(key_of(change));
  if (member == members_.end()) return;
  const FeatureKey head{change.collection, *member->second.head};
  written_groups_.insert(head);
  if (!member->second.verdict.is_tangled()) return;
  Sides& sides = tangles_[head];
  if (change.before) sides.before.push_back(change.id);
  if (change.after) sides.now.push_back(change.id);
  ties_[key_of(change)].is_new = !change.after;
}

void Reversal::note_left_out(PastChange change) {
  if (ties_.contains(key_of(change)) && enforced("deleted-pieces-clash"))
    left_out_.push_back(std::move(change));
}

Task<std::vector<PastChange>> Reversal::take_needed_after_all(Env& env) {
  std::vector<PastChange> needed;
  Meter meter(env);
  for (PastChange& change : left_out_) {
    if (meter.spent()) co_await meter.refill();
    charge(300ns);
    Member& member = members_.at(key_of(change));
    if (!written_groups_.contains({change.collection, *member.head})) continue;
    member.verdict.has_passed_on = true;
    needed.push_back(std::move(change));
  }
  left_out_.clear();
  co_return needed;
}

void Reversal::tie(CollectionId collection, FeatureId source, FeatureId heir, bool is_sure) {
  charge(500ns);
  const FeatureKey giver{collection, source}, taker{collection, heir};
  ties_[taker].relate(&Ties::sources, source, members_.at(giver).client_id, is_sure);
  ties_[giver].relate(&Ties::heirs, heir, members_.at(taker).client_id, is_sure);
}

// In a tangle any may have the ground of any other. A large one has just enough ties to be one clash.
Task<std::map<FeatureKey, Ties>> Reversal::take_ties(Env& env) {
  Meter meter(env);
  for (const auto& [head, sides] : tangles_) {
    const bool is_large = sides.before.size() * sides.now.size() > kMostTiesOfATangle;
    for (const FeatureId heir : sides.before) {
      const size_t count = is_large && heir != sides.before.front() ? 1 : sides.now.size();
      for (const FeatureId source : sides.now | std::views::take(count)) {
        if (meter.spent()) co_await meter.refill();
        if (source != heir) tie(head.collection, source, heir, false);
      }
    }
  }
  co_return std::move(ties_);
}

}  // namespace varde
