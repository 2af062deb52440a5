# A large pattern over a huge text held a worker after its request

- **Found by** reading every library call on users' text, after [the marks](marks-sorted-by-insertion.md).
- **It showed** as 503 after 8 s for 4 MB of text under `a[ab]{900}c`.
- **Cause.** RE2 may take one step for each byte and instruction, and cannot be interrupted.
- **Fix.** A text that could take over 500 million steps breaks the rule, and the refusal names the limit.
- **Test.** `test_a_large_pattern_limits_the_length_of_its_text`.
- **Cost.** Such a text is refused even where the match would have been quick, unless it is [stored already](pattern-limit-blocks-updates.md).
