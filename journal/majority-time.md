# Cluster time follows a majority's wall clocks

## The problem

Cluster time jumped to any one fast wall clock, and by a [ceiling](host-ceilings.md) at each failover. The catalogue's leader then inferred dates from its own wall clock and from lists of leaps,
which hosts kept in files and reported when the catalogue had been away. Each fix had a hole: leaps in small steps, over 128 of them, one side of a partition, a slow leader, a stop of 30 days.

## The design

Pings and heartbeats carry the sender's wall clock. A host jumps only to a time that a majority of all nodes has reached, plus a stored lead, and runs slow while it is beyond that. It starts from the time on its disk, and not from its own wall clock.
So in a cluster whose majority is right, a timestamp is its date plus a constant, and nothing is left to infer.

Eras remain for what really changes that constant: a restore, and a majority that is set back. An era now also records how far the one before was seen to run. Old eras are read as they are, and the last one's lead is kept.

| Question | Options | Chosen |
| --- | --- | --- |
| A majority of whom? | The study said of a host's ping peers. Two wrong clocks of nine can be that, and one jump drags everybody | Of all nodes. The catalogue's leader hears them all, and its replies tell the others. No link is added |
| No majority is heard after a start | Refuse, or go on | A new leader waits a second, or five if the clocks disagree, and then goes by those that it has heard. Shards must serve without the catalogue |
| A date that the clocks showed twice | The newer is right after fast clocks, and the older after slow ones. Taking an era back when the clocks return is wrong if they are fast twice | Refuse, and name both timestamps |
| Boots in 1970 | The lead would become 57 years, and be added to the clock once NTP has set it | A lead of over a year dates commits, but is not kept |

The options that lost were argued, and not built.

## What went wrong

- `DatesUnderFaults` found commits 1.35 s early after all nine nodes restarted. The first five clocks heard included slow ones, and the fifth highest was taken as the majority's. A start now needs a majority that agrees.
- Over 600 seeds, 8 still failed, all with four wrong clocks of nine: a shard's own three went ahead after a second. With five seconds where they disagree, none did.
- The catalogue's leader compared the stored lead with a clock that had been set by its host's older cache, and logged a fall. It now sets the clock itself, and eras are saved at once.
- A tester (a model) returned two nodes of three, one an hour slow. The lower clock won, although it was behind its own disk. Such a clock is now left out.
- The same tester founded a cluster on a fast clock, and every date of the next hour was refused as shown twice. The time before the first era was taken to have run for ever. The first era now says when the cluster began.
  A joining node also took itself for the cluster's only one until it was listed, and followed its own clock.
- After the leap of a restore, one right and one fast clock were taken to agree with it. A long leap now needs a majority that agrees, as a start does.
- Many scripted tests made cluster time leap by setting one wall clock, and would have passed without testing anything. They and the seeds now push cluster time directly (`sim/leaps.h`).

## What stayed

The study expected these to go too. Answers must be right under any clocks, and a majority that steps forward still makes cluster time leap.

- `slowest_clock`: a shard's majority behind a partition misses such a leap, and its snapshots would expire at once (`SlowClock.OfNodesThatWereCutOffFromALeap`).
- The last leap, in place of a list of 128. A failover's 750 ms would otherwise shorten holds, and make every change without a key lapse, since those have 500 ms.
- The shards' logged ceilings and their confirms, while a cluster has format 3.

## A start apart

Nodes that start with wrong clocks and reach no majority go on, and their commits were misdated without a word. The only refusal was thought to be that of the commits. But the dates can be refused instead.

| Option | |
| --- | --- |
| Refuse dates before any leap that raises the lead | Slow clocks cause no leap. Not built |
| Ask the shards for commits in the times that were leapt over | It misses those too, and clocks that are fast by less than the time apart. Not built |
| Refuse after every start alone | Most are right, as after a power cut, and their dates are promised. Not built |
| A host remembers the date that it guessed, and checks it once the catalogue's leader hears a majority that agrees | Chosen. If it was over a second out, the catalogue records the span |

The span also covers the other shards' commits, which were dated rightly. The guess [outlasts a restart](bugs/restart-forgot-a-guessed-date.md).

## A start in which the catalogue is late

`DatesUnderFaults` with seed 35 got a refusal of dates, although all nine nodes ran. After a power cut, the catalogue elected its leader 1.5 s after the shards. Only that leader heard all clocks,
and with four wrong ones no host found a majority among its own peers. So hosts guessed, and a second power cut half a second later left the guesses without proof.

| Option | |
| --- | --- |
| Wait longer before a guess | Delays every start without the catalogue, and only narrows the gap. Not built |
| Ask a majority of all nodes | A start of a large cluster would open a link between most pairs. Not built |
| A host whose clock is not set tells the catalogue's replicas its reading, four times a second, and takes their word | Chosen. It needs no leader, and three or five links for a host |

All of 600 seeds then passed. In `Dates.AreTrueAfterAStartInWhichTheCatalogueWasLateToElect`, dates were refused before. Hosts still guess while they reach none of those replicas, or during an upgrade.

## What cannot be told

A reviewer (a model) showed what the deleted inference did better. It mended the dates of commits made under slow clocks once those were put right, and of commits after a leap that the catalogue was down for.
The first are [mended again](bugs/dates-that-an-earlier-release-got-right.md) after a short spell, and the dates of such an outage are refused. Format 3 has no field for the outage, so it gets an era whose lead is a nanosecond longer.

While a majority is wrong, or the only nodes that run are, commits get their dates. A date within a stop, next to a spell of slow clocks that covers it, is taken for one of that spell.
