#!/usr/bin/env python3
"""The ledger machines' clocks are 20 s apart, and a verdict group's leader fails while the verifier restarts.
No clock steps, so an export that ends at that time must not say `clock_stepped`.
With --control the clocks agree.
"""
# Fixed: N596

from fleet import main
from steps import lose_leader_of_skewed_ledgers


def scene(f):
    def fail(leader):
        f.stop(leader, "verifier", kill=True)
        f.start("verifier")

    return lose_leader_of_skewed_ledgers(f, fail)


main(scene)
