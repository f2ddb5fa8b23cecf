# Lookalikes are counted as families, and teach nothing

## The problem

A witness ties each packet that leaves a NAT or a normalizer to one that entered. Where several fitted, it ranked them by how many fields were unchanged, took the
best, and learned the connection's translation and offsets from it. The connection's next packet was then held to that guess, and accused (N405, N450, N1063).
The guess also chose whose block was vouched for (N972, N974). Six flags on each connection said how far a guess was believed, and each fix added one.

## What the core needs

It counts classes. So every packet that an exit may have been must be in the class that the exit is given.

| Option | Why not, or why |
|---|---|
| A second digest of all that may not change, on every packet | 7 bytes a packet on both sides, and a second hash at every tap. All bare ACKs of all connections are one class, which the review of the design had measured: a 50 ms queue left them all unknown. |
| That digest with the connection as the witness translates it | A connection's first packet has no translation yet, and those are the lookalikes that matter. |
| An exit lists all its candidates | The core has taken the entries in by then. |
| **The witness picks the class as a packet enters** | Chosen. |

A packet joins the family of any that is inside and could leave looking the same, given what is known of its connection at that moment. Otherwise it founds one, named by
its own digest. So a packet with no lookalike costs no byte. Once ends and offsets are known, the family's key holds them, and ACKs are told apart again.

## What may be learned

An exit is some member of its family, unless it was never seen to enter. So what all members agree in is certain: the connection if they have one, the sequence offset if
they have one sequence number, and likewise the acknowledgement's. For 4 s after a gap that does not hold, and nothing is learned by it.

Three other proofs count. TCP numbers that are unchanged are not given to a lookalike by chance, at 2^-32 a pair; without this rule, one blocked SYN of a scan kept every new
connection unlearned. An acknowledgement may mirror the other direction's known offset. And a known way goes on.

If a guess took the wrong member, the right one leaves later and finds none that fits. So a family counts its guesses, and each excuses one such exit as unknown, if it
fits what the family's members agree in.

The ranking by likeness is gone. Among equals the same IP id is still preferred, since the right digest saves the verifier a fetch, but nothing rests on it.

## What failed

- **Keeping guessed members as candidates** until the family's count is cut. That needs a second index of packets that have probably left, for a case that a counter covers. Not built.
- **Doing nothing about a stream that is out of step.** After a restart, each unchanged segment of a cyclic payload was taken for the one a cycle later, for ever. It was counted
  rightly, but as one unbroken stream. A segment with the very numbers of one that was taken to leave shifted now puts the stream back in step.
- **A new family as soon as a connection's ends were known.** Its ACKs were then in two families with unknown offsets. The newer had one member, which looked certain and
  taught a wrong offset: 85 false findings in one seeded story of an honest firewall. Now a packet stays in the wider family while its connection has been in it, and nothing is
  learned where two families fit.
- **Doubting only the pieces that were found.** A guessed piece uses nothing up, so its connection's packets piled up and hid the later pieces from a search of a few. Six of 240 seeded stories with
  missed packets had false injections. Now all of such a stream's data is in doubt until its offset is known. So is data after a SYN that taught nothing.
- **Holding a reset against the packet that it fits, just after a gap.** It had answered the next segment, which the witness missed. Such a packet now leaves in doubt.
- **Letting any guess excuse any exit.** A segment that broke a known offset read unknown where it had read `modify`.
- **Simply not learning after a gap.** A NAT that then stopped translating read clean, where it had been in doubt. A lone packet now leaves a note that can cast doubt, and never accuses.
- **Naming the finding after the likeliest packet.** It named port 1060 for a drop of port 1100. Behind a NAT that has had lookalikes, a finding that is not sure is now a stray with no name.
- Our tests' "distinct" payload repeated every 896 bytes. The search for a second place found it at once.

## What cannot be checked is unknown

- A stateless NAT's own error to a new connection's translated sender looks like sending the quote to a stranger (N407).
- TCP options that change their length in fragments move all later bytes, and SCTP's checksum covers its ports and the whole datagram (N346, K27). Such a fragment is known by the start of
  its payload and doubted. Checking it whole would take joining both datagrams in the witness, which was not built.

## The cost

- Harm to one of a NAT's lookalikes leaves all of them unknown, where a right guess had given one `tampered` block.
- A connection that sends only lookalikes of other connections' packets is never held to one translation. Each of its packets could as well be a new connection's first.
- A normalizer that shifts and cuts TCP is unknown for 4 s after a gap.
- The witness no longer decides what was blocked. Its list of absent packets is a hint with a fixed wait of 100 ms, so a slow function costs bytes and no time.
  That deleted its patience, slow lane, memory of absent packets, doubts and returns.

## Bytes

All pulls and answers of one simulated chain of three functions, at 625 packets/s for 20 s:

| The firewall | Bytes a packet |
|---|---|
| Takes 50 µs; 50 ms | 16.5; 16.8 |
| Takes 200 ms, so that every packet is listed as absent | 28.8 |
| Has `nat` and takes 40 ms. A tenth of the packets are new connections, with payloads that differ; that are alike | 16.7; 19.3 |
| The same at 50 µs, when no two are inside together | 16.5; 16.4 |
