# A function with a vector of a user type was restored without its grant

Found by an independent tester of the fix for [recreated functions](recreated-function-lacks-grants.md), which caused it. No release had it. 26 of 27 grants on functions returned.

**Cause.** `GrantTargets` compared signatures as text, and the grant's resource and the function differ in whether the vector's element is frozen.

**Fix.** Both are compared with all types frozen. There is no cost.

**Test.** `GrantLifecycleIT.functionWithAVectorOfAUserTypeGetsItsGrant`.
