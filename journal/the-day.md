# The day through its failures, on separate machines

## The question for 120 machines

0.3.0 collapsed on 120 one-core machines under the day, the hot city, a pin and `varde check`, from the first second and before any fault.
Since then wide requests ask hosts instead of shards, and an operation takes fewer packets. One machine cannot say whether that is enough: the load needs about 80 cores
where a packet costs what it does on those machines, and a canvass of 120 hosts costs nothing like one of nine.

**With 200 million features on 120 machines, is the day with the office inside the gates with the median machine under half busy? Does it hold through the three failures
and the loss of a zone? If not, what do the busiest machines spend their time on?** 120 is the brief's own size, so no smaller cluster answers it.

## The question for 21 machines

On 120 machines the day took two thirds of each, and only a third of that was Varde's own code. The rest is paid by the packet and by the sync, which loopback does not show.
**At the same load a machine, do longer gaps between rounds of replication, or between turns of the loop, free enough of it to carry the hot city?** 21 is the fewest that places shards as 120 do.
Then 120 again for one run, since the mix's answers under the three failures went unchecked there.
