# A scratch directory dropped its ACL

**Found by.** An independent check of the command against acl(5).

**Symptom.** A directory of mode 700 admitted one more user by an ACL. Once mounted, it refused that user, and admitted the owner's whole group.

**Cause.** Only the mode was copied. Beside an ACL, the mode's group bits are the list's mask.

**Fix.** The access list and the default list are copied before the mode. The command fails if it cannot copy them.

**Cost.** None that users see.

**Tests.** `the_directory_keeps_its_access_control_lists`.
