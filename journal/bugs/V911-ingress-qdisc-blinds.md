# V911: A port with the `ingress` qdisc leaves its chain blind for good, though tcx would work.

Status: fixed
Class: CAUTIOUS

**Found by.** A model that tried cases from public reports on the real programs of 0.7.0.

**Cause.** The tap tried a filter first. That qdisc takes any filter for its one hook, and the tap gave up when it saw so.

**Fix.** It takes the filter off again, and goes on to tcx. Before Linux 6.6 there is no hook for what such an interface sends, and the point is blind, as the manual says.

**Test.** `WatcherTest.V911_*`. `AnIngressQdiscCannotShowWhatIsSent` now runs only on kernels without tcx.
