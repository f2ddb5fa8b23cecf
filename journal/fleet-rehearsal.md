# Rehearsing the fleet on many machines

**The questions, written before any machine was borrowed.** One machine of 32 cores holds about 60 real servers, so it cannot answer these.

1. Do the borrowed machines allow taps in the kernel, what does a server cost on them, and what `max_delay` does their network need? Six machines answer that.
2. Do 750 real servers, 5,000 chains and 3 million packets/s keep 99% timely coverage, with no wrong or lost verdict through the loss of a verifier, a ledger leader, a machine and a zone?

## Six machines

They are virtual, with Linux 7.3, and allow taps in the kernel. One run, with the programs of 2efbac66: four machines of 8 cores had 12 servers and about 50,000 packets/s each, sent singly.

| | |
|---|---|
| Cores | Product 9.4, which is 0.20 a server. Lab 19.0, which is 95 us a packet. The machines were 67 to 88% busy. |
| Wrong or missing verdicts | None |
| Timely coverage, by machine | 99.5% (67% busy), 59% (79%), 41% (88%), and 10% where the host stole 12% of the time |
| Memory | 350 MB a server, with the lab |

So the lab sets the size, a machine must stay under two thirds busy, and the timing channel must bear a host's stolen time.
