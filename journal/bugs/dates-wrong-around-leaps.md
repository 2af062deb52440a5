# Dates were wrong after a crash, after a slow clock, and after 256 leaps

**Found by** independent testers (models), on the record of requests and on the operator's tools.

**How it showed.** After a leader's crash, a search by date showed writes from over 2 s later. A clock that was an hour slow for 3 s spoilt every date of that hour for good. After 256 leaps, old dates moved by the sum of the earlier ones.

**Cause.** An era began at a guess, 3 s before its leap was noticed. An era that a wrong clock had made stayed for ever. The oldest era was dropped at 256.

**Fix.** Each host's clock remembers its last leaps, and the catalogue's leader begins an era inside the leap itself, as soon as it hears of one. It withdraws eras through which cluster time ran evenly, once the wall clock is back in step.
From format 3 the catalogue keeps 65,536 eras.

**Tests.** `src/catalog/tests/long_history_test.cc`.

**Cost.** Up to 1 MB of catalogue.

**Rejected.** Taking the era that holds a date exactly: after a restore, the era before it seems to hold days that it never saw.

**Left.** See [dates-miss-a-leap.md](dates-miss-a-leap.md) for leaps that the catalogue's leader did not see. Dates are wrong while the leader's clock is, and stay so if cluster time leaps meanwhile.
