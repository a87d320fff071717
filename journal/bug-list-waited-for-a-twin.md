# A list of pairs waited for a server that it did not need

Independent checks of clients' histories found it. Lists of groups that had only pairs gave `Busy` while one server was out.

**Cause.** A list decided at its start which servers it could skip. If one fell silent later, or the client had not noticed yet, the list waited for that session to break, and then for 2 s more.

**Fix.** A list decides anew after each answer. Once the shares that it has read have every root, it waits for the next for 250 ms plus the time that it has taken, and for at most half of the time that it has left.

**What is left.** A list rightly gives `Busy` beside a silent server while an earlier loss is unrepaired.

**Test.** `groups/list-as-a-cut-begins`.
