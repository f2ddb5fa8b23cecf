# N1040: six tabs lose their reads each minute

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** Six windows showed a chain of a healthy cluster. About once a minute the answer was behind, for 8 s in one run.

**Cause.** A regression of [N944](N944-slow-read-leaves-page-behind.md). The streams took all six connections back after a minute, and gave way again only once a read had timed out.

**Fix.** Tabs that follow a chain tell each other so on a `BroadcastChannel`, by a random number alone. A stream gives way for as long as its tab hears five others. The rule of the timeout stays, for connections that something else holds.
To give way for good after one timeout would have brought N944 back.

**Test.** `tests/bugs/clients/six_tabs_stall_each_minute.py`. It has to outlast that minute.
It first asked that the page never be behind for 3 s, and failed on a busy machine. With two copies on one core, each read waited up to 1 s behind the others, so the page was rightly behind.
It now asks that no window go 3 s without an answered read, and that each be current at the end. There that gave 1.4 s, twice, and 5.5 s with the tabs' messages stubbed out.

**Cost.** With six tabs or more, each opens a few streams a second. On a slow link they then read as behind at times.

**Review of the tests,** by a second model. The old one was wrong to blame a page that was truly behind. The new one keeps the 3 s and the minute, looks at all six windows, and fails without the fix. We refused its first form, which never looked at the page.
