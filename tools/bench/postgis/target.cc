#include <fmt/format.h>

#include <boost/endian/conversion.hpp>

#include "base/codec.h"
#include "bench/postgis/connection.h"
#include "bench/postgis/postgis.h"

namespace varde::bench::postgis {
namespace {

std::vector<std::string> parameters_of(const Box& box) {
  return {fmt::to_string(box.min_x), fmt::to_string(box.min_y), fmt::to_string(box.max_x),
          fmt::to_string(box.max_y)};
}

template <class Integer>
Integer integer_at(const Rows& rows, int row, int column) {
  return boost::endian::big_to_native(load_fixed<Integer>(PQgetvalue(rows.get(), row, column)));
}

std::string hex_of(BytesView bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string hex;
  for (const unsigned char byte : bytes) hex.append({kDigits[byte >> 4], kDigits[byte & 15]});
  return hex;
}

class PostgisTarget final : public Target {
 public:
  PostgisTarget(boost::asio::io_context& io, Record& record, const Map& map, const Server& server)
      : map_(map), server_(server), record_(record), searches_(io), fixes_(io) {}

  Async<Status> connect(uint64_t /*tablets*/) override {
    CO_TRY(searches_.open(server_.address, server_.connections, server_.search_isolation,
                          fmt::format("SELECT n, shape, survey, properties, {} FROM search($1, $2, $3, $4)",
                                      server_.geojson ? "ST_AsGeoJSON(geom)" : "geom")));
    co_return fixes_.open(server_.address, server_.connections, "serializable",
                          "SELECT fix($1, $2, $3, $4, $5, $6, $7, $8, $9)");
  }

  Async<Result<uint32_t>> search(Box box, bool sample) override {
    const Result<Rows> rows = co_await searches_.execute(parameters_of(box));
    if (!rows) co_return rows.error();
    const int count = PQntuples(rows->get());
    if (sample) record_.samples.push_back({box});
    for (int row = 0; sample && row < count; ++row) {
      record_.samples.back().features.push_back(
          {integer_at<uint64_t>(*rows, row, 0),
           {integer_at<uint32_t>(*rows, row, 1), integer_at<uint32_t>(*rows, row, 2)}});
    }
    co_return count;
  }

  Async<Status> fix(FixPlan plan, bool) override {
    const std::vector<std::string> parameters = parameters_for(plan);
    for (int attempt = 0; attempt < kMostFixAttempts; ++attempt) {
      const Result<Rows> fixed = co_await fixes_.execute(parameters);
      if (fixed) co_return Done{};
      if (!fixed.is(Errc::conflict)) co_return fixed.error();
      ++record_.fix_conflicts;
    }
    co_return fail(Errc::conflict, "a fix met {} conflicts in a row", kMostFixAttempts);
  }

  Async<Status> edit(EditPlan, Traffic&, EditHost&) override {
    co_return Error{Errc::invalid, "PostGIS has no workspaces"};
  }

 private:
  [[nodiscard]] std::vector<std::string> parameters_for(const FixPlan& plan) const {
    std::vector<uint64_t> whats, picks, stamps;
    std::vector<std::string> geometries, properties;
    for (const auto& [what, pick, stamp] : plan.steps) {
      whats.push_back(static_cast<uint64_t>(what));
      picks.push_back(pick);
      stamps.push_back(stamp);
      if (what != Change::What::insert) continue;
      geometries.push_back(hex_of(to_ewkb(map_.geometry(pick, stamp))));
      properties.push_back(map_.properties(pick, {.shape = stamp}));
    }
    std::vector<std::string> parameters = parameters_of(plan.box.value_or(Box{}));
    for (const auto* list : {&whats, &picks, &stamps})
      parameters.push_back(fmt::format("{{{}}}", fmt::join(*list, ",")));
    parameters.push_back(fmt::format("{{{}}}", fmt::join(geometries, ":")));
    parameters.push_back(fmt::format("{}", fmt::join(properties, "\n")));
    return parameters;
  }

  const Map& map_;
  const Server& server_;
  Record& record_;
  StatementPool searches_, fixes_;
};

}  // namespace

TargetFactory targets(const Map& map, const Server& server) {
  return [&](boost::asio::io_context& io, Record& record) {
    return std::make_unique<PostgisTarget>(io, record, map, server);
  };
}

}  // namespace varde::bench::postgis
