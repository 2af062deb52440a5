// The map page: the files of web/ and the map library, built into the program.
#include "api/routes.h"
#include "coordinator/rights.h"

namespace varde::api {
namespace {

using std::string_view_literals::operator""sv;

struct WebFile {
  std::string_view name, text;
};
constexpr WebFile kFiles[] = {
#include "api/web_files.inc"
};

std::string_view media_type(std::string_view name) {
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (name.ends_with(".txt")) return "text/plain; charset=utf-8";
  return name.ends_with(".css") ? "text/css; charset=utf-8" : "text/html; charset=utf-8";
}

}  // namespace

Reply get_map_page(Call& call) {
  if (call.id == "account.json") {
    const bool reader = call.session.role == Account::Role::reader;
    co_return respond(200, JsonText::object({{"name", unless_empty(call.session.user)},
                                             {"admin", call.session.admin},
                                             {"reader", reader},
                                             {"readsAll", has_role(call.session, Account::Role::reader)}}));
  }
  // A browser forgets a password only when it is refused.
  if (call.id == "sign-out")
    co_return Error{Errc::unauthenticated, "signed out; the token itself stays valid"};
  const std::string_view name = call.id.empty() ? "index.html" : std::string_view(call.id);
  const auto* file = std::ranges::find(kFiles, name, &WebFile::name);
  if (file == std::end(kFiles)) co_return fail(Errc::not_found, "the map page has no such file");
  HttpResponse response = respond(200, media_type(name), Bytes(file->text));
  response.headers.emplace_back("Content-Security-Policy",
                                "default-src 'self'; img-src data:; frame-ancestors 'none'");
  co_return std::move(response);
}

}  // namespace varde::api
