# V1306: A new key rewrites the explanation of every earlier reroute

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
Steps: Send a packet round ids on a chain with no selector. Then `chain rotate-key`.
Expected: The same explanation as before.
Got: It now speaks of "the function's selector of that time".

**Test.** None in this repository fails for it yet.
