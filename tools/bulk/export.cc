#include "bulk/export.h"

#include <boost/algorithm/string/trim.hpp>
#include <filesystem>
#include <future>

#include "api/collection/crs.h"
#include "api/http/url.h"
#include "api/read/binary.h"
#include "base/numbers.h"
#include "bulk/converter.h"
#include "bulk/file_edits.h"
#include "bulk/loader.h"
#include "bulk/prepare.h"
#include "bulk/progress.h"
#include "bulk/record_reader.h"
#include "bulk/staging.h"
#include "bulk/stream.h"
#include "map/feature/compact_rows.h"
#include "map/feature/geojson.h"
#include "map/feature/json.h"
#include "map/feature/predicate.h"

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

class Export {
 public:
  explicit Export(const ExportOptions& options) : options_(options) {}

  Status write_stream_only() {
    TRY(write_features(TRY(open_stream(options_.path, "w"))));
    return report();
  }

  Status write_geojson_file(const fs::path& path) {
    HiddenFolder staging(path);
    const fs::path staged = TRY(staging.open());
    base_ = TRY(ExportBaseWriter::create(base_path_of(staged)));
    TRY(write_features(TRY(open_stream(staged, "w"))));
    TRY(base_->finish(about()));
    TRY(staging.publish(HiddenFolder::Existing::replace));
    return report();
  }

  Status write_converted_file() {
    if (options_.by_line) return fail(Errc::invalid, "only GeoJSON can be written by line");
    // It may hold other layers.
    if (std::error_code ignored; fs::exists(fs::symlink_status(options_.path, ignored)))
      return fail(Errc::exists, "{} exists; remove it or choose another name", options_.path);
    options_.by_line = true;
    etag_form_ = EtagForm::table;
    HiddenFolder staging(options_.path);
    const fs::path staged = TRY(staging.open());
    base_ = TRY(ExportBaseWriter::create(base_path_of(staged)));
    TRY(write_features(TRY(open_stream(staging.scratch(), "w"))));
    Converter converter =
        TRY(Converter::start({"write", staging.scratch(), staged, options_.collection, collection_.crs}));
    const Status noted = note_changes_by_format(converter.output());
    // If the converter failed, its output only ended early.
    if (std::feof(converter.output()) != 0) TRY(converter.finish());
    TRY(noted);
    TRY(base_->finish(about()));
    TRY(staging.publish(HiddenFolder::Existing::keep));
    return report();
  }

 private:
  Status write_features(const Stream& output) {
    boost::asio::io_context io(1);
    const ClientOptions cluster = TRY(reach_cluster(options_.cluster));
    cluster_name_ = cluster.cluster;
    Client client(io, cluster);
    collection_ = TRY(block_on(io, describe_collection(client, options_.collection)));
    const auto fetch = [&](const std::string& cursor) {
      HttpRequest request{"GET", search_target(options_), {{"accept", std::string(binary::kMediaType)}}};
      if (!cursor.empty()) request.target += "&cursor=" + cursor;
      return block_on(io, client.fetch(std::move(request)));
    };
    const auto read_base = [&]() -> Result<Bytes> {
      if (options_.workspace.empty()) return Bytes();
      const std::string target = "/workspaces/" + api::percent_encode(options_.workspace);
      return Bytes(json::find(TRY(block_on(io, client.fetch(json_request("GET", target)))), R"("base")"));
    };
    const Bytes base = TRY(read_base());
    if (!options_.by_line) text_ = document_start(collection_);
    // The cluster makes each page while the one before is written.
    for (auto next = std::async(std::launch::deferred, fetch, std::string()); next.valid();) {
      const Bytes body = TRY(next.get());
      const binary::Page page = TRY(binary::read_page(body));
      if (!page.header.next.empty())
        next = std::async(std::launch::async, fetch, std::string(page.header.next));
      if (separator_.empty() && page.header.count == 0 && !next.valid())
        TRY(check_units(options_.bbox, collection_));
      TRY(write_page(page, output));
    }
    if (const Result<Bytes> after = read_base(); !base.empty() && after && *after == base)
      workspace_base_ = base;
    return write_stream(output, options_.by_line ? separator_ : "\n]}\n");
  }

  Status write_page(const binary::Page& page, const Stream& output) {
    auto kept = std::async(std::launch::async, [&] { return base_ ? base_->add_stored(page.rows) : Done{}; });
    TRY(for_each_plain_row(page.rows, [](const CompactRow& row) { return check_geometry(row); }));
    for_each_row(everything_.in_order(page.rows), [&](Feature feature, Timestamp version) {
      append_geojson(text_.append(separator_), feature);
      text_.back() = ',';
      append_etag(text_, feature, version, etag_form_);
      text_ += '}';
      separator_ = options_.by_line ? "\n" : ",\n";
    });
    TRY(write_stream(output, text_));
    text_.clear();
    progress_.add(page.header.count);
    snapshot_ = fmt::format("{:016x}", raw(page.header.snapshot));
    return kept.get();
  }

  Status note_changes_by_format(std::FILE* told) {
    RecordReader reader(told, /*piped=*/true);
    for (RecordChunk chunk = TRY(reader.next(1 << 20)); !chunk.records.empty();) {
      for (const RecordChunk::Record& record : chunk.records)
        TRY(note_change_by_format(Feature(TRY(parse_feature(chunk.text_of(record))))));
      chunk = TRY(reader.next(1 << 20));
    }
    return Done{};
  }

  Status note_change_by_format(Feature told) {
    if (told.client_id().empty()) {
      names_ = json::find(told.properties(), R"("names")");
      spelt_ = json::find(told.properties(), R"("spelt")");
      columns_ = json::find(told.properties(), R"("columns")");
      return Done{};
    }
    const std::string name = name_of_client_id(told.client_id());
    const FeatureId id = collection_.client_ids ? id_for_name(name) : parse_id(name).value_or(FeatureId{});
    const Bytes named = with_own_names(told, names_);
    return base_->add_as_in_file(
        Feature(with_id(Feature(named), id, collection_.client_ids ? told.client_id() : "")));
  }

  [[nodiscard]] Bytes about() const {
    return fmt::format(
        R"({{"cluster":{},"collection":{},"crs":{},"snapshot":{},"bbox":{},"filter":{},"workspace":{},"base":{},"names":{},"columns":{},"spelt":{}}})",
        json::quote(cluster_name_), json::quote(collection_.name), json::quote(collection_.crs),
        json::quote(snapshot_), json::quote(options_.bbox), json::quote(options_.filter),
        json::quote(options_.workspace), workspace_base_, names_, columns_, spelt_);
  }

  Status report() {
    progress_.finish();
    progress_.note("snapshot " + snapshot_);
    return Done{};
  }

  ExportOptions options_;
  EtagForm etag_form_ = EtagForm::http;
  Predicate everything_ = *Predicate::compile({});
  Progress progress_{"exported"};
  CollectionShape collection_;
  std::string cluster_name_, snapshot_;
  std::optional<ExportBaseWriter> base_;
  Bytes text_, names_ = "{}", columns_ = "{}", spelt_ = "{}";
  Bytes workspace_base_ = R"("")";  // As JSON. It stays empty if a rebase comes between.
  std::string_view separator_;      // Empty before the first feature.
};

}  // namespace

Status export_features(const ExportOptions& options) {
  Export job(options);
  if (Converter::is_needed_for(options.path)) return job.write_converted_file();
  std::error_code ignored;
  const fs::file_status found = fs::status(options.path, ignored);
  if (options.path == "-" || options.path.starts_with("/dev/fd/") || options.path == "/dev/stdout" ||
      (fs::exists(found) && !fs::is_regular_file(found)))
    return job.write_stream_only();
  // A link stays a link, also if what it names has yet to be made.
  fs::path path = options.path;
  while (fs::status_known(found) && fs::is_symlink(path, ignored))
    path = path.parent_path() / fs::read_symlink(path);
  return job.write_geojson_file(path);
}

}  // namespace varde
