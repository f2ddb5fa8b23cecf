# Where the time goes

**The questions, written before any machine was borrowed.** One machine holds about 60 servers, so it cannot answer them.

1. Can these machines carry the fleet's mix with a quarter of the chains crossing them, or do the tunnels between them take the cores? Nine machines, each loaded as in the full run, answer that.
2. At full size, how long does each phase of a verdict take, on which machines is it slowest, and what are those doing meanwhile?
