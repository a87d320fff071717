# A quoted key, terminal escapes, and a lock that anybody could hold

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

A reading of the code found these three, and a test confirmed each. None of the fixes costs anything.

| What happened | The cause | The fix | The test |
|---|---|---|---|
| A key in the wrong field of a pool file appeared in the error. | The parser and the checks quote a bad value. | Long runs of hex digits are hidden in every such error. | `a_bad_file_is_explained_without_quoting_the_key` |
| Forged settings put terminal escapes into `keelring status`. | Addresses and patterns were decoded as any UTF-8. | Settings with a control character count as damaged, and a pool file may have none in an address. | `text_with_a_terminal_escape_is_not_decoded` |
| Any local user could hang `keelring key add`. | The command locked the pool file's folder, and waited for ever. | It locks the file, which only a holder of the key can open, and gives up with an error after 10 s. | `a_lock_on_the_folder_does_not_hold_up_a_change_of_the_key` |
