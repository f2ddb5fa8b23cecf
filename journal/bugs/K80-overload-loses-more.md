# K80: An overloaded inline tap loses about 40% of packets, far more than the excess.

Status: open
Class: HARM

**Found by.** The project's own documents.

**How it showed.** About 40% at 1.6 million packets/s, in the project's earlier figures. That run was not repeated.

**Cause.** In a model, a tap reads what it then sheds, which takes time from what it passes on, and it sheds more to shorten its backlog. Whether that is all of
the live loss is not traced.

**Fix.** None, and none was tried. Shedding in the kernel has K81's difficulty.

**Judgement,** by a reviewer (a model) that wrote none of the code. No promise says how much a tap passes on beyond its capacity. Promise 4 expects
"ChainWitness's own overload or losses", and asks that they never read as tampering; promise 8 keeps packets flowing at any load only with taps in the kernel. What is
left is speed. Other tenants' losses are K81, and false findings K23.

**Test.** `FloodGuardTest.AnOverloadedTapTellsAllThatItShedsAndSparesOtherTenants`, at the same load as the test that it replaces. `BusyMachine.Open_K80_*` shows the loss in the model.

**Cost.** None.

**Reopened.** This entry was "an overloaded inline tap loses far more than the excess", with the status "not a bug". A model that reviewed 27175e74 found this left, in its own words and figures: An overloaded inline tap loses about 40% of packets, far more than the excess. Marked "not a bug". Not traced.

**Its class,** by a study (a model). It is a matter of capacity. Each shed packet is counted, and in the model the loss stays within 1.4 times the excess.

**Its class was OTHER** until a review of 144d76e4 (by a model, from reading). An overloaded inline tap loses about 40% of packets, far more than the excess. Filed as a smaller fault, but they are tenants' packets.
Its plan, which is untried: Shed in the socket's filter, by tenant, before a datagram is read, now that each tenant has its own socket.
