# Knowing an interface again

**The problem.** [Ports](ports.md) left two wrong answers. A name could still lead to a stranger ([N4605](bugs/N4605-name-alone-may-still-leak.md)), and a live port could read absent ([N4606](bugs/N4606-port-changes-before-it-is-seen.md)).
Both came from a tap that has a hole in its knowledge, and acts as if it had none.

**The rule.** A point takes an interface only on proof, and is idle only if no running interface may be its own. Between the two it is blind.

## Is it the same interface?

| Mark | Outcome |
|---|---|
| Index and address, as before | Linux uses both again. |
| The tap's own filter | It is taken off at each stop, and a tcx link goes with the process. |
| The interface's alias | There is one, and others write it. |
| An alternative name made from the chain and the point | It needs no state, but must be removed when the point goes, which a tap that is down cannot do. Hundreds of chains may share an interface. |
| **One random alternative name, with the name that the interface had** | Built. It is never removed, all taps share it, and a stale one claims nothing. Only guests' interfaces get one. |

We first hoped that a mark would need no cluster state. It does: to a tap with an empty disk, an unmarked stranger looks like a new chain's first guest.

## Is it the same guest?

To trust only the mark, and follow no name unless the settings give the guest, is the simplest rule and closes every case. It lost because each reboot of a server would blind its functions until an operator came.
So an address still counts, unless it may be every guest's: a tap device's that is not of libvirt's form, or what udev derives from the name. The first test alone would pass one in 32 of udev's addresses.
The derivation is from systemd's `netif-util.c`, and the test's address is what udev 252 gave.

## Where the cluster keeps it

| Option | Outcome |
|---|---|
| In the chain's record, like a row | 40,000 chains of five taps would write 200,000 records at the first start, and send each to every gateway and ledger node. Each tap's word would need a check against the others'. |
| **In the tap's own node record** | Built. One write for a tap, in the command that already batches taps' starts, and nobody else hears of it. A sync can name only its own node, which is promise 10. |

Those figures are arithmetic, and no run. A tap that restarts with the same interfaces writes nothing more. Inline taps have no bindings, so promise 8 is untouched.

- A follower that lags could give a tap an old copy. So group 0 now notes a witness's start too, and a replica answers only once it has applied that.
- A tap could watch nothing until group 0 has its guest. That would blind each new chain for a moment, and protects nobody: if the word is lost with the disk, the next process takes the stranger either way.
- A sync with new bindings gets no news. A guest that changed its address without pause would so have cut its tap off. The tap therefore repeats one list until it has had an update.
- A tap's list may take 3 MiB, which is over 30,000 names. A longer one is not kept.

## May it be this port's?

A veth with the port's name and another address is a stranger, or the guest with a new address. [N4602](bugs/N4602-live-port-reads-absent.md) chose idle, and so accused.

| Option | Outcome |
|---|---|
| Refuse rows for veths without `--host-mac` | The cluster does not know an interface's kind, and Calico gives all host ends one address. |
| Hear the guest's namespace (`NETLINK_LISTEN_ALL_NSID`) | A tap that is down hears nothing, and tenants could flood the socket. |
| **Blind while that veth runs** | Built. It is idle again once the veth stops, another row claims it, or the stale row is deleted. A tap device's guest, or a row with `--host-mac`, never causes it. |

After a hole in the news, a point without an interface looks once at every interface, in this namespace and in those that it has ids for. What shows its guest makes it blind, and is never taken.
N4602 refused this because a tenant could then blind another's chain. It now needs the victim's address, a row whose guest is stopped, and a restart of the tap or lost news. It raises an incident that names the interface.

## Runs

By a developer (a model), on three shared cores of a loaded machine.

- `guests_come_and_go.py --names --lose-disk` showed the stranger to the first tenant on b1382851, and does not now.
- The new kernel tests passed 20 runs, ten at a time. Those of marks, moves and kept tap devices also pass on Linux 6.1.
- `bench cloud --seconds 30` had a timely coverage of 0.80 and 0.83, against 0.83 on b1382851, and no wrong verdict in any. It left 3 and 1 deeds untold, against 2. All three runs had late verifiers, so they show only that nothing broke.

Not measured: a fleet's first start with bindings, and the look at every interface on a server with thousands of namespaces. That look runs on the tap's data thread, and its cost grows with the interfaces that tenants make.
