# Machines that return from an image with their memory

## The problem

A note in memory vouches for a disk after a process has ended. An image of the whole machine brings back both, and they match. With a third node that missed the last commits, it outvotes the only node that has them.
That caused the three worst known losses. Much was built to keep what is outvoted, but once two histories have confirmed commits, no referee can keep both. So the aim here is to stop the second history.

## Options

| Evidence | Why not, or why |
| --- | --- |
| The image's note has its boot clock with cluster time, and a peer's message shows that more cluster time has passed | The first design, which was not built. Cluster time leaps at a restore and when clocks are set forward, and each leap would put every absent node in doubt. And a node that restarts takes its cluster time from its disk and from a majority of wall clocks. In the very case, that majority includes the image's clock, which has gone back too |
| The peer's wall clock | One wrong clock would stop a shard |
| The image compares its monotonic clock with the peer's | Needs no date. But a peer that has rebooted since the image was taken is no help, though it may long since be sound again. And an image that goes on running counts until it has noticed |
| The peer compares them, and keeps its last sighting in its own note | Chosen. A peer that has lost its note is in doubt, and cannot make a majority with the image. So the evidence lasts as long as it is needed |

Pings already had the sender's monotonic clock and an echo of the receiver's. And a peer that records a later incarnation already drops the earlier one's messages, and makes it doubt its disk. So the peer just invents one. No message or record changed.

The monotonic clock is used and not the boot clock, which counts a suspension. A machine that resumes twice from one hibernation image has its boot clock put right from the hardware's.

The sighting also has the peer's last durable batch, which needs no clock. A peer used to remember that only until its own process ended. It catches the usual image, of last night, whatever the hypervisor does to the clock.

## What took thought

- **A late ping looks like lost time.** A node that was paused for a minute reads pings that are a minute old. The echo bounds when a ping left from below, and its arrival from above. Only a ping that is late for both accuses.
- **An image need not restart,** and may send entries before its first ping. So after a closed connection, or two seconds without a timely ping, a voter's messages are dropped until one comes. A slow line is believed after one round trip. Learners are exempt, so that moves do not wait.
- **Its pings looked overtaken,** since they have earlier times than the last one heard, and were ignored for as long as the machine had lost. They are now ordered by incarnation first.
- **How much is too much.** Two seconds, plus an eighth of the time since the last sighting up to 30 s, plus a thousandth of it. A flat eighth would hide an image of an hour after a night's absence. A flat thousandth would accuse a clock that is being slewed.

## Results

| Test | Without sightings | With them |
| --- | --- | --- |
| `Images.*`: 15 images, with the third node killed, paused or cut off | 11 fail. In the other four it still remembered the batches | All wait, and lose nothing |
| 12 cases beside a dead node that must raise no alarm: absences of up to an hour, wrong dates, leaps of 100 hours, a clock slewed by a twelfth for six minutes or by a thousandth for 12 hours, pings up to 30 s late | None | None |
| Real processes, the image in a time namespace | 0.5.0 answers from the old disk | 503, and both commits once the first node is back |
| The simulator's `old-machine`: 15 seeds in which it turns a machine back | 5 fail | None, nor any of 399 seeds with 27 images and 26 machines that stood still |

Its cost was not measured: one look-up for each Raft message, and 56 bytes stored to memory for each ping. No hypervisor was tried, so which of them put the guest's clock forward is not known.
Nothing here can turn a running process back, so that case is played by one whose clock stood still.

## What it still misses

| Case | Why |
| --- | --- |
| The image is younger than the tolerance, or the hypervisor puts the monotonic clock forward, and the third node heard nothing after the image was taken | It is exactly a process that was paused, or killed, for that time |
| The third node has not heard the image's incarnation in its own present boot, and is sound all the same: by a seal, or among five voters | It has no sighting |
| The third node runs 0.5.0 | It keeps none |
| An image that goes on running as leader, in the moment before its next round trip | It commits nothing, but may answer a read from its past |
| A majority returns from images of one moment, or a shard has one replica | Nobody is left to compare |

A false alarm comes from a machine that stood still with its clock, as when it is suspended, or from a peer whose monotonic clock was put forward. Nothing tells either from an image.
It costs a barrier. Beside a dead node it costs a wait, which `trust-disk` ends without loss.
