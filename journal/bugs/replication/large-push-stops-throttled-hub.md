# One commit of many files stopped a hub's pushes during backpressure

**Found by** an independent tester (a model), on the real programs. It was a regression from [backpressure](slow-hub-falls-behind-without-limit.md): after a commit of 8,000 small files, a healthy hub refused every push for 30 s.

**Cause.** The push cost 30 s of the minimum rate, and all senders waited until the credit was positive again.

**Fix.** The cost beyond a second's worth is a separate debt, which takes half of the rate and whatever is unused. Another push of that size waits for it. So did [the later pushes of that sender](../commands/small-pushes-wait-behind-large-push.md).

**Cost.** That push can wait twice as long as before, with retryable errors.

**Test.** `a_push_of_many_records_does_not_hold_up_other_senders` in weir-sync.
