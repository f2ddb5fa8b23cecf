# N6500: A firewall in the kernel that passes 900,000 packets/s can inject with no finding, long after its start and with no fault.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), in trying what [N6050](N6050-sieve-passes-a-twin-in-a-filter.md) said of its cost.

**How it showed.** In `BulkRig` with `in_kernel` and `firewall_forges`, the firewall forged 200 packets from the chain's 72nd to its 77th second. At 200,000 and 650,000 packets/s all were told. At 900,000, four were.

**Cause.** A core recalls all that passes such a function in its first 33 s. Its 64 filters held 19 million names. Once they fail it again recalls all, so they fail again.
Only the witness's list is then left, and that becomes sure of about 2% of the names in each 34 s.

**Fix.** From the 17th on, each filter has room for a 16th of the names that the others hold, up to eight times the first's. They then hold over 70 million, at 3 bytes each, which count in the tenant's share of memory.
The same run tells all 200. Nothing changes below 145,000 packets/s. The verifier's time was not measured. [N6501](N6501-filters-stay-full-at-a-higher-rate.md) is what is left.

**Test.** `BusyFirewall.N6500_*`, with small lists. It told 0 of 10 without the fix.
