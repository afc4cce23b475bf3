# The dissector called valid packets malformed

Found by an independent model tester (a comparison of the manual with the code).

**Symptom.** Wireshark marked each redirect and each address challenge as malformed, and showed parameter 3 as unknown bytes.

**Cause.** The three were added to the protocol after the dissector, and its test had no router with a public address.

**Fix.** The dissector decodes them.

**Cost.** None.

**Tests.** `test_tshark_decodes_redirects_and_address_challenges`.
