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
