// The JSON Schema of one field, from the kinds of its values (see map/feature/traits.h) and from its declared
// definition, which may be empty. The type is one into which a GIS client reads every value without loss.
#pragma once

#include "map/feature/traits.h"

namespace varde::api {

Bytes field_definition(uint32_t kinds, BytesView declared, size_t place);

uint32_t declared_kinds(BytesView declared);  // One kind for each type that it names.

std::string geometry_format(uint32_t kinds, BytesView declared);

// What a definition is made of.
namespace field_types {

using enum ValueKind;

struct Type {
  BytesView name, format, items;  // As JSON, or empty.
  uint32_t holds = 0;
};

inline constexpr uint32_t kLong = bits_of(int53, int64), kIntegers = bits_of(int32) | kLong;
inline constexpr uint32_t kDoubles = bits_of(int32, int53, real), kTexts = bits_of(date, date_time, text);
inline constexpr uint32_t kLists =
    bits_of(empty_list, boolean_list, int32_list, number_list, text_list, other_list);

inline constexpr BytesView kString = R"("string")", kInteger = R"("integer")", kNumber = R"("number")",
                           kArray = R"("array")";
inline constexpr Type kAnything{.name = kString, .holds = UINT32_MAX};

// Narrowest first.
inline constexpr std::array<Type, 10> kTypes{{
    {.name = R"("boolean")", .holds = bits_of(boolean)},
    {.name = kInteger, .holds = kIntegers},
    {.name = kNumber, .holds = kDoubles},
    {.name = kString, .format = R"("date")", .holds = bits_of(date)},
    {.name = kString, .format = R"("date-time")", .holds = bits_of(date_time)},
    {.name = R"("object")", .holds = bits_of(object)},
    {.name = kArray, .items = kString, .holds = bits_of(empty_list, text_list)},
    {.name = kArray, .items = kInteger, .holds = bits_of(empty_list, int32_list)},
    {.name = kArray, .items = kNumber, .holds = bits_of(empty_list, int32_list, number_list)},
    {.name = kArray, .holds = kLists},
}};

inline bool within(uint32_t kinds, uint32_t allowed) { return (kinds & ~allowed & ~bits_of(null)) == 0; }

const Type* declared_type(BytesView declared);  // Nothing if clients would not know it.
const Type& type_for(uint32_t kinds);
// Without a type, it is the declared one. What else was declared stays, such as a title.
Bytes write(const Type* type, BytesView declared, size_t place);

}  // namespace field_types
}  // namespace varde::api
