// A token is refused unless it was signed as that kind with this secret, and then gives back its payload.
#include "coordinator/tokens.h"

#include "coordinator/database.h"

using namespace varde;

namespace {

template <class Token>
void try_as(BytesView input) {
  const auto opened = [](BytesView secret, std::string_view text) {
    return verify_bytes(secret, Token::kTag, Token::kName, text);
  };
  VARDE_CHECK(!opened("unknown to the fuzzer", input));
  std::string text = sign_bytes("secret", Token::kTag, input);
  VARDE_CHECK(*opened("secret", text) == input);
  VARDE_CHECK(!opened("other", text) && !opened("secret", sign_bytes("secret", 'x', input)));
  if (const Result<Token> token = decode<Token>(input)) VARDE_CHECK(decode<Token>(encode(*token)));

  if (input.size() < 2) return;
  text[static_cast<uint8_t>(input[0]) % text.size()] = input[1];
  const Result<Bytes> altered = opened("secret", text);
  VARDE_CHECK(!altered || *altered == input);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const BytesView input(data, size);
  try_as<Receipt>(input);
  try_as<Cursor>(input);
  try_as<Listing>(input);
  const Result<std::optional<Timestamp>> session = verify_session("unknown to the fuzzer", input);
  VARDE_CHECK(!session || !*session);
  if (const std::optional<Timestamp> at = parse_timestamp(input))
    VARDE_CHECK(*verify_session("secret", sign_session("secret", *at)) == at);
  return 0;
}
