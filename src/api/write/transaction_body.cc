#include "api/write/transaction_body.h"

#include "api/http/json_object.h"
#include "api/http/json_pieces.h"
#include "api/http/preconditions.h"
#include "api/read/binary.h"
#include "api/write/sources.h"
#include "map/feature/geojson.h"

namespace varde::api {
namespace {

using Op = Write::Op;

constexpr size_t kPieceBytes = 32 << 10;
constexpr Duration kBinaryKilobyte = 3us;

Result<Stated> read_write(JsonElement element, Foreign foreign) {
  const JsonObject any = TRY(
      JsonObject::of(element, "a write",
                     {"op", "collection", "id", "feature", "patch", "ifMatch", "splitFrom", "joinedFrom"}));
  const auto op = TRY(any.require<std::string_view>("op"));
  Stated stated{.collection = std::string(TRY(any.require<std::string_view>("collection")))};
  if (op == "insert" || op == "upsert") {
    stated.op = op == "insert" ? Op::insert : Op::upsert;
    TRY(JsonObject::of(element, op, {"op", "collection", "feature", "splitFrom", "joinedFrom"}));
  } else if (op == "replace") {
    stated.op = Op::replace;
    TRY(JsonObject::of(element, op, {"op", "collection", "id", "feature", "ifMatch", "joinedFrom"}));
  } else if (op == "update") {
    stated.op = Op::update;
    TRY(JsonObject::of(element, op, {"op", "collection", "id", "patch", "ifMatch", "joinedFrom"}));
  } else if (op == "delete") {
    stated.op = Op::erase;
    TRY(JsonObject::of(element, op, {"op", "collection", "id", "ifMatch"}));
  } else {
    return fail(Errc::invalid, "\"op\" must be insert, replace, update, delete or upsert, not '{}'", op);
  }
  if (stated.op != Op::insert && stated.op != Op::upsert) stated.id = TRY(any.require<JsonId>("id")).json;
  if (stated.op == Op::update) {
    stated.patch =
        TRY(parse_patch(TRY(any.require<JsonElement>("patch")), name_of_client_id(stated.id), foreign));
  } else if (stated.op != Op::erase) {
    stated.feature = TRY(parse_feature(TRY(any.require<JsonElement>("feature")), foreign));
  }
  if (const auto tags = TRY(any.find<std::string_view>("ifMatch"))) stated.if_match = parse_if_match(*tags);
  stated.sources = TRY(read_sources(any));
  return stated;
}

Status check_nothing_stray(const binary::Write& write, bool takes_id) {
  if (write.id && !takes_id)
    return Error{Errc::invalid,
                 "an insert or upsert takes no id; a client-chosen one goes inside the feature"};
  if (!write.properties.empty() && write.op != binary::Write::Op::update)
    return Error{Errc::invalid, "only an update takes properties beside its feature"};
  if (!write.feature.empty() && write.op == binary::Write::Op::erase)
    return Error{Errc::invalid, "a delete takes no feature"};
  return Done{};
}

Result<Stated> read_write(const binary::Write& write, Foreign foreign) {
  if (write.op > binary::Write::Op::insert_as) return Error{Errc::invalid, "unknown op"};
  if (!simdjson::validate_utf8(write.collection)) return Error{Errc::invalid, "the collection is not UTF-8"};
  Stated stated{.op = write.op == binary::Write::Op::insert_as ? Op::insert : static_cast<Op>(write.op),
                .collection = std::string(write.collection),
                .binary_id = write.id};
  const bool takes_id = write.op != binary::Write::Op::insert && write.op != binary::Write::Op::upsert;
  if (takes_id && !(write.id && key_of(point_of(write.id->home)) == write.id->home)) {
    return Error{Errc::invalid, "the id is missing or malformed"};
  }
  if (foreign == Foreign::refused) TRY(check_nothing_stray(write, takes_id));
  if (!takes_id) stated.binary_id.reset();
  if (write.if_match) stated.if_match.emplace({*write.if_match});
  if (stated.op == Op::update) {
    if (!write.properties.empty()) stated.patch = TRY(parse_patch_of_properties(write.properties));
    if (write.feature.empty()) return stated;
    const Feature shape = TRY(Feature::validate(write.feature));
    if (foreign == Foreign::refused && shape.properties() != "null" && shape.properties() != "{}")
      return Error{Errc::invalid, "an update's feature gives only the geometry; its properties go beside it"};
    stated.patch.geometry = shape.bytes();
  } else if (stated.op != Op::erase) {
    stated.feature = TRY(Feature::validate(write.feature)).bytes();
  }
  return stated;
}

// Some of a body. Nothing follows a write that could not be read.
struct Piece {
  std::vector<std::string> receipts;
  std::vector<Result<Stated>> writes;
};

Result<Piece> read_members(const JsonObject& body, Foreign foreign) {
  Piece piece{TRY(body.find<std::vector<std::string>>("reads")).value_or(std::vector<std::string>())};
  for (const JsonElement write : TRY(body.require<JsonArray>("writes"))) {
    if (!piece.writes.emplace_back(read_write(write, foreign))) break;
  }
  return piece;
}

Result<Piece> read_json(std::string_view text, Foreign foreign) {
  return with_json_parser(text.size(), [&](JsonParser& parser) -> Result<Piece> {
    return read_members(TRY(JsonObject::parse(parser, text, {"reads", "writes"})), foreign);
  });
}

Result<Piece> read_receipts(std::string_view run, Foreign foreign) {
  return read_json(fmt::format(R"({{"reads":[{}],"writes":[]}})", run), foreign);
}
Result<Piece> read_writes(std::string_view run, Foreign foreign) {
  return read_json(fmt::format(R"({{"writes":[{}]}})", run), foreign);
}

// The numbers of the arrays that hold the receipts and the writes.
Result<std::array<std::optional<uint64_t>, 2>> read_skeleton(std::string_view text) {
  JsonParser parser;
  const JsonObject body = TRY(JsonObject::parse(parser, text, {"reads", "writes"}));
  const auto number = [](JsonArray array) { return uint64_t{array.at(0)}; };
  const std::optional<JsonArray> reads = TRY(body.find<JsonArray>("reads"));
  const uint64_t writes = number(TRY(body.require<JsonArray>("writes")));
  return std::array{reads ? std::optional(number(*reads)) : std::nullopt, std::optional(writes)};
}

Result<Piece> read_binary_writes(BytesView run, Foreign foreign) {
  Piece piece;
  piece.writes.reserve(std::min(run.size(), kPieceBytes) / 128 + 2);
  for (Decoder decoder(run); !decoder.rest().empty();) {
    if (!piece.writes.emplace_back(read_write(decoder.read<binary::Write>(), foreign))) break;
  }
  return piece;
}

class BodyReader {
 public:
  BodyReader(Call& call, Edit& edit) : call_(call), edit_(edit), meter_(call.env) {}

  Task<Status> read_text(std::string_view body) {
    if (body.size() <= kPieceBytes) co_return co_await add(body, kJsonKilobyte, read_json);
    const JsonPieces pieces = CO_TRY(co_await JsonPieces::cut(meter_, body, kPieceBytes, /*most_arrays=*/2));
    const auto [reads, writes] =
        CO_TRY(co_await parse_text(call_.env, meter_, pieces.skeleton, kJsonKilobyte, read_skeleton));
    for (const std::string_view run : reads ? pieces.arrays[*reads] : JsonPieces::Runs())
      CO_TRY(co_await add(run, kJsonKilobyte, read_receipts));
    for (const std::string_view run : pieces.arrays[*writes])
      CO_TRY(co_await add(run, kJsonKilobyte, read_writes));
    co_return Done{};
  }

  // As binary::Transaction is encoded.
  Task<Status> read_binary(BytesView body) {
    codec::enrol<binary::Transaction>();
    const Error malformed{Errc::invalid, "malformed encoding"};
    Decoder decoder(CO_TRY(binary::after_version(body)));
    for (uint64_t left = decoder.varint(); left > 0 && decoder.ok(); --left) {
      if (meter_.spent()) co_await meter_.refill();
      add_receipt(decoder.read<BytesView>());
    }
    uint64_t left = decoder.varint();
    edit_.transaction.writes.reserve(std::min({left, decoder.rest().size(), kLargestCommit}));
    while (left > 0) {
      const BytesView from = decoder.rest();
      const auto length = [&] { return from.size() - decoder.rest().size(); };
      for (; left > 0 && decoder.ok() && length() < kPieceBytes; --left) decoder.read<binary::Write>();
      if (!decoder.ok()) co_return malformed;
      CO_TRY(co_await add(from.substr(0, length()), kBinaryKilobyte, read_binary_writes));
    }
    co_return decoder.ok() && decoder.rest().empty() ? Status(Done{}) : malformed;
  }

 private:
  void add_receipt(std::string_view receipt) {
    charge(50ns + per_kilobyte(200ns, receipt.size()));
    // One too many is enough for the refusal.
    std::vector<std::string>& receipts = edit_.transaction.receipts;
    if (receipts.size() <= Transaction::kMostReceipts) receipts.emplace_back(receipt);
  }

  Task<Status> add(std::string_view text, Duration kilobyte,
                   Result<Piece> (*read)(std::string_view, Foreign)) {
    const auto parse = [read, foreign = edit_.foreign](std::string_view piece) {
      return read(piece, foreign);
    };
    Piece piece = CO_TRY(co_await parse_text(call_.env, meter_, text, kilobyte, parse));
    for (const std::string& receipt : piece.receipts) add_receipt(receipt);
    for (Result<Stated>& write : piece.writes) {
      if (meter_.spent()) co_await meter_.refill();
      const Status added = write ? co_await edit_.add(*write) : write.error();
      if (!added)
        co_return fail(added.error().code, "writes[{}]: {}", edit_.transaction.size(), added.error().detail);
    }
    co_return Done{};
  }

  Call& call_;
  Edit& edit_;
  Meter meter_;
};

}  // namespace

Task<Status> read_transaction(Call& call, Edit& edit) {
  BodyReader reader(call, edit);
  const BytesView body = call.request.body;
  co_return co_await (call.sent_binary() ? reader.read_binary(body) : reader.read_text(body));
}

}  // namespace varde::api
