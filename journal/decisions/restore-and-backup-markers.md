# States that a restore or backup must declare

Five bugs had one cause: two situations left the same state, and the code guessed which it was.

## A cluster before its restore

A new cluster answered a repeated payment like any empty one, although the backup held its commit ([repeat-around-restore](../bugs/requests/repeat-around-restore.md)).
Only the operator knows that a restore will follow, so `bootstrap --for-restore` says it.

| Option | Result |
|---|---|
| The command commits the fence after the bootstrap | Clients that retry get in between, and an interruption leaves no fence. |
| Replay starts with the fence set | Verdicts would depend on something outside the log, also in every backup. |
| **Epoch 1 has a flag that gateways enforce** | No gateway serves without a layout. The restore's gap clears the flag, and follows the fence. |

## Reused positions

Two restores of one backup into clusters whose clocks read the same time have equal inputs, so no rule makes the second start above the first.
[The bug's entry](../bugs/backup/operator-restore-clock-reuses-positions.md) has the five other inputs and four rules that were tried. Each bootstrap draws a log id,
so a position that is stored with it is unambiguous. A client for one log id already refused reads of another log, and now refuses feeds and conditions too.
The three expected failures of `StartOffsetsTest` demanded the impossible or one of the rejected rules. Tests of that refusal replace the first. The other two stay, because no argument shows that they cannot pass.

## A missing manifest

The file `completed` marked finished generations, so its absence meant "interrupted", also for every backup that never had one, and a restore silently took
the generation before. The file `unfinished` marks the other state, so a lost file now leads to a refusal. The price is that a generation which version 0.2.0
left unfinished counts as damaged ([unlike one of 0.3.0](../bugs/backup/unfinished-generation-of-0.3.0.md)). A deletion renames the manifest to that marker, because retention must work on a full disk.

## A range that ends in a restore

The backup's writer computes no verdicts, so it cannot tell a committed fence from an aborted one. Replaying the conflict sections would cost a reader's work. Instead
it reads the fence before and after it takes its end, and the manifest says whether either read was refused. Such a generation has no printed range until its next manifest.

## A repeated `declare-lost`

Once neither the cluster file nor the layout names a node, a repeat equals a misspelled id. Storing former members in the layout would grow it for one message. If the cluster
waits for any node, an unknown id fails and names the awaited ones. Otherwise the command has nothing to do in either case, and says so.
