# A restart forgot that the date had been guessed

- **Found by** a reviewer (a model) of the design for [a start apart](../majority-time.md#a-start-apart).
- **Showed as** wrong maps by date, and wrong times in histories, for good. A shard's nodes had started apart with wrong clocks, and restarted before they met a majority.
- **Cause.** The guess that a host checks against the majority was only in memory.
- **Fix.** `ClockGuesses` writes it to the disk before the host may lead, and removes it once it is checked and reported. A word in the boot's shared memory says whether the monotonic clock is still the same.
  If it is, the guess is checked as before. If not, nothing can confirm it, and the dates from the last time on the disk until the meeting are refused.
- **Test.** `Dates.AreTrueOrRefusedWhereNodesRestartBeforeTheyMeetAMajority`.
- **Cost.** One sync at a start without a majority, and one later. After a reboot [right dates are refused too](reboot-apart-voided-right-dates.md).
- **Left.** A guess that cannot be written is kept in memory only. While the nodes are still apart they answer by their own clocks (`OpenDates.AreTrueOrRefusedWhileNodesWithWrongClocksAreStillApart`).
  See [what no node can tell](../what-no-node-can-tell.md#dates).
