#include "api/compat/qgis_digits.h"

#include "api/compat/choice.h"
#include "api/compat/qgis_tries.h"
#include "coordinator/workspace/keys.h"

namespace varde::api {
namespace {

// Notes are never rewritten, so each one turns the meaning over.
Digits after(uint64_t words) {
  if (words == 0) return Digits::unsaid;
  return words % 2 == 1 ? Digits::numbers : Digits::text;
}

Bytes word(const Call& call, std::string_view field, uint64_t number) {
  return fmt::format("{} {} digits {} {}", call.opening->token, call.collection, number, field);
}

Task<Result<uint64_t>> count_words(Call& call, std::string_view field) {
  return count_notes([&call, field](uint64_t number) {
    return call.database.keys().is_noted(word(call, field, number), call.opening->home(), call.deadline());
  });
}

}  // namespace

Task<Result<Digits>> meaning_of_digits(Call& call, std::string field) {
  co_return after(CO_TRY(co_await count_words(call, field)));
}

Error ask_about_digits(Call& call, std::string_view field) {
  call.profile_root = kQgisRoot;  // A browser has another name.
  return fail(Errc::conflict,
              "the field '{0}' has both numbers and text, and QGIS does not say which this value is. Open "
              "{1}/digits?numbers={2} in a browser to store numbers, or {1}/digits?text={2} to store text, "
              "and save again",
              field, call.collection_url(call.collection), percent_encode(field));
}

Reply take_word_on_digits(Call& call) {
  const auto as_numbers = call.parameter("numbers"), as_text = call.parameter("text");
  if (!call.opening || as_numbers.has_value() == as_text.has_value())
    co_return Error{Errc::not_found, "use the whole link that QGIS has shown"};
  const std::string_view field = as_numbers ? *as_numbers : *as_text;
  uint64_t words = CO_TRY(co_await count_words(call, field));
  while (after(words) != (as_numbers ? Digits::numbers : Digits::text)) {
    CO_TRY(noted_before_writing(co_await call.database.keys().note(word(call, field, ++words),
                                                                   call.opening->home(), call.deadline())));
  }
  co_return respond(200, "text/plain; charset=utf-8",
                    fmt::format("Now save again in QGIS. This layer stores digits in that field as {}.\n",
                                as_numbers ? "numbers" : "text"));
}

}  // namespace varde::api
