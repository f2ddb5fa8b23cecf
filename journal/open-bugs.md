# Open bugs

The worst kinds come first. Each entry says how its bug shows, and its cause if that is known.

## Confirmed data is lost

- [N1391](bugs/N1391-local-flood-on-old-kernels.md): Before Linux 6.5 a hold makes a local flood on a starved CPU lose up to 88% of its packets.

## Tenants' packets are harmed

- [F80](bugs/F80-first-attach-drops.md): Before Linux 6.6 a tap's first attachment drops packets, and other tenants' chains read drop.
- [K78](bugs/K78-inline-delay-past-max.md): an inline tagger that wakes later than usual holds packets past `max_delay`.
- [K80](bugs/K80-overload-loses-more.md): An overloaded inline tap loses about 40% of packets, far more than the excess.
- [K81](bugs/K81-unreadable-flood.md): Past 255 tenants or 500 runs of VNIs, an inline tap's tenants share a socket, so one's flood drops another's packets.
- [N2180](bugs/N2180-short-merged-frame-is-lost.md): If neither its sender's SYN nor the link that it came by shows the sender's MTU, an inline tagger leaves a merged TCP frame of 1,451 to 1,500 bytes uncut, so that a later link loses it.
- [N2323](bugs/N2323-release-overflows-short-shaper.md): The end of a hold can overflow a short queue or a policer that the tagger cannot see, as on another host, so packets are lost and the function is accused.
- [U23](bugs/U23-busy-kernel-tagger-adds-6.md): A busy kernel tagger adds 6.7 to 8.6 ms at p99 against a max_delay of 3, and a shared train holds other tenants' packets, even with carries = "none".

## Tampering reads clean, or gets no finding

- [H308](bugs/H308-permission-hides-six-seconds.md): A new `drop` or `send` selector hides 3 s of earlier drops and of later injections, and a new `nat` or `normalize` does so inside its function.
- [H833](bugs/H833-altered-stream-counts-as-policy.md): In capture files, a function with nat and normalize that alters every segment and shifts its numbers is told only as a few injections.
- [H901](bugs/H901-junk-sheds-chain-and-hides-drops.md): More junk from a link than a verifier has time or memory for makes it skip, so that drops meanwhile get no finding.
- [H907](bugs/H907-one-burst-sheds-chain-for-good.md): A chain that leaves its verifier little time to spare can be shed again and again after one burst, and its drops go untold.
- [H908](bugs/H908-blocked-flood-sheds-neighbour.md): A flood that grows slowly can get a neighbour shed that is over half as busy, and its drops then go untold.
- [K31](bugs/K31-deed-in-a-stream-untold.md): After a tap's restart or a new key, deeds in an unbroken stream of identical packets can go without a finding, about as many as it sends in 0.7 s plus the chain's delay, in blocks of unknown contents.
- [N387](bugs/N387-blocked-packet-after-a-restart.md): A function that may drop can inject with no finding for 33 s after its witness restarts.
- [N2880](bugs/N2880-restarted-replica-cannot-date-a-change.md): If a wall clock is 2 s off, and both a verifier and its replica of group 0 were away across a new `may_drop`, earlier drops in its backlog get no finding.
- [N3065](bugs/N3065-short-cut-writes-off-whole-backlog.md): If an instance's tap is cut off for over 30 s while its chain is behind, drops there from before the cut get no finding.
- [N3202](bugs/N3202-full-ring-stalls-verifier.md): After a paused witness has filled its ring, the verifier cannot catch up on a chain of 10,000 packets/s, so tampering between healthy taps gets no finding.
- [N3300](bugs/N3300-skip-for-memory-causes-the-next.md): A busy chain that only just fits its share of `memory_mib` skips again and again after one burst, so its drops go untold.
- [N3380](bugs/N3380-reload-loses-left-chains-log.md): A reload of a witness that was taken out of a chain loses its unread log, so tampering in that backlog gets no finding.
- [N3381](bugs/N3381-fast-clock-and-ledger-down.md): If the ledger, the verifier and all taps but one restart, a fast wall clock hides what that tap's function did meanwhile.
- [N3420](bugs/N3420-twin-of-blind-sender-hides-drop.md): While the witness of a selective function that may send is down, a packet that is dropped on the way past it reads clean if the function sends the same bytes.
- [N3480](bugs/N3480-held-frame-follows-copy-to-vlan.md): A live function's held frame is held to the VLAN of a copy that came 4 s later, so a move there reads clean and an honest release is unknown.
- [U6](bugs/U6-frames-get-past-kernel-tap.md): Frames that get past a kernel tap go unnoticed in a hook's first 0.2 s, behind a shaper's deficit, or on a real card unless a whole flow is unseen.
- [U7](bugs/U7-move-trimmed-checkpoint-excuses-injections.md): A function that may hold very many packets can inject with only a doubt for 30 s, after a move or a new key.
- [U9](bugs/U9-exact-small-logs-no-honest.md): A function that may send can hold an overtaken packet for 3 s, not 400 ms, with no finding.
- [U11](bugs/U11-capture-files-fewer-deeds-among.md): In capture files, fewer deeds among a NAT's lookalikes are found than at 207f277: 109, from 138.

## Security

- [K83](bugs/K83-held-frames-seen-twice.md): From Linux 6.4 a frame held at tx skips the next interface's generic XDP filter, and a hook that is added during a spell misses held frames.
- [N2840](bugs/N2840-retired-edge-verifier-passes-for-spare.md): If an edge server's taps were removed under an earlier release, its verifier is still given other servers' chains and keys.

## Other wrong answers

- [G17](bugs/G17-scan-raises-blackout.md): A scan can raise a blackout on a chain with over 16 servers on one port, and a short blackout may raise none if connections differ in both server and port.
- [N595](bugs/N595-short-standstill-missed.md): Packets that a machine misses in a short, unseen standstill read drop.
- [N851](bugs/N851-all-clocks-back-shrinks-record.md): If all clocks step back while the ledger is down too, a lost log's record may be dated too short.
- [N1034](bugs/N1034-restore-reuses-id-before-tap-is-heard.md): Two restores without the set-up folder can give a chain id again, at odds of n in 4 million for n ids.
- [N1520](bugs/N1520-late-clock-reading-beside-a-fork.md): In 1 of 15 runs with the fix, a tagger read no_evidence and tap_blind for seconds, with no known cause.
- [N1760](bugs/N1760-cutting-shaper-hides-aimed-drops.md): Aimed drops pass for congestion, up to what the queue lost of other traffic, and are then not pushed by default.
- [N1804](bugs/N1804-first-block-names-no-connection.md): in the full fleet run, the checker could not match some blocks to packets.
- [N1805](bugs/N1805-the-last-promise-check.md): five of the last eight live checks had violations.
- [N2341](bugs/N2341-unwatched-chain-counts-as-ready.md): `chain apply --wait` exits 0 though some instances of a stage, or a staged chain's taps, cannot watch the chain.
- [N3104](bugs/N3104-new-path-accuses-former-holder.md): If `may_drop` is narrowed or ends with a new path, a held packet reads `inject` when it is not among the last 1,024 blocked, was blocked before a new key or unlogged, or leaves rewritten.
- [N3241](bugs/N3241-retention-keeps-quiet-chains-old-verdicts.md): A first retention time keeps a quiet chain's verdicts from an earlier release, however old, as long as the newest of those.
- [N3246](bugs/N3246-implied-spares-need-the-files-folder.md): Beside a listed spare, the implied ones drop out of the bundles of a restore without the set-up folder, and of `init --data-dir`.
- [N3302](bugs/N3302-one-round-of-benchmarks-was-wrong.md): For five minutes on one fresh machine, the lab's checker rejected many verdicts in every benchmark, and nobody knows whether the product or the lab was wrong.
- [N3461](bugs/N3461-key-then-path-uncounts-injections.md): After one lost packet, a new key and then a new path, injections on any hop are shown as sequels with `packets: 0`.
- [U13](bugs/U13-27-100-000-fresh-simulated.md): About one fresh simulated seed in 5,000 fails the audit, mostly by doubting too much or by leaving a deed untold.
- [U16](bugs/U16-about-30-s-after-upgrade.md): For about 30 s after an upgrade, a lost core or a move under tampering, real deeds are shown as sequels with packets: 0 and not counted.
- [U17](bugs/U17-honest-networks-read-tampering-router.md): Honest networks read as tampering: a router's own ICMP error, NAT64, and changes inside tunnels.
- [U18](bugs/U18-two-starved-live-runs-each.md): Two starved live runs each had one wrong verdict about a drop that was never traced.
- [U20](bugs/U20-search-date-misses-verdicts-tagger.md): A search by date misses verdicts if the tagger's and the leader's clocks were both wrong, unless that same leader's has been put right since.

## Crashes and hangs

- [K59](bugs/K59-memory-past-its-limit.md): a verifier can outgrow `memory_mib`.

## Late answers

- [G5](bugs/G5-wrong-verdicts-under-plain-overload.md): Two overloaded runs ended with 128,709 and 982 packets that had no verdict, and nobody checked that one came.
- [K55](bugs/K55-full-width.md): with 6,000 servers on 1,000 machines the cluster fell behind.
- [K56](bugs/K56-overload-collapses.md): an overloaded server loses nearly all its coverage, not only the excess.
- [K57](bugs/K57-unknown-or-behind-after-faults.md): Under faults, blocks are rarely of unknown contents, or readers behind, for too long afterwards.
- [K85](bugs/K85-flood-delays-neighbours.md): one tenant's flood can delay another's verdicts to between 2 and 3.6 s.
- [K87](bugs/K87-faults-delay-other-chains.md): Under overlapping faults a chain was once behind for 57 s, and that was never traced.
- [K88](bugs/K88-stall-puts-quiet-chain-behind.md): a short stall of its verifier puts a quiet chain's readers behind, and about one verdict in 10,000 takes over 2 s with no fault.
- [K90](bugs/K90-jamming-makes-late.md): Jamming together with tampering makes a chain's verdicts late.
- [K93](bugs/K93-busy-ledger-costs-neighbours.md): a busy ledger node, or another tenant's heavy chain, can make a tenant read as behind for moments.
- [N1745](bugs/N1745-control-past-its-size.md): group 0 cannot add 160,000 chains, and a lost zone moves a few needlessly.
- [N1812](bugs/N1812-one-verifier-falls-behind-500000-flows.md): One verifier falls behind 500,000 flows.
- [N1910](bugs/N1910-apply-stalls-group-0.md): an `apply` that touches many busy taps in the kernel costs group 0 its leader.
- [N2924](bugs/N2924-overload-costs-neighbours-coverage.md): Beside a lasting flood, other tenants keep 80 to 100% of their timely coverage, where they should keep 99%.
- [U30](bugs/U30-750-servers-outside-faults-timely.md): On 750 servers, outside faults, timely coverage was 92.4% and 0.6% of verdicts took over 2 s.

## Needlessly unverifiable

- [K58](bugs/K58-flood-and-tagger-crash.md): a flood and a tagger's crash together can cost a chain its whole backlog, as `tap_blind`.
- [K63](bugs/K63-heir-overruns-again.md): when a failover overruns the taps' logs, the heir falls behind and loses much more than the gap.
- [N526](bugs/N526-new-key-costs-a-second.md): A new key still leaves up to 1 s with no clean verdict, where its fix claims half a second.
- [N642](bugs/N642-unread-flood-costs-a-bulky-chain.md): a flood at a kernel tap that is paused, or a burst that just fits its ring, can cost another tenant's bulky chain records.
- [N1260](bugs/N1260-new-permission-forgets-blocked-packets.md): a blocked packet that leaves twice after a new permission is only doubted.
- [N1500](bugs/N1500-reordering-without-entry.md): Without `--entry`, steady reordering of fast traffic still leaves many blocks unknown.
- [N1645](bugs/N1645-full-speed-tcp-is-not-clean.md): TCP at full speed does not read clean.
- [N1802](bugs/N1802-needless-doubt-in-a-sweep.md): About four of 100,000 simulated seeds doubt more than the checker allows.
- [N2964](bugs/N2964-starved-chain-skips-a-pause-as-blind.md): On a server that leaves its verifier under a tenth of a core, a witness's pause under a bulk transfer can cost the chain 30 s as `tap_blind` at every tap.
- [N3043](bugs/N3043-nat-shortens-segment-clean.md): In capture files, a NAT that may drop can cut the end off a TCP segment, and its block is only unknown.
- [N3340](bugs/N3340-left-out-frames-fill-a-share.md): On a trunk, a flood that a chain leaves out by protocol or port, or by direction at the witness of a function with `reject`, takes that chain's room in a paused tap's ring.
- [N3341](bugs/N3341-merged-tunnel-frame-begins-no-spell.md): On Debian's Linux 6.12.124 no spell begins with a merged frame in a tunnel, so a chain of only such frames cannot carry its MACs.
- [U34](bugs/U34-lone-chain-never-clean-beside.md): A lone chain is never clean beside Cilium, nftables ingress, RPS, generic XDP or a switch in user space, or under about 25 packets/s.
- [U35](bugs/U35-two-instances-firewall-leave-64.md): Two instances of a firewall leave 64% clean at 100 packets/s, and a proxy's chain 97 to 99%.
- [U36](bugs/U36-bulk-traffic-first-seconds-overflow.md): Bulk traffic's first seconds overflow the small ring, where 426 lost records once spoilt 922,000 packets, and a NAT's witness overflows at 5 Gbit/s.
- [U37](bugs/U37-after-reload-beside-firewall-reject.md): After a reload beside a firewall with reject, and two restarts of the verifier, strays said tap_blind for 12 s while most blocks read clean.

## Smaller faults

- [N1480](bugs/N1480-two-cpus-trade-held-connections.md): two flooding connections that trade CPUs as their spells end are now and then reordered at a `tx` point.
- [N1686](bugs/N1686-stalled-cpu-reorders.md): a connection that leaves a stalled CPU overtakes its held frames after 50 ms.
- [N1811](bugs/N1811-injection-leaves-its-block-under-overload.md): Under overload, an injection can leave its block.
- [U42](bugs/U42-upgrade-raises-up-five-coverage.md): An upgrade raises up to five coverage_lost incidents a chain, and two restarts of 2 s within 30 s make a warning.
- [U44](bugs/U44-tagger-tcx-program-stays-good.md): A tagger's tcx program stays for good on an interface that moves to another namespace.

## What the tests do not show

- [K23](bugs/K23-overloaded-inline-taps-accuse.md): False findings under overload were closed untraced, after both the verifier and the checker were replaced.
- [K41](bugs/K41-copies-and-a-second-event.md): Six of 534,000 small histories fail the reference: among three events, a deed has no finding of its own, or has it under another kind or in a stray.
- [K54](bugs/K54-kernels-not-tried.md): The kernel tests have run on only one kernel between 6.1 and 7.3, and with Linux's default backlog only under emulation.
- [K106](bugs/K106-samples-pass.md): the suite's seeds and histories are a sample that passes, and larger samples fail.
- [K110](bugs/K110-not-checked.md): an inline tap's handling of a host that is out of socket memory has never been run, nor have live faults together with steps of a tagger's clock.
- [N1563](bugs/N1563-live-check-violations-untraced.md): Only 3 of 16 runs of the live check were free of violations, even after it was mended and they were judged again.
- [N1701](bugs/N1701-loose-ends-of-the-live-check.md): two oddities of the live check are not traced.
- [N1952](bugs/N1952-live-check-and-keepalives.md): two counts in streams of keepalives do not fit the live check.
- [U46](bugs/U46-checkers-keep-excuses-wider-than.md): The checkers keep excuses that are wider than their proofs or the promises.
- [U48](bugs/U48-ci-passes-tests-skipped-want.md): CI passes with tests skipped for want of root, SCTP, BIG TCP, Linux 6.6 or the shared captures, since only make test-unskipped fails on a skip.
