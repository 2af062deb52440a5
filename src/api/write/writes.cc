// Transactions, and the single-feature writes of OGC API - Features Part 4.
#include "coordinator/commit/writes.h"

#include "api/http/json_pieces.h"
#include "api/http/json_stream.h"
#include "api/http/preconditions.h"
#include "api/profile.h"
#include "api/read/binary.h"
#include "api/routes.h"
#include "api/write/conflicts.h"
#include "api/write/stale_writes.h"
#include "api/write/transaction_body.h"
#include "map/feature/geojson.h"

namespace varde::api {
namespace {

using Op = Write::Op;

// The id is the same on every retry.
Task<Bytes> with_invented_id(Call& call, Bytes feature) {
  uint64_t number = call.env.random().next();
  if (const std::optional<std::string_view> key = call.header("idempotency-key")) {
    Hasher hasher;
    hasher.add(*key);
    Meter meter(call.env);
    co_await hash_in_slices(meter, hasher, call.request.body);
    number = hasher.finish()[0];
  }
  const Duration cost = per_kilobyte(200ns, feature.size());
  auto name = [feature = std::move(feature), number] {
    return with_id(Feature(feature), Feature(feature).id(), made_up_client_id(number));
  };
  co_return co_await run_whole(call.env, cost, std::move(name));
}

Task<Result<Stated>> read_single_write(Call& call, Op op, Foreign foreign) {
  if (call.sent_binary()) co_return Error{Errc::invalid, "binary writes go to /transactions"};
  Stated head{.op = op, .collection = call.collection};
  if (op != Op::insert) {
    head.id = json::quote(call.id);
    head.if_match = if_match(call);
    head.if_none_match = if_none_match(call);
  }
  if (op == Op::erase) co_return head;
  auto parse = [stated = std::move(head), name = call.id,
                foreign](std::string_view body) mutable -> Result<Stated> {
    if (stated.op == Op::update) {
      stated.patch = TRY(parse_patch(body, name, foreign));
      return std::move(stated);
    }
    stated.feature = TRY(parse_feature(body, foreign));
    return std::move(stated);
  };
  Meter meter(call.env);
  co_return co_await parse_text(call.env, meter, call.request.body, kJsonKilobyte, std::move(parse));
}

Reply try_to_write(Call& call, Op op, Save& save) {
  const auto read = [&](Edit& edit) -> Task<Status> {
    Result<Stated> sent = co_await read_single_write(call, op, edit.foreign);
    if (sent) CO_TRY(edit.place_by(*sent));
    CO_TRY(co_await edit.aim_at(call.collection));
    Stated stated = CO_TRY(std::move(sent));
    if (op == Op::insert && edit.dataset().client_ids && Feature(stated.feature).client_id().empty())
      stated.feature = co_await with_invented_id(call, std::move(stated.feature));
    co_return co_await save.add(edit, stated);
  };
  Edit edit(call);
  CO_TRY(co_await edit.fill(read));
  const Outcome outcome = CO_TRY(co_await save.commit(edit));
  if (outcome.refused) co_return co_await refuse(call, *outcome.refused);

  HttpResponse response = no_content();
  if (op == Op::insert) {
    const JsonText id = id_json(outcome.ids[0], edit.client_ids.empty() ? "" : edit.client_ids[0]);
    const std::string name = name_of_client_id(JsonText(id).text());
    response = created(call.collection_url(call.collection) + "/items/" + percent_encode(name),
                       JsonText::object({{"id", id}, {"commit", outcome.at}}));
  }
  if (op != Op::erase) response.headers.emplace_back("ETag", format_etag(outcome.at));
  response.headers.emplace_back("Varde-Commit", format_timestamp(outcome.at));
  co_return std::move(response);
}

Reply write_item(Call& call, Op op) {
  const std::unique_ptr<Save> save = call.profile->save(call);
  Result<HttpResponse> response = co_await try_to_write(call, op, *save);
  if (!response || response->status >= 400) co_await save->note_refusal();
  co_return std::move(response);
}

}  // namespace

Reply create_item(Call& call) { return write_item(call, Op::insert); }
Reply replace_item(Call& call) { return write_item(call, Op::replace); }
Reply patch_item(Call& call) { return write_item(call, Op::update); }
Reply delete_item(Call& call) { return write_item(call, Op::erase); }

Reply commit_transaction(Call& call) {
  const auto read = [&](Edit& edit) { return read_transaction(call, edit); };
  Edit edit(call);
  CO_TRY(co_await edit.fill(read));
  Result<Outcome> result = co_await edit.commit();
  if (result.is(Errc::stale))
    co_return co_await refuse_stale_writes(call, std::move(edit), read, result.error());
  Outcome outcome = CO_TRY(std::move(result));
  if (outcome.refused) co_return co_await refuse(call, *outcome.refused);
  if (call.wants_binary()) {
    co_return respond(200, binary::kMediaType,
                      binary::write(binary::Committed{outcome.at, std::move(outcome.ids)}));
  }
  const size_t count = outcome.ids.size();
  co_return respond_with_list(
      kJson, JsonText::object({{"commit", outcome.at}}), "ids", count,
      [ids = std::move(outcome.ids), names = std::move(edit.client_ids)](size_t index, Bytes& text) {
        if (index > 0) text += ',';
        text += id_json(ids[index], index < names.size() ? BytesView(names[index]) : "").text();
      });
}

}  // namespace varde::api
