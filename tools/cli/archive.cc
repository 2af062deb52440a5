// varde archive.
#include "cli/archive.h"

#include <filesystem>
#include <thread>

#include "api/http/json_text.h"

namespace varde {
namespace {

using api::JsonText;

constexpr double kSecondsOfGrace = 45;  // Beyond a step, before the archive counts as behind.

struct Options {
  Remote remote;
  Destination destination;
  std::optional<double> step, retention, hold;
  bool force = false;
};

std::string from_environment(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): no thread has been started.
  return value == nullptr ? "" : value;
}

void print_spans(simdjson::dom::element archive) {
  std::string_view last;
  for (const simdjson::dom::element span : archive["restorable"]) {
    if (!last.empty()) fmt::print("  gap        from {} to {}\n", last, text_or_empty(span["fromTime"]));
    last = span["toTime"];
    fmt::print("  restorable from {} to {} ({} to {})\n", text_or_empty(span["fromTime"]), last,
               text_or_empty(span["from"]), text_or_empty(span["to"]));
  }
}

Status start(const Options& options) {
  const Destination to = TRY(completed(options.destination));
  JsonText body = JsonText::object({{"destination", to.location},
                                    {"endpoint", api::unless_empty(to.endpoint)},
                                    {"region", api::unless_empty(to.region)},
                                    {"accessKeyId", api::unless_empty(to.key_id)},
                                    {"secretAccessKey", api::unless_empty(to.secret)},
                                    {"sessionToken", api::unless_empty(to.token)},
                                    {"stepSeconds", options.step},
                                    {"retentionSeconds", options.retention},
                                    {"holdSeconds", options.hold}});
  TRY(options.remote.call("PUT", "/cluster/archive", std::move(body).text()));
  fmt::print("The nodes are archiving to {}. `varde archive status` says what can be restored.\n",
             to.location);
  // What was left out may come from an earlier start. The archive has begun, whether or not this is answered.
  if (const Result<Json> terms = options.remote.call("GET", "/cluster/archive"))
    fmt::print("Its terms are --step {}s --keep {}s --hold {}s.\n", double((*terms)["stepSeconds"]),
               double((*terms)["retentionSeconds"]), double((*terms)["holdSeconds"]));
  return Done{};
}

Status status(const Options& options) {
  const Json archive = TRY(options.remote.call("GET", "/cluster/archive"));
  print_archive(archive.root());
  if (const std::optional<std::string> problem = problem_of_archive(archive.root())) {
    fmt::print("{}\n", *problem);
    throw CLI::RuntimeError(2);
  }
  return Done{};
}

// A request waits for only some seconds. The later ones name one moment, since commits may go on.
Result<Json> stop_after_a_slow_link(const Remote& remote) {
  std::string target;
  while (true) {
    const Json archive = TRY(remote.call("GET", "/cluster/archive"));
    if (const std::string_view trouble = text_or_empty(archive["trouble"]); !trouble.empty())
      return Error{Errc::unavailable, std::string(trouble)};
    if (target.empty()) {
      const Json pin = TRY(remote.call("POST", "/snapshots", R"({"seconds":1})"));
      target = fmt::format("/cluster/archive?until={}", text_or_empty(pin["snapshot"]));
      fmt::print(stderr, "Waiting for the nodes to write all that has been committed.\n");
    }
    Result<Json> last = remote.call("DELETE", target);
    if (!last.is(Errc::unavailable)) return last;
    std::this_thread::sleep_for(1s);
  }
}

Status stop(const Options& options) {
  Result<Json> stopped = options.remote.call("DELETE", "/cluster/archive");
  const bool is_behind = stopped.is(Errc::unavailable);
  if (is_behind)
    stopped = options.force ? options.remote.call("DELETE", fmt::format("/cluster/archive?until={:016x}", 0))
                            : stop_after_a_slow_link(options.remote);
  if (stopped.is(Errc::unavailable) && !options.force) {
    return fail(Errc::unavailable,
                "the archive goes on, since it lacks the latest commits: {}\n"
                "To stop without them, pass --force",
                stopped.error().detail);
  }
  const Json last = TRY(std::move(stopped));
  fmt::print("The cluster is no longer being archived.\n");
  if (is_behind && options.force) fmt::print("The archive lacks the latest commits.\n");
  if (!last["restorable"].is_array()) return Done{};
  if (last["restorable"].get_array().value().size() == 0)
    fmt::print("Its first base was not whole, so nothing can be restored.\n");
  print_spans(last.root());
  return Done{};
}

}  // namespace

CLI::Option* add_destination(CLI::App& command, Destination& destination) {
  command.add_option("--endpoint", destination.endpoint,
                     "The URL of a bucket's store; AWS_ENDPOINT_URL sets the default");
  command.add_option("--region", destination.region, "A bucket's region; AWS_REGION sets the default");
  return command.add_option("folder", destination.location, "A folder, or s3://BUCKET/PREFIX");
}

Result<Destination> completed(Destination destination) {
  if (destination.endpoint.empty()) destination.endpoint = from_environment("AWS_ENDPOINT_URL");
  if (destination.region.empty()) destination.region = from_environment("AWS_REGION");
  const bool is_bucket = destination.is_bucket();
  if (!is_bucket) {
    if (destination.location.empty() || destination.location.find("://") != std::string::npos)
      return fail(Errc::invalid, "'{}' is neither a folder nor s3://BUCKET/PREFIX", destination.location);
    destination = {std::filesystem::absolute(destination.location)};
  }
  for (std::string* text : {&destination.location, &destination.endpoint}) {
    while (text->size() > 1 && text->ends_with('/')) text->pop_back();
  }
  if (!is_bucket) return destination;
  if (!destination.is_bucket()) return Error{Errc::invalid, "s3:// needs the name of a bucket"};
  if (destination.endpoint.empty())
    return Error{Errc::invalid, "a bucket needs --endpoint, or AWS_ENDPOINT_URL"};
  if (destination.region.empty()) destination.region = Destination::kUsualRegion;
  destination.key_id = from_environment("AWS_ACCESS_KEY_ID");
  destination.secret = from_environment("AWS_SECRET_ACCESS_KEY");
  destination.token = from_environment("AWS_SESSION_TOKEN");
  if (destination.key_id.empty() || destination.secret.empty())
    return Error{Errc::invalid,
                 "a bucket needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment"};
  return destination;
}

void print_archive(simdjson::dom::element archive) {
  const bool has_base = archive["lagSeconds"].is_number();
  fmt::print(
      "Archive: {}, {}{}\n", text_or_empty(archive["destination"]),
      has_base ? fmt::format("{:.0f} s behind", double(archive["lagSeconds"])) : "nothing to restore yet",
      bool(archive["writingBase"]) ? ", writing a base" : "");
  print_spans(archive);
}

std::optional<std::string> problem_of_archive(simdjson::dom::element archive) {
  if (const std::string_view trouble = text_or_empty(archive["trouble"]); !trouble.empty())
    return fmt::format("The archive is in trouble: {}", trouble);
  if (!archive["lagSeconds"].is_number() ||
      double(archive["lagSeconds"]) <= double(archive["stepSeconds"]) + kSecondsOfGrace)
    return std::nullopt;
  return fmt::format("The archive is {:.0f} seconds behind.", double(archive["lagSeconds"]));
}

void add_archive_command(CLI::App& app) {
  const RemoteCommands<Options> group(app, "archive",
                                      "Keep every moment of the cluster in a shared folder or a bucket");
  Options& options = *group.options;
  CLI::App& command = *group.add("start", "Start archiving, or change how", start);
  add_destination(command, options.destination)->required();
  command.add_option("--step", options.step, "How often the nodes write: 15s at first")
      ->transform(as_seconds());
  command.add_option("--keep", options.retention, "How far back a restore can go: 7d at first")
      ->transform(as_seconds());
  command
      .add_option("--hold", options.hold, "How long an outage may last without leaving a gap: 6h at first")
      ->transform(as_seconds());
  group.add("status", "Say what can be restored; exit with 2 if it is behind", status);
  group.add("stop", "Write a last link, and stop. What is archived stays", stop)
      ->add_flag("--force", options.force, "Stop even if the last link cannot be written");
}

}  // namespace varde
