#!/usr/bin/env python3
"""The ledger machines' clocks are 20 s apart, and a verdict group's leader fails. No clock steps, so an export that
ends at that time must not say `clock_stepped`. With --control the clocks agree.
"""
# Fixed: N390

from fleet import main
from steps import lose_leader_of_skewed_ledgers

main(lambda f: lose_leader_of_skewed_ledgers(f, f.stop))
