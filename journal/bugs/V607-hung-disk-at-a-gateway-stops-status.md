# V607: A gateway whose disk hangs never answers `status`, and its `/healthz` says ok

Status: open
Class: OTHER

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 2 of 2 runs, and its control passed 2 of 2.

**Promise.** S8 and O27: `status` and `/healthz` are how an operator sees a hung disk, and a gateway may share that disk.

**Seen.** No answer in 20 s, while `/healthz` and tenants' reads gave 200. The command took 10 s, and then used another gateway.

**Cause** (read; the control differs only in the gateway's disk). `OperatorApi::show_status` makes its JSON by `runtime_.offload`, whose one thread is stuck in the pulse file's sync. Each waiting request keeps its status in memory.

**Fix.** Use the gateway's side threads for it.

**Test.** None in this repository fails for it yet.
