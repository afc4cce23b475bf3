# A refusal for space forgot the owner of a partial download

Case `space_failure_forgets_partial_download`, found by an independent model tester (review of the fixes). It was a regression of
[counting the record of a download](estimate-omits-partial-download-record.md). A refused fetch now writes the record again if it has staged files.
