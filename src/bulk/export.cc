#include "bulk/export.h"

#include <filesystem>

#include "api/binary.h"
#include "api/url.h"
#include "bulk/gdal.h"
#include "bulk/prepare.h"
#include "bulk/progress.h"
#include "bulk/stream.h"
#include "feature/geojson.h"
#include "feature/json.h"
#include "feature/predicate.h"

namespace varde {
namespace {

namespace fs = std::filesystem;

std::string search_target(const ExportOptions& options) {
  const std::string service =
      options.workspace.empty() ? "" : "/workspaces/" + api::percent_encode(options.workspace);
  std::string target =
      fmt::format("{}/collections/{}/items?limit=10000", service, api::percent_encode(options.collection));
  if (!options.workspace.empty()) target += "&track=false";
  if (!options.bbox.empty()) target += "&bbox=" + api::percent_encode(options.bbox);
  if (!options.filter.empty()) target += "&filter=" + api::percent_encode(options.filter);
  if (!options.snapshot.empty()) target += "&snapshot=" + api::percent_encode(options.snapshot);
  return target;
}

// GDAL and import take a projection from the `crs` member of GeoJSON before RFC 7946.
Bytes document_start(const CollectionShape& collection) {
  Bytes text = R"({"type":"FeatureCollection",)";
  if (!collection.crs.empty())
    text += fmt::format(R"("crs":{{"type":"name","properties":{{"name":"{}"}}}},)", collection.crs);
  return text + "\"features\":[\n";
}

void append_with_id_field(Bytes& out, Feature feature) {
  const Bytes text = to_geojson(feature), key = json::quote(gdal::kIdField);
  json::ObjectWriter properties;
  properties.add({key, json::find(text, R"("id")")});
  for (const json::Member& member : json::members(feature.properties())) properties.add(member);
  out += fmt::format(R"({{"type":"Feature","geometry":{},"properties":{}}})",
                     json::find(text, R"("geometry")"), properties.finish());
}

// Says how many there were.
Result<uint64_t> write_features(const ExportOptions& options, const Stream& output) {
  const auto append = gdal::is_needed_for(options.path) ? append_with_id_field : append_geojson;
  uint64_t count = 0;
  boost::asio::io_context io(1);
  Client client(io, options.cluster);
  TRY(block_on(io, client.refresh()));
  const CollectionShape collection = TRY(block_on(io, describe_collection(client, options.collection)));
  Progress progress("exported");
  const Predicate everything = *Predicate::compile({});
  Bytes text = options.by_line ? "" : document_start(collection);
  std::string_view separator;
  std::string cursor;
  Timestamp snapshot{};
  do {
    HttpRequest request{"GET", search_target(options), {{"accept", std::string(binary::kMediaType)}}};
    if (!cursor.empty()) request.target += "&cursor=" + cursor;
    const Bytes body = TRY(block_on(io, client.fetch(std::move(request))));
    const binary::Page page = TRY(binary::read_page(body));
    for_each_row(everything.in_order(page.rows), [&](Feature feature, Timestamp) {
      append(text.append(separator), feature);
      separator = options.by_line ? "\n" : ",\n";
    });
    TRY(write_stream(output, text));
    text.clear();
    count += page.header.count;
    progress.add(page.header.count);
    cursor = page.header.next;
    snapshot = page.header.snapshot;
  } while (!cursor.empty());
  TRY(write_stream(output, !options.by_line ? "\n]}\n" : separator));
  progress.finish();
  progress.note(fmt::format("snapshot {:016x}", raw(snapshot)));
  return count;
}

Status write_file(const ExportOptions& options, const std::string& partial) {
  const uint64_t count = TRY(write_features(options, TRY(open_stream(partial, "w"))));
  if (gdal::is_needed_for(options.path))
    return gdal::write_layer(partial, count, options.path, options.collection);
  std::error_code error;
  fs::rename(partial, options.path, error);
  if (error) return fail(Errc::io, "cannot rename {}: {}", partial, error.message());
  return Done{};
}

}  // namespace

Status export_features(const ExportOptions& options) {
  std::error_code ignored;
  const fs::file_status found = fs::symlink_status(options.path, ignored);
  if (gdal::is_needed_for(options.path)) {
    if (options.by_line) return fail(Errc::invalid, "only GeoJSON can be written by line");
    // It may hold other layers, which GDAL would destroy.
    if (fs::exists(found))
      return fail(Errc::exists, "{} exists; remove it or choose another name", options.path);
  } else if (options.path == "-" || (fs::exists(found) && !fs::is_regular_file(found))) {
    TRY(write_features(options, TRY(open_stream(options.path, "w"))));
    return Done{};
  }
  const std::string partial = options.path + ".partial";
  const Status written = write_file(options, partial);
  fs::remove(partial, ignored);
  return written;
}

}  // namespace varde
