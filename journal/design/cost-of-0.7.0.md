# What the fixes of 0.7.0 cost the handoff

Several fixes are on the handoff's path: mounted trees [without passthrough](exact-mounted-files.md), [a hub's job classes](hub-admission.md), [the mainline index](stored-mainline-index.md), git's locks in each update of `.git`, and the checks of a landing.
This is their sum, for 0.6.0 (`787ddd6b`) and `2d04b0bc`, alternated on an otherwise idle machine of 32 AMD EPYC cores, without LTO:

```sh
weir-bench fleet local --shared --machines 6 --hubs 5 --files 20000 --duration 40 --warm-up 5 --seed $RANDOM
```

| Three runs each, ms | 0.6.0 | With the fixes |
|---|---|---|
| Handoff, p50 | 85, 79, 77 | 106, 75, 82 |
| Its slowest, of 64 to 81 | 172, 174, 243 | 243, 134, 147 |
| Search, p50 | 1,217, 1,083, 1,028 | 2,717, 1,489, 1,638 |
| Its slowest, of 18 to 34 | 3,651, 4,014, 3,100 | 6,064, 3,046, 4,899 |

No run had a failure or a wrong answer. Each had its own seed.

**A search takes about 1.5 times as long,** and longer in the worst run. That is the price of exact reads. The handoff shows no change at the median of the runs, but three such runs would not show one of 20%, and the run with the slowest searches also had the slowest handoffs.

Not measured: the later fixes of `git describe` and of a sandbox's `.git`, plain trees, and a confined token's landing, which the benchmark does not make.

## The later fixes

These include a read-ahead queue for each peer's frames, [the admission of pushes](push-admission.md), the sync of a new branch's name, and a shared leaf's links and accounts.
5ff95518 and a7a1344f alternated three times on an idle machine of the same kind, without LTO:

```sh
weir-bench small-push --hub-cores 12 --rates 83,12000,32000 --duration 3 --seed $RANDOM
weir-bench fleet local --shared --machines 6 --hubs 5 --duration 45 --warm-up 20 --search-share 0.05 --seed $RANDOM
```

| Three runs each | 5ff95518 | a7a1344f |
|---|---|---|
| Handoff, p50, ms | 147, 107, 115 | 119, 108, 118 |
| Its p99, ms | 298, 166, 209 | 229, 164, 267 |
| A lone push, p50, ms | 2.0, 2.6, 2.4 | 2.2, 2.3, 3.0 |
| At 12,000 a second, p50, ms | 12.2, 8.6, 9.4 | 6.9, 8.0, 13.1 |
| Pushes a second, of 32,000 offered | 15,400, 16,200, 18,200 | 18,800, 19,300, 14,400 |

No run had a failure or a wrong answer. No difference exceeds the spread of the runs, which is about 20%.

The fleet's command with `--duration 60` was repeated for 5ff95518 and f76713af, which adds the count of a slow frame's bytes and the checks of a store's links. The handoff's p50 was 207, 194 and 152 ms before, and 184, 148 and 108 after.
That host was contended, more so during two of the earlier build's runs, so this shows no cost and claims no gain.
