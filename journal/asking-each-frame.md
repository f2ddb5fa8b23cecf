# Asking each frame about the hooks further on

A held frame bears a mark by which it skips one hook on another interface: an nftables egress chain after `rx`, and from Linux 6.4 a generic XDP program after `tx`.
The tagger walked all interfaces, and believed the answer for up to 10 ms. Frames that came in that time skipped a new hook ([K83](bugs/K83-held-frames-seen-twice.md)).

The rule now: **an answer serves a later frame only while a count of Linux's shows that it still holds.** Source was read in Debian's 6.1.197 and 6.12.124. Of 7.3, on which the tests ran too, only the types were read.

| Option | Outcome |
|---|---|
| Clear the mark | At `rx` only a whole pass through a tc hook does, and every redirect is within one. At `tx` an `ifb` does, but leaves a flag that ends the next hook. |
| Ask once, at the release | It could only drop the frames: no unmarked way is left by then. |
| Linux's global counts of such hooks | Their addresses need `CONFIG_KALLSYMS_ALL`, which the build machine's kernel lacks. |
| A tracing program on the functions that add hooks | Not built. It would go with a killed process, whose spells last 0.1 s more. |
| Walk all interfaces for each held frame | Exact. By [earlier figures](harmless-holds.md) it is 26 µs for 100 with cold caches, so it is the last resort, and stops at 512. |
| **`rx`: keep the answer until `hook_base_seq` moves** | Chosen. Both Debian kernels have it. It moves after a hook is linked, and before its chain is committed. |
| `rx`: keep it until nftables' `base_seq` moves | Wrong by itself: a chain may be waiting for an interface's name, and get its hook with no commit. |
| **`rx`: the process lists the chains, and vouches for that `base_seq` if none is for egress** | Chosen where the first count is lacking, as on 7.3. The count moves a moment before a commit takes effect, so the cursor that flips then is part of the version. Until the list is made, in 0.1 s, frames walk. |
| **`tx`: follow the lower interfaces for each frame** | Chosen. Nothing counts XDP programs. A redirect on the way sets the same mark anyway, so only the devices' own ways matter. |

**Gains.** An `rx` frame now reads one count, where the walk came back every 10 ms or sooner. The process no longer looks for ways to other namespaces, since the lists of neighbours lead there.
So one ipvlan or bridging macvlan no longer stops the holds at all bridges, bonds and VLANs. Before 6.4 no XDP program stops those, since there is no mark. No time was measured.

**Cost.** From 6.4, nothing is held at the `tx` of a tunnel device or above one, since a route may lead anywhere. A kernel with neither count holds nothing at `rx` among 512 interfaces; that case was not run.

**The first tests passed without the fix.** Attaching an XDP program returned over 10 ms after the program had begun to run, and so did closing a packet socket. The tests now send probes to learn when the rule is in force.
