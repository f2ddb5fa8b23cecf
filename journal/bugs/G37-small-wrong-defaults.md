# G37: four small wrong defaults

Status: fixed
Class: OTHER

| Fault | Now |
|---|---|
| A verifier's memory ignored control groups | It is half of the lowest `memory.max` above the process (`UsableMemory.*`). |
| `data_dir = "~/data"` made a folder named `~`, with the authority's key in it | It is refused, with its line (`SettingsTest.ATildeIsNotTakenForAFoldersName`). |
| The cluster's refusal of a chain gave no line | It gives the file and the line. |
| Inline taps let Linux fragment VXLAN, which RFC 7348 forbids | A packet that does not fit is lost as `send_failed`, with a warning. |
