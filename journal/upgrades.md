# The upgrade steps, followed word for word

`tests/bugs/operator/upgrade_steps.py` installs an old release, sends 300 packets/s through one chain, and follows the steps of `CHANGELOG.md`. It then checks that
every verdict is there under its number, that none is tampered, that new ones follow, and that `status` is healthy.

    CHAINWITNESS=$PWD/build/chainwitness CHAINWITNESS_OLD=OLD/chainwitness python3 tests/bugs/operator/upgrade_steps.py --copies

Each of these was run once, on one machine with loopback addresses, and kept all 8 of its earlier verdicts. The packets that are missing were sent while an
inline tap restarted.

| Installed | From 7102f34: packets that arrived | From 9bb1a7a |
|---|---|---|
| One folder, under `up` | 2,986 of 3,091 | 3,023 of 3,106 |
| One folder, a process for each node | 5,270 of 5,306 | 5,202 of 5,228 |
| Bundles | 4,894 of 4,941 | 4,914 of 4,936 |
| Copies of the set-up folder | 4,867 of 4,946 | 4,930 of 4,962 |

CI has no old release, so it runs the last row from this one. `ReleasedDataOpensWhole` opens what the old releases stored. The package's own `apt` and `systemctl`
steps were not run, since they need a virtual machine.

Old and new ledger nodes apply some commands differently, so the replication protocol has a new version, and they do not talk. Verdicts pause until the last one is upgraded.

## A replica that lags across the upgrade from 9bb1a7a

A tester (a model) suspected that such a replica, which applies old entries with the new program, would differ from its peers. A throwaway program was linked against each release's ledger. The old one made and applied 8 random logs of
about 600 commands each, with every kind of finding, blackouts, floods of flows and a retention of 30 s. The new one applied the same bytes.

After every command both had the same list lengths, coverage, `latest` times and incident position, and all 98,508 incident rows were the same byte for byte, drop rates included.

Only expiry differed, since a tick now does less work. A replica may therefore erase a window at another tick than its peers, and verdicts past their retention time can show again for a while after a failover. That is no fault:
each replica erases a window only once the retention time has passed since it closed, and neither a write's result nor an incident's position depends on windows.
