#include "base/codec_listing.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

namespace varde::codec {
namespace {

// Of "... [T = arguments]".
std::string arguments_of(std::string_view spelled) {
  spelled.remove_prefix(spelled.find(" = ") + 3);
  std::string arguments(spelled.substr(0, spelled.size() - 1));
  boost::erase_all(arguments, "(anonymous namespace)::");
  boost::erase_all(arguments, "varde::");
  return arguments;
}

// The last word of each argument in "... [Values = <a::b, &c.d>]". It is a number where there is no name.
std::vector<std::string> last_words(const char* spelled) {
  const std::string arguments = arguments_of(spelled);
  std::vector<std::string> words(1);
  int depth = 0;
  for (const char letter : arguments.substr(1, arguments.size() - 2)) {
    depth += letter == '<' ? 1 : letter == '>' ? -1 : 0;
    if (letter == ',' && depth == 0) {
      words.emplace_back();
    } else if (std::isalnum(letter) != 0 || letter == '_') {
      words.back() += letter;
    } else {
      words.back().clear();
    }
  }
  return words;
}

std::string hex(BytesView bytes) {
  return fmt::format("{:02x}", fmt::join(std::vector<uint8_t>(bytes.begin(), bytes.end()), ""));
}

}  // namespace

std::string plain_name(const char* name) { return name; }
std::string number_name(char kind, size_t bits) { return fmt::format("{}{}", kind, bits); }
std::string duration_name(intmax_t per_second) { return fmt::format("1/{} s", per_second); }
std::string wrapper_name(const char* wrapper, const std::string& held) {
  return fmt::format("{}<{}>", wrapper, held);
}
std::string pair_name(const std::string& first, const std::string& second) {
  return fmt::format("pair<{}, {}>", first, second);
}
std::string array_name(const std::string& element, size_t size) {
  return fmt::format("array<{}, {}>", element, size);
}

void Listing::add(std::string fact) { facts_.insert(std::move(fact)); }

void Listing::add_whole(Namer type) { add("whole " + type(*this)); }

void Listing::add_verb(int verb, Namer message, Namer reply) {
  std::string fact = fmt::format("verb {}: {}", verb, message(*this));
  if (reply != nullptr) fact += " -> " + reply(*this);
  add(std::move(fact));
}

void Listing::add_bytes(std::string_view name, BytesView bytes) {
  add(fmt::format("bytes {}: {}", name, hex(bytes)));
}

std::string Listing::add_enum(const char* type, const char* values, size_t size) {
  std::string name = arguments_of(type);
  add(fmt::format("enum {}: {} bytes", name, size));
  const std::vector<std::string> words = last_words(values);
  for (size_t value = 0; value < words.size(); ++value) {
    if (std::isdigit(words[value].front()) == 0)
      add(fmt::format("enum {} {:2}: {}", name, value, words[value]));
  }
  return name;
}

void Listing::add_fixed(const char* type, const char* pointers, std::initializer_list<Namer> fields,
                        size_t size) {
  std::vector<Field> listed;
  for (const Namer field : fields) listed.push_back({field(*this)});
  add(fmt::format("fixed {}: {} bytes", add_fields(type, pointers, listed), size));
}

std::string Listing::add_empty(const char* type) { return add_fields(type, spelled<>(), {}); }

std::string Listing::add_struct(const char* type, const char* pointers, Erased whole, const Erased* fields,
                                size_t count, const Format* since) {
  std::string name = arguments_of(type);
  if (!open_.insert(name).second) return name;
  std::vector<Field> listed;
  for (size_t position = 0; position < count; ++position) {
    const Erased& field = fields[position];
    Field described{.since = since != nullptr ? since[position] : kFirstFormat};
    if (described.since > as_of_) continue;
    if (since != nullptr) described.blank = field.bytes(field.value);
    described.type = field.sample(*this, field.value, position);
    listed.push_back(std::move(described));
  }
  open_.erase(name);
  add_bytes(add_fields(type, pointers, listed), whole.bytes(whole.value));
  return name;
}

std::string Listing::add_fields(const char* type, const char* pointers, const std::vector<Field>& fields) {
  std::string name = arguments_of(type);
  const std::vector<std::string> names = last_words(pointers);
  std::vector<std::string> listed;
  for (const auto& [field_type, since, blank] : fields) {
    listed.push_back(fmt::format("{}: {}", names.at(listed.size()), field_type));
    if (since > kFirstFormat) listed.back() += fmt::format(" (since format {}, else {})", since, hex(blank));
  }
  add(fmt::format("struct {} {{{}}}", name, fmt::join(listed, "; ")));
  return name;
}

// The name stays when alternatives are added.
std::string Listing::add_variant(const std::string& first, std::initializer_list<Namer> others) {
  std::vector<std::string> alternatives{first};
  for (const Namer other : others) alternatives.push_back(other(*this));
  std::string name = fmt::format("({} | {} | ...)", alternatives.at(0), alternatives.at(1));
  add("variant " + name);
  for (size_t index = 2; index < alternatives.size(); ++index)
    add(fmt::format("variant {} {:2}: {}", name, index, alternatives[index]));
  return name;
}

}  // namespace varde::codec
