#include "shard/protocol/compiler.h"

#include "map/geo/fixed_conversion.h"
#include "shard/protocol/messages.h"

namespace varde {
namespace {

constexpr size_t kMostKnown = 32, kMostBytes = 16 << 20;
constexpr size_t kWorthKeeping = 2048;  // Bytes of a filter.

}  // namespace

Soon<Result<Predicate>> Compiler::compile(const Query& query) {
  if (query.filter.size() > kWorthKeeping || is_too_long(env_, Predicate::cost_to_compile(query)))
    return compile_aside(query);
  return Predicate::compile(query);
}

Soon<Result<const Predicate*>> Compiler::predicate_of(const SearchRequest& request,
                                                      std::optional<Predicate>& own) {
  if (request.compiled.predicate != nullptr) return request.compiled.predicate;
  return compile_into(request.query, own);
}

Task<Result<const Predicate*>> Compiler::compile_into(const Query& query, std::optional<Predicate>& own) {
  co_return &own.emplace(CO_TRY(co_await compile(query)));
}

Task<Result<Predicate>> Compiler::compile_aside(Query query) {
  const Deferred<Result<Predicate>> text = find_or_begin(Predicate::text_of(query));
  while (!text.get()) co_await text.wait();
  trim();
  if (!*text.get()) co_return text.get()->error();
  co_return (*text.get())->with(std::move(query));
}

Deferred<Result<Predicate>> Compiler::find_or_begin(Query text) {
  if (const uint64_t recipes = changes_of_recipes(); std::exchange(recipes_, recipes) != recipes)
    known_.clear();
  const auto found = std::ranges::find_if(known_, [&](const Known& known) { return *known.text == text; });
  if (found != known_.end()) {
    known_.splice(known_.begin(), known_, found);
  } else {
    const auto shared = std::make_shared<const Query>(std::move(text));
    const auto job = [shared] { return Predicate::compile(*shared); };
    known_.push_front({shared, {env_, Predicate::cost_to_compile(*shared), job}});
    trim();
  }
  return known_.front().compiled;
}

void Compiler::trim() {
  size_t bytes = 0, count = 0;
  known_.remove_if([&](const Known& known) {
    const bool beyond = bytes > kMostBytes || ++count > kMostKnown;
    if (const auto compiled = known.compiled.get(); compiled && *compiled) bytes += (*compiled)->bytes();
    return beyond;
  });
}

}  // namespace varde
