#include "check/binary_wire.h"

#include <deque>

#include "api/read/binary.h"
#include "base/hash.h"
#include "check/viewer.h"
#include "map/feature/geojson.h"

namespace varde::check {
namespace {

Bytes encode_feature(const Item& item, Parts parts, const std::string& id = {}) {
  return *parse_feature(format_feature(item, parts, id));
}

std::optional<Timestamp> parse_etag(std::string_view etag) {
  return etag.size() > 2 ? parse_stamp(etag.substr(1, etag.size() - 2)) : std::nullopt;
}

Result<Document> parse_page(std::string_view target, BytesView body) {
  const binary::Page page = TRY(binary::read_page(body));
  Bytes json;
  std::vector<Timestamp> versions;
  for_each_row(TRY(page.plain_rows()), [&](Feature feature, Timestamp version) {
    append_geojson(json.append(json.empty() ? "" : ","), feature);
    versions.push_back(version);
  });
  if (versions.size() != page.header.count) return Error{Errc::invalid, "the count of rows is wrong"};
  Document document = TRY(parse_document(fmt::format(R"({{"features":[{}]}})", json)));
  document.snapshot = page.header.snapshot;
  document.receipt = page.header.receipt;
  document.versions = std::move(versions);
  if (!page.header.next.empty())
    document.next = fmt::format("{}&cursor={}", target.substr(0, target.find("&cursor=")), page.header.next);
  return document;
}

Result<Document> parse_body(const HttpRequest& request, const HttpResponse& response) {
  if (!find_header(response.headers, "content-type").starts_with(binary::kMediaType))
    return parse_document(response.body);
  if (request.method == "GET") return parse_page(request.target, response.body);
  const auto committed = TRY(binary::read<binary::Committed>(response.body));
  Document document{.commit = committed.commit};
  std::ranges::transform(committed.ids, std::back_inserter(document.ids), format_id);
  return document;
}

}  // namespace

HttpRequest accepting_binary(HttpRequest request) {
  const bool compact = hash64(request.target) % 4 != 0;
  request.headers.emplace_back("accept", compact ? binary::kCompactMediaType : binary::kMediaType);
  return request;
}

HttpRequest binary_transaction(std::string target, const std::vector<std::string>& receipts,
                               const std::vector<Write>& writes, const std::vector<Item>& marks) {
  using enum binary::Write::Op;
  static constexpr std::array kOps{insert, replace, update, erase, upsert};
  std::deque<Bytes> kept;  // What the message's views point into.
  const auto keep = [&](Bytes bytes) -> BytesView { return kept.emplace_back(std::move(bytes)); };

  binary::Transaction message{{receipts.begin(), receipts.end()}};
  for (const Write& write : writes) {
    binary::Write& out = message.writes.emplace_back(kOps[static_cast<size_t>(write.op)],
                                                     keep(collection_name(write.ref.layer)));
    out.if_match = parse_etag(write.if_match);
    if (!write.creates())
      out.id = write.ref.layer == Layer::parcels ? id_for_name(write.ref.id) : parse_id(write.ref.id);
    if (write.op == Write::Op::update) {
      out.properties = keep(format_fields(write.item, write.parts));
      if ((write.parts & kShape) != 0) out.feature = keep(encode_feature(write.item, kShape));
    } else if (write.op != Write::Op::erase) {
      out.feature = keep(encode_feature(write.item, kAllParts, write.ref.id));
    }
  }
  for (const Item& mark : marks)
    message.writes.push_back(
        {insert, keep(collection_name(kMarks)), {}, keep(encode_feature(mark, kMarkParts))});
  return accepting_binary({"POST",
                           std::move(target),
                           {{"content-type", std::string(binary::kMediaType)}},
                           binary::write(message)});
}

Result<Document> parse_reply(const HttpRequest& request, const HttpResponse& response) {
  if (request.target.find("/tiles/") != std::string::npos && response.status / 100 == 2)
    return parse_tile(response);
  Document document = TRY(parse_body(request, response));
  const auto header = [&](std::string_view name) { return find_header(response.headers, name); };
  if (const auto version = parse_etag(header("etag"))) document.versions = {*version};
  if (!header("varde-receipt").empty()) {
    document.receipt = header("varde-receipt");
    document.snapshot = parse_stamp(header("varde-snapshot"));
  }
  if (!header("varde-commit").empty()) {
    document.commit = parse_stamp(header("varde-commit"));
    const std::string_view url = response.status == 201 ? header("location") : request.target;
    document.ids = {std::string(url.substr(url.rfind('/') + 1))};
  }
  return document;
}

bool is_listed_as(const std::string& id, const std::string& listed) {
  return id == listed || format_id(id_for_name(id)) == listed;
}

}  // namespace varde::check
