#include "bulk/gdal.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <boost/algorithm/string.hpp>
#include <cstring>
#include <filesystem>
#include <map>
#include <regex>
#include <set>

#include "bulk/csv_geometry.h"
#include "bulk/csv_rows.h"

namespace varde::gdal {
namespace {

namespace fs = std::filesystem;
using Arguments = std::vector<std::string>;

std::string ending_of(const std::string& path) {
  return boost::to_lower_copy(fs::path(path).extension().string());
}

// An absolute path, which GDAL cannot mistake for an option or a connection string.
std::string dataset_name(const std::string& path) {
  return (ending_of(path) == ".zip" ? "/vsizip/" : "") + fs::absolute(path).string();
}

Result<Stream> start(const Arguments& arguments) {
  std::string words;
  for (const std::string& argument : arguments)
    words += " '" + boost::replace_all_copy(argument, "'", R"('\'')") + "'";
  // GDAL goes on past a part of a file that it cannot read, and exits with 0. Only its messages tell.
  const std::string command = "exec 3>&1; said=$(exec" + words + R"sh( 2>&1 >&3); status=$?
      [ -z "$said" ] || printf '%s\n' "$said" >&2
      case $said in *"ERROR "[0-9]*) exit 1;; esac; exit $status)sh";
  Stream output(popen(command.c_str(), "r"), pclose);  // NOLINT(cert-env33-c): every argument is quoted.
  if (!output) return fail(Errc::io, "cannot run {}: {}", arguments.front(), std::strerror(errno));
  return output;
}

Result<Bytes> output_of(const Arguments& arguments) {
  Stream output = TRY(start(arguments));
  Bytes text = TRY(read_stream(output));
  TRY(finish(std::move(output)));
  return text;
}

// What the pattern's group captures, each time that it matches.
std::vector<std::string> captures(const std::string& text, const char* pattern) {
  const std::regex compiled(pattern);
  return {std::sregex_token_iterator(text.begin(), text.end(), compiled, 1), std::sregex_token_iterator()};
}

}  // namespace

bool is_needed_for(const std::string& path) {
  static const std::set<std::string> kGeoJson{"",      ".geojson", ".geojsonl", ".geojsons", ".geojsonseq",
                                              ".json", ".jsonl",   ".ndjson"};
  return !kGeoJson.contains(ending_of(path));
}

bool is_csv(const std::string& path) {
  return boost::iends_with(path, ".csv") || boost::iends_with(path, ".tsv");
}

Result<Stream> read_layer(const std::string& path, std::string layer) {
  const Stream file = TRY(open_stream(path, "r"));
  Bytes head(2, '\0');
  head.resize(std::fread(head.data(), 1, head.size(), file.get()));
  TRY(check_first_bytes(head));
  if (is_csv(path)) TRY(check_csv_rows(TRY(open_stream(path, "r")).get()));
  const std::vector<std::string> layers =
      captures(TRY(output_of({"ogrinfo", "-ro", "-q", "-nogeomtype", dataset_name(path)})), R"(\d+: (.+))");
  if (layer.empty() && layers.size() == 1) layer = layers.front();
  if (std::ranges::count(layers, layer) == 0) {
    return fail(Errc::invalid, "choose one of the layers of {} with --layer: {}", path,
                fmt::join(layers, ", "));
  }
  // GDAL drops up to three digits of a number that looks like rounding noise, so 17 are too few.
  Arguments arguments{"ogr2ogr",          "-f", "GeoJSON", "-lco", "SIGNIFICANT_FIGURES=21", "/vsistdout/",
                      dataset_name(path), layer};
  if (ending_of(path) == ".gpkg") arguments.emplace_back("-preserve_fid");
  // Types are not guessed: GDAL would turn a code such as 0301 into a number.
  if (is_csv(path)) {
    arguments.insert(arguments.end(), {"-oo", "KEEP_GEOM_COLUMNS=YES", "-oo", "EMPTY_STRING_AS_NULL=YES",
                                       "-oo", fmt::format("GEOM_POSSIBLE_NAMES={}", kWktColumns)});
  }
  return start(arguments);
}

Status finish(Stream stream) {
  constexpr int kNotFound = 127;
  const int status = pclose(stream.release());
  if (status == 0) return Done{};
  if (WIFEXITED(status) && WEXITSTATUS(status) == kNotFound) {
    return fail(Errc::io, "this format needs GDAL's ogr2ogr and ogrinfo, which Debian has in gdal-bin");
  }
  return fail(Errc::io, "GDAL could not convert the file: it is damaged, or not what its name's ending says");
}

Status write_layer(const std::string& geojson_path, uint64_t features, const std::string& path,
                   const std::string& layer) {
  static const std::multimap<std::string, std::string> kLayerOptions{
      {".csv", "GEOMETRY=AS_WKT"}, {".csv", "CREATE_CSVT=YES"}, {".shp", "ENCODING=UTF-8"}};
  const std::string target = fs::absolute(path);
  Arguments arguments{"ogr2ogr",
                      target,
                      "GeoJSON:" + fs::absolute(geojson_path).string(),
                      "-nln",
                      layer,
                      "-unsetFid",
                      "-oo",
                      "DATE_AS_STRING=YES",
                      "--config",
                      "OGR_GEOJSON_MAX_OBJ_SIZE",
                      "0",
                      "--config",
                      "OGR_WKT_PRECISION",
                      "17",
                      "--config",
                      "OGR_WKT_ROUND",
                      "NO"};
  for (const auto& [ending, option] : kLayerOptions) {
    if (ending == ending_of(path)) arguments.insert(arguments.end(), {"-lco", option});
  }
  TRY(output_of(arguments));
  const std::vector<std::string> counts =
      captures(TRY(output_of({"ogrinfo", "-ro", "-so", "-al", target})), R"(Feature Count: (\d+))");
  if (counts != Arguments{std::to_string(features)}) {
    return fail(Errc::unprocessable,
                "{} holds only {} of the {} features; GeoPackage and GeoJSON can hold them all", path,
                fmt::join(counts, " and "), features);
  }
  return Done{};
}

}  // namespace varde::gdal
