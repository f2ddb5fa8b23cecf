# V411: While a migration's second port is there, the switch can take any of the guest's packets away, and they read clean.

Status: open
Class: CLEAN

**Found by.** An outside tester (a model), on the programs of 0.7.0. The figures of how it showed are that tester's.

**How it showed.** A guest ran on one server, and its row was put on another, where its tap device was up and unread. The switch gave 20 of its datagrams to that device alone, and the move was called off. The guest got none, and every block was clean or `intact`.

**Cause.** A packet that passes any instance of the exit counts as delivered.

**What is mended.** The tester's case. An exit's audit already reads each tap device's counts. It now gives a lapse, which excuses nothing, when a port was sent frames and its guest read none. `UnreadPorts` then doubts a packet for that port if another exit has had that guest's frames in the last 30 s, and no other exit has had the packet itself. Its block is `unverifiable`, as `misaddressed` at that exit.

It cannot be a finding. If the move goes on, the guest reads that very frame when it resumes, and at the verdict's deadline nothing says whether it will.

| Option | Why not |
|---|---|
| A row that is put as a standby | It is a new setting, and every orchestrator would have to switch it at the right moment. |
| Do not log at an unread port | A forgery that waits there for the guest would be hidden, and so would the copies. |
| Doubt every unread frame | Each booting or paused guest that gets a packet would spoil its tagger's pool blocks. |
| Doubt them whenever the guest has a second exit | Each honest migration's copies would be a long loss of coverage, which pages. |
| Call it a drop if a guest's frames alternate between exits | It needs no tap device, but accuses two servers that honestly share an address. |

**Cost.** While a port is unread, that chain's verdicts wait 20 ms more for twins. A move with no copies gives `unverifiable` blocks for the frames that waited. A chain with several exits keeps 0.1 s more of their packets.

**What no system can mend.** Let both ports be read, as two veths always are, or as by a hypervisor that drains its device. Compare two histories. In one the guest moves to server B, gets some packets there, and moves back. In the other it stays on A, and the switch gives those packets to the port on B, whose reader discards them. The guest sends nothing meanwhile. The rows, the interfaces, their counts and every tap's log are the same in both, and the first is honest. So whatever calls the first clean calls the second clean. Only the orchestrator knows which reader is the guest, and it has no way to say so but to delete the other row. The manual states this.

**What is left, and could be mended.**

- Behind a `routed` link. The exits' logs there do not say which guest a frame is for.
- A guest that has had no frame at its other port for 30 s, or since 4 s before its verifier took over.
- A chain of edition 5.
- The frames of the one audit, 0.12 s, in which a guest stops reading.

For the first two, the cluster should tell an exit which of its rows have a twin on another server, and the exit should mark those ports' unread frames. That changes the rows' messages, and we had no time for it.

**Test.** `UnreadPort.V411_*` and `PortsTest.V411_*`. `tests/bugs/cloud/migrations_target_swallows_packets.py` passes, and with `--routed` is expected to fail.

**Reviewed.** A second model accepts the proof for ports that are both read.
