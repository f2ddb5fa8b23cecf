# Permissions for real functions

## The problem

A stock firewall translates addresses, clamps MSS, joins fragments and answers what it rejects. Each read as tampering. The only remedy,
`may_drop` with `may_send`, excused any change at all, and counted delivered packets as dropped.

The verifier rebuilds the chain backwards from the exit's packets, and checks each point by one sum a run. Past a NAT every digest and
tag is another, so something must lead from the packets that left to those that entered. It must cost few bytes, since a witness is on
another machine, and the link after the function must still be held to every byte.

## Options for the tie

| Option | Bytes a packet | Why not |
|---|---|---|
| Leave the fields out of the digest, for the whole chain | 0 | Any link could then redirect a packet. |
| The same, and put the fields into the envelope | 4 for the tag, 5 for the envelope | The links before the function need each packet's old envelope, since runs end in different places at each point. |
| The witness logs what leaves under its old digest | 0 | The next link has nothing to be compared with. |
| Send each packet's old digest and tag | 11, and the connection for findings | Nearly four times the fleet's whole budget. |
| Send how the fields differ, with digests that can be shifted by that | 1.1 to 1.6 for a masquerade | Chosen. |

Only the last was built; the other figures are the sizes of their fields. Its records have a "rest" for whatever the difference does not
explain, so the fourth option is its worst case, and is what a new MSS or a new cut costs.

The digest of such a chain is `mix(ordinary digest of all else + keyed linear function of the fields)`, modulo the prime 2^56 - 5. Two
designs failed on paper first:

- Without the mix, a link could add 1 to one packet's IP id and take 1 from another's, and every sum would hold.
- Modulo 2^56, flipping the top bits of two 32-bit fields cancels with odds of about 2^-24.

The mix is three rounds of shift and multiply, not a cipher. Its input is already masked by a keyed hash, and no link sees a digest. That
is an argument and not a proof; a Feistel network of AES would cost eight more blocks for each tie that the verifier undoes.

A tie first named its packet by its place in the run. That is wrong: a run is accepted by its sum, so the verifier holds its packets in the
order of the *next* point. Ranks by digest are the same for both ends, and need no question to the tap.

## Measured

One witness, both sides, on 200,000 packets of the reference mix, pulled every 200 ms. The bytes are those of its whole answers, before TLS.
The machine's load was about 70 on 32 cores, so the times are rough. They are from when the witness hashed only 128 bytes of each payload.

| The function | Bytes a packet at 625/s | At 50,000/s | CPU a packet at 50,000/s |
|---|---|---|---|
| Has no permission | 0.37 | 0.05 | 0.3 us |
| Has `nat` and `normalize`, and changes nothing | 0.37 | 0.05 | 2.3 us |
| Masquerades one host, and keeps its ports | 1.6 | 1.1 | about 4 us |
| Masquerades 200 hosts | 4.2 | 4.4 | about 4 us |
| Picks random ports | 4.3 | 3.7 | about 4 us |
| Picks random IP ids | 4.3 | 3.7 | about 4 us |
| Picks both | 7.1 | 6.4 | about 4 us |

So the target of 3 bytes is met for a plain masquerade and for clamping, and missed where each packet has something new. A random id is 2
bytes of entropy whatever we do. Ports and hosts are not: they repeat for each connection, and the verifier has each packet's tag, so a tie
could be sent once for a connection and run. That is the next step if it matters.

No work has gone into the CPU time. A packet is copied, parsed again and hashed twice on each side, and each new connection goes through
an ordered index and two tables.

With real clients through nftables, an NFQUEUE program and a bridge (`lab/netns/real.sh`, about 49,000 packets), the masquerading
firewall's witness sent 1.4 to 2.4 bytes a packet and the others 0.2 to 0.4. No run had a false finding. Runs by themselves had 97.4 to
99.8% of packets in clean blocks, and nearly all the rest were `too_few_carriers`, as the clients fell silent. Leaving out the last 2 s, one had 30,401 of 30,407.
Three runs at once on the loaded
machine had 56, 92 and 98%; the first two lost to timing noise.

## Choices in the rule

- **One rule.** `packet::Interior` holds the bytes that are inside a function and says what each packet that leaves is. A live witness
  feeds it copies. For capture files the reconciler feeds it, and then lets the changed packet succeed the old one under the old identity,
  so the manifest needs to know nothing of permissions.
- **An unchanged packet is always allowed.** Linux lets packets that its connection tracking calls invalid pass untranslated.
- **A connection may begin anew** at a SYN or after a silence just shorter than Linux's timeouts. With no such moment, a reused port would
  be a false alarm. A packet that breaks the rule teaches nothing, so redirecting one packet does not make the rest look wrong.
- **A choice between lookalikes teaches nothing.** A blocked query and an allowed one can differ only in their ports.
- **Cuts need no many-to-many ties.** A piece stands for the packets that it completes, or else is one of the function's own. The first
  version told an altered piece as a drop of everything it touched. Now the pieces are placed by their headers, and it is `modify` at
  once, since the rest of the packet may never leave.
- **An altered packet is still renamed.** Otherwise a changed byte behind a NAT would be a policy drop and an injection on a connection that
  the tenant never sent.
- **Forgetting is not evidence.** The copies are bounded, and a short hash outlives each, so a packet that the function held for long is of
  unknown contents and not an injection. The first version looked for that hash last. After a 6 s stall a forgotten bare ACK then took a later
  one's place, taught the wrong offset, and the rest of its connection read as injected.
- **Hints cost nothing until needed.** A witness of a function without permissions keeps a count and a sum of what is inside. Only when
  those show something new does it keep copies, for a minute.
- **Chatter** is marked by the witness and is silent only if it is lost before the exit. If a link alters it, that is told.
- **Instances are picked by the two hosts,** not the ports, because fragments have none.

## Ties without guesses

The first `Interior` took the best lookalike among at most 256 candidates, and accused whatever it did not find. That hid deeds behind strangers'
packets and accused honest queues (bugs/F45, F51, F62). The rule is now: a packet is unknown only if a whole search found no tie, and whatever the
witness cannot know is excused by count.

| Question | Options tried or weighed | Chosen |
|---|---|---|
| How to bound a search | A window, as before: it accuses what lies beyond. A cap for each packet: a tenant can spend the cap on every packet. | One budget a chain, to which each packet adds 128 steps. Running out gives unknown contents for that packet. |
| How to find a piece | Trying every candidate at every byte, which is cubic. | Indexes by sequence number and by fragment offset, each made only once something asks for it. Keys are keyed hashes, since tenants choose the bytes. |
| How to say "allowed or not, I cannot tell" | A new flag on the verifier's traces, which have no bit left. | The packet is left untied, with a lapse of one. The verifier already knows how to spend that. |
| Which packet a reset answers | The newest that fits, which is wrong for a function that keeps order. | Any that fits. If that one leaves, the answer moves on, and may displace a later answer. |
| A NAT that forgets early | Allowing it lets a function move a connection unseen. Accusing it was K27. | Unknown for one packet, after 2 s of silence, at the translated end alone. |
| Keeping the state across a new key | It would save half a second, but a restart needs the other way too. | Not built. |

The seeded test (`tests/verify/verdicts/seeded_permissions_test.cc`) found more than reading did. An early batch of 800 honest stories had 20 with a false finding,
all on bare segments or resets. With `nat` and `normalize` together any bare ACK can be made of any other, so a tie between two proves nothing:

- An ACK from before a restart was tied to another connection's, and taught a translation that the real packets then broke. Such ties are not made
  until old packets have drained, and what they teach is a guess that may be revised.
- Two ACKs that changed places taught a wrong offset. The opposite direction's offset now picks between them, and a choice between rivals leaves a trace for the loser.
- A reset could not move on, because a later reset sat on the only other packet that it fitted.

Its deeds found three false cleans that no list had (bugs/N30 to N32). The witness's CPU was not measured again. It now hashes each packet's contents on both sides, where it did so only on demand.
