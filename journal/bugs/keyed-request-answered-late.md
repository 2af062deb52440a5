# A keyed request could take over 10 s

- **Found by** the simulator: seed 40,369 at `2facd02`.
- **Cause.** A keyed request to the catalogue or a workspace first looks for an earlier try. The work itself then got the whole 8 s anew, and so did the answer from another try's record, which was that seed's case.
- **Fix.** It gets what is left.
- **Test.** `SlowFirstTry.IsAnsweredWithinTenSeconds`, which measured 13 s without the fix.
- **Cost.** Such a request may get 503 sooner.
