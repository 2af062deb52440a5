#include "map/feature/dictionary.h"

#include "base/hash.h"
#include "map/feature/coded_properties.h"
#include "map/feature/json.h"
#include "map/feature/layout.h"
#include "map/feature/packed_geometry.h"

namespace varde {
namespace {

constexpr size_t kProbes = 8;
// A member earns a code by coming this often within so many features.
constexpr size_t kSightingsToLearn = 4, kFeaturesInSight = 128;
// A dictionary is renewed when it has refused this many entries, but it serves this many features first.
constexpr size_t kMostRefused = 64, kFewestServed = 4096;

Dictionary::Code first_probe(uint64_t hash) { return 1 + hash % (Dictionary::kCodes - 1); }
Dictionary::Code next_probe(Dictionary::Code code) { return code == Dictionary::kCodes - 1 ? 1 : code + 1; }

bool is_note(Feature feature) { return (layout::flags(feature) & layout::kNote) != 0; }

// What comes before the properties and their length.
BytesView before_properties(Feature feature, const layout::Sections& sections) {
  return {feature.bytes().begin(), sections.client_id.end()};
}

}  // namespace

Dictionary::Dictionary(const Entries& entries) {
  for (const auto& [code, text] : entries) put(code, text);
}

Dictionary::Entries Dictionary::entries() const {
  Entries entries;
  for (size_t code = 0; code < kCodes; ++code) {
    if (slots_[code].size != 0) entries.emplace(code, (*this)[code]);
  }
  return entries;
}

void Dictionary::put(Code code, BytesView text) {
  VARDE_CHECK(code != kNoCode && text.size() <= kLongestEntry);
  const size_t start = texts_.size() - kPadding;
  slots_[code] = {static_cast<uint16_t>(start), static_cast<uint8_t>(text.size())};
  texts_.insert(start, text);
}

Dictionary::Code Dictionary::find(BytesView text, uint64_t hash) const {
  Code code = first_probe(hash);
  for (size_t step = 0; step < kProbes; ++step, code = next_probe(code)) {
    if (slots_[code].size == 0) break;
    if ((*this)[code] == text) return code;
  }
  return kNoCode;
}

Dictionary::Code Dictionary::add(BytesView text, uint64_t hash) {
  Code code = first_probe(hash);
  for (size_t step = 0; step < kProbes; ++step, code = next_probe(code)) {
    if (slots_[code].size != 0) continue;
    put(code, text);
    return code;
  }
  return kNoCode;
}

void Coder::renew_if_crowded() {
  if (refused_ < kMostRefused || features_ < kFewestServed) return;
  dictionaries_.emplace_back();
  features_ = refused_ = 0;
  translations_.clear();
}

Dictionary::Code Coder::learn(BytesView text, uint64_t hash) {
  if (!learns_) return Dictionary::kNoCode;
  const Dictionary::Code code = dictionaries_.back().add(text, hash);
  if (code == Dictionary::kNoCode) ++refused_;
  return code;
}

Dictionary::Code Coder::code_of_member(BytesView member) {
  if (member.size() > Dictionary::kLongestEntry) return Dictionary::kNoCode;
  const uint64_t hash = hash64(member);
  if (const Dictionary::Code code = dictionaries_.back().find(member, hash)) return code;
  Sighting& sighting = sightings_[(hash >> 32) % sightings_.size()];
  const auto check = static_cast<uint8_t>(hash >> 56);
  sighting = {check, static_cast<uint8_t>(sighting.check == check ? sighting.count + 1 : 1)};
  return sighting.count < kSightingsToLearn ? Dictionary::kNoCode : learn(member, hash);
}

Dictionary::Code Coder::code_of_entry(BytesView text) {
  if (text.size() > Dictionary::kLongestEntry) return Dictionary::kNoCode;
  const uint64_t hash = hash64(text);
  const Dictionary::Code code = dictionaries_.back().find(text, hash);
  return code != Dictionary::kNoCode ? code : learn(text, hash);
}

void Coder::count_feature() {
  if (++features_ % kFeaturesInSight == 0) sightings_ = {};
}

void Coder::code_properties(BytesView properties) {
  literals_.clear();
  json::Members members(properties);
  for (size_t count = 0;; ++count) {
    // Neighbours are much alike, and a member that is as in the last feature needs neither parsing nor
    // hashing.
    const BytesView last = count < codes_.size() ? dictionaries_.back()[codes_[count]] : BytesView();
    if (!last.empty() && last.back() != ':' && members.skip(last)) continue;
    const std::optional<json::Member> member = members.next();
    if (!member) return codes_.resize(count);
    BytesView literal(member->key.begin(), member->value.end());
    Dictionary::Code code = code_of_member(literal);
    if (code == Dictionary::kNoCode) {
      code = code_of_entry({member->key.begin(), member->value.begin()});
      if (code != Dictionary::kNoCode) literal = member->value;
      const bool quoted = literal.front() == '"' && literal.back() == '"';
      if (quoted) literal = literal.substr(1, literal.size() - 2);
      put_varint(literals_, 2 * literal.size() + (quoted ? 1 : 0));
      literals_.append(literal);
    }
    if (count == codes_.size()) codes_.push_back(0);
    codes_[count] = static_cast<char>(code);
  }
}

void Coder::code(Feature feature, Bytes& out) {
  if (is_note(feature)) return void(out.append(feature.bytes()));
  count_feature();
  const layout::Sections sections = layout::split(feature);
  const size_t start = out.size();
  out.append(before_properties(feature, sections));
  if (feature.has_geometry() && !feature.is_stub() &&
      packed::birthplace(sections.shape.geometry) == sections.id.home)
    out[start + layout::kFlagsAt] |= layout::kAtHome;
  if (sections.properties.starts_with('{')) {
    code_properties(sections.properties);
    put_varint(out, varint_size(codes_.size()) + codes_.size() + literals_.size());
    put_varint(out, codes_.size());
    out.append(codes_).append(literals_);
  } else {
    put_varint(out, 0);
  }
  out.append(sections.shape.geometry);
}

void Coder::recode(Feature coded, const Dictionary& from, Bytes& out) {
  const size_t start = out.size();
  out.append(coded.bytes());
  const BytesView properties = layout::split(coded).properties;
  if (is_note(coded) || properties.empty()) return;
  Decoder decoder(properties);
  const BytesView codes = decoder.take(decoder.varint());
  auto& translation = translations_[&from];
  for (size_t at = start + (codes.data() - coded.bytes().data()); const Dictionary::Code theirs : codes) {
    Dictionary::Code& ours = translation[theirs];
    if (ours == Dictionary::kNoCode && theirs != Dictionary::kNoCode) {
      ours = code_of_entry(from[theirs]);
      if (ours == Dictionary::kNoCode) {
        out.resize(start);
        return code(expander_.expand(coded, from), out);
      }
    }
    out[at++] = static_cast<char>(ours);
  }
  count_feature();
}

template <class Room>
BytesView Expander::expand_into(Room room, Feature coded, const Dictionary& dictionary) {
  if (is_note(coded)) {
    char* out = room(coded.bytes().size());
    return {out, write_bytes(out, coded.bytes())};
  }
  const layout::Sections sections = layout::split(coded);
  const BytesView head = before_properties(coded, sections), geometry = sections.shape.geometry;
  const BytesView properties = layout::spell_properties(sections.properties, dictionary, properties_).value();
  char* out = room(head.size() + varint_size(properties.size()) + properties.size() + geometry.size());
  char* at = write_varint(write_bytes(out, head), properties.size());
  out[layout::kFlagsAt] = static_cast<char>(layout::flags(coded) & ~layout::kAtHome);
  return {out, write_bytes(write_bytes(at, properties), geometry)};
}

char* Expander::write(char* out, Feature coded, const Dictionary& dictionary) {
  return out + expand_into([&](size_t /*bytes*/) { return out; }, coded, dictionary).size();
}

Feature Expander::expand(Feature coded, const Dictionary& dictionary) {
  const auto room = [&](size_t bytes) {
    if (feature_.size() < bytes) feature_.resize(bytes);
    return feature_.data();
  };
  return Feature(expand_into(room, coded, dictionary));
}

}  // namespace varde
