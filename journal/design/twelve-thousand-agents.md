# 12,000 agents on the hubs of 0.7.0

## The question

0.6.0 [collapsed](hub-admission.md) with 12,000 agents. One host holds about 25 leaves of 30 trees, so it cannot load 12 hubs with the requests of real trees.
Do 12 four-core hubs now hold that fleet for ten minutes, with old tasks and a leader's death, at a flat CPU? At what load do they or the agents' machines fail, and on what do they then spend their time?
