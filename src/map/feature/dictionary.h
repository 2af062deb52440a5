// Properties with what they repeat replaced by codes of one byte. docs/reference/encoding.md has the layout.
//
// A *coded* feature is a Feature whose properties are in that form. Its id, box, cover and geometry are as
// ever, so it can be placed and tested as it is. Its properties, its hash and its equality to another mean
// nothing until it is expanded.
#pragma once

#include <array>
#include <deque>
#include <map>

#include "map/feature/feature.h"

namespace varde {

// An entry is a member of an object, such as `"kind":"road"`, or a key with its colon. Entries never change.
// A code comes from the hash of its text, so dictionaries that know nothing of each other mostly agree.
class Dictionary {
 public:
  using Code = uint8_t;
  static constexpr Code kNoCode = 0;  // Its text is empty.
  static constexpr size_t kCodes = 256, kLongestEntry = 127;
  static constexpr size_t kPadding =
      32;  // Follows the texts, so that they can be copied in pieces of one size.
  using Entries = std::map<Code, Bytes>;

  Dictionary() = default;
  explicit Dictionary(const Entries& entries);
  [[nodiscard]] Entries entries() const;

  [[nodiscard]] BytesView operator[](Code code) const {
    return {texts_.data() + slots_[code].start, slots_[code].size};
  }
  [[nodiscard]] Code find(BytesView text, uint64_t hash) const;
  Code add(BytesView text, uint64_t hash);  // kNoCode if it has no room near the hash.
  [[nodiscard]] BytesView texts() const { return texts_; }
  bool operator==(const Dictionary&) const = default;

 private:
  struct Slot {
    uint16_t start = 0;
    uint8_t size = 0;
    bool operator==(const Slot&) const = default;
  };
  void put(Code code, BytesView text);

  std::array<Slot, kCodes> slots_{};
  Bytes texts_ = Bytes(kPadding, 0);
};

// Gives coded features back as they were.
class Expander {
 public:
  char* write(char* out, Feature coded, const Dictionary& dictionary);  // Returns the feature's end.
  Feature expand(Feature coded, const Dictionary& dictionary);          // Valid until the next call.

 private:
  template <class Room>
  BytesView expand_into(Room room, Feature coded, const Dictionary& dictionary);

  Bytes properties_, feature_;
};

// Codes features one after another, and learns as it goes: every key, and the members that are frequent.
class Coder {
 public:
  Coder() = default;
  // One that learns nothing, and spells out what a copy of this lacks.
  explicit Coder(const Dictionary& only) : dictionaries_{only}, learns_(false) {}

  // Appends the coded feature, whose dictionary is dictionaries().back().
  void code(Feature feature, Bytes& out);
  // Likewise for one that another coder has coded, which mostly takes no more than a copy. `from` must
  // outlive this.
  void recode(Feature coded, const Dictionary& from, Bytes& out);
  // Begins another dictionary if the present one has become too full for what comes now.
  void renew_if_crowded();
  [[nodiscard]] const std::deque<Dictionary>& dictionaries() const {
    return dictionaries_;
  }  // They stay put.

 private:
  struct Sighting {
    uint8_t check = 0, count = 0;
  };
  void code_properties(BytesView properties);
  Dictionary::Code code_of_member(BytesView member);
  Dictionary::Code code_of_entry(BytesView text);  // Learns it at once.
  void count_feature();
  Dictionary::Code learn(BytesView text, uint64_t hash);

  std::deque<Dictionary> dictionaries_{1};
  bool learns_ = true;
  std::array<Sighting, 1024> sightings_{};  // Of members without a code, in the last few features.
  size_t features_ = 0, refused_ = 0;       // Since the dictionary began.
  Bytes codes_, literals_;
  // From each other dictionary's codes to the present one's, as far as they have been needed.
  std::map<const Dictionary*, std::array<Dictionary::Code, Dictionary::kCodes>> translations_;
  Expander expander_;
};

}  // namespace varde
