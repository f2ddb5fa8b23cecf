# V1304: Clean blocks misquote selectors, and say the opposite of the truth

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
Steps: Open a clean block with `select = ["tcp", "not port 22"]`; and one on the way back with `select = ["tcp dst port 80"]`.
Expected: TCP and not port 22; that the function saw the answers.
Got: "tcp" or "not port 22", which both unseen blocks fit; and that it saw none of the answers, though source and destination swap there (`whoSaw` in web/words.js; web/path.js).

**Test.** None in this repository fails for it yet.
