# The packet digest

## Problem

A chain of three functions digests each packet eight times, and the tagger has 100 ns a packet for all its work. A
block's MAC is made from the *sum* of its digests, so the digest must be a pseudorandom function: a bare universal hash
is linear, and two edits can cancel in the sum. The same pass must also parse the frame, leave out the fields that
honest hops change without touching the frame, check two checksums and hash the connection. A node holds keys for
10,000 chains or more, and need not have AVX-512.

## Options

All three do that whole job, and run in `chainwitness-lab bench digest`. Nanoseconds a packet, best of five passes of a
million, on a shared AMD EPYC VM with few of its cores busy. With 10,000 chains, each packet picks one at random.

| Chains | Frame | CLNH and CBC-MAC (chosen) | GHASH and one AES block (libipsec-mb) | SipHash-2-4 (libsodium) |
|---|---|---|---|---|
| 1 | 64 | 22 | 44 | 47 |
| 1 | 200 | 27 | 52 | 96 |
| 1 | 1,400 | 103 | 165 | 575 |
| 10,000 | 64 | 27 | 59 | 66 |
| 10,000 | 200 | 40 | 114 | 121 |
| 10,000 | 1,400 | 121 | 748 | 751 |

The figures move with the machine's load. With every core busy, three runs gave 44 to 46, 30 to 53 and 115 to 166 ns for
the first three rows of the chosen digest, and 52 to 64, 50 to 78 and 167 to 253 for GHASH.

The starting design chose GHASH, from 22 / 28 / 77 ns for the hash alone (not our run). A library hash cannot skip
fields, so it needs a masked copy of the packet and a second pass for the checksum, which about doubles that. Its keys
are also about 1 KB a chain, against our 448 bytes, which shows with many chains.

## The construction

1. The body is cut into chunks of 256 bytes. CLNH, the carry-less NH hash, compresses each to one block: XOR 16 bytes
   with a key block, multiply the two halves, XOR the products. For two different chunks, the odds that the results
   differ by any given value are about 2^-63.
2. Those blocks go through AES CBC-MAC, from a secret start into which the length and EtherType are XORed, so that no
   input is a prefix of another. A PRF of an almost-universal hash is a PRF.
3. The low 56 bits are the digest. The inner hash is never exposed, and digests travel only inside TLS.

The checksum's word sum rides in the same loop. The connection's tag is CBC-MAC under the same AES key: one block for
IPv4, three for IPv6.

The price is that this is our own composition of standard parts, in about 60 lines of intrinsics. It has had only the
review below, by a model, and none by an outside cryptographer. Tests check AES against FIPS 197, and flip every bit of frames of many sizes to show that exactly the
stated fields are left out. It needs AES-NI and PCLMULQDQ.

## Review

The attacker has no key. It reads and rewrites every link, sees all timing and verdicts, and may also send packets of its
choice into the chain. The arguments are sketches, not machine-checked proofs.

**The digest is a PRF of (EtherType, length, masked body).**

- The first AES input is *start* ^ (length, type) ^ CLNH(first chunk). Length and hash share a block, which looks wrong,
  but CLNH is almost *XOR*-universal, so it hits the difference of two lengths with odds of only 2^-63. That holds for
  chunks of different sizes too, since a term that only one has is a product of two secret halves.
- So two inputs share a CBC prefix only if their lengths agree, and the set is prefix-free, as CBC-MAC needs. Padding the
  last block with zeros is safe for the same reason. Chunks share CLNH keys, but an AES call lies between any two.
- The tag uses the same AES key on inputs that the attacker knows. The digest's inputs are masked by the secret start,
  so the two meet only by a 128-bit accident.
- Masking is injective on what is left. Each mask's place depends only on the version, header lengths, protocol,
  fragment fields and stated lengths, and none of those is masked. A malformed IP header masks nothing, and cannot equal a
  masked good one, since the same unmasked bytes decide which is which. Fragments' checksums, IPv4 options and IPv6
  extension headers are all covered. A cut frame has another length.

**Sums.** Blocks and receipts also fix the count. Two different multisets then differ by a sum of *c* × *d* over
independent digests *d*. If every *c* is a multiple of 2^*k*, as when 2^*k* copies of one packet are swapped for copies of
another, a sum modulo 2^*n* keeps only *n* - *k* bits.

| Check | Bits | Most copies | Odds of a collision |
|---|---|---|---|
| Receipt | 48 | 2^9, a run | 2^-39 for each comparison |
| Block's sum | 64, of 56-bit digests | 2^24, at 10 million packets/s | 2^-40 |
| Round's sum of block MACs | 128 | 1, since a MAC binds its log, flow and number | 2^-127 |

No sum can be tested offline, and a failed try is reported as tampering. The block and round MACs are CBC-MACs of fixed
size under separate keys, and are used only as SipHash keys. A tag collision (2^-32 a pair) merges two flows; it changes
no digest.

**Found and fixed.**

1. *The bound had no room for collisions.* Two tries at 2^-33 used all of 2^-32. The round's try now has 7/8, an own
   lane's 1/16, and collisions 1/16 (2^-36). That also made rounds 0.8 bits cheaper to confirm.
2. *Timing leaked the bits that sums depend on most.* A carrier's low `thinning` bits were 0, up to 24 of them, and
   anyone can see which packets are held. An attacker who sent in 512 copies each of two carriers could swap them past a
   receipt with odds of 2^-(39 - *t*): 2^-26 on a lane thinned by 13 bits. Thinning now takes the top bits, at most 16.
   Copies shift those out first, so the two losses no longer add up, and the table holds.
3. *An 802.3 frame's length escaped when it was too large.* A link could raise it on an unpadded frame, which a receiver
   then discards. Such a length is now digested.
4. *A CPU without AES-NI or PCLMULQDQ died of an illegal instruction.* Both programs now check before any other
   initializer, and exit with a message.

**Left, and stated in the threat model.** Link headers, VLAN tags, and bytes after the IP packet's stated length are not
covered. A packet that is weak or dead at the tagger can be damaged further, or repaired, unseen; checksum offload makes
honest repairs common. That includes valid packets whose checksum we misjudge: IPv4 source routes, Mobile IPv6's home
address, and IPv6 UDP tunnels with a zero checksum. A runt of under 14 bytes has the digest of a frame of type 0 with that
body; no receiver takes either. `mac_bits` over 35 buys little, since the sums stay near 2^-39.

## What we tried and got wrong

- The first loop chose a mask for every block, to leave out the transport checksum: 17 / 24 / 126 ns. Since CLNH's terms
  are XORed, the loop can hash everything and then swap two terms for their masked forms: 22 / 27 / 103 ns. That trades
  a little on small packets for more on large ones, and is about even on the reference mix.
- We expected 50 ns at 1,400 bytes from the count of multiplications. The likely cause of the rest is the chain of six
  dependent AES calls; we did not confirm it. **A full-size packet alone uses up the tagger's 100 ns.**
- Leaving out every transport checksum opens a hole: no tap can check a first fragment's, so a link could spoil it
  unseen. It is covered by the digest instead, as is a UDP checksum whose length disagrees with IP's.
- With an IPv6 routing header the checksum covers the final destination, not the one in the header. Without that rule
  such packets would be dead at every tap, and a link could kill them unseen.

## Fuzzing

`make fuzz` checks that offsets stay inside the frame, that checksums never change the digest, and that right checksums
read as healthy. It found that the lab's packet builder wrote 0 for the checksum of an all-zero ICMP message, where only
0xffff is right, and a `memcpy` from a null pointer in the message reader after a failed read. It found nothing in the
parser or the digest.
