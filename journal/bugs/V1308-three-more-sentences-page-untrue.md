# V1308: Three more sentences of the page are untrue

Status: open
Class: OTHER

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
Steps: Search after one packet of a proxy's own was harmed. Open a working TLS proxy's block. Open a stray.
Expected: True sentences.
Got: "So many connections were harmed"; "Blocked by policy … check the rules of proxy"; "1 packet altered" above "of 0 packets".

**Test.** None in this repository fails for it yet.
