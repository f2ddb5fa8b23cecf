# A second reading of shed shares

A developer (a model) who had not written them read 83c6d9af and 552a2c92, and tried to break the first in simulated time. Nothing was run on the real programs, and the kernel program was only read.

**No false `clean` was found, and one false sequel.**

## What was run

| Stories | Outcome |
|---|---|
| `ChangingShares.Q10_*` with 120 fresh seeds | All pass. |
| 320 honest ones of our own. The firewall rejects, translates, does both, or lets blocked packets go up to 25 s later, or a link answers "too big". Hops hold packets for up to 2.5 s. Up to five shares last 20 ms to 5 s, with a new verifier, a new key or a count. | One told one honest "too big" as a sequel of `inject` on the last link. The IDS's witness began to shed about when a count ended. With no shedding that story passes. It was not traced. |
| An injection into a sparse connection, amid a share of 40 ms | Its block is doubted if the tagger or a witness sheds. If the exit does, the block stays `intact`, beside a `tap_overflow` record. By reading, any unlogged packet at an exit is like that. |

## By reading

- **A link can choose a connection to be named.** It floods with a victim's own addresses and ports, and may then drop or alter that victim's packets with no finding. Its first junk is told, and no block of the victim is clean. This is [N9400](bugs/N9400-a-shed-share-has-no-count.md), and the link need not wait for a huge connection.
- **While any tap sheds, forged errors are excused on every link.** The share stands for any number of lost packets, where a lapse used to stand for its count.
- **A share that falls back to its count is not doubled** at a function with `reject`, which may answer one packet with two resets. That takes a new key, or a share of everything. Our stories had one answer a packet.
- **Tags now leave out the VLAN** on plain chains too. Two connections that differ only in it always share a tag, and so a flow.
- The program and the parser agree on ports for short, cut and fragmented packets, and the program leaves tunnels' ports to the process.

## The changed tests

| Test | As strict? |
|---|---|
| `shedder_test`, `kernel_shedding_test` | Yes. The models now take parts of a chain, the limits are the same, and the second runs in both editions. A cut now also counts if it only deepens a share. |
| `junk_on_one_link_hides_no_drop.py` | Stricter: it no longer excuses untold drops. |
| `checker_test`, and the lab's checker | The same for wrong verdicts. But timely coverage now counts a right block that lacks some packets, where it counted none of it. So figures from before and after compare only if both were made with this checker. |
