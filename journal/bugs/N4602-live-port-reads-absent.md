# N4602: A live port reads absent, so its drops go untold and its honest packets read inject.

Status: fixed
Class: WRONG

**Found by.** A model that [tested ports](../trying-ports.md), and had written none of them.

**How it showed.** In each case `status` was healthy, and a drop on the first link was not told. In the first three, 30 honest packets read `inject`.

| Case | Now |
|---|---|
| The interface was made and renamed while the tap was paused | The news names every interface that has had the name. The tap takes one that shows the guest, and its counters bound the lapse. |
| It was renamed, and then its row was put with a second address | A row that keeps its name and one address keeps its interface. |
| A veth's guest changed its address, and the tap lost its disk | Blind, unless another port has that interface. It ends when the row has the address. |
| The interface was moved to another namespace | Blind. Linux's news tells a move from a deletion. |

**Cause.** Whenever a port's name and address found nothing at one moment, it was taken to have gone.

**Rule.** A port is absent only if nothing that the tap has heard or found may be its interface.

**What lost.** To look for the guest's address on every interface: any tenant with a veth could then blind another's chain. To doubt every veth with a port's name and another address: a stopped guest would blind its chain again, as in [P1](P1-stopped-guest-hides-drops.md).

[N4606](N4606-port-changes-before-it-is-seen.md) is what was left. Its fix takes up both of these, in narrower forms.

**Test.** `PortsTest.N4602_*`.
