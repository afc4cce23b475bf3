# An unpublish did not say that its list of channels was cut

Found by an independent model tester, with real processes.

**Symptom.** It cancelled 20 scheduled switches, and warned of 16.

**Cause.** A grant has at most 16 channels.

**Fix.** At that count, the command says that there can be further ones. Naming them all needs a change of the protocol.

**Tests.** The case `unpublish_reports_only_16_channels`.
