# A large feature could not be read over a slow link

- **Found by** an independent tester (a model), as a lead.
- **It showed** for a feature of 15 MB, with all traffic held to 30 Mbit/s: its leader answered in 4.3 s, a second node in 17 s, and the third with 503.
- **Cause.** The router repeats a request after 0.5, 1.5 and 3.5 s, in case it was lost. The reply was on its way, so each repeat sent it again.
- **Fix.** It repeats only while the host answers its inquiries, which queue behind such a reply. In three runs all nine reads then succeeded: seven in 4.3 to 5.8 s, and two in 11 and 15 s.
- **Test.** `RouterTest.NorRepeatedWhileNothingComesFromItsHost`.
- **Cost.** A lost request is repeated only once its host has been heard again.
- **Left.** One message still holds up all others on its link, pings included, for as long as it takes.
