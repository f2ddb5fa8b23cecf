# P1: One stopped guest hides every drop of another guest of its chain.

Status: fixed
Class: CLEAN

**Found by.** A model that tried ee3e5331 as a provider would.

**How it showed.** While one guest's interface was gone, none of 20 drops of another guest's packets was told, and `status` was degraded.

**Cause.** `Watcher::check` failed a whole side for one missing name, and a blind side excuses without a bound.

**Rule.** A point whose interface has gone is idle, also after a tap's restart. It passes nothing, so it excuses nothing. A new interface's lapse is bounded by its counters. [Ports](../ports.md) has the options that lost.

A name that the tap has never found stays blind, with an incident. Nothing tells it from a slip in the settings, which would accuse honest links. A guest that has yet to come is a row of a set, and is idle from the start.

**Test.** `PortsTest.P1_*`, and `tests/bugs/kernel/guests_come_and_go.py`. With `--names` that script fails on ee3e5331. The library tests fail with the rule taken out.
