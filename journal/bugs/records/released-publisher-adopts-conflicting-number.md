# A released publisher takes a conflicting number for its round

Found by an independent model tester (operator), by reading. It has no case on real processes.

**Symptom.** Between the upgrade of the origins and that of the publishers, a publisher of `968c958` could send Accept or Commit in a ballot that it had not prepared. Beside a
second publisher, two records could then share a slot.

**Cause.** To keep the encoding, a grant carried the number of a due switch, or of a withdrawal, in `promised_round`. That release raises its round to this field in any answer.

**Fix.** The number is now a marked last element of the grant's content IDs, where that release only looks for its own content. Among the channel names, it would have been
looked up as a name.

**Cost.** None.

**Tests.** `VoteMessagesTest`.
