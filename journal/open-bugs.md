# Open bugs

The worst kinds come first. Each entry says how its bug shows, and its cause if that is known.

## Tenants' packets are harmed

- [N7500](bugs/N7500-parked-flood-overruns-a-shaper.md): A flood that changes its CPU during a spell can overrun a short shaper on the tagger's host, and lose packets.
- [N7602](bugs/N7602-reordered-in-a-short-stall.md): On busy virtual machines, kernel taggers reordered 13 packets with no stall near a second.
- [N7700](bugs/N7700-moving-sender-reordered-on-old-kernels.md): On Linux 6.1, holds at a veth's `rx` can put a local sender that keeps changing its CPU out of order.
- [U23](bugs/U23-busy-kernel-tagger-adds-6.md): A busy kernel tagger adds 6.7 to 8.6 ms at p99 against a max_delay of 3, and a shared train holds other tenants' packets, even with carries = "none".

## Other wrong answers

- [N7552](bugs/N7552-dead-exit-unlabels-a-migration.md): If a server's taps die while a guest migrates to it, the migration's copies can be a critical `inject`.
- [N7603](bugs/N7603-stalls-that-a-tagger-does-not-tell.md): A frame that a kernel tagger keeps for about 2 s, or while its process stands still too, may still read as dropped.

## Late answers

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
- [N2924](bugs/N2924-overload-costs-neighbours-coverage.md): Beside a lasting flood, other tenants keep 80 to 100% of their timely coverage, where they should keep 99%.
- [N7202](bugs/N7202-late-for-a-moment-in-a-cloud.md): While guests stop, a chain is now and then over 2 s behind for a moment, and `status` says `STUCK`.
- [N7203](bugs/N7203-some-logs-still-wait-for-linuxs-lock.md): At a card or a container's port, and in a reload or a change of points, verdicts still wait for Linux's lock on all interfaces.
- [P27](bugs/P27-drain-after-new-keys.md): draining thousands of chains after new keys skips their backlogs.
- [U30](bugs/U30-750-servers-outside-faults-timely.md): On 750 servers, outside faults, timely coverage was 92.4% and 0.6% of verdicts took over 2 s.

## Needlessly unverifiable

- [H308](bugs/H308-permission-hides-six-seconds.md): A new `drop` or `send` selector hides 3 s of earlier drops and of later injections, and a new `nat` or `normalize` does so inside its function.
- [K58](bugs/K58-flood-and-tagger-crash.md): a flood and a tagger's crash together can cost a chain its whole backlog, as `tap_blind`.
- [K63](bugs/K63-heir-overruns-again.md): when a failover overruns the taps' logs, the heir falls behind and loses much more than the gap.
- [N526](bugs/N526-new-key-costs-a-second.md): A new key still leaves up to 1 s with no clean verdict, where its fix claims half a second.
- [N642](bugs/N642-unread-flood-costs-a-bulky-chain.md): a flood at a kernel tap that is paused, or a burst that just fits its ring, can cost another tenant's bulky chain records.
- [N1260](bugs/N1260-new-permission-forgets-blocked-packets.md): a blocked packet that leaves twice after a new permission is only doubted.
- [N1500](bugs/N1500-reordering-without-entry.md): Without `--entry`, steady reordering of fast traffic still leaves many blocks unknown.
- [N1520](bugs/N1520-late-clock-reading-beside-a-fork.md): In 1 of 15 runs with the fix, a tagger read no_evidence and tap_blind for seconds, with no known cause.
- [N1802](bugs/N1802-needless-doubt-in-a-sweep.md): About four of 100,000 simulated seeds doubt more than the checker allows.
- [N2880](bugs/N2880-restarted-replica-cannot-date-a-change.md): If a wall clock is 2 s off, and both a verifier and its replica of group 0 were away across a new `may_drop`, earlier drops in its backlog get no finding.
- [N2964](bugs/N2964-starved-chain-skips-a-pause-as-blind.md): On a server that leaves its verifier under a tenth of a core, a witness's pause under a bulk transfer can cost the chain 30 s as `tap_blind` at every tap.
- [N3043](bugs/N3043-nat-shortens-segment-clean.md): In capture files, a NAT that may drop can cut the end off a TCP segment, and its block is only unknown.
- [N3380](bugs/N3380-reload-loses-left-chains-log.md): A reload of a witness that was taken out of a chain loses its unread log, so tampering in that backlog gets no finding.
- [N4151](bugs/N4151-tight-chain-stays-counted.md): A busy chain whose share of `memory_mib` fits its steady load, but no replay, stays counted after one burst.
- [N4300](bugs/N4300-deed-beside-overflow-only-doubted.md): In a few simulated seeds in 100,000, a deed beside a tap's overflow is only doubted, where the audit wants a finding.
- [N4664](bugs/N4664-joiner-excuses-its-link.md): From an instance's listing until its tap is found up, a drop on the link to its stage is only doubted, though the packet was bound for another instance.
- [N5202](bugs/N5202-two-seeds-read-unknown.md): Two simulated seeds read a few blocks as of unknown contents, for no cause that the checker knows.
- [N5303](bugs/N5303-a-missed-frame-doubts-the-whole-side.md): A frame that a new port passes before its program is attached puts all of the chain's blocks of that time in doubt.
- [N7150](bugs/N7150-rollout-sometimes-under-99.md): about one simulated rollout in 50 covers under 99%.
- [N7406](bugs/N7406-busy-server-loses-coverage-at-times.md): A busy server whose packets come in trains now loses much of its coverage in about half of all runs.
- [N7452](bugs/N7452-slewed-clock-puts-chains-behind.md): while a ledger leader's or a gateway's clock is slewed by 5% or more, healthy quiet chains read as behind.
- [N7550](bugs/N7550-reloaded-tagger-suspects-a-bypass.md): After a reload, a tagger in tcx can take some of its `rx` points for bypassed, so their chains read `tap_blind` for about 4 s.
- [N7551](bugs/N7551-slow-handover-drops-an-instance.md): A tagger's reload that waits for Linux's lock can outlast a chain's patience with an instance, and tampering in those seconds gets no finding.
- [N7702](bugs/N7702-slow-rollout-reads-blind-once.md): Once, on a starved machine, an upgrade whose taps start slowly left packets of unknown contents.
- [U7](bugs/U7-move-trimmed-checkpoint-excuses-injections.md): A function that may hold very many packets can inject with only a doubt for 30 s, after a move or a new key.
- [U11](bugs/U11-capture-files-fewer-deeds-among.md): In capture files, fewer deeds among a NAT's lookalikes are found than at 207f277: 109, from 138.
- [U34](bugs/U34-lone-chain-never-clean-beside.md): A lone chain is never clean beside Cilium, nftables ingress, RPS, generic XDP or a switch in user space, or under about 25 packets/s.
- [U35](bugs/U35-two-instances-firewall-leave-64.md): A proxy's chain reads only 97 to 99% clean.
- [U36](bugs/U36-bulk-traffic-first-seconds-overflow.md): Bulk traffic's first seconds overflow the small ring, where 426 lost records once spoilt 922,000 packets, and a NAT's witness overflows at 5 Gbit/s.
- [U37](bugs/U37-after-reload-beside-firewall-reject.md): After a reload beside a firewall with reject, and two restarts of the verifier, strays said tap_blind for 12 s while most blocks read clean.

## Smaller faults

- [H833](bugs/H833-altered-stream-counts-as-policy.md): In capture files, a function with nat and normalize that alters every segment and shifts its numbers is told only as a few injections.
- [K80](bugs/K80-overload-loses-more.md): An overloaded inline tap loses about 40% of packets, far more than the excess.
- [N1760](bugs/N1760-cutting-shaper-hides-aimed-drops.md): Aimed drops pass for congestion, up to what the queue lost of other traffic, and are then not pushed by default.
- [N1811](bugs/N1811-injection-leaves-its-block-under-overload.md): Under overload, an injection can leave its block.
- [N3461](bugs/N3461-key-then-path-uncounts-injections.md): After one lost packet, a new key and then a new path, injections on any hop are shown as sequels with `packets: 0`.
- [N6604](bugs/N6604-keepalive-uncounted-after-failover.md): after faults of verifiers, a harmed keepalive was told only as a sequel.
- [U16](bugs/U16-about-30-s-after-upgrade.md): For about 30 s after an upgrade, a lost core or a move under tampering, real deeds are shown as sequels with packets: 0 and not counted.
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
- [N1804](bugs/N1804-first-block-names-no-connection.md): in the full fleet run, the checker could not match some blocks to packets.
- [N1805](bugs/N1805-the-last-promise-check.md): five of the last eight live checks had violations.
- [N1952](bugs/N1952-live-check-and-keepalives.md): two counts in streams of keepalives do not fit the live check.
- [N5803](bugs/N5803-pilot-loses-its-first-second.md): `Pilot_everything` once lost its first 0.8 s of packets on the last link, and failed on the `drop`.
- [N7402](bugs/N7402-starved-lab-loses-track.md): on machines with no idle core, the checker matched some blocks to no packets.
- [N7601](bugs/N7601-lab-times-each-stay-alone.md): The lab may make a packet overdue on the first link, and not own up to it.
- [N7701](bugs/N7701-log-goes-on-after-a-restore.md): Once, on a starved machine, a reader who resumed after a restore got packets of a flow that it had been shown before the loss.
- [U18](bugs/U18-two-starved-live-runs-each.md): Two starved live runs each had one wrong verdict about a drop that was never traced.
