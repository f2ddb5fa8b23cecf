# N1045: a page that is open for hours can show a current chain as behind

Status: fixed

**Found by.** A model, by reading the code.

**How it showed.** With a scripted gateway and the browser's clock moved ahead, the badge stayed at "Behind". A drift of 100 ppm would use up its 2 s within six hours. It was not run for that long.

**Cause.** The page takes all that its clock has gained on a stream's `elapsed_ms` for delay, and kept a sound stream for ever.

**Fix.** It resumes on a new stream every five minutes.

**Test.** `test_a_stream_is_renewed_before_the_clocks_drift_apart` in `tests/cli/page_claims_check.py`.

**Cost.** One request every five minutes, which delays one status by a round trip or two.
