# Four wrong answers that no node can tell from right ones

Each has a twin: a run without the fault, in which the node gets the same messages and reads the same clocks, and must go on.

| Case | Its twin | The only way out, and why it was not taken |
| --- | --- | --- |
| A cut-off node lists the collections to a GIS client, without a new one (`OpenCutOff.*`) | All the other nodes are dead, and no collection was made | Make no collection while any shard is down, or open no layer while the catalogue is. Other clients do get 503 |
| A change without a key takes effect after its client has stopped waiting, with the connection open (`OpenLateChange.*`) | The client still waits | Demand keys, which OGC clients cannot send |
| A proxy repeats a write without a key | The client sends the same write twice, as when it counts two birds at one place | Refuse the second of two equal writes, which would lose it. The manual's proxy adds a key |
| A leader whose two clocks stood still answers a token's read from the past (`OpenStaleness.*`) | No time has passed | Ask the majority for every read. That is what a read without a token does, and it is right here too |

## Dates

Refusing any of these also refuses dates with right clocks, which 0.4.0 answered. The second [is refused](bugs/reboot-apart-voided-right-dates.md) all the same.

| Case | Its twin |
| --- | --- |
| Nodes that started apart with wrong clocks answer by date before they meet a majority (`OpenDates.*`) | Their clocks are right, and their stop was that much shorter or longer |
| Their clocks are set during a reboot before that meeting | Their clocks were right, and the reboot took that much longer or shorter |
| Clocks start fast, are right for under a minute, and are fast again at present (`OpenDatesAfterAFastStart.*`) | They are right, and were slow for that minute, whose dates are mended |

## A founder's old image and the archive

A founder that returns from an image of its days alone, and that no peer reaches, goes on by itself. If the archive has no link from after the growth, it matches that image, and the founder adds its own past to it.
Its twin is a single node that rebooted. The true cluster could later disown those links, but would have to tell them from a deposed archiver's, and was not taught to.
The simulator found it (`--archive --seed 26027122` at 51eec3c5), and `test_a_founder_from_its_days_alone_archives_no_false_moments` shows it.
