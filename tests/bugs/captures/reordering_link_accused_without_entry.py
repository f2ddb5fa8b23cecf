#!/usr/bin/env python3
"""An honest link delays one packet in 20 by 30 ms. Without `--entry` it is accused of an injection.

That takes one tagging in about a hundred, so the files of one are kept: seed 24 of random_holds.py.
Control: with `--entry`.
"""
# Fixed: N2220
import gzip
import shutil
from pathlib import Path

from files import CONTROL, main, read_pcap, verify

KEPT = Path(__file__).resolve().parent / "reordering_link"


def check():
    Path("key").write_text(f"{101:064x}")
    shutil.copy(KEPT / "manifest", ".")
    for name in "tagged", "exit":
        Path(name).write_bytes(gzip.decompress((KEPT / f"{name}.gz").read_bytes()))
    assert sorted(frame for _, frame in read_pcap("tagged")) == sorted(frame for _, frame in read_pcap("exit"))
    done = verify(entry="tagged" if CONTROL else None)
    assert done.code != 2, done.err
    return bool(done.findings), done


main(check)
