# Proving the hold devices

**The problem.** A monitoring agent's filter that accepts every frame keeps the tagger's own from running. Fences then never came back ([V901](bugs/V901-agents-filter-chokes-a-connection.md)), and barriers reached the tenant ([V902](bugs/V902-agents-filter-leaks-plugs.md)). A developer (a model) weighed these, and built the last.

| Option | Outcome |
|---|---|
| Refuse any other filter on the devices | Many agents pass frames on, and would stop all holds. Nothing tells of a tcx program. |
| Probe at each spell's start | Leaves 3 ms unproven, and not 0.1 s. By estimate it costs a typical server 0.1% of a core, and a fence's answer comes too late for that spell anyway. |
| Give a barrier less patience | A stalled CPU's fence is late too, and its frames would be overtaken. |
| **The process sends probes, and an overdue barrier sends its own** | A probe from a CPU that runs tells a lost fence from a late one. |

No proof is ever current, so the tagger's own frames must be harmless without it. An ifb device gives a frame to the interface that a mirred action last took it from, so barriers now enter by the hub's action. A fence was a whole copy of a tenant's frame with the device's own address, and now has a type that no protocol takes.

**What is left.** Frames that are held as the filter comes may be reordered, or lost if it is on the hub. Both are counted. A filter that itself sends frames elsewhere can send the tagger's too.
