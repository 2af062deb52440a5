# A change without a key was too old after half its time

- **Found by** `test_bodies_of_middling_size_take_turns`, while [the account](../one-account-of-memory.md) was built. No release has it.
- **It showed** as 503 after 4 s, for a write that had just been given its memory.
- **Cause.** Its deadline lost both its age and what its first steps had spent, though the age includes those.
- **Fix.** It loses the greater of the two.
- **Test.** That one, in which every refusal must be a 429. It catches this in about half of its runs.
- **Cost.** None.
