# Trying the last redesigns

A tester (a model) who wrote none of them tried seven changes, each with tampering, a fault and new settings at once. It found [N7450](bugs/N7450-late-packet-counted-twice-after-a-count.md).
