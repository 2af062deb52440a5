#pragma once

#include <list>

#include "base/env/deferred.h"
#include "base/soon.h"
#include "map/feature/predicate.h"

namespace varde {

struct SearchRequest;

// Compiles a host's queries. A long one is compiled on another thread, and once for all its shards and pages.
class Compiler {
 public:
  explicit Compiler(Env& env) : env_(env) {}
  Soon<Result<Predicate>> compile(const Query& query);
  // The request's predicate, which is compiled into `own` unless the request brings it along.
  Soon<Result<const Predicate*>> predicate_of(const SearchRequest& request, std::optional<Predicate>& own);

 private:
  struct Known {
    std::shared_ptr<const Query> text;
    Deferred<Result<Predicate>> compiled;
  };
  Task<Result<Predicate>> compile_aside(Query query);
  Task<Result<const Predicate*>> compile_into(const Query& query, std::optional<Predicate>& own);
  Deferred<Result<Predicate>> find_or_begin(Query text);
  void trim();

  Env& env_;
  std::list<Known> known_;  // The last used comes first.
  uint64_t recipes_ = 0;    // The changes_of_recipes() that they were compiled after.
};

}  // namespace varde
