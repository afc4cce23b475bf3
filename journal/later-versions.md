# One search decides whether a later version is installed

## Problem

`fetch CHANNEL --preload --wait` must not undo a hotfix. Release 0.5.0 decided that after the preload, only for directories, and only from the installed statement and the last requested name.
An independent model tester found ten faults, three of which installed the wrong version with exit 0.

## Decision

`LaterVersionSearch` runs once the target's index is known, before a preload, a staging or an installation, for every format. It declines the target if a published version that descends from it is installed
or staged, and the requested channel has never led to that version. `test_channel_model.py` moves two channels over hotfixes and reverts, for files and directories and for three installing releases.

| Question | Options | Choice |
|---|---|---|
| A patch that is applied again has the index hash of its first publication | "Install it if it lists the installed version" fails in the other direction. Content IDs in the statement would change the bytes of a repeated publish. Timestamps alone let a slow publisher clock undo a hotfix | Timestamps decide only if the target lists its own hash, which needs no hash of the installed version |
| Descent of a single file | A rollback delta proves it, but reaches only 4 versions, can be missing, and does not name the version | The deltas and ancestors of the installed version's own publication, 16 back, if its timestamp is later. An older version costs one lookup |
| The record of a single file | `OUTPUT.rankcast` would appear beside every fetched file | A file beside the channel records, written only if that directory exists |
| A file or a directory without such a record | Always rolling back would undo each hotfix once at the upgrade | The saved targets of the other channels, or the recorded names, are candidates. The channel's target before the upgrade tells whether it has led there |
| An installation finds a later version staged, and an earlier one installed | Exit 0 would start the earlier version. Installing the target can overwrite the staged files | Exit 7, which asks for the commit |

## Limits

- A single file that was fetched by its name, on a console that had never fetched a channel, has no record, so the channel replaces it.
- The order of two single files follows their publishers' clocks.
