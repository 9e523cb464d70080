# A merge on a protected branch has the checked-out commit as its first parent

## Problem

A merge of two commits of one branch had its parents sorted by id, so that every agent that merges the same heads gets the same commit. After `weir merge main` on `main` itself,
git's `HEAD~1` was therefore either side, and `git reset --hard HEAD~1` kept the wrong one half of the time.

## Options

| Option | Result |
|---|---|
| Order the parents only in `.git` | Two trees would show different first parents for one manifest, and `weir log` a third |
| Mark the mainline in every merge | Agents that merge the same heads of a task would fork again with each merge |
| **Mark it on protected branches only** | Chosen. There the leader joins the forks, so equal ids gain nothing |

It uses the existing `mainline` extension, which every release reads. A resolved merge gets it too. A leaf that has not heard of the protection sorts the parents, which is still a valid merge.
