# The history checker missed two planted bugs

**Found by** running `plant_system_bugs.py`, which was not in CI. Five seeds each missed two of its eleven bugs.

| Bug | Cause | Fix |
|---|---|---|
| `skip-a-truncation` | The checker truncated only stored files, which a mount replaces with an empty one without the skipped call. Shorter content after that did not help | It also truncates the file that it has just written |
| `accept-an-earlier-daemons-token` | The daemon also reports every edited file as unobserved, so the bug changed no answer that the checker asks for. `git status` was right in a run by hand too | The planted bug drops that list as well |

CI now runs the script. A run reaches some bugs only by chance, so each gets up to ten seeds; `keep-a-failed-tip-as-passed` needed two. The run without a bug gets one.

One run, whose binary was rebuilt meanwhile, left two trees mounted, and the script then spent an hour deleting files in them. It now deletes nothing in a mount.
