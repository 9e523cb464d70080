# Voters in several sites

## The problem

In a run with three sites of four hubs, losing one site stopped all landings until it returned. Voters were the first five hubs by name, which put
three of them in that site.

## Options

These were compared by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Infer sites from round trips | The leader cannot tell two sites apart that are both 20 ms away. It would need every hub's measurements, and racks or zones differ by less than the noise |
| The operator lists the voters | Replacing a dead voter would need the operator too |
| A `site` setting for each hub | It needs a new admin record, a new field in reports and a way to change it, for a fact that names usually carry already |
| **The name up to its last hyphen** | Every hub already knows every name. `hub-1` to `hub-12` are one site, and behave as before |

Choosing well at formation is not enough: after 10 s without a site, its voters are replaced in the other two, which then hold three and two.
So the leader also moves one voter at a time back, with the steps that it uses for a replacement. It does so only while all voters are reachable,
because the group has four voters in between.

If two of three sites have one hub each, [only three hubs vote](../bugs/landing/largest-site-has-half-of-the-voters.md).
