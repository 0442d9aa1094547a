# Build time

`make test` builds the tree three times and lints it, and has to fit two cores. With about half of the code
written, the ASan build alone took 1,100 CPU seconds, and files of a hundred lines took 15 s each.

The first guess was header parsing, to be cured by a precompiled header. It was wrong: parsing took 1.5 s. The
object files were full of fmt's number formatting, because each spdlog call instantiates `vformat_to<char>`.

| `src/replica/holds.cpp`, CPU seconds, one run each | -O2 | ASan and UBSan | TSan |
|---|---:|---:|---:|
| As it was | 6.2 | 13.7 | 5.2 |
| Precompiled header | 3.3 | not run | not run |
| Sanitizers at -O0 | | 6.1 | not run |
| One `extern template` (8a6e5c4) | 2.5 | 3.1 | 2.5 |

The `extern template` won. It also leaves ccache and clang-tidy working, and hides no missing include.

clang-tidy then cost more than a build: 1,900 CPU seconds. Its own profile showed that checks with nothing to find
here, such as `bugprone-standalone-empty` and `modernize-use-using`, spent the most time in the standard headers.
Thirteen were dropped (22d0d40).

## One name, three classes

The first time the layers were linked, every follower crashed on stopping. Three layers each had a
`tidemark::Connection`, and the linker kept one inline destructor. No compiler warning shows that without
link-time optimisation, so `tools/check-names` compares the headers (59fea58).

## Parts side by side

At bd0e122 `make test` took 49 minutes on 32 cores, one part after another. These are the parts at 13b9cd7b, in a fresh clone, from one run in which those after the second shared the machine:

| Part | Minutes | Limited by |
|---|---:|---|
| Build, formatters, C++ tests | 2.3 | Processors |
| Three earlier releases | 2.5 | Processors |
| End-to-end tests | 5.9 | The history checker's longest run |
| Fault scripts, twelve at once | 11.3 | Waiting: they use under two cores |
| ASan, without its end-to-end tests | 8.2 | Processors, then one test of three minutes |
| TSan | 7.0 | The same |
| clang-tidy | About 2 | Processors |

After the first two parts, the rest now run in three lanes. Compilers and clang-tidy have the idle scheduling class, so that no test's server waits for one, and no limit
of a test had to change. The history checker's runs start first, each on a worker of its own. With fewer than 16 cores there is one lane.

My first split put both sanitizers and clang-tidy in one lane, on the guess that each fills the machine. Each sanitizer ends with minutes of a few slow tests, so
that lane took 18 minutes while the others had finished.

## A failure that was not found

One `make test` of ee2f5931 failed, and only the end of its output was kept, which was another lane's success. pytest's numbered folders showed that it had run three times and not
four, so the ASan lane had failed in its build or its C++ tests. I could not make that happen again, mostly on a machine with a load of 40 to 90:

| Under ASan, at that commit | Passes | Failures |
|---|---:|---:|
| All 1,463 tests, one of the times built with no compiler cache in another folder | 2 | 0 |
| All but the seeds, with an empty environment, no standard input and 1,024 descriptors | 1 | 0 |
| The store's, the replicas', the fleet's and the simulator's | 3 more | 0 |
| Those on real files and sockets | 72 | 0 |
| Those on links that lose packets | 190 | 0 |
| Those on real threads, the server's, and the quicker parsers' | Some tens | 0 |

**The cause is unknown.** My one suspect is CMake's limit of 5 s for a program to list its tests, just after 4 GB have been linked and while other lanes sync to the same disk. Listing takes
0.2 s otherwise. That limit checks nothing, and is now 600 s. `tools/repeat-failures` ends the output with what failed, so that the next one has a name.
