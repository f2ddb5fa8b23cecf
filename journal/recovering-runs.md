# Recovering runs: decompression that no verdict depends on

## The problem

Witnesses and taggers send sums, not packets, and the verifier rebuilds each run from the point below. Up to 207f277 the same code also decided: `Hop` paired each packet
with an arrival, and what stayed unpaired became the finding. Among identical packets that pairing is a guess. Some 3,500 lines (`RunMatcher`, `Arrears`, `LooseStreams`, `Leftovers`,
seams, stand-ins, shed batches) existed to keep the guess in step, and 37 open bugs were cases where it was not.

The deciding core wants only each point's packets with time bounds, and gaps. So the question was how little is needed to get those cheaply.

## The rule

A run is either proven by its sums or fetched in full. Both give the same set of packets, so the core's input is true whatever was guessed. Pairing survives only to give the MAC its exit times, and to say where the next
guess begins. A mistake there costs a fetch or some timing evidence.

## Choices

**A fetched run goes to the core at once, and gets its exit times later.** The old code held a run until its packets were found below or overdue, up to 3 s. The core needs every point up to a time before it moves, so
that wait would hold up the whole chain: a bypass could not be told in 2 s, and a function that takes 1 s would add its second twice. I weighed waiting for a learned delay. It needs a rule for the first packets, one for steps
in the delay and a cap, and each loses either timing or time. Instead each fetched packet gets a ticket (`Awaited`), which the tagger's trace carries up and redeems when the MAC is read. A guess waits 300 ms at most, and not at all after a run of
which nothing was found.

**Absent packets get tickets too,** if nothing in their run overtook them. A witness now lists a packet after 100 ms, so behind a slow function all are listed. Without tickets no MAC could be read there.

**Copies are matched only in order.** A lost keepalive that may take any later copy shifts every later exit time by one period, for good. So a flagged copy is taken only for one of the next three awaited packets.
I first designed a symmetric hash join, with an index of the traces passed over. It lost the order that copies need, and was not built. The search is bounded by 1,024 misses in a row, and each trace is offered once more before it is let go, which is
what brings a replay behind a slow hop back into step.

**Repeats are found once, at the exit,** in a direct-mapped table, and the flag travels up with the trace. The old check looked inside one run at every point, and missed a keepalive of 4 a second, whose copies are in neighbouring runs.
Under run bounds such a stream never drains. The table misses about one repeat in eight, which puts off one cut.

**A replay is not exact, and need not be.** The design asked for marks that hold the clock bounds, so that a replay repeats itself. That is not enough: whether a run was guessed or fetched also changes its bounds and its order, and that depends on where
reading began. So every finding is saved with a checkpoint from after it, a packet is named by its run and connection and not by its place, and the seam is a count of sightings. Only a run that the saved core had in part is fetched again.

**The tagger's sums are always checked.** Asking for them cost 0.57 bytes a packet and a round trip, so a live tagger sends each with its run. That deletes rewinding, `SumCheck` and the unchecked runs of a live chain. The cut by marker stays, for capture files without an entry capture, where only the MAC judges the first link.

**A tagger's lost run still takes its places in the core,** with digests that no packet has, inside a gap. Otherwise places and manifests would need a map between them in every checkpoint.

**A run without details waits 300 ms for the point below, not 3 s.** It is lost only if the tap's log has overrun. The long wait added up over the hops, the verifier fell behind, and so more details were gone: 9 of 600 seeds with small logs
never caught up. A lost run is a gap, so giving up early is safe.

## What the simulator found

- A new chain's start was a gap like any other, which left its first 2 s of unknown contents. Nothing is promised of what came before a chain was watched, so that gap (`is_start`) excuses extra packets and keeps none from being vouched for.
  A witness in the kernel marks even its first log as following another, since its function ran before. That made the same 2 s unknown on real taps, so there the tagger's log says whether the chain is new.
- A stall widened both bounds of every packet, and so made the order of copies unknown. It now only moves the time by which a packet has surely been sent on (`sent_by`).
- A replay met lapses that the saved core had counted, and so doubled their excuse. A checkpoint now says which were counted. If the log overran during the replay, the core was also given packets twice.
- A tap says that a log continues the one before it. The verifier believed that after it had passed over the one before, whose settings it never got. Seconds of a witness's log were then missing with no gap, and read `reroute`.
- After a restart, runs are dealt into blocks later than the core decides them. An injection then went to the block that was open, which ended 3 s before it. It now waits for the dealing.

An idle chain showed two more. After a key change with no overlap its core waited for a run before it was renamed, so its checkpoint had no core, and the first packet met the gap. And each later owner of such a checkpoint doubted
all the time up to its own start, though only what came before the checkpoint can have been told.

## Tried and dropped

- Fetching a run only for a packet's third copy saved fetches, but lost exact findings among pairs.
- A table of each connection's name before a NAT would name more injections. But a forged packet could then take an innocent connection's name (F113).

## A standstill that leaves no trace

See [N595](bugs/N595-short-standstill-missed.md).
