# Three faults of `--token` and `--console-key`

Found by an independent model tester, with real processes. Test: `test_token_files_as_users_save_them`.

| Input | What happened | Now |
|---|---|---|
| `--token <(login)` or `--token /dev/stdin` | `fetch` read the file once to check it and again to use it, and exited 8 | The first reading is the first token. A pipe cannot renew it |
| The secret key itself as the value of `--console-key` | The error printed the secret | The error omits it |
| A token, but `--trust` without the prefix's `publisher.pub` | "no token was given" | The error names both options |
