# The whole fleet, with chains that cross machines and faults at its peak

**The questions, written before any machine was borrowed.**

1. With a quarter of the chains crossing, [machines of 8 cores filled their tunnels](where-the-time-goes.md). Do machines of 4 cores, with half the load each, carry it? And do the port changes and the reload work across machines? Nineteen machines, each loaded as in the full run, answer that.
2. Do 6,000 real servers, 40,000 chains and 25 million packets/s give no wrong or lost verdict while ports change, and through the loss of the busiest verifier, a ledger leader, a zone and ten machines, and a reload of a tenth of the servers? How soon are they current again, and what do they cover meanwhile?
3. Added after the rehearsals: why did machines of 50 servers, which once covered 95%, cover under 15%? It may be the ports, or today's changes to the taps. Eight such machines, each by itself with one build and with or without ports, answer that.
