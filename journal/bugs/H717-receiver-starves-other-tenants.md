# H717: One tenant's receiver can hold hundreds of a gateway's connections and its push thread, so other tenants' incidents come late.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** push.md: "within 5 s", "A tenant may have four". Promise 9.
- **What happens:** a receiver that sends endless session tickets outlasts the 10 s limit and its destination's removal. One tenant so held over 200 connections, and another's critical incident took 8 to 9 s. With about 100 it took under 4 s.
- **Cause:** as H709. Also, the stream's timer does not fire while data keeps coming, and all tenants share the courier's one thread.
- **Runs:** 2 of 2 with over 200. Control passed. **Proposed fix:** cancel errands, and give each a timer that closes its socket.

**What we did.** As H709, so a tenant has at most four connections. Each step's limit is now a timer that closes the socket, which a receiver cannot outlast by sending.

**Test.** `Couriers.H717_*`, `Couriers.H709_*`. The script that first showed it passes.
