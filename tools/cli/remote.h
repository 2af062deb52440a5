#pragma once

#include <simdjson.h>

#include "cli/commands.h"
#include "client/client.h"

namespace varde {

// Reading a field that is absent or of another type throws, and main() reports that.
class Json {
 public:
  static Result<Json> parse(BytesView text);
  [[nodiscard]] simdjson::dom::element root() const { return document_->root(); }
  simdjson::simdjson_result<simdjson::dom::element> operator[](std::string_view key) const {
    return root()[key];
  }

 private:
  std::unique_ptr<simdjson::dom::document> document_ = std::make_unique<simdjson::dom::document>();
};

std::string_view text_or_empty(simdjson::simdjson_result<simdjson::dom::element> field);
std::string next_query(const Json& page);  // Of its next link, with the '?'. Empty on the last page.
Timestamp timestamp_in(simdjson::dom::element field);
std::string format_time(simdjson::dom::element timestamp);  // In UTC, for a person.

// A node that a command talks to, one request at a time.
struct Remote {
  std::string url = "http://127.0.0.1:7400";
  HttpOptions http;

  void add_options(CLI::App& command);
  // With a retry key unless it is a GET, and again for a while if a try is left in doubt. Every status but
  // 429, 503 and 504 is a success here. The key stays in the request, for a repeat.
  [[nodiscard]] Result<HttpResponse> send(HttpRequest& request) const;
  // A status of 400 or above is an error.
  [[nodiscard]] Result<Json> call(std::string method, std::string target, Bytes body = {}) const;
  [[nodiscard]] Result<Json> call(HttpRequest request) const;
  Status show(std::string method, std::string target, Bytes body = {}) const;  // Prints the reply, if any.
};

// A command whose subcommands share their options, among them a Remote called `remote`.
template <class Options>
struct RemoteCommands {
  RemoteCommands(CLI::App& app, const char* name, const char* help)
      : parent(*app.add_subcommand(name, help)->require_subcommand(1)) {}

  CLI::App* add(const char* name, const char* help, Status (*action)(const Options&)) const {
    CLI::App* command = parent.add_subcommand(name, help);
    options->remote.add_options(*command);
    return command->callback([options = options, action] { exit_on_error(action(*options)); });
  }

  CLI::App& parent;
  std::shared_ptr<Options> options = std::make_shared<Options>();
};

// None if the array is absent.
inline std::vector<std::string_view> texts_in(simdjson::simdjson_result<simdjson::dom::element> array) {
  std::vector<std::string_view> texts;
  if (!array.is_array()) return texts;
  for (const std::string_view text : array) texts.push_back(text);
  return texts;
}

}  // namespace varde
