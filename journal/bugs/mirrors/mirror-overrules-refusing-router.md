# A mirror overruled a refusing router

Found by an independent model tester.

**Symptom.** Beside a second router that was down, a console installed the content of a removed key from its mirror.

**Cause.** Only a result or a denial counted as an answer of the origins.

**Fix.** A refusal overrules the mirrors until a router resolves the name, or the token changes. The first attempt asked only the connected routers, and failed: the path left the refusing router for the dead one, and the mirror won after 12 s. A router that only lacks the key says so in its redacted record, and the mirror then supplies the name. A router of 0.5.0 does not, so it always overrules.

**Tests.** `mirror_overrules_refusing_router` and `test_router_without_the_key_does_not_overrule_the_mirror`.
