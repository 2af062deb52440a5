// OWSLib sends no condition, but it does send back the members of a feature that it was given. So each has
// its ETag among them, which becomes the condition of a PUT.
#include "api/compat/choice.h"
#include "api/compat/escaped_ids.h"
#include "api/http/json_pieces.h"
#include "api/http/preconditions.h"
#include "map/feature/geojson.h"

namespace varde::api {
namespace {

std::optional<std::string> etag_in_feature(std::string_view text) {
  const auto read = [&](simdjson::dom::parser& parser) -> std::optional<std::string> {
    const Result<simdjson::dom::element> json = parse_json(parser, text);
    std::string_view etag;
    if (!json || (*json)["etag"].get(etag) != simdjson::SUCCESS) return std::nullopt;
    return std::string(etag);
  };
  return with_json_parser(text.size(), read);
}

using Versions = std::vector<Timestamp>;  // None stands for any.

Versions both(Versions some, Versions others) {
  if (some.empty() || others.empty()) return some.empty() ? others : some;
  std::erase_if(some, [&](Timestamp one) { return std::ranges::count(others, one) == 0; });
  return some.empty() ? Versions{kForever} : some;
}

class OwslibSave final : public Save {
 public:
  explicit OwslibSave(Call& call) : call_(call) {}

  Task<Status> add(Edit& edit, Stated& stated) override {
    drop_escaped_id(call_, stated);
    if (stated.op == Write::Op::replace) {
      Meter meter(call_.env);
      std::optional<std::string> etag =
          co_await parse_text(call_.env, meter, call_.request.body, kJsonKilobyte, etag_in_feature);
      if (etag && etag->starts_with("W/")) {
        // That of a whole feature names the CRS that it was shown in.
        const Crs crs = CO_TRY(crs_for(call_, edit.dataset(), call_.header("content-crs"), false));
        const std::string ending = ';' + crs.uri() + '"';
        if (!etag->ends_with(ending)) {
          co_return Error{
              Errc::stale,
              "this feature was read with properties= or crs=, so as an update it would lose fields "
              "or move: read it with collection_item(), and change that, or name its CRS in Content-Crs"};
        }
        if (call_.header("if-match") == *etag) stated.if_match.reset();
        etag = etag->substr(2, etag->size() - 2 - ending.size()) + '"';
      }
      // All of a program's services share their headers, so If-Match may be meant for another's deletion.
      if (etag) stated.if_match = both(stated.if_match.value_or(Versions()), parse_if_match(*etag));
    }
    if (call_.workspace == kLiveMap && stated.op != Write::Op::insert && !stated.if_match) {
      co_return Error{
          Errc::stale,
          "this may overwrite a colleague's change: keep the feature's \"etag\" member in an update, or "
          "put its value in the service's headers[\"If-Match\"], or * there to write blindly"};
    }
    co_return co_await edit.add(stated);
  }

 private:
  Call& call_;
};

class Owslib final : public Profile {
 public:
  [[nodiscard]] Habits habits() const override { return {.reads_no_headers = true, .repeats_headers = true}; }

  Task<Status> show(Call& call, const Dataset& dataset, Page& page) const override {
    co_await escape_ids(call.env, dataset, page);
    co_return Done{};
  }

  std::unique_ptr<Save> save(Call& call) const override { return std::make_unique<OwslibSave>(call); }
};

}  // namespace

const Profile& owslib_profile() {
  static const Owslib profile;
  return profile;
}

}  // namespace varde::api
