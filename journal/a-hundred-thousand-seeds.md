# A hundred thousand seeds

Issue 55 asks that 100,000 fresh simulated seeds have no grave violation. The first of them found [N7100](bugs/N7100-runs-come-before-their-lapses.md) and [N7101](bugs/N7101-orphaned-finding-dated-too-late.md).
