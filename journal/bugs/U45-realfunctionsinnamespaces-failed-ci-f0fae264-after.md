# U45: RealFunctionsInNamespaces failed CI on f0fae264 after passing for the developers, and nobody has traced it.

Status: open
Class: TEST

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

`RealFunctionsInNamespaces` failed CI on f0fae264 after passing for the developers, and nobody has traced it. It checks for false findings too, so the fault may be the product's.

**How to see it.** `ctest -R RealFunctionsInNamespaces --repeat until-fail:20`

**Test.** None yet.
