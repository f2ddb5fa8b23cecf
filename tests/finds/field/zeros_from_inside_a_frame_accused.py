"""N2420: a pcap file whose last pages are zeros, as after a crash, reads as tampered if they begin inside a frame.

promises.md, promise 4: "Tampered is proven". captures.md: a cut-off file is read as far as its last whole frame.
Trigger: the exit's capture is zeros from a multiple of 4096 bytes on. Control: it ends there.
"""

# Open: N2420
import os

from files import CONTROL, background, hop, main, tag, verify, write_pcap


def check():
    write_pcap("exit", hop(tag(background(5))))
    size = os.path.getsize("exit")
    os.truncate("exit", 10 * 4096)
    if not CONTROL:
        os.truncate("exit", size)
    got = verify("exit")
    return got.code not in (2, 3), f"expected no finding, or a refusal of the file; got {got}"


main(check)
