# N64: tunnel datagrams that carry 802.1X or LLDP can be dropped or injected unseen

Status: fixed

**Found by.** A tester (a model), on the released program.

**How it showed.** 30 such VXLAN datagrams were dropped, and 30 injected, each with exit 0.

**Cause.** Chatter was judged by the innermost layer alone.

**Fix.** A frame is a link's own chatter only if it is bare, or in nothing but the wraps that its capture puts around
every frame.

**Test.** `Accounting.ChatterInATenantsTunnelIsTraffic`.

**Cost.** None known.
