# Replacing two origins loses the content of an untrusted key

Case `replacement_of_two_origins_drops_untrusted_content`, found by an independent model tester (operator).

**Symptom.** With two origins, a replacement whose `trust` lacked a key was ready without its content, and the next replacement lost it.

**Cause.** An origin copied such content only if a majority rejected the key, and one of two is none.

**Fix.** It also copies it while fewer than two other origins hold it. That job waits 2 s, so that the logs can show the holders of a new content. A rule for exactly two origins
would have missed origins with `--prefix`.

**Cost.** An origin can store content of a key that only it does not trust.

**Tests.** The case.
