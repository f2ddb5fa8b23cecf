# H1006: make fuzz does not compile.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

docs/install.md: "Fuzzes the packet and message parsers." clang 19 stops at src/captures/envelope_codec.cc:79, "no matching member function for call to 'emplace'".
`envelope.rests = std::array<Uncovered::Rest, 2>{};` mends it, and is the only change needed. Build the fuzzer in CI.

**H1007 to H1009 come from a build with that line changed, and were not shown on the real programs.** Each input failed again when replayed. To repeat one, put its input in a file in a new folder, and run `build-fuzz/fuzzer TARGET FOLDER -runs=0`.

**What closed it.** The line that clang refused had gone with other work. CI now builds the fuzzers and runs their seeds. There are new targets for what push and sign-in read.

**Test.** `make fuzz FUZZ=-runs=0`, in `.ci/run`.
