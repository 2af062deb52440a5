// QGIS shows a field with both numbers and text as text, and sends "2" for the number as for the text. Only
// its user knows which is meant, and says so by opening a link. That holds for one field of one layer.
#pragma once

#include "api/http/call.h"

namespace varde::api {

enum class Digits : uint8_t { unsaid, numbers, text };

Task<Result<Digits>> meaning_of_digits(Call& call, std::string field);
Error ask_about_digits(Call& call, std::string_view field);  // The refusal that has the links.

inline constexpr std::string_view kDigitsPath = "/collections/{collectionId}/digits";
Reply take_word_on_digits(Call& call);  // With the field's name in `numbers` or in `text`.

}  // namespace varde::api
