#include "check/fixer.h"

#include <algorithm>

#include "check/draw.h"

namespace varde::check {
namespace {

const std::vector<int> kOutcomes{200, 201, 204, 404, 409, 412};
constexpr Duration kStalestWithToken = 250ms;

// The recent window runs from a read's snapshot, which a token allows to be older than the request.
Duration earliest_snapshot(const Read& read) {
  return read.call.sent - (read.call.token ? kStalestWithToken : 0ms);
}

// What is only written to the live map: absent shapes, and fields that are cleared, left out or null.
// No box finds a feature without a shape, so a confined workload makes none.
void thin_out(Write& write, Random& random, bool confined) {
  if (!confined && write.op != Write::Op::update && random.chance(0.03)) write.item.shape.reset();
  if (random.chance(0.08))
    write.item.fields.back() = write.op != Write::Op::update && random.chance(0.5) ? kNull : 0;
}

}  // namespace

Task<> Fixer::step() {
  Random& random = user_.random();
  Recorder& recorder = user_.recorder();
  const Area map = whole_map(recorder.options);
  const Area district = draw_area(random, map, random.chance(0.1) ? 64 : 24);
  const bool only_looks = random.chance(0.3);

  Transaction transaction;
  std::vector<std::string> receipts;
  std::vector<Ref> known;
  for (uint64_t left = 1 + random.below(3); left > 0; --left) {
    SearchPlan plan = draw_search(user_, district, known);
    const bool wide = random.chance(0.03);
    if (wide && !plan.query.id) plan.query.area = everywhere(recorder.options);
    if (random.chance(0.3) || wide || plan.query.id) plan.most_pages = 1 + random.below(3);
    std::optional<Evidence> evidence = co_await user_.search(vary(user_, plan));
    if (!evidence) continue;
    recorder.history.reads.push_back(evidence->read);
    add_refs(evidence->read, known);
    if (plan.query.id && !evidence->etag.empty() && transaction.writes.empty() && random.chance(0.5)) {
      Write write = draw_write(random, district, {known.back()});
      if (write.creates()) continue;
      write.if_match = evidence->etag;
      evidence->read.snapshot.reset();  // An ETag does not carry it, and its clash is not listed.
      transaction.writes.push_back(write);
    } else if (random.chance(0.85)) {
      receipts.push_back(evidence->receipt);
    } else {
      continue;
    }
    transaction.reads.push_back(evidence->read);
  }
  if (only_looks) co_return;

  co_await user_.think(random.chance(0.01) ? 60 : random.chance(0.5) ? 1 : 0.02);
  for (uint64_t left = random.below(3) + (transaction.writes.empty() ? 1 : 0); left > 0; --left) {
    // Reading here and writing elsewhere invites write skew between shards.
    transaction.writes.push_back(
        draw_write(random, random.chance(0.2) ? draw_area(random, map, 24) : district, known));
    thin_out(transaction.writes.back(), random, recorder.options.confined);
  }
  const Write& written = transaction.writes[random.below(transaction.writes.size())];
  const Query look_back{.layer = written.ref.layer, .area = written.item.shape.value_or(Shape{}).bounds};
  if (!co_await commit(std::move(transaction), std::move(receipts))) co_return;
  // A blind write or a read, at once, may overtake the news of the commit.
  if (random.chance(0.15)) co_await commit({.writes = {draw_write(random, district, last_written_)}}, {});
  if (!random.chance(0.3)) co_return;
  if (const auto evidence = co_await user_.search(vary(user_, {look_back})))
    recorder.history.reads.push_back(evidence->read);
}

Task<bool> Fixer::commit(Transaction transaction, std::vector<std::string> receipts) {
  Random& random = user_.random();
  // Only a repeated request can tell the ids that the server made, so those need a retry key.
  const bool keyed = random.chance(0.6) || std::ranges::any_of(transaction.writes, [](const Write& write) {
                       return write.ref.id.empty();
                     });
  const std::optional<uint64_t> mark = keyed ? std::nullopt : std::optional(1 + random.below(1ULL << 52));
  std::vector<Item> marks;
  if (mark)
    marks.push_back(
        {Shape{.bounds = transaction.writes.front().item.shape.value_or(Shape{}).bounds}, {*mark}});
  HttpRequest request = user_.write_request({}, receipts, transaction.writes, marks);
  // With another body, a used key makes a new request. Only deletes can have the same body twice.
  if (transaction.writes.front().op == Write::Op::erase || random.chance(0.9)) retry_key_ = random.next();
  if (keyed) request = with_retry_key(request, retry_key_);

  const Reply reply =
      co_await user_.ask(request, kOutcomes, keyed ? User::Repeat::always : User::Repeat::only_if_refused);
  transaction.call = reply.call;
  // A refusal speaks for the earlier tries too, so that the client may read again and send another request.
  if (reply.status == 0 && reply.in_doubt) {
    doubts_.push_back({std::move(transaction), request, mark});
    co_return false;
  }
  record(std::move(transaction), reply);
  if (keyed && reply.succeeded() && random.chance(0.1)) {
    co_await user_.think(random.chance(0.1) ? 20 : 1);
    const Reply again = co_await user_.ask(request, kOutcomes);
    if (again.status != 0 && !same_result(again.document, reply.document)) {
      user_.complain("once", fmt::format("{} {} got {:?}, then {:?}", request.method, request.target,
                                         reply.response.body, again.response.body));
    }
  }
  co_return reply.succeeded();
}

void Fixer::record(Transaction transaction, const Reply& reply) {
  Recorder& recorder = user_.recorder();
  const Document& document = reply.document;
  if (reply.succeeded()) {
    if (!user_.take_ids(reply, transaction.writes)) return;
    transaction.outcome = Transaction::Outcome::committed;
    transaction.at = *document.commit;
    last_written_.clear();
    for (const Write& write : transaction.writes) last_written_.push_back(write.ref);
  } else if (reply.status != 0) {
    transaction.outcome =
        document.code == "conflict" ? Transaction::Outcome::conflict : Transaction::Outcome::rejected;
    for (const auto& [ref, clash] : document.conflicts) transaction.conflicts.insert(ref);
    transaction.incomplete = document.incomplete;
    transaction.reads_expired = std::ranges::any_of(transaction.reads, [&](const Read& read) {
      return !recorder.is_recent(earliest_snapshot(read), reply.call);
    });
  }
  recorder.history.transactions.push_back(std::move(transaction));
}

Task<bool> Fixer::settle() {
  for (Doubt& doubt : std::exchange(doubts_, {})) {
    if (doubt.mark) {
      if (!co_await settle_by_mark(std::move(doubt.transaction), *doubt.mark)) co_return false;
      continue;
    }
    const Reply reply = co_await user_.ask(doubt.request, kOutcomes);
    if (reply.status == 0) co_return false;
    doubt.transaction.call.answered = reply.call.answered;
    record(std::move(doubt.transaction), reply);
  }
  co_return true;
}

Task<bool> Fixer::settle_by_mark(Transaction transaction, uint64_t mark) {
  User stranger = user_.stranger();  // A session token would permit an old answer.
  const Reply found =
      co_await stranger.ask(get(marks_target(mark, everywhere(user_.recorder().options))), {200});
  if (found.status == 0) co_return false;
  if (found.document.features.size() > 1) user_.complain("once", "one request left " + found.response.body);
  if (!found.document.features.empty()) {
    // The mark's ETag proposes the commit's place in the order, and is verified like any timestamp.
    const Reply version =
        co_await stranger.ask(get(fmt::format("/collections/{}/items/{}", collection_name(kMarks),
                                              found.document.features[0].first)),
                              {200});
    if (version.document.versions.empty()) co_return false;
    transaction.outcome = Transaction::Outcome::committed;
    transaction.at = version.document.versions[0];
  }
  transaction.call.answered = user_.recorder().gateway.now();
  user_.recorder().history.transactions.push_back(std::move(transaction));
  co_return true;
}

}  // namespace varde::check
