# F51: packets that a firewall had blocked excused its forgeries between other hosts

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures are from its runs.

**How it showed.** Ten forged resets read `tap_overflow`, with no tap in trouble.

**Cause.** A forgotten packet's trace had no addresses, so any bare reset matched it.

**Fix.** A trace keeps the packet's addresses, ports and numbers. It excuses only what the function's permissions and its translation so far could
make of that packet.

**Test.** `Lookalikes.ABlockedPacketExcusesOnlyWhatTheFunctionMayMakeOfIt`. The tester's script finds all ten.

**Cost.** Traces are larger, so a witness keeps 131,072 for a chain, and not 262,144.
