# N1971: loading a checkpoint added an offset to a null pointer

Status: fixed
Class: OTHER

**Found by.** The fuzzer's target `lies`, on one of its seeds.

**Cause.** `Log::transfer` counted the sightings past `taken_` also when loading, while it held none. Nothing was read through the pointer, and the saved count replaced the result.

**Mend.** It counts them only when saving.

**Test.** That seed, under `make fuzz`. Only the sanitizer shows it.
