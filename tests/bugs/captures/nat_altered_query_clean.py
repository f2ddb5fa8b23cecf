#!/usr/bin/env python3
"""A NAT that may send (it sends one NTP request) alters one of many like queries: same bytes, IP id 0, a new port each.

The altered query's block may not be vouched for, nor may untouched queries in later blocks read as dropped.
--drop: it drops the query instead. --no-own: it sends nothing of its own, and may not.
Control: each query has its own IP id.
"""
# Fixed: N770
# Fixed: N770 --drop
# Fixed: N770 --no-own
# Fixed: N771 --drop --no-own
import sys
from files import CONTROL, main
from natcase import through_nat


def query(n, _):
    return n * CONTROL, b"query example.org", 5000 + n


def check():
    deed = "drop" if "--drop" in sys.argv else "modify"
    vouched, told = 0, []
    for seed in range(10):
        done, victim = through_nat(seed, query, deed, own="--no-own" not in sys.argv)
        vouched += done.of_packet(victim) in ("clean", "intact")
        told.append(sum(done.findings.values()))
    return vouched or max(told) > 2, f"its block is vouched for in {vouched} of 10; packets told: {told}"


main(check)
