"""H1005. docs/README.md begins with `chainwitness up &`, `chainwitness-lab send ... &` and
`chainwitness observe web --follow  # its verdicts, and whether they are current`.
Trigger: the three lines are pasted together in a new folder. It is a race, so this is done up to 8 times.
Control: the reader first waits for `up` to say that it is up."""

# Open: H1005
# Needs: cores
# Shows: by timing
import os

from harness import CONTROL, CW, LAB, await_up, main, spawn, text, wait


def scene():
    for attempt in range(1, 9):
        os.mkdir("next")
        os.chdir("next")
        cluster = spawn("up.log", CW, "up")
        if CONTROL:
            await_up()
        sender = spawn("send.log", LAB, "send", "--tagger", "127.0.0.1:7100", "--vni", 100)
        reader = spawn("observe.log", CW, "observe", "web", "--follow")
        wait(lambda: reader.poll() is not None or ": clean" in text("observe.log"), 40)
        await_up()
        if ": clean" not in (shown := text("observe.log")):
            return True, f"expected clean verdicts; try {attempt} gave exit {reader.poll()}, {shown.splitlines()[-1:]}"
        for process in reader, sender, cluster:
            process.terminate()
            process.wait(30)
    return False, "expected clean verdicts; they came in 8 of 8 tries"


main(scene)
