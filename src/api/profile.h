// Some GIS clients misread right answers, or ask for something else than their user meant. A profile holds
// all that is done otherwise for one of them. This class is the plain one, and compat/ has the others. A
// profile may respell or refuse. journal/profiles.md has the reasons.
#pragma once

#include "api/collection/dataset.h"

namespace varde::api {

class Edit;
struct Route;
struct Stated;

// One request's write of one feature.
class Save {
 public:
  virtual ~Save() = default;
  virtual Task<Status> add(Edit& edit, Stated& stated);
  virtual Task<Result<Outcome>> commit(Edit& edit);
  virtual Task<> note_refusal();  // If the request fails, at whatever stage.
};

class Profile {
 public:
  struct Habits {
    bool reads_no_headers = false;      // So each feature has its ETag as a member.
    bool repeats_headers = false;       // It sends an If-Match with every request, or with none.
    bool needs_features_first = false;  // Before a page's other members.
    bool names_fields = false;          // As parameters of a search, which its search() reads.
  };

  virtual ~Profile() = default;
  [[nodiscard]] bool is_plain() const { return this == &plain_profile(); }
  [[nodiscard]] virtual Habits habits() const { return {}; }
  [[nodiscard]] virtual const std::vector<Route>& routes() const;

  // These come before the route and after any reply, except for the plain profile.
  virtual Task<Status> prepare(Call& call, const Route& route) const;
  virtual Task<> conclude(Call& call, Result<HttpResponse>& response) const;

  [[nodiscard]] virtual std::string listed_id(const std::string& collection) const { return collection; }
  [[nodiscard]] virtual std::vector<Crs> offered_crs(const Call& call, const Dataset& dataset) const;
  // What the client means by a name, as in Dataset::crs(), and how a reply names that.
  [[nodiscard]] virtual Result<Crs> crs(const Call& call, const Dataset& dataset,
                                        std::optional<std::string_view> named, bool binary) const;
  [[nodiscard]] virtual std::string crs_name(const Call& call, Crs crs) const;

  virtual Task<Result<Page>> search(Call& call, const Search& search) const;
  // The number of matches for a page that does not have them all, if the client asks for that in this way.
  virtual Task<Result<std::optional<uint64_t>>> number_matched(Call& call, const Dataset& dataset) const;
  // Respells a page of plain rows, which have the fields and the CRS that were asked for.
  virtual Task<Status> show(Call& call, const Dataset& dataset, Page& page) const;
  [[nodiscard]] virtual std::unique_ptr<Save> save(Call& call) const;
};

// Sets the call's profile and opening from the start of the path or the client's name. Returns the rest.
Result<std::string_view> enter_profile(Call& call, std::string_view path);

inline Result<Crs> crs_for(const Call& call, const Dataset& dataset, std::optional<std::string_view> named,
                           bool binary) {
  return call.profile->crs(call, dataset, named, binary);
}

// For a client that sends no id to a collection with client-chosen ones. It is an integer that JavaScript
// reads exactly, above any that a file is likely to have.
Bytes made_up_client_id(uint64_t seed);

// What profiles are made of.
using Handler = Reply (*)(Call&);
std::vector<Route> routes_with(std::initializer_list<std::pair<Handler, Handler>> replacements);
// The first page that has rows, since a page may end early without any. It is empty only if nothing matches.
Task<Result<Page>> first_rows(Call& call, Session& session, Search search);

}  // namespace varde::api
