# G37: An inline tap loses a packet that is over its interface's MTU once it has its VXLAN header.

Status: limit
Class: OTHER

| Fault | Now |
|---|---|
| A verifier's memory ignored control groups | It is half of the lowest `memory.max` above the process (`UsableMemory.*`). |
| `data_dir = "~/data"` made a folder named `~`, with the authority's key in it | It is refused, with its line (`SettingsTest.ATildeIsNotTakenForAFoldersName`). |
| The cluster's refusal of a chain gave no line | It gives the file and the line. |
| Inline taps let Linux fragment VXLAN, which RFC 7348 forbids | A packet that does not fit is lost as `send_failed`, with a warning. |

**What is left is a limit.** This entry was "four small wrong defaults", which is fixed. The title now has what remains. RFC 7348 forbids a tunnel's end to fragment. The loss is told as the tap's own, and [the manual](../../docs/reference/inline-taps.md) gives the MTU to set.
A model that reviewed 27175e74 classed it as a limit, from reading. A second read that the manual states it. It is a choice, and nobody has proved that no better answer exists.
