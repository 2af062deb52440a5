#include "check/user.h"

#include <algorithm>

#include "check/binary_wire.h"
#include "check/timeline.h"
#include "client/http_client.h"

namespace varde::check {
namespace {

constexpr Duration kTimeout = 11s;
constexpr Duration kShortestCrowdedWait = 5s;  // Before a write is told that its turn has not come.

// Every box that the workload draws lies on the lattice, and so does every feature.
Duration extra_time(const HttpRequest& request, const WorkloadOptions& options) {
  const auto has = [&](std::string_view part) { return request.target.find(part) != std::string::npos; };
  return has("/items/") || (has("bbox=") && !has("near=")) ? options.time_for_own_shards
                                                           : options.time_for_shards;
}

// Format 3 could not keep a deleted collection, nor the moment at which a rule ended.
bool is_beyond_format_3(const HttpRequest& request) {
  return request.target.starts_with("/collections/") && std::ranges::count(request.target, '/') == 2 &&
         (request.method == "DELETE" || request.body.find(R"("enforce":false)") != Bytes::npos);
}

bool says(const Error& refusal, std::string_view words) {
  return refusal.detail.find(words) != std::string::npos;
}

bool blames_a_slow_disk(const Error& refusal) { return says(refusal, "as fast as its disk allows"); }

bool may_shed(Room room, const Error& refusal, Duration waited) {
  return room == Room::unknown || waited >= kShortestCrowdedWait ||
         (room == Room::little && blames_a_slow_disk(refusal));
}

}  // namespace

HttpRequest get(std::string target) { return {"GET", std::move(target)}; }

HttpRequest post(std::string target, Bytes body) {
  return {"POST", std::move(target), {{"content-type", "application/json"}}, std::move(body)};
}

HttpRequest with_retry_key(HttpRequest request, uint64_t key) {
  request.headers.emplace_back("idempotency-key", fmt::format("{:x}", key));
  return request;
}

User::User(Recorder& recorder, uint32_t id, bool uses_token)
    : recorder_(recorder),
      id_(id),
      uses_token_(uses_token),
      random_(Random(Random(recorder.options.seed).next() + id).next()) {}

User User::stranger() {
  User stranger(recorder_, 0, false);
  stranger.random_ = Random(random_.next());
  return stranger;
}

void User::complain(std::string promise, const std::string& detail) {
  recorder_.history.complaints.push_back(
      {std::move(promise),
       fmt::format("client {} at {:.6f} s: {}", id_, recorder_.gateway.now() / 1.0s, detail)});
}

HttpRequest User::write_request(const std::string& root, const std::vector<std::string>& receipts,
                                const std::vector<Write>& writes, const std::vector<Item>& marks) {
  const bool alone = receipts.empty() && marks.empty() && writes.size() == 1;
  if (alone && writes[0].op != Write::Op::upsert && random_.chance(0.7)) return single_write(root, writes[0]);
  const std::string target = root + "/transactions";
  return random_.chance(0.5) ? binary_transaction(target, receipts, writes, marks)
                             : post(target, transaction_body(receipts, writes, marks));
}

bool User::take_ids(const Reply& reply, std::vector<Write>& writes) {
  const std::vector<std::string>& ids = reply.document.ids;
  bool fits = reply.document.commit && ids.size() >= writes.size();
  for (size_t index = 0; fits && index < writes.size(); ++index) {
    std::string& id = writes[index].ref.id;
    if (id.empty()) id = ids[index];
    fits = is_listed_as(id, ids[index]);
  }
  if (!fits) complain("interface", fmt::format("a commit got {:?}", reply.response.body));
  return fits;
}

uint32_t User::small_limit() { return 1 + random_.below(4 + recorder_.options.crowd / 2); }

Task<> User::think(double scale) {
  const auto longest = std::chrono::duration_cast<Duration>(2 * scale * recorder_.options.think_time);
  return recorder_.gateway.sleep(random_.between(0ns, longest));
}

Task<Result<HttpResponse>> User::try_once(HttpRequest request, Repeat repeat) {
  Gateway& gateway = recorder_.gateway;
  // An impatient client's next try races the one that it abandoned.
  const bool hasty = repeat == Repeat::always && random_.chance(0.03);
  const bool calm = recorder_.options.calm;
  const Duration timeout = hasty                         ? random_.between(100us, 5ms)
                           : calm || random_.chance(0.1) ? kTimeout + extra_time(request, recorder_.options)
                                                         : random_.between(200ms, 1500ms);
  const std::string summary = request.method + " " + request.target;
  const bool needs_format_4 = is_beyond_format_3(request);
  const Duration sent = gateway.now();
  Result<HttpResponse> response =
      co_await gateway.send(random_.below(gateway.nodes()), std::move(request), timeout);
  ++recorder_.history.requests;
  if (response && response->status != 429 && response->status != 503 && response->status != 504)
    co_return response;
  recorder_.last_doubt = gateway.now();
  if (!response && hasty) co_return response;

  ++recorder_.history.failed_requests;
  const Error error =
      response ? Error{response->status == 504 ? Errc::outcome_unknown : Errc::unavailable, response->body}
               : response.error();
  if (needs_format_4 && says(error, "at format 3, this needs every node to be upgraded")) co_return error;
  // A node may always turn a connection away.
  const bool is_fair =
      response ? response->status == 429 && may_shed(recorder_.options.room, error, gateway.now() - sent)
               : !response.is(Errc::outcome_unknown);
  if (calm && !is_fair)
    complain("progress", fmt::format("with no fault, {} failed: {}", summary, error.detail));
  co_return error;
}

// Now and then a keyed request is also sent a second time at once, as a proxy that hedges would do.
Task<Reply> User::ask(HttpRequest request, std::vector<int> expected, Repeat repeat) {
  if (find_header(request.headers, "idempotency-key").empty() || !random_.chance(0.05))
    co_return co_await insist(std::move(request), std::move(expected), repeat);
  User twin = stranger();
  twin.token_ = token_;
  twin.patience = 0s;
  twin.account_token = account_token;
  Reply other;
  const auto hedge = [&]() -> Task<> { other = co_await twin.insist(request, expected, repeat); };
  Scope hedging;
  hedging.spawn(hedge());
  Reply reply = co_await insist(request, expected, repeat);
  while (hedging.size() > 0) co_await recorder_.gateway.sleep(1ms);
  const auto is_settled = [&](const Reply& one) {
    return one.status != 0 && !(recorder_.options.deletes && (one.status == 404 || one.status == 410));
  };
  if (is_settled(reply) && is_settled(other) && !same_result(reply.document, other.document)) {
    complain("once", fmt::format("{} {} got both {:?} and {:?}", request.method, request.target,
                                 reply.response.body, other.response.body));
  }
  reply.in_doubt |= other.in_doubt || (reply.status == 0 && other.status != 0);
  co_return reply;
}

Task<Reply> User::insist(HttpRequest request, std::vector<int> expected, Repeat repeat) {
  Gateway& gateway = recorder_.gateway;
  Reply reply{.call = {recorder_.options.seed, id_, !token_.empty(), gateway.now()}};
  if (!account_token.empty()) request.headers.emplace_back("authorization", "Bearer " + account_token);
  if (!token_.empty()) request.headers.emplace_back("varde-session", token_);
  if (request.method == "GET" && find_header(request.headers, "varde-read").empty() && random_.chance(0.4))
    request.headers.emplace_back("varde-read", "here");
  while (true) {
    reply.last_sent = gateway.now();
    Result<HttpResponse> response = co_await try_once(request, repeat);
    reply.call.answered = gateway.now();
    if (response) {
      reply.response = *std::move(response);
      break;
    }
    reply.in_doubt |= response.is(Errc::outcome_unknown);
    const bool was_shed = blames_a_slow_disk(response.error()) && gateway.now() - reply.last_sent < 1s;
    if (gateway.now() - reply.call.sent >
            (recorder_.options.calm ? kTimeout : patience) + extra_time(request, recorder_.options) ||
        (reply.in_doubt && repeat != Repeat::always))
      co_return reply;
    co_await gateway.sleep(
        random_.between(0ns, 1ms + std::min<Duration>(gateway.now() - reply.call.sent, 400ms)));
    if (was_shed) reply.shed += gateway.now() - reply.last_sent;
  }

  Result<Document> document = parse_reply(request, reply.response);
  const std::string_view token = find_header(reply.response.headers, "varde-session");
  const bool is_expected = std::ranges::count(expected, reply.response.status) > 0;
  // A request that outlasts a very short recent window loses the history that it is working on. A caller that
  // expects 410 judges it by itself, since a pin must hold however slow the read is.
  if (!is_expected && reply.response.status == 410 && !recorder_.is_recent(reply.last_sent, reply.call))
    co_return reply;
  if (!document || token.empty() || !is_expected) {
    complain("interface", fmt::format("{} {} got {} {:?} for {:.2000?}", request.method, request.target,
                                      reply.response.status, reply.response.body, request.body));
    reply.in_doubt = true;
    co_return reply;
  }
  if (uses_token_) token_ = token;
  reply.status = reply.response.status;
  reply.document = *std::move(document);
  co_return reply;
}

Task<Reply> User::commit(HttpRequest request, const Edit& edit) {
  std::vector<int> expected{200, 409, 410};
  if (edit.needs_approval) expected.push_back(403);
  Reply reply = co_await ask(std::move(request), std::move(expected));
  check_if_gone(reply);
  co_return reply;
}

void User::check_if_gone(const Reply& commit) {
  if (commit.status == 410) complain("interface", "a workspace's commit got " + commit.response.body);
}

// A search by distance is whole up to the last feature of each page.
void User::close_circle(Read& read, const Document& page, uint32_t limit) {
  Circle& circle = *read.query.circle;
  double farthest = circle.radius.value_or(0);
  for (const auto& [id, item] : page.features) {
    const double metres = item.shape ? circle.distance_to(*item.shape) : -1;
    if (metres < farthest - Circle::doubt_at(farthest))
      complain("snapshot", fmt::format("{} has {} out of order", describe(read.query), id));
    farthest = metres;
    circle.heights.push_back(item.shape.value_or(Shape{}).height);
  }
  read.complete = true;
  circle.radius.reset();
  if (page.next.empty() && read.snapshot) recorder_.history.reads.push_back(read);
  if (!page.next.empty() || page.features.size() == limit) circle.radius = farthest;
}

void User::add_page(Evidence& evidence, const Reply& page, const SearchPlan& plan) {
  Read& read = evidence.read;
  const Document& document = page.document;
  if (plan.root.empty()) {
    if (!document.snapshot || read.snapshot.value_or(*document.snapshot) != document.snapshot) {
      complain("snapshot", fmt::format("a page of {} is from another snapshot", describe(plan.query)));
    }
    read.snapshot = document.snapshot;
    if (!document.versions.empty()) {
      const size_t row = random_.below(document.versions.size());
      read.versions[document.features.at(row).first] = document.versions[row];
    }
  }
  if (document.features.size() > plan.limit) complain("interface", "a page is longer than its limit");
  for (const auto& [id, item] : document.features) {
    if (!read.answer.emplace(id, item).second) {
      complain("snapshot", fmt::format("{} returned {} twice", describe(plan.query), id));
    }
  }
  read.call.answered = page.call.answered;
  read.complete = document.next.empty();
  read.count = document.count;
  if (plan.query.counted && !read.count) complain("interface", "a count got " + page.response.body);
  if (read.query.circle) close_circle(read, document, plan.limit);
  evidence.receipt = document.receipt;
  evidence.etag = find_header(page.response.headers, "etag");
}

Task<std::optional<Evidence>> User::search(SearchPlan plan) {
  if (std::optional<Circle>& circle = plan.query.circle)
    circle = Circle{circle->x, circle->y, circle->latitude};
  std::string target = plan.root + items_target(plan.query, plan.limit);
  if (!plan.tracked) target += "&track=false";
  if (plan.snapshot) target += "&snapshot=" + describe(*plan.snapshot);
  std::vector<int> expected{200, 410};
  if (plan.query.id) expected.push_back(404);

  const bool calm = recorder_.options.calm,
             binary = plan.by_a_tablet || (random_.chance(0.5) && !plan.query.counted);
  if (!binary && !plan.query.id && plan.query.fields == kAllFields) target += "&etags=true";
  const bool began_without_token = !uses_token_ || token_.empty();
  std::optional<Evidence> evidence;
  for (uint32_t pages = 0; pages < plan.most_pages && !target.empty(); ++pages) {
    if (pages > 0) co_await think(random_.chance(0.02) ? 20 : 0.2);
    HttpRequest request = binary ? accepting_binary(get(target)) : get(target);
    if (plan.by_a_tablet) request.headers.emplace_back("varde-read", "here");
    Reply page = co_await ask(std::move(request), expected);
    const Duration then = plan.recent_at.value_or(page.last_sent);
    const bool recent = pages > 1 && !plan.snapshot ? recorder_.is_prompt(then, page.call)
                                                    : recorder_.is_recent(then, page.call);
    // After a leap of cluster time, such a page may be refused rather than lack a commit.
    const bool may_be_stale = !calm && pages > 0 && plan.query.circle && began_without_token &&
                              page.response.body.find("before a commit was heard of") != std::string::npos;
    if (page.status == 410 && recent && !may_be_stale) {
      complain("history", fmt::format("{} got {}", target, page.response.body));
    }
    if (page.status == 0 || page.status == 410) {
      if (evidence) {
        evidence->in_doubt = true;
        evidence->read.complete = false;
      }
      break;
    }
    const bool retried = page.last_sent != page.call.sent;
    if (!evidence) {
      page.call.sent = page.last_sent;
      evidence = Evidence{{page.call, plan.query, plan.snapshot, plan.snapshot.has_value()}};
    }
    evidence->in_doubt |= retried;
    add_page(*evidence, page, plan);
    target = page.document.next;
    // A cursor stays valid for as long as it is followed promptly, if the catalogue can pin it.
    if (!plan.snapshot && (pages == 0 || calm))
      plan.recent_at = recent && !retried ? page.last_sent : kLongAgo;
  }
  co_return evidence;
}

}  // namespace varde::check
