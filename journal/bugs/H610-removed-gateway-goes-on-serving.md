# H610: A removed gateway that shares its server with another gateway goes on reading and serving new verdicts, and stays listed.

Status: open
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** install.md: "Every node that is in touch with the cluster refuses it from then on", and the set-up folder "stops listing a gateway that was put out".
- **What happens:** with a second gateway on its server, 35 s after `node remove` it serves verdicts on 10,385 later packets, and is still listed.
- **Cause:** reads are allowed by the role in the server's certificate (`NodeGate::pass`), and a gateway whose sync is refused serves on as if group 0 were down. `bar_gateways` goes by host.
- **Runs:** 3 of 3. 207f277 lists it too, but had stopped serving.
- **Fix:** a gateway that is refused by name stops serving. Drop its URL by the settings' port.

**Test.** `tests/finds/operators/removed_gateway_goes_on_serving.py`, which is expected to fail.
