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
