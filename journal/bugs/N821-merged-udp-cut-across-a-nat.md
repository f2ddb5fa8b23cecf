# N821: in capture files, merged UDP that is cut across a NAT reads as tampering

Status: open

**Found by.** A tester (a model), on the real program.

**How it showed.** The capture before an honest NAT held merged datagrams, and the one after it held their pieces. 1,000 sends gave 1,000 drops and 3,000 injections, also with `normalize`.

**Cause.** Not proved. `segments_free` covers only TCP.

**Fix.** None was tried, for lack of time.

**Test.** `tests/bugs/captures/nat_before_udp_cut_accused.py`, expected to fail.

**Cost.** None yet.
