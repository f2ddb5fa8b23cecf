# N5151: A tap device that is kept for the next guest stays watched for the first one's tenant.

Status: fixed
Class: SECURITY

**Found by.** A developer (a model), by reading, while fixing [N4605](N4605-name-alone-may-still-leak.md).

**Cause.** A point stayed with its interface whatever its address became, so that a veth's guest cannot hide. But a tap device may be persistent, and its address is the hypervisor's word of whose it is.

**Rule.** A point lets go of a tap device that comes to show another guest. It is then blind while that runs, unless another row claims it.

**Test.** `PortsTest.N5151_*`.
