#include "bulk/export.h"

#include <boost/algorithm/string/trim.hpp>
#include <filesystem>

#include "api/binary.h"
#include "api/crs.h"
#include "api/url.h"
#include "base/numbers.h"
#include "bulk/converter.h"
#include "bulk/loader.h"
#include "bulk/prepare.h"
#include "bulk/progress.h"
#include "bulk/staging.h"
#include "bulk/stream.h"
#include "feature/compact_rows.h"
#include "feature/geojson.h"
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

bool is_near_area_of_use(const Box& box, api::Crs crs) {
  constexpr double kMargin = 5;  // Degrees.
  const Result<api::Conversion> conversion = api::Conversion::between(crs.as_stored(), api::Crs{});
  if (!conversion) return true;
  const Result<Vertex> middle = conversion->apply({(box.min_x + box.max_x) / 2, (box.min_y + box.max_y) / 2});
  const Box area = api::extent_in_degrees(crs, std::nullopt);
  return middle &&
         area.touches({middle->x - kMargin, middle->y - kMargin, middle->x + kMargin, middle->y + kMargin});
}

// For a box that found nothing. A search cannot tell degrees from metres, or the metres of two projections.
Status check_units(const std::string& bbox, const CollectionShape& collection) {
  std::vector<double> numbers;
  for (std::string_view rest = bbox; !rest.empty();)
    numbers.push_back(
        parse_number<double>(boost::trim_copy(std::string(api::take_until(rest, ',')))).value_or(0));
  const size_t half = numbers.size() / 2;
  if (half < 2) return Done{};
  const Box box{numbers[0], numbers[1], numbers[half], numbers[half + 1]};
  const api::Crs crs = TRY(api::Crs::parse(collection.crs.empty() ? "CRS84" : collection.crs));
  if (crs.geographic ? kWorld.contains(box) : !kWorld.contains(box) && is_near_area_of_use(box, crs))
    return Done{};
  return fail(
      Errc::unprocessable,
      "--bbox {} holds no features, and does not look like coordinates in {}, east first, which it must be",
      bbox, crs.geographic ? "degrees" : collection.crs);
}

// The export is reported as done only after `complete`.
Status write_features(const ExportOptions& options, const Stream& output,
                      const std::function<Status(const CollectionShape&)>& complete) {
  uint64_t count = 0;
  boost::asio::io_context io(1);
  Client client(io, TRY(reach_cluster(options.cluster)));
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
    TRY(for_each_plain_row(page.rows, [](const CompactRow& row) { return check_geometry(row); }));
    for_each_row(everything.in_order(page.rows), [&](Feature feature, Timestamp) {
      append_geojson(text.append(separator), feature);
      separator = options.by_line ? "\n" : ",\n";
    });
    if (count + page.header.count == 0 && page.header.next.empty())
      TRY(check_units(options.bbox, collection));
    TRY(write_stream(output, text));
    text.clear();
    count += page.header.count;
    progress.add(page.header.count);
    cursor = page.header.next;
    snapshot = page.header.snapshot;
  } while (!cursor.empty());
  TRY(write_stream(output, !options.by_line ? "\n]}\n" : separator));
  TRY(complete(collection));
  progress.finish();
  progress.note(fmt::format("snapshot {:016x}", raw(snapshot)));
  return Done{};
}

Status write_geojson_file(const ExportOptions& options, const fs::path& path) {
  HiddenFolder staging(path);
  const Stream output = TRY(open_stream(TRY(staging.open()), "w"));
  return write_features(options, output, [&](const CollectionShape&) {
    return staging.publish(HiddenFolder::Existing::replace);
  });
}

Status write_converted_file(ExportOptions options) {
  if (options.by_line) return fail(Errc::invalid, "only GeoJSON can be written by line");
  // It may hold other layers.
  if (std::error_code ignored; fs::exists(fs::symlink_status(options.path, ignored)))
    return fail(Errc::exists, "{} exists; remove it or choose another name", options.path);
  options.by_line = true;
  HiddenFolder staging(options.path);
  const fs::path staged = TRY(staging.open());
  const Stream lines = TRY(open_stream(staging.scratch(), "w"));
  return write_features(options, lines, [&](const CollectionShape& collection) -> Status {
    TRY(TRY(Converter::start({"write", staging.scratch(), staged, options.collection, collection.crs}))
            .finish());
    return staging.publish(HiddenFolder::Existing::keep);
  });
}

}  // namespace

Status export_features(const ExportOptions& options) {
  if (Converter::is_needed_for(options.path)) return write_converted_file(options);
  std::error_code ignored;
  const fs::file_status found = fs::status(options.path, ignored);
  if (options.path == "-" || options.path.starts_with("/dev/fd/") || options.path == "/dev/stdout" ||
      (fs::exists(found) && !fs::is_regular_file(found)))
    return write_features(options, TRY(open_stream(options.path, "w")), [](const auto&) { return Done{}; });
  // A link stays a link, also if what it names has yet to be made.
  fs::path path = options.path;
  while (fs::status_known(found) && fs::is_symlink(path, ignored))
    path = path.parent_path() / fs::read_symlink(path);
  return write_geojson_file(options, path);
}

}  // namespace varde
