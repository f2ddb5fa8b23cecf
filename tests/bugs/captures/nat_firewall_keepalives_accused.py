#!/usr/bin/env python3
"""An honest `nat` firewall with --may-drop blocks 5% of packets. A tenth are keepalives (IP id 0) of 10 connections.

Nothing else is lost, added or changed, and order is kept, so there may be no finding.
--many: 100 connections, and 1% blocked.
Control: each keepalive has its own IP id.
"""
# Fixed: N774
# Fixed: N774 --many
import sys
from files import CONTROL, main
from natcase import through_nat

CONNECTIONS, BLOCKED = (100, 0.01) if "--many" in sys.argv else (10, 0.05)


def keepalive(n, chance):
    return n * CONTROL, b"keepalive", 3000 + chance.randrange(CONNECTIONS)


def check():
    runs = (through_nat(seed, keepalive, blocked=BLOCKED) for seed in range(20))
    seen = [done.findings for done, _ in runs if done.findings]
    return bool(seen), f"{len(seen)} of 20 honest captures are accused: {seen}"


main(check)
