#!/usr/bin/env python3
"""5,000 different packets are sent in a loop at 50,000 a second, as by `tcpreplay --loop`.

The tagged file itself is verified without --entry. It may have no finding. Control: no packet repeats.
"""
# Fixed: N578
import shutil

from files import CONTROL, US, main, paced, tag, text, udp, verify


def check():
    tag(paced((udp(0, text(n if CONTROL else n % 5000)) for n in range(500_000)), 20 * US))
    shutil.copy("tagged", "exit")
    done = verify(entry=None)
    assert done.code != 2, done.err
    return bool(done.findings), str(done)


main(check)
