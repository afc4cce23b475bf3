# A wait never ended after all paths had exhausted their budgets

An independent model tester (history) read it in the code, and a simulation showed it: a fetch that waited for a release over a path with a budget of 90 kB had no result after 600 s.

**Cause.** A wait suspends `--timeout`, because its router may return. An exhausted path never opens again, so the console would miss the release without any error.

**Fix.** The timeout runs while each remaining path is exhausted, and the error names the budget.

**Cost.** A program that adds a path later than that must start the fetch again.

**Test.** `InterruptedFetchTest.WaitTimesOutOnceAllBudgetsAreExhausted`.
