# A follower that cannot apply steps as fast as they come

## The problem

`churn` changes 60,000 scattered leaves a second. A follower of it never got in step: `catch-up --workload churn --size-mb
300` had a lag p50 of 3.1 s and p99 of 7.8 s (47305ea, a shared machine).

The guess was that staged bodies and logged steps alternate and force checkpoints. The profile had the applying thread on
the processor 71% of the time, nearly all of it rebuilding and hashing, and 2% settling checkpoints. Each 40 ms step
changes 2,400 leaves and most of their parents, so steps alone need about a whole core. The source then made it worse: it
went on replaying steps until the follower was 4 s behind, sent one body, and went back to steps.

## Options

| Option | Verdict |
|---|---|
| A longer seal interval | It costs every other follower its lag. |
| The follower merges queued steps, and hashes only the last | Not built. It saves the hashing and none of the building, and relays would forward steps that they had not checked. |
| **Share a large step between threads** (2c6dc8d) | Enough by itself where there are cores: in step after 9.03 s on a busy machine. |
| **Bodies only, while the follower is behind** (db7a9c6) | For where there are not. One body waits while another is applied, so their size settles at what the follower can do. |

With the first alone, a follower held to two cores of a busy machine stayed out of step (lag p50 5.2 s). Other programs
were using those cores, so that run says little. The case for the second is a simulated follower whose every version costs
100 ms (`AFollowerThatIsTooSlowForStepsStaysInStepByBodies`), which is out of step without it.

On an idle machine (0086dd7, `--hold 20 --seed 71`, one run each), where the link needs 6.4 s for the first body:

| The follower's cores | In step after | Lag since, p50 and p99 |
|---|---:|---:|
| All | 8.73 s | 133 ms, 1.12 s |
| Two | 9.16 s | 193 ms, 1.08 s |

One core was not measured.

## What failed

My first rule went back to steps after 10 s, to see whether the follower could now keep up. Each such try put the simulated
follower out of step, because the steps that piled up behind the last body took it 2.5 times as long to apply. Now it goes
back only after 10 s in which no body waited 250 ms. A follower also showed nothing until 16 queued steps were done, and
now shows what it has every 100 ms.

A relay that takes bodies has no steps to forward, so its children get bodies too. That is why the first switch needs a
backlog of a whole 2 s, and not a hiccup.

Bodies for late followers have since given way to [composed steps](cheap-steps.md).
