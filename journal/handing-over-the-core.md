# Handing a chain's counts to the next verifier

## The problem

The counting core remembers things that the logs of the last few seconds do not show: packets that a firewall blocked in the last 33 s, halves of deeds that have been told,
and how many copies of a stream are inside each hop. A chain moves between verifiers whenever one dies or is drained, and the next owner must tell nothing twice and skip nothing.
The old verifier spent about 900 lines on this (`ReplayPoint`, `ToldBefore`, `Debt`, seams), and K43, N472 and F65 were bugs in it.

## Options

| Option | For | Against |
|---|---|---|
| A. Save only cursors, and let the core warm up from a gap | A checkpoint of 100 bytes | A fresh core excuses a firewall's extra packets for 33 s and loses every stream's count. To avoid that, taps would keep 36 s of logs, and a busy chain would replay ten million packets. Nothing says which findings were told. |
| B. Save the core, and make the replay exact (the design's plan) | No checkpoint is needed with a finding: the mark counts the strays | The marks must carry every clock bound used since. And a packet's bounds depend on whether its run was fetched, which depends on when answers came. A tap that restarts in between changes the logs themselves. So the inexact case is needed anyway. |
| C. Save the core and the notes, and save again with every finding | Needs no exactness at all. The proof is one sentence. | A checkpoint for each batch that has a finding or a stray. |

I chose C. **Every batch that has a finding or a stray is saved with a checkpoint from after it, so whatever a replay finds is new.** If it lies in a block that has its verdict, it is a stray.
The reference mix loses one packet in 100,000, so such batches are rare. A and B were reasoned about, and not built.

## What the rule forced

- **A sum ignores order,** so a replay may order a run's packets differently. Nothing that is saved may name a packet that the core has not had by its place. The core gives each packet's tag with its place, and a block is found by run and tag.
- **A finding waits for its name** while a tap is asked. My first plan was to tell such findings nameless when a checkpoint fell due. Under steady tampering there is always one waiting, and a checkpoint with every batch, so most would have lost their names. They are saved as they are.
- **Blocks are dealt in two passes.** The MAC needs exit times, which may come a second after the core's first word on a run. With one pass, the core's output would have had to be queued and saved packet by packet. Now a run is dealt at once, notes are always per block, and only the timing waits.

## What went wrong

- **A gap that the core had been given, and had not yet taken in, was not saved.** A replay that met a dead tap's new log told the record of that at once, which forced a checkpoint before the core's first tick. That checkpoint had the new log's cursor and no gap, so the next owner told the dead tap's time as drops. The simulator showed false findings on untouched traffic in 11 of 600 seeds, and in 3 of 1,000 once it was mended (the rest had other causes).
- **A pool's notes were first saved under the place at which its round began.** A replay begins at its first packet, which may be later, so it would have lost them and called the block clean. I saw this on reading the recovery's code, before it ran.
- **Lapses reach a verifier before their log's start does,** so the first version told an unlogged spell again after a move.
- **The first checkpoints cost too much.** Saved as often as the old ones, they made `other_bytes_per_packet` 77 where it had been 15 (8,400 packets/s on 14 chains; another engineer's run). They are now spaced by their own size.

## What it costs

A chain that is tampered with all the time saves up to 32 KiB, and what is inside the chain, with each batch. Past 32 KiB the core forgets its oldest halves in the checkpoint, so for 30 s after a move
some findings are sequels: shown, and not counted. A journal of the halves, appended to with each batch, would end both. It was not built.
