# N2920: A flood on many chains leaves other tenants almost no room in a tap's ring.

Status: fixed
Class: CAUTIOUS

**Found by.** A developer (a model), in `bench overload`.

**How it showed.** A witness fell 243 ms behind, and all eight quiet chains of other tenants read `tap_overflow` for 2 s.

**Cause.** Each side of a chain could take as much as it left free. So 32 flooding sides left a 33rd of the ring's second half, for all the others together.

**Fix.** A tenant may take three times what it leaves free, so it leaves an eighth of the ring. With less, its own quiet chains would have no room beside its flood.

**Test.** `WatcherTest.N2920_*`, which lost 33 of the neighbour's 50 records without the fix. The bench was not run again on a quiet machine.

**Cost.** One tenant's chains can fill only seven eighths of a ring. Each record takes one more look-up, which was not measured.
