# U36: Bulk traffic's first seconds overflow the small ring, where 426 lost records once spoilt 922,000 packets, and a NAT's witness overflows at 5 Gbit/s.

Status: open
Class: CAUTIOUS

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Bulk traffic's first seconds overflow the small ring, where 426 lost records once spoilt 922,000 packets, and a NAT's witness overflows at 5 Gbit/s.

**How to see it.** `lab/netns/speed.sh`

**Test.** None yet.
